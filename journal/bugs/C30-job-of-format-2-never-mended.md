# C30: a damaged job that 0.4.0 had ended was never mended

**Found by** the independent tester of 0.5.0's fixes to storage (a model).

**How it showed.** 8 of 11 large jobs answered 503 on one node, though both peers served them. This came with format 3's
new fields.

**Cause.** Each node packs a large job itself, so two releases give different bytes. That was allowed only for format 1.

**Fix.** Any readable copy with the same index, key and id is taken.

**Test.** `test_a_damaged_job_of_an_earlier_release_is_copied_from_a_peer` in `tests/storage/test_upgraded_jobs.py`.

**Cost.** None measured.
