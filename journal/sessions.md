# Sessions

[A later design](sessions-from-one-log.md) replaced where a session's state lives. What this page says of routing still holds.

## The problem

An agent that sends a chat for each step missed 54% where whole jobs missed 15%. Each call was taken to have 60 s, so routing spent that time on
strong models and second attempts, and the whole ended late. In the benchmark, bare chats are *less* often wrong than whole jobs, and far more often late.

## Where a session's state lives

A keyed call must go to its key's partition, since a repeat may name another session. So a session's calls are spread over partitions, whose routers share nothing.

| option | why not, or why |
| --- | --- |
| Send all of a session's calls to one partition and one router | Impossible for keyed calls, which all of the Python client's are. Not built. |
| Each router remembers the calls that it saw | With n partitions it sees one call in n, and cannot know when the first came. Not built. |
| Find the earlier calls through the list by session | It survives faults, but asks every partition and its archive on every call. Not built. |
| Replicate sessions in a log | One more commit for each call, to keep what a fault is allowed to lose. Not built. |
| **A home leader's memory, copied into each job** | Two round trips with no disk, and a read of the call before from the node's own replica. Routers keep nothing of a session, and feedback finds the earlier steps in the job's own record. |

The job's `deadline_s` is stored as what was left, which may be negative. So the leader, reports and `late_s` needed no change. Lists use a hidden tag, so the archive needed none.

## How many calls are left

Nothing marks a last call, and waiting five idle minutes to learn of one would be too slow. But each call names the depth and kind of the one before, so the chance of going on is a ratio of two
counts, which holds in any random sample of calls. The counts are halved every 5 minutes. They are not shared or saved, so a new router guesses for its first few dozen sessions.

A call first counted from its acceptance. That was wrong: in a surge, first calls that still waited looked like sessions that had ended, so too many were admitted and then ended late. It showed on real nodes.
On the virtual clock, with sessions of four 1 s calls and 15 s, at three times the capacity of 8 slots for 60 s after 20 calm seconds, these ended late in four seeds, of about 125 admitted:

| partitions | 1 | 2 | 4 |
| --- | --- | --- | --- |
| Whole jobs | 0 0 0 0 | 0 0 0 0 | 0 0 0 0 |
| Counted from acceptance | 72 55 69 77 | 22 37 32 69 | 34 54 34 52 |
| Counted from the call's end | 0 1 2 0 | 10 14 16 21 | 10 18 33 25 |
| And admitted with 1.3 times the margin | 0 0 0 0 | 6 1 5 7 | 10 5 5 11 |
| 1.6 times | 0 0 0 0 | 1 23 3 5 | 5 12 6 17 |
| 2.2 times | 0 0 0 0 | 0 1 2 0 | 0 8 13 7 |

Later calls fall on partitions at random, and with so few slots one queue can grow far longer than the one that admitted the session. A larger margin admits fewer, so 1.5 was chosen.

## Measured

[The benchmark](../benchmarks/sessions.md) has the final means over three partitions. (Its last cell is from a run before the fix above, which touches only sessions.) These are from before that fix, in each world, in the order quillmark, 0, 1, 2, 4, 5:

| load | whole jobs | sessions with labels | with none | bare chats |
| --- | --- | --- | --- | --- |
| 70% | 11.1 13.5 14.3 21.7 45.4 36.8 | 11.0 14.7 14.0 21.9 45.0 34.0 | 11.8 16.0 15.0 22.8 46.4 34.0 | 19.6 20.1 20.7 37.6 45.5 38.7 |
| 95% | 12.0 16.6 16.3 23.2 46.5 34.7 | 12.0 15.6 15.8 22.8 48.4 36.5 | 12.0 16.9 16.6 25.1 47.6 35.8 | 17.5 22.1 22.9 39.1 51.1 40.7 |
| 110% | 12.2 17.9 17.1 25.5 48.3 36.4 | 12.2 17.3 17.9 25.9 49.3 37.9 | 13.3 17.8 18.6 27.4 46.0 36.0 | 18.5 25.1 25.3 43.9 53.7 40.5 |

In a later run bare chats missed far more: 32.7, 46.9 and 55.6%, against 30.4, 32.2 and 34.5% here. Between the two, 6bacbbd stopped putting long jobs back in a queue that does not grow. That was then confirmed: in worlds 1 and 2 at 95% load, its parent d992420 misses 31.0% and 6bacbbd 64.1%. Sparing jobs with no deadline the onset of that rule gave 42.2%, but failed `test_a_tenant_that_bursts_alone_counts_for_less_until_it_stops`, so it was not kept. The old rule's exact delay for those jobs alone gave 42.2% too, since the price of second attempts follows the pool's rule. What is kept: the onset is waived as the share of jobs with no deadline goes from a half to all. Waiving it from a share of zero gave 31.4%, but let a steep flood's long jobs in for a little longer, which a test forbids. Bare chats then miss 29.8, 32.4 and 34.4% over the six worlds. Where half or more of the jobs have deadlines, bare chats beside them are still served in turn, and that was not measured.

Each is one seed, and differences of a point or two in one world go both ways. An earlier run on one router (quillmark, 1 and 2; 200 s) had sessions with labels within 0.4 of whole jobs, and those with none
0.8, 1.6 and 0.7 above them. The parts were not measured apart: the deadline, the calls left and the earlier steps came together. Misses were not measured on real nodes, nor with pauses between calls.

The 0.1% of sessions that seemed to fail looked like a stuck call. The one that was traced had a deadline of 1,008 s, and met the benchmark's time-out of 900 s for whole jobs.

Median milliseconds for a chat on three nodes and two partitions, with an instant server, in three alternating runs of 60 calls:

| prompt | no session | in a session |
| --- | --- | --- |
| 200 bytes | 11.4, 11.1, 10.7 | 12.8, 11.3, 11.9 |
| 100 KB | 11.6, 12.2, 12.7 | 12.8, 13.4, 14.4 |

## Calls with no headers

The deadline is unknown, so no bookkeeping could bring back the whole job's plan. What is left is to stop spending 60 s. Misses at 95% of capacity on one router, 150 s, one seed, with earlier outputs as the assistant's messages:

| a recognised call aims at | quillmark | tuning 1 | tuning 2 |
| --- | --- | --- | --- |
| (whole jobs) | 12.6 | 16.1 | 22.4 |
| 60 s, as before | 19.0 | 24.7 | 40.8 |
| 3.5 run times | 18.4 | 17.8 | 25.4 |
| 4.5 | 15.7 | 20.4 | 26.8 |
| 6 | 15.8 | 22.8 | 30.5 |

4 was chosen from these. Over the six worlds it leaves 44%, 59% and 55% of bare chats' excess misses at the three loads by the earlier figures for those, and 57%, 54% and 53% by the final ones. So the aim of half is narrowly missed. That is against chats of
one message, which missed about as many as unhurried conversations in the three worlds above. The price falls on conversations that really have a minute for each call: in quillmark at 4.5, wrong jobs went from 5.4% to 9.8%. Hurrying every chat with no deadline gained about as much,
but would have charged single chats that price too. So a call counts only where its tenant's calls with a turn more or less are common. That needs no hashes of messages, and works on a sample of the calls.

## Left open

- After a change of the home's leader, the deadline starts again. The list by session could restore it, for the first minutes of a term only.
- Calls that overlap count as one for the session's time, and later ones of that sort are missing from its predicted work.
- A session's calls on different partitions do not share a prefix cache. Keyless calls could be sent to the home partition.
- The fault simulator, `keelhaul load` and `keelhaul chaos` send no sessions yet.
