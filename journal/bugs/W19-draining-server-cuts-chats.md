# W19: a server's graceful shutdown cut the live chats that it was streaming

**Found by** the independent tester of running steps (a model).

**How it showed.** 4 of 4 chats failed at the first refused request.

**Cause.** Only output after a probe was sent counted as life, and a refused probe ends in a millisecond. A live
step ended as soon as its server was down.

**Fix.** A server is not down while an open request has had output in the last 1.4 s. A live stream gets 8 s of
silence even on one that is.

**Test.** `test_live_steps_finish_on_a_server_that_is_shutting_down` in
`tests/routing/attempts/test_false_failures.py`.

**Cost.** A live chat on a frozen server fails about 4 s later.
