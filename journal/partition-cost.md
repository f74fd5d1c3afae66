# What a job costs the processes that keep its partition

## The problem

On separate machines a leader was nearly full at 625 jobs a second, and each follower spent 0.56 ms on every job. The aims, against 0.5.0, were
2.5 times the jobs through one leader, 0.4 times a follower's CPU, and half the bytes written. **We reached 1.3 times, 0.86 times and 0.42 to 0.69 times.**

`benchmarks/partition_cost/run.py` runs real nodes with stand-ins for 16 runners. Jobs have 2 KB of input and five outputs of 800 characters, and each
is awaited once and checked. The stand-ins submit straight to the leader under both releases, which spares 0.5.0's followers the relaying that they really did.

## The profile and the roofline

The leader's profile was flat: 64% in the interpreter, 18% in the kernel, 6% in msgspec and 3% in AES. By stage, at its limit with one follower, taking in a submit had 33% of the loop,
proposing outputs 18%, acting on commits 9%, and the ledger 8%. The archive's and the log's threads added 15% to that.

A job is about 7 KB. Sealing and sending it to eleven followers, decoding it once and archiving it come to about 100 µs, by those shares. That is our estimate of the
floor for this design, or 10,000 jobs a second. All the rest is Python that touches cold objects, and the cost of each cycle.

## Each lever alone

Three nodes at 800 jobs a second, a quarter of them awaited. A commit and its parent ran side by side on the same three cores, once each. Differences under 3% are noise.

| lever | leader, µs a job | follower | KB written |
| --- | --- | --- | --- |
| Fewer calls and objects for a step: a short cut in the ledger, no set for steps in order | 680 to 662 | 348 to 342 | |
| A new job is accepted with no task or lock, and one turn's replies share a packet | 681 to 629 | 343 to 344 | |
| The cycle doubles as the leader's core fills. Zeros are written ahead only while records are small | 677 to 588 | 385 to 296 | 19.3 to 12.3 |
| Entries are encoded once for links and disks. Checkpoints come half as often | 592 to 594 | 295 to 285 | 13.7 to 12.5 |
| A job's repacked copy goes beside the entries, and not into the log | 577 to 578 | 279 to 276 | 12.2 to 8.9 |

In clusters of four or more, runners also no longer send reads to the leader. Reads were 7% of its loop on twelve nodes.

Two of these cost something. On three busy nodes the median acknowledgement goes from 7 ms to about 14, and the cycle begins to lengthen at 40% of a core. And a node that replays or catches up
has no repacked copies for those seconds, so it archives those jobs about half as large again.

## Result

`8fa42905` in turn with 0.5.0, on 32 cores that ran nothing else. The host held up the first run of 0.5.0.

| | 0.5.0 | now | ratio of medians |
| --- | --- | --- | --- |
| 12 nodes, the most jobs a second | 2,097, 1,830, 1,895 | 2,509, 2,471, 2,916 | 1.32 |
| 12 nodes at 1,000 a second: leader, µs a job | 929, 759, 757 | 641, 581, 615 | 0.81 |
| follower | 351, 281, 292 | 272, 244, 250 | 0.86 |
| KB written | 13.7, 14.0, 13.2 | 8.4, 9.4, 9.7 | 0.69 |
| acknowledgement p99, ms | 340, 86, 53 | 38, 35, 37 | 0.43 |
| 3 nodes at 1,000 a second: leader, µs a job | 900, 861, 869 | 584, 590, 558 | 0.67 |
| follower | 500, 452, 489 | 330, 333, 330 | 0.67 |
| KB written | 20.3, 23.1, 19.9 | 7.9, 8.6, 8.5 | 0.42 |

The first row offers more until jobs are refused, so it includes the cost of refusing some.

## Slots

Every report of a failed server dealt all the slots again. `slots.py` changes twenty servers a second, with a tenth of them down. For 80 runners and 6,000 servers that took 28% of the leader's core.
Removing the loops over executors times servers left 23%, so they were not the cause, as we had thought. Letting news gather for 0.2 ms a server, up to a second, left 0.6%.
Pools of under 256 servers are still dealt at once, and so is a lost executor's share.

## What did not pay

- *glibc's thresholds* ([the patch](partition-cost-mallopt.patch)). With 3 MB inputs at 20 a second the leader took 18% of a core with it, and 17% without. Beside images, small jobs' p99 was 45, 38 and 47 ms
  with it and 41, 41 and 34 without, against about 20 with no images. glibc presumably raises its own thresholds once it has freed such a block. So the aim of a fifth more is missed.
  A small job that shares a cycle with an image waits for 3 MB to be copied and synced, and at one image a second that is over 1% of them.
- *Huge pages* for all of Python's memory gave 2 to 3%.
- *A tail of 0.2 s*, so that entries are freed while still in the cache, gave nothing.

## Not built

- *Followers that leave entries packed.* Decoding, applying and freeing entries is now an eighth of a follower's loop at 600 jobs a second on twelve nodes, and a quarter at 2,200 on three. But followers answer
  the waits and reads, which need the ledger. Those would move to the leader.
- *Rendering a job in the process that asked for it.* Reads are 28% of a follower's loop, and half of that is unpacking and rendering. This only moves the work, though to machines that can be added.
- *One entry for an executor's whole batch of outputs,* which nobody applies until a job is read, handed out again or checkpointed. Work for each step is about 40% of the leader's loop, so this is the largest lever left.
  It needs a new fence for outputs, and a model of it first. Even so it would not reach 2.5 times alone.
