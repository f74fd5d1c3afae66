# C22: with many partitions the feed never reached its end

**Found by** the independent tester of the core (a model).

**How it showed.** With 16 partitions at a round trip of 20 ms, `more` was always true.

**Cause.** Each partition took a read index in turn, and a page stopped after 1 s.

**Fix.** All are first asked at once to pass over what holds no job for the reader. Only those that have jobs
are then read.

**Test.** `test_the_feed_reaches_its_end_with_many_partitions_far_apart` in
`tests/contract/operations/test_crowds_of_readers.py`.

**Cost.** One more read index for a page with jobs, if there are several partitions.
