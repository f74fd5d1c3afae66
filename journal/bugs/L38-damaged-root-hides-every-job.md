# L38: one bit in the root page of `rows` cost a lone node every archived job

**Found by** the second independent tester of 0.5.0's fixes to storage and consensus (a model).

**How it showed.** After `--vouch`, 180 of 180 jobs gave 404, though every leaf and every `.rows` file was whole. The
first page did the same.

**Cause.** Rows were found only through SQLite, which cannot pass a damaged page.

**Fix.** The catalog's files are also searched for leaf pages (`storage/archive/loose_pages.py`). A row that one names
is taken if it has the checksum that the leaf gives, so this saves most of a damaged leaf too. If the page gives a read
error, the jobs stay missing, and `--abandon-missing-jobs` now searches in the same way before it gives any up.

**Test.** `test_a_lone_node_keeps_the_rows_below_a_damaged_root_but_no_deleted_one` in `tests/disk/test_salvage.py`, and
`test_abandoning_missing_jobs_keeps_those_that_can_be_found` in `tests/disk/test_lone_node_disk.py`. Both failed before.

**Cost.** That start reads each row twice, and holds 48 bytes for each.

**Options.** Searching the `.rows` files would also save the jobs of a zeroed leaf or a missing catalog. But their
checksums are only in the catalog, and Zstandard's are off, so damaged text could be served as an answer.
