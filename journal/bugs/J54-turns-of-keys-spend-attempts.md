# J54: jobs failed in an outage while keys took turns at the slots

**Found by** a tester of the fix of [J30](J30-runner-with-an-old-key-keeps-its-slots.md) (a model), of which it was a regression.

**How it showed.** Executors had different keys, and the servers answered 401 to all for 11 to 25 s. Jobs failed that had completed before that fix.

**Cause.** For 30 s, failures on a server that is known to be failing do not count. But a router forgets a server when it loses its slots there,
so after each move the first failures counted again. A step's back-off also began afresh.

**Fix.** The time of a step's first denial moves with it. Once it has moved, denials in the 30 s from that time do not count.

**Test.** `test_jobs_outlast_an_outage_in_which_the_keys_take_turns` in `tests/executor/test_older_files.py`. All three cases failed before.
The test after it shows that a job which every key is denied still fails. With a real node and runner and an outage of 22 s, 4 of 4 jobs failed before, and none after.

**Cost.** One more number in the record of a spent attempt, with a default. A job that every key is denied fails after 30 s, where it took under 10.

**Options.** Longer turns were not tried: a lone job would spend its attempts within one, and a key that has begun to work would wait longer.

**What that left.** After those 30 s each move spent attempts again, so in an outage of 40 s jobs failed with different keys that completed with one key.
That case of `test_jobs_outlast_an_outage_of_40_s_whatever_the_keys` was an expected failure of 0.5.0. [Committed settings](../committed-settings.md) do not end it, since an `api_key` stays on its machine.

**The final fix.** A breaker that has tripped for denials now moves with the slots, as a server's rests do. The next holder sends one canary at once, since its key may work.

Seconds until jobs fail while every request is denied, on a virtual clock, in runs of 240 s:

| jobs | one key | two keys, before | the breaker moves | and the 30 s of grace do not begin again |
| --- | --- | --- | --- | --- |
| 1 | 7 | 30 | 30 | 30 |
| 3 | 53 to 59 | 38 to 41 | none failed | 41 to 47 |
| 10 | 83 to 139 | 50 to 95 | none failed | six at 47 to 50 |

The third was chosen. Its cost is that jobs which enough others share an outage with wait for their time-out, whose message names the denial, while keys differ and all are denied.
