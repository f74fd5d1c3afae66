# Storing a conversation's text once

A turn's new messages are a **part**: a row of its own, at a place in a tree. Its job holds only a head and that place. [The manual](../docs/storage.md#shared-text) has what users see, and `spec/shared_text.pml` the rules.

## The problem

An agent sends its whole history with each turn, and each turn was stored whole. For a conversation that grows to 1 MB in 200 turns, each node wrote 89 MB and kept 37. The aims were 8 MB and 3 MB, with 20 ms of CPU and 35 ms of delay for a turn of 900 KB.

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
| Frames of a fixed size as replicated rows | A prototype wrote 5.7 MB and kept 1.7 | The last, partial frame is stored again in each turn, and nothing finds the jobs that hold a frame. |
| A job holds its new text, and names the job before | [A prototype](text-stored-once.patch), which loses text, wrote 3.5 MB and kept 1.0 | This was the plan, and [has a model](text-stored-once.pml). But deleting a job must first copy its text to another row. Children are found by a list, which does not show such rows. And a damaged job damages later ones. |
| **A row for each turn's new text, named by its place in a tree** | 3.6 MB and 1.0 | Chosen. Deleting a job is as before, and copies nothing. A place gives the keys of all its ancestors and of its eight possible children, so every question is a look-up by key. Followers, checkpoints, backfill, backups and the bucket move parts as they do any row. |

## The design

**Finding the parent.** The process that takes a call cuts its messages before each assistant's message, where an earlier turn may have ended, and sends the digest of the text up to each cut. The leader remembers the parts of its own term by tenant and digest. It proposes a `Part` with the rest, and then the acceptance. At first a new leader remembered nothing, so each conversation then began a new tree. It now [goes on with the old ones](cheaper-turns.md#a-new-leader-goes-on-with-the-old-trees). A parent is always an earlier request's whole input, so a kept part never holds text that no kept job has.

**Deleting.** A job's deletion notes its place in the ledger. The leader then walks from there toward the root, and deletes each part that its job has let go of and that has no child. A `Part` notes its own place until its acceptance is committed, which covers a leader that dies between the two.

**Expiry.** A ledger has two times: jobs have expired through the first, and rows may go through the second. The second stops short of the oldest tree that a live or kept job is in. A tree takes parts for an hour at most, and a job that runs on for long is committed whole (`Unshared`), which bounds the gap. With no shared text the two times are equal.

**`store: false`.** Its parts stay out of uploads, and a stub keeps them until they are deleted.

**Recovery.** An archive may reach past its log, so `recover` reads the rows to find the holds and the notes that the log lacks. That is one more pass over the archive.

The model has three jobs and two leaders, and holds in 6.3 million states. Each of its eight switches gives a counterexample. Three leaders with three times did not end in two minutes. The simulator's `turns` workload passed 520 schedules, and catches its four planted bugs.

## What the first version got wrong

- **New jobs needed the bucket.** A part left the disks `local_s` after its own commit, while live jobs still needed it, so an outage stopped them after a fail-over. A test on real nodes showed it. Stubs now wait for the same holds as expiry, and a tree takes parts for a quarter of `local_s`. By default that is 15 minutes, which by the table above costs about twice what an hour would.
- **A damaged job could not be erased whole.** Only its text said where its part was. The index now has the part's key beside the job's tags, and the part's name holds its place.
- **A full tree forked.** At 256 turns the leader went back to the last part with room, and stored ever more of each turn. It now begins a new tree.
- **A field was added to `Row`,** and the conversion of old archives knew a deletion by encoding it with all but the last field. Only a heavy test showed that.

## Measured

Eight conversations grew to 1 MB on three nodes, which shared four cores of a busy machine with their clients and servers. Old and new ran in turn, once for each line. The last four columns are for turns of about 900 KB. Every answer was checked.

| | a node writes, MB | keeps, MB | written for a turn, KB | between nodes, KB | CPU, ms | added to the first token, p50 ms |
| --- | --- | --- | --- | --- | --- | --- |
| One partition, before | 89.4 | 37.5 | 756 | 1,183 | 37.5 | 55 |
| After | 3.6 | 1.0 | 19 | 110 | 35.6 | 52 |
| With sessions, before | 91.3 | 37.5 | 788 | 862 | 40.5 | 63 |
| After | 3.8 | 1.1 | 19 | 112 | 33.8 | 46 |
| Four partitions, before | 95.2 | 38.2 | 812 | 1,130 | 45.5 | 71 |
| After | 4.1 | 1.8 | 21 | 204 | 40.3 | 56 |
| Four partitions with sessions, after | 4.4 | 1.6 | 23 | 252 | 36.6 | 47 |
| A chain of `previous_response_id`, after | 4.2 | 2.5 | | | 35 | |

Two more pairs of runs, with only large turns, gave 36.4 and 41.6 ms of CPU before, and 37.1 and 31.4 after. With 60 ms between zones, a session's first token takes 195 ms and a plain chat's 197.
An ordinary job of 2 KB takes 1 µs more to pack. A whole node's CPU for one differed by less than the noise, which was about 20%.

**The aims for bytes are met. Those for CPU and delay are not.** A turn of 92 KB already costs 21 to 26 ms here, before and after, since at 30 turns a second nothing is batched. The other 800 KB added 15 to 20 ms, and now add 11 to 19.

| what a turn of 900 KB cost, alone on a warm core | ms | now |
| --- | --- | --- |
| Compressing the earlier turns | 3.0 to 3.9 | Gone. The leader holds the frames, and the sender leaves them out. If the leader lacks them, that costs a round trip. |
| Decompressing and parsing them at the executor | 1.75 | Gone. The executor keeps the last turn's messages. |
| Copying the body to check its depth | 0.2 | Gone. |
| Scanning, decoding and checking the body | 2.5 | Stays. |
| Encoding it again, and its digest | 1.2 | Stays. |
| The router's hashes, and encoding it for the server | 1.0 | Stays. |

Parts alone, without the first two, left a turn at 40.6 ms in one run. Weaker compression was no help: level -10 still took 1.7 ms, for frames 1.6 times as large.

The 3.7 ms of the process that takes the request could go only with a cache of its own, by the body's raw bytes, in each of the three protocols. Behind a balancer and 240 workers, a conversation of 50 turns seldom meets one worker twice, so that was not built.
The leader still sent an executor in another process all the frames, about 300 KB, which was most of what was left between nodes. That was [saved later](cheaper-turns.md#only-the-new-text-goes-to-the-executor).

## Which partition a turn goes to

A session's calls go to its partition. A call with no session and no key of the client's goes by its task and its first tool call (`jobs/conversation.py`).

The first idea was to go by the first user's message, as prefix caches do. But a request that begins with fixed examples looks just like a later turn, and one program may send thousands of those a second. One leader would get them all. A count in each process could spread them again, but a proxy's repeat goes to another process and must find the same partition.

So long chats with no tools stay spread. They share within each partition, since a request carries the digests of its last 64 turns. With P partitions, such a chat is stored P times, and no more.
