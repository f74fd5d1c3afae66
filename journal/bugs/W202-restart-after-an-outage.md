# W202: a restart after a boot gave a session back the whole outage

**Found by** an independent tester (a model), in the fix of W196.

**How it showed.** A lone node was off for 20 s, booted, and was restarted. A call got 93.9 s where 71.4 s were left.

**Cause.** Only the first process after a boot knows that the log's clock stood still.

**Fix.** When that process leads, it commits a marked copy of each session that was saved before the outage. Any leader ages a marked record by wall clocks too.
We did not add the lost time to the records, since a node that booted later would add it again.

**Limits.** If no process that knows of the outage leads for long enough to commit the marks, the session still lasts longer.

**Cost.** One log entry for each saved session after every machine was off.

**Tests.** `test_session_after_an_outage.py` and `test_session_calls.py` in `tests/gateway`.
