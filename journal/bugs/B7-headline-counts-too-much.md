# B7: the headline counted too much

**Found by** a model that tested the dashboard in a browser.

**How it showed.** Failed background jobs lowered "On time", and failed reads counted as "Refused".

**Cause.** No counter told them apart.

**Fix.** Two new counters do, and the page takes them off.

**Test.** `test_the_headline_counts_only_normal_jobs_and_refused_submissions` in
`tests/api/test_dashboard_for_support.py`.

**Cost.** None.
