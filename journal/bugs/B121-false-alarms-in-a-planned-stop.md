# B121: a planned stop paged for refusals, and the metrics showed no server up

- **Found by:** a tester of the operator's tools.
- **How it showed:** all 189 jobs were accepted, but `requests_refused` paged. While the first node drained, `keelhaul_servers` summed to 0.
- **Cause:** the alert counted every 503, even the waits that a stopping node ends by design. And the servers were counted by the first node that was `up`, whose API closes before its steps finish.
- **Fix:** the alert and `keelhaul status` use `Counters.jobs_refused`, which leaves out requests that would have started no job, as the dashboard did. The 1% is of all codes together. A stopping node says so in its reports, and the next one counts the servers. A minority leaves the metric out, where it gave 0.
- **A second cause,** found by `tests/operations/test_rolling_restart.py`: a stopping machine refuses new chats, and a starting one everything, and the proxy takes them to another. Those no longer count either, from the signal and until the machine is first ready.
- **Not chosen:** having every node give the whole count, which would treble the sums in operators' existing queries.
- **Tests:** in `tests/telemetry`, `test_false_page_in_a_planned_stop.py` and `test_no_servers_in_a_planned_stop.py`; also `tests/api/test_alerts.py` and `tests/api/test_cluster_endpoints.py`.
