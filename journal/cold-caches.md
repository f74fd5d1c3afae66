# What a flat profile costs, and what was left to take

## The problem

Every CPU target against 0.5.0 was missed ([partition-cost](partition-cost.md), [fewer-reads](fewer-reads.md)), and no function had over 3% of a profile.
`real` on three nodes, by share of all processes' loops: the router 22%, live text 18%, replication and its timers 15%, the API 13%, the loop's own C code 12%, other streams 10%.
Twelve nodes that all ran an executor took 2.3 cores for 15 jobs a second, and about 10.5 for 500.

## The roofline is the memory's latency

These virtual machines have no counters, so we timed one piece of our own code (packing a small job and rendering it) after various pauses. Other work kept every core busy.

| before it | first call, µs | second |
| --- | --- | --- |
| Nothing | 15 | 15 |
| Reading 2 MB of other memory | 16 | 15 |
| Sleeping for 1 ms; spinning for 1 ms | 40; 47 | 19; 27 |
| Sleeping for 10 ms; spinning for 10 ms | 246; 212 | 49; 44 |

**What a process has not touched for 10 ms is gone, even if it did nothing meanwhile.** We presume that other cores take the shared cache. Following a pointer that was last followed 45 ms ago
took 550 ns, against 20 warm. Nearly every path here runs less than 200 times a second in one process, and every job's objects are seconds old. So a step costs about the number of distinct
objects and functions that it touches, times half a microsecond. Saving instructions is worth little, and skipping a whole layer is worth much.

## Each lever alone

A change and its parent ran side by side on the same three cores, once each. Under 3% is noise. "Partition" is `benchmarks/partition_cost/run.py` on four nodes, with each follower awaiting as many jobs as one of eleven would.

| lever | where | before, after | what it costs |
| --- | --- | --- | --- |
| A wait has no task, and the client's process unpacks the completed job | Partition, follower | 316, 276 µs a job | Unpacking moves to the runner: about 2% of its CPU, by the profile. |
| Above three nodes, the cycle doubles to 25 ms at 40% of the leader's core, and not 75% | Partition, leader; follower | 570, 509; 256, 205 | The median acknowledgement went from 20 ms to 28. |
| Jobs of over 4 KB packed, and a leader's own, are accepted with no task too | Partition with 30 KB inputs, leader | 809, 736 | |
| A live chat runs in the process that has its client | Chats, three executors | 36.2, 30.3 ms a chat | The leader remembers up to 65,536 conversations' homes. |
| Fewer objects for each piece of text in the API | Chats, one node | 16.0%, 14.7% of the profile | |
| Fewer calls for a heartbeat, an acceptance and an output | Partition, leader; follower | 599, 593; 273, 270 | Nothing gained either. |
| Live text gathers for 90 ms in a process that is late or over 80% busy | Not timed alone | | Less smooth text. 0.5.0's longest pauses in `real` are longer still. |

Placing a chat helps only a conversation's first turn, or one too short to cache, since later turns must go where their prefix is. **All of the benchmark's chats are first turns**, so it shows the most that this can give.
With several partitions it helps only if the receiving process runs an executor for the job's. Drawing keys until it does would send a lone client's chats to a few partitions' slots, so we did not.

## Result: every target is still missed

Two sets of three runs in turn with 0.5.0, on 32 cores that ran nothing else. The host disturbed three of the second set's six runs, two of them 0.5.0's.

| | 0.5.0 | then | ratio of medians | before | target |
| --- | --- | --- | --- | --- | --- |
| `real`, ms a step, `4c1d84f1` | 6.33, 6.37, 6.09 | 5.68, 5.37, 5.22 | 0.85 | 0.93 | 0.5 |
| `bea4e43e`, which also gathers text for longer past 80% | 6.31, 6.31, 5.87 | 4.60, 5.20, 5.03 | 0.80 | | |
| Jobs a second through a leader, `4c1d84f1` | 1,906, 1,775, 1,505 | 2,928, 3,235, 3,137 | 1.77 | 1.32 | 2.5 |
| `bea4e43e` | 1,321, 1,171, 1,683 | 2,821, 2,396, 3,501 | 2.14 | | |
| A follower, µs a job, `bea4e43e` | 312, 308, 294 | 192, 190, 177 | 0.62 | 0.86 | 0.4 |

The manual quotes the leader's quieter set, and has [the chats](figures-before-0.8.0.md#live-chats). Both commits hold other work too, the router's among it.
In the first set about 1,650 chats were streaming at once, against 0.5.0's 720, so each lasts longer and has more pieces to relay.

## What did not pay

| | result |
| --- | --- |
| mypyc on 20 modules of the leader and of consensus | 507 to 503 µs at the leader, and 207 to 207 at a follower. It took 38 s to build, and one class could no longer be subclassed. Machine code presumably goes cold as bytecode does. |
| Cython on 25 such modules, with no types | 12% more at the leader, and 9% at a follower. |
| Sleeping for 6 ms whenever the loop runs dry | 4% less in `real` and 6% at a leader, for 6 to 9 ms more on each acknowledgement. |
| The old nap of 1 ms | 1% in both, so **it was removed**. |
| Outputs in batches of 25 ms, and not 12.5 | 4% less in `today`. With the cycle to match, the free-slot gap went from 20 ms to 31. |
| The heap collapsed into huge pages, for the third time | 5.38 against 5.69 ms a step, while the servers beside it took 3% less too. Not kept. |
| glibc's thresholds, with 30 KB inputs | 766 to 762 µs. A node takes only 300 page faults a second. |
| No turn of the loop for an acceptance while a cycle is due | 494 to 488 µs. |
| Copying a tuple of a stream's 25 objects first, so that their misses overlap ([the patch](cold-caches-prefetch.patch)) | In a test, 550 ns a pointer became 99. In a node, reading streams went from 18.3% of the profile to 16.7%, and a chat cost the same. |

**One entry for a batch of outputs was not built.** The earlier estimate was 40% of a leader, but that is all its work for a step. Making, appending and encoding an entry is about 5%. The rest is finding the job, checking the output against it, and telling
its executor of the commit, which a batch must still do for each.

**A 200 KB input cannot be received in 0.5 ms.** Counting its marks takes 0.1 ms, decoding it 0.1 to 0.2, and encoding it as long again. No setting of Zstandard makes room for the rest:

| level | µs for code; prose | KB |
| --- | --- | --- |
| 1 with the dictionary, as now | 825; 910 | 57; 84 |
| 1 without | 735; 872 | 57; 86 |
| -3 | 712; 725 | 75; 120 |
| -7 | 587; 527 | 91; 142 |

Every node copies, seals and writes those bytes twice, so a lower level would move the cost to twelve machines.

## What is left

- The loop and the kernel take about 35 µs for each piece of live text, and Python about as much again. A relay in C, from the server's socket to the client's, would save about a fifth of a chat. It would have to cross four layers.
- A follower of twelve spends about a third of its loop on ticks and on its peers' heartbeats. Fewer of those would slow every fail-over.
- `real` uses whatever CPU it is given. Executors are added only past 80% of a core, and one with time to spare makes more second attempts and smaller batches. So its CPU a step shows less than each saving.
