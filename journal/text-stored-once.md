# Storing a conversation's text once

**This is a design. Only its first step is built:** a conversation's turns now meet in one partition. [The patch](text-stored-once.patch) is a prototype for measuring, which loses text and must not be merged. [The Spin model](text-stored-once.pml) checks the rules for deletion.

## The problem

An agent sends its whole history with each turn, and each turn is stored whole. For a conversation that grows to 1 MB in 200 turns, each node writes 89 MB and keeps 37. The aims are 8 MB and 3 MB, with 20 ms of CPU and 35 ms of delay for a turn of 900 KB.

A public trace of coding agents (`callanjfox/kv-cache-tester`, 48,658 calls) has 494 KB in its mean call, or 140 KB compressed. At 1,000 calls a second on 12 nodes, the leaders would send 1.5 GB a second, and each node would keep 12 TB a day.

## How far must a reference reach?

The safest design keeps every reference within one file: a segment of the log, or of the archive. Nothing outside that file changes, and peers, backups and the bucket still see whole jobs. That was the plan, and the trace rules it out.

`benchmarks/storage/shared_text.py` gives the KB that a node stores for a call, if no reference reaches further back than this. It takes a prompt that has not shrunk to begin with the one before, which the trace does not say, so these are the best cases.

| | 10 s | 2 min | 5 min | 30 min | 1 h | no limit |
| --- | --- | --- | --- | --- | --- | --- |
| Frames of 64 KiB, as they are cut today | 137 | 52 | 34 | 19 | 17 | 13.7 |
| Frames of 16 KiB | 147 | 51 | 31 | 14 | 11 | 7.6 |
| Frames of 4 KiB | 173 | 59 | 35 | 16 | 13 | 8.1 |
| Each turn names the one before | 125 | 37 | 22 | 8.8 | 6.8 | 4.7 |

Real turns come 18 s apart at the median. A segment of the archive lasts at most 5 minutes, and one of the log at most 2. They also end at 1 GiB and 256 MiB. At 250 calls a second in a partition, that is after about 90 s and 8 s. So the archive would gain under three times, and the log nothing.
A benchmark whose turns come ten a second would show none of this, since its whole conversation fits in one segment.

## The options

| option | what it saves | why not, or why |
| --- | --- | --- |
| References within one file | Under 3 times in the archive, at full load | See above. |
| A cache of frames on each link | What is sent | It saves no disk. Each node would hold every live conversation in memory, about 140 KB for each. |
| A store of frames on each node, under both the log and the archive | Disk | It is a third kind of file, with its own syncs, counts of references, repair and backup. Links, backfill and the bucket would still carry whole jobs. |
| Frames as replicated rows of their own | Everything | A leader that dies between a frame's record and its job's leaves text that no job holds and no erasure finds. The last, partial frame is stored again in each turn. |
| **A turn names its parent, and holds only what is new** | Everything | Chosen. An ordinary turn adds no record and no row. Followers, checkpoints, backfill, backups and the bucket all get the small record with no change of theirs. |

## Measured

Both prototypes only strip the earlier text from the record that the leader proposes. Eight conversations grew to 1 MB on three nodes, which shared three busy cores with their clients. The whole and the chain ran in turn, the second time with no session header. The last four columns are for turns of about 900 KB.

| | a node writes, MB | keeps, MB | written for a turn, KB | between nodes, KB | CPU, ms | added to the first token, p50 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Whole, as today | 89.4, 90.3, 89.7 | 37.1, 37.1, 38.3 | 741, 773, 770 | 866, 858, 858 | 36, 37, 44 | 113, 67, 84 |
| Frames of 16 KiB, one run | 5.7 | 1.7 | 28 | 243 | 35 | 109 |
| A chain | 3.5, 3.4, 3.5 | 1.0, 0.9, 0.9 | 18, 16, 17 | 338, 226, 544 | 39, 35, 45 | 92, 71, 103 |

In two of the chain's three runs, one call of 1,600 failed with `internal_error`. The prototype cannot hand a job to a second executor, which is the likely cause.

**A chain meets the aims for bytes, and does nothing for CPU or delay.** The guess was that the disks and links were most of those. But a turn of 92 KB already costs 17 to 21 ms here, and the rest is spread thinly. Of the time with the interpreter's lock held, for turns of 1.1 MB:

| | share |
| --- | --- |
| Decoding and checking the body | 15% |
| Sending on links | 7% |
| Walking the messages in Python, for their sizes and images | 8% |
| Unpacking at the executor; packing at the door; encoding for the server | 5%; 4%; 4% |
| The router's admission | 6% |

To reach 20 ms, the earlier text must not be parsed again at all. The process that takes the request could know the last turn's bytes by their hash, and the executor could keep the last turn's encoded messages. Both need a conversation's calls to reach the same process, and both are caches that may be lost.

## The design

**Finding the parent.** The process that takes a call cuts its messages before the last assistant's message, where the turn before ended. It packs the two parts apart, and sends a keyed digest of the first part and of the whole. The leader remembers each recent job by its tenant and its digest. If it knows the first part, it proposes the record without it, and with the parent's id. It keeps the whole in memory for the executor. A new leader remembers nothing, so each conversation is then stored whole once. A stored response finds its parent in the same way.

**What may share.** A chain never joins two tenants, or a job with `store: false` and one without. It starts afresh once its first job is an hour old, or a quarter of `retention_s` if that is less. That also bounds the walk to read a job.

**Reading.** Showing a job needs only its head, as today. These need its input, and must first read its ancestors: a hand-out by a leader that did not accept the job, `include=request`, a keyed repeat whose digest differs, feedback's lesson, and `budget_check`. The leader's hand-out does no I/O today, so such a job must wait outside its queue meanwhile. A hidden tag that names the chain's first job lets one list find them all.

**Deleting.** The model has three jobs, any tree of parents, and three leaders. It finds no error in 16,696 states, and finds one if any of these rules is left out:

1. The leader stops naming a job as a parent before it looks for that job's children.
2. It counts the children that are only proposed.
3. If there are any, it proposes a row that keeps the job's own part of the text, and only then the deletion. That row holds no output, tag or metadata. Like a verdict, it has a key hash of its own.
4. Every replica notes the deleted job as one to check.
5. It notes the parent of each deleted job or freed row too. The leader frees a kept row that has no child left.
6. A check that frees nothing clears its note only if no child has gone meanwhile.

**Expiry is not modelled, and is the hard part.** A parent expires before its child. So the log needs two times: the one through which reads find nothing, and an earlier one through which the archive and the bucket may remove files. The second is the oldest first job of any chain that still has a kept or running job. A child that runs for hours would hold back every removal, so the leader must then commit its text whole. Open and background jobs should not share at all.

**Damage.** A row that no node can read takes the input of its descendants with it, though not their outputs. Any sharing has that cost. `recover` must fail an unfinished job whose ancestor it lacks, and `backup` must refuse to leave one out.

## Which partition a turn goes to

A session's calls go to its partition. A call with no session and no key of the client's goes by its task and its first tool call (`jobs/conversation.py`).

The first idea was to go by the first user's message, as prefix caches do. But a request that begins with fixed examples looks just like a later turn, and one program may send thousands of those a second. One leader would get them all. A count in each process could spread them again, but a proxy's repeat goes to another process and must find the same partition.

So long chats with no tools stay spread. They could still share within each partition, if the door offered digests for several earlier turns.
