# W203: a session ended as idle while its long call ran

**Found by** an independent tester (a model).

**How it showed.** Four calls overlapped, and the first took 325 s. The next call had no deadline, where about 670 s were left.

**Cause.** The home kept only the latest three calls that were not known to have ended, and judged idleness by them.

**Open.** No fix has been tried.

**Tests.** `tests/gateway/test_session_with_a_long_call.py`.
