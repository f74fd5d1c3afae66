# Sessions

## The problem

An agent that sends a chat for each step missed 54% where whole jobs missed 15%. Each call was taken to have 60 s, so routing spent that time on
strong models and second attempts, and the whole ended late. In the tables below, bare chats are *less* often wrong than whole jobs, and ten times as often late.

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

## Measured

TABLES

## Calls with no headers

The deadline is unknown, so no bookkeeping could bring back the whole job's plan. What is left is to stop spending 60 s. Misses at 95% of capacity on one router, 150 s, one seed, with earlier outputs as the assistant's messages:

| a recognised call aims at | quillmark | tuning 1 | tuning 2 |
| --- | --- | --- | --- |
| (whole jobs) | 12.6 | 16.1 | 22.4 |
| 60 s, as before | 19.0 | 24.7 | 40.8 |
| 3.5 run times | 18.4 | 17.8 | 25.4 |
| 4.5 | 15.7 | 20.4 | 26.8 |
| 6 | 15.8 | 22.8 | 30.5 |

4 was chosen from these. The price falls on conversations that really have a minute for each call: in quillmark at 4.5, wrong jobs went from 5.4% to 9.8%. Hurrying every chat with no deadline gained about as much,
but would have charged single chats that price too. So a call counts only where its tenant's calls with a turn more or less are common. That needs no hashes of messages, and works on a sample of the calls.

## Left open

- After a change of the home's leader, the deadline starts again. The list by session could restore it, for the first minutes of a term only.
- Calls that overlap count as one for the session's time, and later ones of that sort are missing from its predicted work.
- A session's calls on different partitions do not share a prefix cache. Keyless calls could be sent to the home partition.
- The fault simulator, `keelhaul load` and `keelhaul chaos` send no sessions yet.
