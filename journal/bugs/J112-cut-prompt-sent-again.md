# J112: a cut prompt was sent again to the server that cut it

**Found by** the independent tester of the last fixes (a model).

**How it showed.** Beside a server that was draining or down, the one that cut the prompt got it 8 times. No answer to it was committed.

**Cause.** The step gave up on the model only once every server had cut its prompt. Until then, with no other server in service, it fell back on the one that it avoided.

**Fix.** Draining servers no longer count. Doing the same for one that is down was rejected, since it would fail jobs that a restarting server could answer. The step waits up to 30 s for that server, and does not go back to the one that cut its prompt.

**Test.** `tests/backends/test_sound_replies_are_kept.py` and `tests/routing/attempts/test_cut_prompts.py`.

**Cost.** Such a job may take 30 s to fail. A step that moves to another executor may try the same server once more.
