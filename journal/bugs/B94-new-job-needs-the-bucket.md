# B94: in an outage of the bucket, a follower answered 503 for a new job

**Found by** `keelhaul chaos stories bucket-outages --seed 2050`.

**Cause.** To save a read index, a follower looked for an ended job before it caught up. If it had yet to apply the acceptance, and the key had been used before, that search went to the bucket.

**Fix.** A search that may leave the node, for the bucket or for a peer, now comes after the read index. So with a bucket, each read of an archived job takes one.

**Test.** `test_a_follower_catches_up_before_it_asks_the_bucket_for_a_new_job`.

The next run of that seed found another fault. A runner tried one node after another for an old job in a hung bucket, ran out of time, and blamed the majority.
It now gives the last node's cause (`test_a_read_that_runs_out_of_time_gives_the_last_nodes_cause`).
