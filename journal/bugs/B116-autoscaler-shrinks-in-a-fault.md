# B116: the autoscaler's metric fell in a fault

- **Found by:** a tester of the operator's tools.
- **How it showed:** `keelhaul_model_servers_wanted` fell from 20 to 9 at a restart, and from 10 to 1 when discovered servers crashed.
- **Cause:** demand ends with the process that counted it, and the present number was read from a list that crashed servers leave.
- **Fix:** every answer passes `planning/scale_down.py`. No model shrinks until every process has counted five minutes, with no machine missing. A model that is short of servers keeps its last figure, or is left out if it has neither.
- **Not chosen:** sharing demand between processes, which needs a new message and does not outlive a whole cluster's restart.
- **Cost:** a pool does not shrink for five minutes after a start, nor while a node is down.
- **Limit:** a process remembers only what it answered. If it was not asked before a runner or part of a discovered list was lost, it cannot tell that from a smaller cluster.
- **Tests:** in `tests/planning`, `test_autoscaler_after_a_restart.py`, `test_autoscaler_after_servers_crash.py` and `test_scale_down.py`.
