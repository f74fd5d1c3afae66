# One queue for CPU, and what overload still costs

## The problem

A request could wait in a pacer and in four rooms: for changes, for decoding, for a tenant's undecoded bodies and for unpacking. Drafts had turns of their own. Each bounded
a turn of the loop in another unit, so together they bounded little. Uploads and replies had a budget of memory each.

## The design

`CpuQueue` counts all of these in seconds, begins 8 ms of them in a turn, and serves the rest by start-time fair queuing. It keeps the pacer's debt for each payer.
With one debt for the whole queue, a calm tenant would sit out the 400 ms that another's large body had cost.

Uploads and replies share 192 MiB. With 256 MiB, unread event streams grew a node by 263 MiB, which is past the bound that a test sets.

These stayed, against the plan:

- **`Controller` and `Door`.** A job's CPU is spent later and in other processes, so no queue in the receiving one can measure it.
- **The four rooms of the archive's readers.** They are held while a disk is read. In one budget, scans on a stalled disk would shut out reads of jobs that are in memory.

## The roofline

`busy` promises that no job has the request's key, which takes a read index: four one-way messages, whether the door or the leader refuses. Admission holds timers about 30 ms late,
and each message waits about that long for its reader. With the request's own turns, the median cannot be much under 170 ms.

## Each lever alone

`keelhaul bench cluster cpu-overload --rate 100 --measure 24` offers 200 jobs a second to three nodes on one core. These are the medians and ranges of six runs, on a machine whose host
took 4 to 10% of its time. They came before the leader's and the streams' savings.

| | jobs carried a second | `busy` p50, ms | `busy` p99, ms |
| --- | --- | --- | --- |
| As built | 65 (60 to 70) | 179 | 1,310 (832 to 1,788) |
| Steps start for 4 ms a turn, not 15 | 65 (61 to 68) | 185 | 990 (687 to 1,811) |
| Steps start in every fourth turn | 66 (60 to 73) | 194 | 1,050 (670 to 1,763) |
| Both | 67 (61 to 74) | 192 | 910 (563 to 1,358) |
| Both, and commit cycles twice as long | 68 (65 to 72) | 197 | 1,000 (549 to 1,539) |
| Both, and refusals begin sooner (a debt of 0.15 s, not 0.4) | 67 (62 to 71) | 187 | 690 (459 to 1,898) |
| Timers held 15 ms late, not 30 | 55 (50 to 59) | 95 | 540 (404 to 1,288) |

We guessed that long batches of starts made the delay. They do not: only the aim for lateness moves the median, and halving it refuses 15% of the jobs that were carried.
A refusal is a miss, so none of these was taken.

In so short a run the p99 is that of the onset, when more jobs are in flight than the limit will allow. One later run had 764 ms in the first 3 s of refusals, and 238 to 323 ms in each 3 s after.

## Acknowledgements

In `token-chunks --scale 0.08 --nodes 3 --warmup 20 --measure 15`, in turn on three shared cores, 0.5.0's p99 was 45, 57 and 47 ms. With this queue, segments, and the leader's and
the streams' savings together, it was 37, 28 and 30 ms. That is 0.64 times, and the target is 0.2 at full scale, which was not run here.

## Where overload stands

One run of two minutes on shared cores, at twice the peak of 66 jobs a second that its search found:

| | measured | target |
| --- | --- | --- |
| Share of the peak carried; in the worst 10 s | 1.38; 1.13 | 0.95 |
| `busy` p50, p99 | 171 ms, 417 ms | p99 of 250 ms |
| Refusals after the surge | None | None after 5 s |

The share passes 1 because the peak is the most that is acknowledged within 250 ms, and a fuller process batches better. The search is noisy too: it found 56 and 79 on two earlier builds.

The target for `busy` was missed. [Quicker refusals](quicker-refusals.md) came next.

## The shares in detail

Each kind of each tenant's requests gets an equal share of the CPU for requests, as far as it wants it. The kinds are reads, lists, the feed, events, changes, and submits that are large or create nothing. Reads of jobs come before new jobs:

- A job's long poll counts for only a third, if it lasts a second and no other is waiting for that job in the process.
- While reads wait for over 1 s, the least share of 25% of a core is for each tenant that reads, up to 90% in all.
- For the rule that refuses a tenant's new jobs once its reads have waited 3 s, an operator's key is a tenant of its own, whichever tenant it acts for. So are all callers together where there are no keys.
