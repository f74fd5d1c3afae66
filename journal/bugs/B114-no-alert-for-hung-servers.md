# B114: every server hung, and no alert was raised

- **Found by:** a tester of the operator's tools.
- **How it showed:** the engines listed their models and answered no chat. For two minutes nothing completed, 56 of 61 jobs were past their deadline, and every server was `up`.
- **Cause:** only a completed job could be late, and only a failed request could make a server suspect. A step's oldest silent request is never closed, and a cancelled one blames nobody.
- **Fix:** leaders report the unfinished jobs whose deadline passed in the last minute, and count those that are cancelled late. A server whose requests have stalled for 30 s with no output between is suspect, and counts as out for the page. It takes work as before.
- **Not chosen:** counting every overdue job, or adding them to those that ended late. If 6% of jobs are five minutes late, either would page for over 10%. The alert takes the larger of the two counts.
- **Limit:** callers who all give up before a request counts as stalled, and before their deadline, raise nothing.
- **Tests:** `tests/contract/telemetry/test_no_alert_for_hung_servers.py`, `tests/routing/server_health/test_hung_servers.py` and `tests/api/test_alerts.py`.
