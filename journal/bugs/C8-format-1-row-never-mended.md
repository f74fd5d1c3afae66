# C8: a damaged job of 0.3.0 was never mended

**Found by** the first independent review of storage (a model).

**How it showed.** That node answered 503 for the job and for the whole feed.

**Cause.** The peer's copy was encoded with more fields, so its checksum never matched.

**Fix.** Each format's encoding is tried. Two releases may also have packed such a job differently, so a copy with the
same key and id is stored afresh.

**Test.** `test_a_damaged_job_of_an_earlier_release_is_copied_from_a_peer` in `tests/storage/test_upgraded_jobs.py`.

**Cost.** None measured.
