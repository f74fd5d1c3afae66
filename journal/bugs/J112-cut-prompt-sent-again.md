# J112: a cut prompt is sent again to the server that cut it, while another is down

**Found by** the independent tester of the last fixes (a model).

**How it showed.** Beside a server that was draining or down, the one that cut the prompt got it 8 times. No answer to it was committed.

**Cause.** The step gave up on the model only once every server had cut its prompt. Until then, with no other server in service, it fell back on the one that it avoided.

**Fix.** In part: draining servers no longer count. Doing the same for one that is down was rejected, since it would fail jobs that a restarting server could answer. The step should wait for that server.

**Test.** `tests/backends/test_sound_replies_are_kept.py`. The case of a server that is down is an expected failure.

**Cost.** None.
