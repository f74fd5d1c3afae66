# J54: jobs failed in an outage while keys took turns at the slots

**Found by** a tester of the fix of [J30](bug-J30-runner-with-an-old-key-keeps-its-slots.md) (a model), of which it was a regression.

**How it showed.** Executors had different keys, and the servers answered 401 to all for 11 to 25 s. Jobs failed that had completed before that fix.

**Cause.** For 30 s, failures on a server that is known to be failing do not count. But a router forgets a server when it loses its slots there,
so after each move the first failures counted again. A step's back-off also began afresh.

**Fix.** The time of a step's first denial moves with it. Once it has moved, denials in the 30 s from that time do not count.

**Test.** `test_jobs_outlast_an_outage_in_which_the_keys_take_turns` in `tests/executor/test_older_files.py`. All three cases failed before.
The test after it shows that a job which every key is denied still fails. With a real node and runner and an outage of 22 s, 4 of 4 jobs failed before, and none after.

**Cost.** One more number in the record of a spent attempt, with a default. A job that every key is denied fails after 30 s, where it took under 10.

**Options.** Longer turns were not tried: a lone job would spend its attempts within one, and a key that has begun to work would wait longer.

**Limits.** After those 30 s each move spends attempts again. In an outage of 40 s, jobs still fail with different keys that complete with one key.
That case of `test_jobs_outlast_an_outage_of_40_s_whatever_the_keys` is expected to fail. Excusing every move would keep a job that no key can run until its time-out.
