# C45: with many distant partitions, a reader of the feed fell behind under load

**Found by** the tester who checked the promises on the fixed code (a model), as a lead.

**How it showed.** With 16 partitions, every page took over 1 s and said `more`.

**Cause.** After C22's fix, partitions with new jobs were still read one after another, each with its own read
index.

**Fix.** The round that asks all at once gives each an equal share of the page's jobs and bytes. Only those with
more than that are read in turn.

**Test.** The second half of `test_the_feed_reaches_its_end_with_many_partitions_far_apart`, which failed before
the fix.

**Cost.** A job that passes its partition's share of the bytes is rendered twice. A request between workers has one
more field.
