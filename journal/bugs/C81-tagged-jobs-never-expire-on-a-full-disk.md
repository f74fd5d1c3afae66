# C81: tagged jobs never expired on a disk that something else had filled

**Found by** the independent tester of the last fixes to stored data (a model).

**How it showed.** A lone node's jobs had four tags each. With its disk full and `retention_s` lowered, nothing was freed, and
new jobs got 503.

**Cause.** The commit that frees the files also took up to 16,384 rows out of the catalog. That wrote a page for each tag, far
more than the ballast holds.

**Fix.** A commit takes out one row for each 64 KiB that is free. The rest are hidden already, and go once there is room.

**Test.** `test_an_expiry_of_tagged_jobs_frees_their_files_on_a_full_disk` in `tests/storage/test_sums_and_tags.py`, which
failed without the fix, and the tester's script.

**Cost.** With under 1 GiB free, a purge takes more commits.
