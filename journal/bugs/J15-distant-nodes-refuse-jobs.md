# J15: nodes that were far apart refused jobs while idle

**Found by** the independent tester of the core (a model).

**How it showed.** At a round trip of 140 ms, 1,290 of 3,000 were refused.

**Cause.** A process may have one window of 64 submissions for each read index, however long that takes.

**Fix.** The window grows with the quickest round of the last minute, up to 1,024. That figure is not renewed
while the leader refuses jobs, so that load does not pass for distance.

**Test.** `test_a_distant_leader_gets_as_many_jobs_a_second_as_a_near_one` in `tests/gateway/test_intake.py`.
Real nodes show it in `tests/contract/operations/test_floods.py`.

**Cost.** None.
