# W88: a lone node's vouch brought back expired jobs

**Found by** the independent tester of the last fixes to storage (a model), by reading.

**How it showed.** In a test in one process, ten expired jobs were copied to the new archive. A log would hide them, but
not one that was lost too.

**Cause.** The search through loose pages took any row whose text was still in a file.

**Fix.** It starts past the last row that the old catalog says has expired.

**Test.** `test_a_vouch_brings_back_no_expired_job` in `tests/disk/test_salvage.py`, which failed without the fix.

**Cost.** None. If that page of the catalog is damaged as well as the log, nothing says what had expired, and those jobs
are kept until they expire again.
