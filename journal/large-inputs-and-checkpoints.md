# Inputs that nodes do not read, and checkpoints beside the log

## Opaque input

Every read of a job unpacked its whole request, and so did the leader for a job that failed. Now a request with 8 KiB or more of input, messages and tools is a head and then frames.
Readers take only the head. The frames are unpacked by executors, for a keyed repeat or a read with the request, for an open job, and if a skipped step may show the input.
Such a job is not repacked at its end, so its outputs are stored as they were logged.

For 200 KB of text, on one busy core:

| frames of | source code: bytes, µs to pack, to unpack | model answers |
| --- | --- | --- |
| 16 KiB | 60,190, 768, 274 | 77,138, 824, 291 |
| **64 KiB** | 54,337, 623, 186 | 74,135, 759, 210 |
| 256 KiB | 51,555, 577, 146 | 72,931, 705, 171 |

Small frames pay only once segments store equal ones once. Readers take any size, so that can change without a new format. Negative levels of Zstandard saved almost no time.

On twelve nodes at 200 jobs a second, two runs each, a job took the leader 1,559 and 1,655 µs with 2 KB, and 1,676 and 1,671 with 200 KB. A follower took 729 and 768, then 768 and 766.
The larger runs had up to 8% more jobs to share their cycles, so the true difference is about 0.1 ms. The process that receives the request still parses and packs it, which these figures leave out.

That process was to spend under 0.5 ms more. On a busy core, 200 KB of prose takes it 0.11 ms to count marks, 0.19 to decode and 0.98 to pack. Hashing the first messages for the choice of an executor took 0.26 ms, and now takes 0.07, since each part's UTF-8 is used again.
These ways to pack it ran in turn, on a still busier core:

| | ms | bytes |
| --- | --- | --- |
| **Level 1, with the dictionary** | 1.31 | 84,341 |
| Without the dictionary | 1.10 | 86,108 |
| With a tiny hash table | 0.87 | 109,491 |
| Level -5 | 0.88 | 133,966 |
| Level -20 | 0.48 | 178,825 |
| Not compressed | 0.16 | 203,831 |

Only the last comes near the target. It would save one process a millisecond, and make every node write and keep 2.4 times the bytes. So we miss the target.

## Checkpoints

A checkpoint was a record in the log, so every commit on that node waited for it. Now the write that would have held it ends its segment, and appends go on in the next.
Another thread writes the state as of that write into a segment of its own. One change of the manifest then lists it in place of the older ones. Until then the old log is whole, so a crash or a full disk loses nothing.
Replay and backups see the same records as before.

- The loop takes only each history's length, since a history only grows. Copying them all was a stall of its own.
- The file is streamed and synced every 2 MiB, so it is never whole in memory, and no append queues behind more than that.
- A checkpoint that fails makes the node unready, as before, but commits go on. It is tried again with the state of that moment.
- The first version wrote the file again if the manifest's write had failed. But that write may fail after its rename, and a crash would then have found a listed checkpoint cut short.
  Now a whole checkpoint is only listed again.
- Splitting a checkpoint into many records of the log would have needed a rule for one that is cut short. We did not build it.

One node, 200 jobs a second of 150 KB with about 5,000 unfinished, for 70 s, one run each:

| | acknowledgement p99 | the longest | refused |
| --- | --- | --- | --- |
| 0.5.0 | 32 ms | 655 ms | 48 |
| now | 17 ms | 90 ms | 0 |

The log's tail in memory may now hold a quarter of the live jobs' bytes, since a peer that it does not reach must be sent them all.

On twelve nodes at 500 small jobs a second, a node writes 0.55 of 0.5.0's bytes, where the aim was half. In one run the log took 4.2 KB a job, the archive 3.4 and checkpoints 0.45, going by the three threads that wrote most.
So even with no checkpoints at all it would be missed, and we left them as they are.
