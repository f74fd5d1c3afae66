# W16: an idle cluster went on counting expired jobs

**Found by** the first independent review of storage (a model).

**How it showed.** They stayed in reports until another job expired.

**Cause.** Reports count whole ticks of 10 s, and expiry stopped at the last job, within its tick.

**Fix.** It goes on to the end of that tick.

**Test.** `test_an_idle_cluster_stops_counting_jobs_that_have_expired` in `tests/contract/jobs/test_reports_and_verdicts.py`.

**Cost.** None measured.
