# Retention through an outage

## The problem

In [one ten-times run](ten-times.md), 19,108 acknowledged jobs read 404 after 155 s without a majority
and a `--vouch` restart. Retention was 100 s. We had put it down to expiry without proof, and a rerun
with the default retention had lost nothing. Was it data loss?

**No disk lost anything, but retention acted early for some jobs**, which breaks a promise all the same.

## How we knew

The run's load generators had kept counts by the time of offer, and we had several snapshots of them.
There was no 404 until the restart; all came within the next minute. The majority went at 718 s.

| offered at, s | not read before the outage or after it | of those, 404 |
| --- | --- | --- |
| 650 to 660 | 15,840 | 4,400 (28%) |
| 660 to 670 | 23,388 | 6,882 (29%) |
| 690 to 700 | 12,844 | 531 (4%) |
| 710 to 720 | 16,084 | 248 (1.5%) |

So the 404s fell on older jobs, many of whose clients had been waiting at the five machines lost at
673 s. Losing live jobs would have hit the newest hardest. Reading every path to a 404 (the key index
and its reload, paging, vouching, the clock across restarts) found nothing. We were ready to call it
legitimate expiry.

Then we ran the sequence on 12 real nodes: five killed under load, two more, 31 s, `--vouch`. A job's
earliest possible end came from the model servers' records, not from the nodes.

| code | retention, s | ended before: read, 404 | running at the outage: completed, 404 |
| --- | --- | --- | --- |
| `fcb9424` | 3,600 | 1,208, 0 | 206, 0 |
| `fcb9424` | 20 | 4, 1,176 | 221, **13** |
| with the fix | 20 | 11, 1,201 | 202, 0 |

The 13 passed our first check, because their last step had been answered over 20 s before the 404. But
it was answered *during* the outage. An owner goes on proposing for 1.2 s after its majority has gone.
Those records commit when the majority is back, with the stamp of their proposal, and retention counted
from the stamp. So a job that clients had only ever seen running ended and expired in the same moment.
How many of the 19,108 were of this kind cannot be told from what was kept.

The simulator had missed it in all its schedules because its check, too, took the stamp for the end.
It now takes the commit, and catches the old behaviour within 50 seeds. `tests/contract/storage/test_long_outage.py`
is the real sequence on four nodes, and fails on `fcb9424`.

## The options

| option | why not |
| --- | --- |
| Stop the shard's clock during an outage | Time-outs share it, and would be late by the outage long after the majority is back. |
| Stamp the row at its commit | Replicas commit at different times, and rows must be identical to repair each other. |
| Stop proposing when commits lag | Narrows the window and does not close it. |
| The new owner waits before it expires anything | It forgets when the shard moves home 2 s later, and shards that keep moving would never expire. |
| Log the commit point in every `Expired` record, and keep a retention's worth | Exact, but 2,880 marks a shard in every checkpoint. |
| **The same, keeping only the marks that came late** | Chosen: `jobs/expiry.py`, 10 lines of logic. |

Each `Expired` record says up to which stamp everything was committed. If the one before it is older
than two periods and a second, the jobs in between get a hold until a full retention from now. All other
jobs are simply kept that much longer: 61 s at the default. The holds travel in the record, so they survive
fail-overs and restarts. The new fields are optional and come last, so format 1 opens as it is.

Jobs that really ended before an outage still expire during it. That is allowed, and documented.

## Does expiry fall behind on a starved machine?

A soak on a starved machine failed its flat-disk check: 29 to 40% more disk in its last third than in
its middle one. Its own table shows about 47% more jobs accepted in that third, because admission swung
between 6,000 and 24,000 a minute. Disk follows accepted jobs, so that run shows no lag.

One lag without bound did exist. Each round stored all that had ended but expired at most 4,096 rows a
shard, so slow enough rounds fell behind for good: in a test with 8,192 rows a round, half of them
stayed. That needs rounds of 25 s at the soak's rate, but only 8 s on a single node. The bound now
grows by the rows stored since the last round. Archiving has no cap and pushes back on new jobs, and the
log is cut by size and by age, so neither can lag without bound.

To look for any other, three nodes shared one core with two spinning processes for four minutes, at 200
offers a second and 15 s of retention. They accepted 49 to 146 a second. A shard's oldest row was 22 to 23 s
older than its newest at every reading from 30 s on, and the archive stayed between 9 and 22 MB.

The log did not: it rose to 50 MB and fell to 1 every two minutes. That is bounded, but it was most of the
disk, and a median over a few such teeth moves with their phase. It is now cut after 4 MiB plus eight times
its last checkpoint, if that is sooner. The soak itself was not rerun for this entry.

## Lowering the retention of an old cluster

That is the advised cure for a full disk, and it freed only 11,000 rows a second: 4,096 a shard, then a second's sleep. A file
could go only once its rows had left the catalog. Meanwhile a list that paged to the end scanned every hidden row in one query, on the
thread that all lists share, and went on after its caller had left. The others timed out and blamed a missing majority.

Bigger batches would only have scaled the wait. Three things are now apart:

1. *Hiding* is one bisection of the shard's rows by their end.
2. *Freeing* follows in the same commit, from a table of each file's last row. Files are nine tenths of the disk.
3. *Clearing the catalog* goes on in commits of 16,384 rows with no sleep, since new jobs can reuse that space anyway.

A list stops at the creation time of the oldest kept job, so it usually meets no hidden row. One job that ran for hours defeats
that, so it also scans in calls of 32,768 index entries, each of which queues behind other lists and can be cancelled.

`benchmarks/storage/many_retained.py`, `fill 3000000` and `shrink`, one run each on three nodes of two workers:

| | files freed | catalog cleared | slowest list |
| --- | --- | --- | --- |
| 0.3.0 | 139 s | 140 s | 1.2 s |
| now | within 5 s, the first reading | 11 s | 1.3 s |

At this size 0.3.0's lists did not time out, and the slowest list is no faster. We take that to be one sent in the few seconds
before the archive hears of an expiry, when rows are hidden by their time and not yet by their id. In one archive with 3 million hidden rows and one old job behind them, a list
took 0.76 s in 83 calls, the longest 27 ms. At 20 million that would pass the 6 s limit until the catalog has been cleared, and the 503 now says so.
