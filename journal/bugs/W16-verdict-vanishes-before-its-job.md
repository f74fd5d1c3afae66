# W16: a read that overlapped expiry or deletion lost `correct`

**Found by** the checker of a record of clients' requests against every promise (a model).

**How it showed.** Reads and the feed gave the job with `correct: null`.

**Cause.** The job was read first, and its verdict after it had gone.

**Fix.** A verdict that has been deleted, or whose job has expired by then, means that the job has gone too.

**Test.** The last two tests in `tests/contract/jobs/test_reports_and_verdicts.py`.

**Cost.** None measured.
