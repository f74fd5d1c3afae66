# B119: a fail-over wiped the last minute

- **Found by:** a tester of the operator's tools.
- **How it showed:** after the leader died, the status counted 50 of 401 jobs, and a `jobs_failing` page cleared. Seven crashes in 22 s counted as one election.
- **Cause:** only leaders counted jobs and elections, in memory.
- **Fix:** every replica counts what its log commits, by each entry's own time, so that a catch-up does not make old jobs recent (`runtime/log_tally.py`). For each partition the status takes the replica that saw most (`api/last_minute.py`). Elections are the beginnings of terms, which a restarted node reads again from its log. Reports gain fields that 0.6.0 ignores.
- **What stays partial:** refusals are in no log, and a follower would have to unpack every output to learn its model and tokens. `recent_lacks` names the machines whose part of these is missing, and the dashboard says "at least".
- **Not chosen:** shortening `recent_s` to the present leaders' time, which still clears pages. Sending counters to peers needs a new message, and loses the last moments before each crash.
- **Limit:** if every node has restarted within the minute, jobs are counted over a shorter `recent_s`, and elections before a node's last checkpoint are forgotten.
- **Tests:** in `tests/telemetry`, `test_last_minute_after_a_fail_over.py` and `test_log_tally.py`; also `tests/api/test_alerts.py` and `tests/api/test_dashboard_on_call.py`.
