# J3: live chats were spent on testing a broken server

**Found by** the independent tester of running steps (a model).

**How it showed.** 10 of 10 failed beside three idle servers.

**Cause.** Any new step could be the test, though a live one gets no retry.

**Fix.** If the server last failed after its text had begun, a copy of the live step makes the test.

**Test.** `test_a_server_that_breaks_its_streams_is_not_tested_with_live_steps` in
`tests/routing/attempts/test_false_failures.py`.

**Cost.** One more request every few seconds to such a server, also with `side_requests = false`.

**What failed.** Preempting such a copy of a background step broke the router. The fuzzer found that.
