# The feed, feedback, reports and tags

## The problem

Exporting a day's jobs took one request each, about 7 hours. Feedback was not kept, so the share of right answers could not
be reported, and erasing one person's jobs needed a scan of all. The aim was a few fields and one index, on an archive whose rows never change.

| need | chosen | what lost, on paper |
| --- | --- | --- |
| Every ended job once, from any node | The cursor is a log index for each shard. Every replica has the same row at the same index, so a node keeps nothing for a reader. | Times: clocks differ, and jobs end out of order. A queue for each reader: state to replicate and to expire. |
| A job's first feedback | A row of its own, under a slot derived from the job's id. It is replicated, backfilled and expired by the code that was there. A read pays one look at the key filter. | Rewriting the job's row: it would come again in the feed, and outlive its retention. |
| A report over 20 million jobs in 2 s | The leader works out a job's facts as it ends, and each archive adds them to sums for 10 s ticks and blocks of 64. | Scanning the catalog: seconds for millions of rows, and tokens are not in it. Counters in memory: lost at a restart or a refill. |
| Tags | One table keyed by a hash of tag and tenant. Cancelling and erasing page through the ordinary list, and use the ordinary calls. | One log record that erases a tag: every replica would have to scan its archive to apply it. |

## Measured

`benchmarks/storage/results_speed.py`, on an overloaded machine:

| | result | target |
| --- | --- | --- |
| Reading a backlog from one node | 5,260, 4,563 and 5,217 jobs a second | 20,000: **missed** |
| A day's report for 40 groups, from one archive of a million jobs | 0.68 s | 2 s with 20 million, which was not run |
| A page of a tag's list there | 1 ms | the same |
| Disk for a job's facts | 57 bytes, without the sums | |

The feed unpacks and renders each job in Python, in one process, and asks partitions in turn so that a page never passes its
limit. Rendering partitions at once would multiply the rate only for a cluster that has several. Readers of different tenants can use different nodes.

A report's work grows with the number of groups. By proportion, it passes 2 s at about 120 busy pairs of tenant and workflow in one partition.

Every chaos run now follows one tenant's feed across the nodes, and `feed_is_exact` checks it.
