# B8: 8,000 idle waits on the feed took a whole core

**Found by** a model that read the project's own journal, docs and tests.

**How it showed.** It was seen once, and I did not measure it again.

**Cause.** Each polled four times a second.

**Fix.** They poll less often as they grow in number: 1,000 times a second in all, but each at least every 3
s.

**Test.** `test_a_crowd_of_idle_feed_readers_polls_less_often` in `tests/api/test_shared_limits.py`.

**Cost.** With over 250 waiting in one process, a job reaches them later.
