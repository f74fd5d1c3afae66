# J37: steps waited for a faster server when all were slow

**Found by** the independent tester of the main job under stress (a model).

**How it showed.** 844 steps waited beside 300 free slots. On a virtual clock, up to 16 of 64 slots stood idle
beside a queue, for 2.6 s in all.

**Cause.** A step in a hurry declined a slow server, measured against the model's usual speed, which lags. Eight
such steps block a queue.

**Fix.** The delay is measured against the fastest working server.

**Test.** `test_hurried_steps_do_not_wait_for_a_faster_server_when_all_are_slow` in
`tests/routing/attempts/test_stranded_steps.py`, which failed before.

**Cost.** None was seen. While some servers are fast, eight hurried steps can still hold patient ones back from the
slow servers.
