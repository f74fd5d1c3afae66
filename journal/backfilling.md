# Counting before the archive is copied

## The problem

An emptied or long-absent node copied every ended job before it voted or answered. With 5 million small
jobs (5.8 GB) that took 118 s, and with 4.3 KB jobs about 120 MB/s, on two cores shared by three nodes. A day
at today's load is 190 GB: half an hour at that rate and hours on a slow link, with one node fewer.

Being ready early has a trap. Operators and orchestrators take `/readyz` as leave to replace the next
disk. Do that to every node in turn, and the archive is gone.

## The options

| option | finding |
| --- | --- |
| Only copy faster | The copy is bound by CPU, disk and link. Storing all shards' pages in one commit gave 118 s to 109, in one run each, which is within the noise. |
| Store new and old jobs in one archive, out of order | On paper: rows of two ages share files, so the disk can double, and expiry, the key reload and deletions all rely on order. A new format. |
| A second archive for the new jobs, merged afterwards | On paper: keeps every copy, but doubles the paths of reads, deletions and backups. |
| **Keep no new jobs either, and page until the archive reaches the log** | Chosen. The archive stays one run of rows, and the old paging fills it. |

There is one rule: **a node may do without an ended job once enough others have archived it.** It
decides whether a checkpoint may be taken before the pages, whether newer rows may leave memory, and
whether a start may finish. So replacing disks in turn slows down by itself when copies run short.

Enough is half the cluster, rounded up, and at least two. A majority would be safer, but then the node
could never complete a bare majority for long, which is the only time that it is needed. With half, any
minority of disks may still be lost, and 12 nodes work with one backfilling and five down. The price is
in even clusters, which also survive the loss of exactly half their disks: there a backfilling disk still
counts as one of the lost, as it did while it was recovering. In a bare majority of an odd cluster it
counts only until about 200 MiB of new jobs have piled up.

## Results

`benchmarks/storage/many_retained.py refill`, 3 nodes of 2 workers on 2 cores, at 10 jobs a second. The
second pair of rows ran alternately.

| kept | code | ready, s | whole, s | old read at that node meanwhile, p50 and p99, ms |
| --- | --- | --- | --- | --- |
| 5 million of 0.8 KB | `fcb9424` | 118 | 118 | refused |
| | backfilling, with 2 MiB pages | 3.0 | 109 | 11, 76 |
| 500,000 of 4.3 KB | `fcb9424` | 22.0, 19.8, 14.8 | the same | refused |
| | `94ddf68` | 4.0, 3.9, 3.3 | 24.7, 19.3, 18.3 | 11 to 16, 44 to 89 |

No job was refused meanwhile. A day's worth was not run.

## What was wrong at first

- *Pages are harmless.* They share a connection with frames, and one of 2 MiB was on its way for every
  shard. That had not mattered for a node that counted for nothing. At 2 MB/s, `keelhaul chaos --scenario
  refill` found the node unready for 95% of its backfill and a sound majority serving almost nothing: 947
  violations. Pages were made to start at 128 KiB for all shards together, and to grow only while their round trips
  showed under 75 ms of queue, which [was wrong too](slow-hosts.md#pages). The same run passed. The simulator has no bandwidth, so it could not have seen this.
- *Waiting is always safe.* If every whole archive is lost, a backfilling survivor waited for ever, even
  with `--vouch`. It now gives those jobs up after 20 s.
- *A log ahead of its archive means a lost archive.* Now it may mean a backfill, so each write of the log
  lists the shards that are short on purpose.
- *Peers' archives reach the same index.* They stopped at their last row, so in an idle cluster they could
  differ for good, and nothing would have been skipped. They now follow the commit index.
- A backup of a backfilling node would be silently short, so it is refused. The mark is written once a
  second, so one taken in a backfill's first second can still be short; `--vouch` then gives up the rest.

## How it is checked

The simulator holds backfills up during its storms, has an ending that refills a disk under clients, and
checks at every tick that each job a node does without is on enough disks. Its storms keep to the limit
above for even clusters. Three new planted bugs are caught within 25 seeds. 8,110 schedules on 3, 4, 5
and 12 nodes passed on `1a556d1`. Spin models neither archives nor pages.

Three other planted bugs were not caught in 700 seeds. Two have scripted tests instead: a gap that comes
back with an old disk, and reading from a peer whose own archive is short. The third, "a lost archive goes
unnoticed", no longer loses anything, because recovery now checks every gap whatever its cause. Its
safeguard stays for progress: the missing jobs may be only in peers' uncommitted logs, where no page can
reach them. That case is by reasoning; no schedule has shown it. The old bug "a checkpoint skips the
pages" is now the design, and "one copy of an ended job is enough" replaces it.

## An archive with gaps

The design above had a hole that only an old cluster shows. With three nodes, one refilling and one down,
nobody else could make the second copy of a newly ended job, so the refilling node kept it in memory. At
about 200 MiB it took no more entries, and a majority that was up served nothing until the copy ended:
532 s with 22 million jobs kept. We had written that down as a limit. Every fault test used a young cluster,
whose copy ends in seconds.

Reading the code for it showed a second case of the same kind. A refilling node that fell a few seconds behind,
with too few whole peers in reach, had to page through the *whole* archive before it could follow the log.

| option | finding |
| --- | --- |
| Let the node drop new jobs once one peer has them | One copy of each for hours. Refused. |
| Keep new jobs in the log and stop trimming it | Bounds memory only if the log is read back from disk, makes every start replay hours of it, and keeps deleted text. |
| A second archive for new jobs, drained into the first | Writes each twice, needs a path of its own for reads, deletions and peers, and a third archive for a second absence. |
| **One archive that records its gaps** | Chosen. We had dismissed it on paper, for the reasons below, and each turned out to be a few lines. |

An archive's coverage is now an index and a list of gaps. New jobs are stored at once, and pages fill the gaps.

- *Old and new rows would share files, so the disk could double.* A commit of the other kind starts a new
  file, and a table says which files still hold a kept row.
- *A deletion may come before its job.* A partial index of deletions is consulted for each page, so that job is never written.
- *The key index is rebuilt from the newest rows.* It is rebuilt from the end of each range, and written in full when a gap closes.

The gap no longer grows, so a backfill ends however fast jobs do. Peers still count only the part of an
archive before its first gap, which keeps the rule about enough copies as it was.

`keelhaul chaos --scenario old-cluster --seed 1`: 2 million jobs kept, links of 8 MB/s, and a second node dead for
180 s during the copy. One run of each, side by side, with the scenario patched into 0.3.0:

| | checks passed | 503 or 504 from a sound majority | misses in minutes 2 to 4 |
| --- | --- | --- | --- |
| 0.3.0 | 24 of 30 | 84,876 | 60%, 100%, 99% |
| with gaps | 30 of 30 | 0 | 12%, 10%, 12%, as in a calm minute |

The simulator has an ending in which the copy never finishes, and 2,555 schedules passed with it.

## The same scenario with one leader for each partition

It failed again once a partition had become one shard: the emptied node never became ready. All the young scenarios passed. There were two causes.

- *The checkpoint put its own source out of reach.* It was three times as large, and held up the heartbeats behind it for seconds. On arrival too
  few peers were in reach to cover its gap, so it was dropped and asked for again. What was true when it was asked for now counts.
  We took this for the whole fault, and the next run failed in the same way.
- *Heartbeats overtook the transfer that they chain on.* Transfers had moved to a thread for encoding. Under load some heartbeat always passed, so the
  follower fetched everything since its commit index again, several times a second. A trace of each fetch showed it. A message now keeps its place
  in the connection while it is encoded. The simulator sends in order, and could not have seen this.

With both fixed it passed 30 of 30 checks again, and 11 to 14% of jobs missed in each minute.
