# L81: a new partition uploaded to a mistyped `url`

**Found by** the independent tester of the bucket (a model).

**How it showed.** After a `repartition`, five objects went to the wrong prefix, and no node could read 10 of 24 jobs once the file was mended.

**Cause.** A shard looked for its `home` only while it had an upload, and otherwise made one.

**Fix.** Only the first shard may begin at an empty place, and it then commits an empty document, `bucket`, which 0.6.0 keeps and ignores. Every other write needs a home that is already there.

One case is left: under 0.6.0 only other partitions had uploaded, and the `url` is mistyped at the very start at which the first partition is upgraded.

**Tests.** `tests/bucket/test_mistyped_url.py`, `tests/bucket/test_only_copy.py`.
