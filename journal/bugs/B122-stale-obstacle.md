# B122: `explain` blamed an error that had long passed

- **Found by:** a tester of the operator's tools.
- **How it showed:** after one 503 and 10 s of sound streaming, the job was still "held up" by that 503.
- **Cause:** six places set a task's `obstacle`, and only the next step cleared it.
- **Fix:** once a second, `routing/attempts/obstacles.py` clears it unless the step is still blocked or silent, or has failed in the last 10 s with no output since. A request that stalls says so, where an old error would have stood.
- **Not chosen:** clearing at the first output alone, which leaves "No server was working" on steps that now only wait for a slot. Clearing at each send would leave a time-out between two failures with no reason.
- **Tests:** `tests/contract/telemetry/test_stale_obstacle.py` and `tests/routing/attempts/test_obstacles.py`.
