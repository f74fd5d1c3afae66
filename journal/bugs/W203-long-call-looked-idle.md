# W203: a session ended as idle while its long call ran

**Found by** an independent tester (a model).

**How it showed.** Four calls overlapped, and the first took 325 s. The next call had no deadline, where about 670 s were left.

**Cause.** The home kept only the latest three calls that were not known to have ended, and judged idleness by them.

**Fix.** The home keeps and saves every such call. A call still reads only the latest three, but all are read before the session ends as idle. We did not search the jobs by tag, since that search is rationed and may fail. `test_session_calls.py` has more examples.

**Limits.** A call that got 504 has no known job, so it still cannot keep its session from idling.

**Cost.** A session's record holds up to 256 calls in place of 3, if that many overlap.

**Tests.** `tests/gateway/test_session_with_a_long_call.py`.
