# B99: a node that was short of CPU blamed a sound bucket

**Found by** the independent tester (a model), before any release had a bucket.

**How it showed.** In `everything-moves --seed 2335`, on four full cores, one node gave 503 to lists and reads of older jobs for 50 s, and said that it could not read the bucket.
With the cores to itself, that seed had no such reply.

**Cause.** A read has 4 s, which include its waits for the process's one turn to work. Any time-out was logged, raised `bucket_failing` and was reported to callers as the bucket's fault.

**Fix.** The client times its own requests. A time-out blames the bucket only if a read of it has taken over 0.5 s meanwhile. Otherwise the 503 says that the node may be short of CPU.

**What stays.** Such reads still get 503. The 4 s must include every wait, since an erasure counts on all earlier reads having ended by then.

**Wrong guess.** After a time-out only one read goes at a time, until one succeeds. That looked like the reason for the long run of refusals, but it is what ends an overload: a read that has timed out
goes on working on its thread. Four links shared one turn for 25 s, at twice the ten reads a second that it could serve, and then for 15 s at half of that. Each ran once.

| after a time-out | answered of 500 in the overload | of 75 after it |
| --- | --- | --- |
| One read at a time (kept) | 120 | 60 |
| That, and a read that has timed out before its first turn is dropped | 120 | 60 |
| No limit | 57 | 0 |
| No limit, and such reads are dropped | 58 | 33 |

**Tests.** Both cases of `test_reads_that_wait_for_their_turn_do_not_blame_the_bucket` failed before the fix. `test_a_slow_or_hung_bucket_is_blamed` holds the other side.
