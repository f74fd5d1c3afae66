# W221: on very slow disks, a session's first call runs out of time

**Closed in 0.8.0,** where [a session follows from one log](../sessions-from-one-log.md). The rest of this page is about the mechanism that was removed, and so were the tests that it names.

**Found by** an independent tester (a model), in the fix of [W204](W204-first-calls-in-a-hand-over.md).

**How it showed.** With syncs of 3 s, 6 of 6 first calls with a deadline got 504. Plain jobs got 202, and so did these calls before that fix. With syncs of 1, 1.6 and 2.2 s such a call took 3.5, 5.6 and 9.0 s, against 1.2, 1.9 and 2.5 to 4.4 s on 0.6.0.

**Cause.** The offer must commit before the job is submitted, and both within the request's 8.5 s. It is the cause of [W199](W199-first-call-on-slow-links.md), with disks in the place of links.

**Not fixed.** We built nothing. Without the offer's commit, overlapping first calls get different deadlines across a change of leader, and a wrong answer is worse than a 504. W199 has the other options.

**Test.** `tests/gateway/test_session_on_slow_disks.py`, which is expected to fail.
