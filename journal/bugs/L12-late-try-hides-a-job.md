# L12: a late first try hid a completed job

**Found by** the independent tester of replication (a model).

**How it showed.** With one slow link, 5 to 8 of 30 acknowledged, completed jobs gave 404 on every node.

**Cause.** A keyless submit's first try told the leader that its key hash could have no job, so the leader did
not look in the archive. When that try came after a second had ended, it made a new job under the same key
hash, and the newest row wins.

**Fix.** The leader always looks. The flag is gone, and so is the relay's switch to `keyed`.

**Test.** `test_a_late_first_try_neither_hides_a_job_nor_brings_one_back` in
`tests/operations/test_late_requests.py`, and `test_a_try_that_was_overtaken_finds_its_job_or_creates_nothing`
in `tests/leader/test_accepting.py`.

**Cost.** A look at the archive's filter for each keyless submit. A leader that is still copying ended jobs
asks a peer for each.
