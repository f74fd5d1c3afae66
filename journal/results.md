# The feed, feedback, reports and tags

## The problem

Exporting a day's jobs took one request each, about 7 hours. Feedback was not kept, so the share of right answers could not
be reported, and erasing one person's jobs needed a scan of all. The aim was a few fields and one index, on an archive whose rows never change.

| need | chosen | what lost, on paper |
| --- | --- | --- |
| Every ended job once, from any node | The cursor is a log index for each shard. Every replica has the same row at the same index, so a node keeps nothing for a reader. | Times: clocks differ, and jobs end out of order. A queue for each reader: state to replicate and to expire. |
| A job's first feedback | A row of its own, under a slot derived from the job's id. It is replicated, backfilled and expired by the code that was there. A read pays one look at the key filter. | Rewriting the job's row: it would come again in the feed, and outlive its retention. |
| A report over 20 million jobs in 2 s | The leader works out a job's facts as it ends, and each archive adds them to sums for 10 s ticks and larger blocks. | Scanning the catalog: seconds for millions of rows, and tokens are not in it. Counters in memory: lost at a restart or a refill. |
| Tags | One table keyed by a hash of tag and tenant. Cancelling and erasing page through the ordinary list, and use the ordinary calls. | One log record that erases a tag: every replica would have to scan its archive to apply it. |

## Measured

The scripts are in `benchmarks/production/`. The machine had one to two times as many busy processes as cores throughout.

**A trial and the feed** (`trial_and_feed.py`, one run). 12 nodes and 600 servers took 30,000 jobs a minute for 3 minutes, and
five nodes, the leader among them, were killed after two. Clients learned of ends from the feed alone. All 90,089 jobs came exactly once
and verified. From a job's end to its reader took 0.48 s at p99 before the kill, and 1.73 s at most after it.

| | ended | labelled | correct | 95% interval | truly right |
| --- | --- | --- | --- | --- | --- |
| Routed | 85,506 | 8,653 | 7,580 | 86.9% to 88.3% | 87.3% |
| The fixed split | 4,583 | 442 | 340 | 72.8% to 80.6% | 78.5% |

The report's six counts equalled the load generator's.

**A backlog is read at 5,000 jobs a second, and the target of 20,000 is missed.** Those jobs were 12 KB each. A lone node gave 6,400 to
6,800 a second at 90 µs of CPU each, and 9,100 to 12,700 for one-step jobs of 2.6 KB.

| try | result |
| --- | --- |
| Look for feedback only where the archive's filter says there may be some | Kept. It saves a task for each job. |
| Decode results by position and convert them in C | No faster, since converting checks every field again. |
| Build them with `starmap`, and skip that check | Kept. It took about a quarter off unpacking a job, relative to the other stages. |
| Store routing records as they are shown | Not built. It would add about 15% to a job on disk. |
| Have several nodes render parts of a page | Not built. It is the only way to 240 MB a second, since one process spends 60 µs on decompressing, decoding and encoding alone. |

**20 million kept jobs** (`many_kept.py`, one node under load, 40 groups over a day). With sums for single ticks and blocks of 64, a day's report
read 200 blocks and took 1.4 to 3.9 s, and lists queued behind it. With five sizes of block it reads about 16.

| asked for, each | report | a tag's 200 jobs | acknowledgement p50 without; with | p99 without; with |
| --- | --- | --- | --- | --- |
| Every second | 0.04 to 0.18 s | the same | 14, 19, 17 ms; 19, 20, 17 ms | 63, 88, 46 ms; 90, 110, 65 ms |
| Four times a second, at 2.5 times the load | 0.05 to 0.53 s | 0.03 to 0.68 s | 33, 69, 71 ms; 62, 121, 88 ms | 137, 234, 234 ms; 216, 406, 266 ms |

So acknowledgements at the node that is asked do slow a little.

**Behind nginx** (`through_proxy.py`: 50 jobs a second, two rolling restarts and a rotation of the secret). The first run collapsed, because
nginx allows 512 connections by default and each wait holds two. In the second, 2 waits got 503: nginx tries each server once, and
the restart chased them through all three. The example now says the first and mends the second. In the third run none of 9,964 submits failed and no
request got an error. But 7 reads outlasted the client's 72 s, since a wait of 60 s that nginx passes on begins again.

**Jobs that use none of this.** Adding background jobs and trials raised the instructions that the leader, executor and router spend on a job by 1.1%
(Valgrind, 1,000 four-step jobs through `ScriptedPartition`). The earlier cost of facts and sums was not measured apart.

The seeded simulator's `production` workload found one fault: feedback on a job that expired meanwhile got 204 with nothing saved. It is now a 404.
