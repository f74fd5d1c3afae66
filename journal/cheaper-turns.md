# What a large turn still costs

## The problem

[Storing text once](text-stored-once.md) met its aims for bytes, but a turn of 900 KB still took over 30 ms of CPU against an aim of 20, and 46 to 56 ms to its first token against 35.
A leader sent a remote executor every frame with each turn. A new leader stored every conversation whole again, just when it was busiest.

## Every pass over the text

A sampler took the Python stack in all three nodes after each 0.5 ms of CPU, while eight conversations of about 900 KB went on. Other work kept the rest of the machine busy, and a pass takes up to twice as long there as alone on a warm core.
Each column is one run, so a difference under 0.2 ms means little.

| pass, ms a turn | before | after | what changed |
| --- | --- | --- | --- |
| *The process that takes the request* | | | |
| Reading the body | 0.5 | 0.6 | |
| Searching it for a tenant and a call's id | 0.5 | 0 | It is searched only while such requests are being shed. |
| Counting its brackets | 0.9 | 0.5 | NumPy counts them. |
| Parsing it | 2.5 | 2.5 | |
| Checking its depth | 0.8 | 0.1 | `gc.get_referents` gathers each level in C. |
| Checking its messages | 0.9 | 0.6 | A message with nothing to drop is left alone. |
| Encoding it for its turns' digests, and hashing that | 1.8 | 1.0 | The digests are of MessagePack, and only the turns that are sent become JSON. |
| Freeing it | 0.6 | 0.9 | |
| With a proxy's request id: the body's digest | 1.9 | 0.6, alone | It is of the bytes as they came, and not of sorted JSON. |
| For Anthropic's API: restating it as a chat | 2.8 | not sampled | Blocks are sorted in one pass. |
| *Between the leader and the executor* | | | |
| KB between nodes | 180 to 310 | 21 to 27 | See below. |
| *The executor* | | | |
| Hashing its blocks for the router | 1.2 | 1.1 | |
| Encoding it for the server, and writing that | 1.3 | 1.4 | |
| *Both* | | | |
| Adding up the messages' sizes, four times | 1.3 | 1.2 | |
| Encoding the tools to measure them | 0.5 | 0.2 | A step keeps their size. |

The least for a process that has not seen the conversation is to read, parse and hash the body once, and then to encode and write it once. Alone on a warm core that is 1.3 ms, 0.6 ms and 0.8 ms, and about 0.7 ms for the two sockets: 3.4 ms. The turn's size now costs about 10.

## Only the new text goes to the executor

The leader notes which executor was given each part's job. If the next turn goes to the same one unasked, its offer names that job and has only the new frames. An executor that no longer has the turn says so, and is sent the job whole.
A mirror of the executor's cache at each link would need no such reply. But both ends would have to evict alike, through pauses too.

An executor that must first be asked for a verdict, because it is short of room, still gets the whole text.

## A new leader goes on with the old trees

Every replica notes each conversation's latest part, by tenant and digest (`jobs/latest_parts.py`). A new leader may add one child to such a part, unless its place has been noted for a check or its tree has begun to expire.
The table is in no checkpoint, so a node that has just started knows only the turns in its log.

| option | why not |
| --- | --- |
| Followers keep all that the leader knows | At 1,000 calls a second that is 900,000 parts on every node. Only the latest ones are of use. |
| A row for each digest | It is one more kind of row to delete, and a digest of erased text would stay on disk. |
| The new leader numbers children from 0 | The old leader may have proposed a child at that place. `recover` can take its acceptance from one node's log and the new leader's part from another's archive, and that job would then run on the wrong text. |

So each of the next two leaders has a child's number of its own, and may use it only once an entry of its term is committed. A check now looks for ten children in place of eight.

The model holds with two leaders in 7.4 million states, and each of three new switches gives a counterexample. It does not cover the numbering, which a unit test does.
The simulator passed 360 schedules with 88 inherited parts, and catches a leader that inherits a checked part at seed 125.

Sixteen conversations of 850 KB each had a turn 3 s after their leader was killed. In one run of each version, a node wrote 914 KB for such a turn before, and 30 KB after. The sender still sends the new leader the whole text once, about 280 KB.

## Result: the aims for CPU and delay are still missed

Three nodes shared three cores with their clients and servers. Old and new ran in turn, with 200 turns of about 880 KB in each run. Every answer was checked.

| | CPU before, ms | after | added to the first token before, p50 ms | after |
| --- | --- | --- | --- | --- |
| Chat completions, one partition | 33.8, 31.3, 34.0 | 30.3, 29.1, 32.7 | 47, 45, 52 | 38, 35, 44 |
| Messages behind a proxy, one partition | 43.8, 37.5, 39.8 | 36.2, 38.2, 37.2 | 89, 59, 63 | 58, 59, 63 |
| Responses in sessions, four partitions | 36.9, 32.7, 42.3 | 32.7, 40.0, 32.4 | 62, 45, 61 | 40, 68, 45 |

The medians of CPU fell by 7 to 11%, which is less than the passes suggest and not much more than the noise.
A whole conversation now takes 22.8 ms a turn at 92 KB, 24.9 at 430 KB and 32.4 at 912 KB. With 60 ms between zones, a session's first token and a plain chat's both take 195 ms.

**A small turn alone uses up the 20 ms here.** At 30 turns a second nothing is batched: a turn wakes the three nodes 27 times and makes about 7,000 Python calls, [each from a cold cache](cold-caches.md).

## What did not pay

| | |
| --- | --- |
| glibc's thresholds for giving memory back | A turn has only 20 page faults with or without them. |
| Keeping parsed bodies in the process that takes them | It would save about 4 ms by the table above, and only where a conversation meets one worker again. It was not built. |
| Keeping each turn's JSON in the executor | It would save 1 ms, and halve the conversations that fit. It was not built. |
| A faster hash than SHA-256 for the digests | It would save 0.5 ms. But one of a tenant's users could then craft a collision, and put text into another's prompt. |
| Removing escapes with NumPy, for bodies with over 100,000 brackets and commas in their text | 2.3 MB of such code took 4.9 ms in place of 8.2, but 8 MB of backslashes took 127 in place of 30. |

## Small jobs, and the other interfaces

A job of three short steps took 12.5 ms on three nodes at 130 jobs a second. The gateway's submit was 0.58 ms of that, its wait 0.49 with unpacking, and applying the job's records on all three nodes 0.05. The sampler saw only the loops. The threads that write the log and the archive are in the 1.2 ms that it did not see.
A job of one step makes 4,000 Python calls at 40 jobs a second, of which `gateway/`, `jobs/` and `disk/` have 800. The largest thing that could go is working out the disk's room again for each job and heartbeat, at 1%. So these paths were left as they are.

`benchmarks/api/job_cost.py` gives one node's CPU in ms, as the median of three rounds:

| | 2 KB | 100 KB | 100 KB in 201 messages | 2 MB |
| --- | --- | --- | --- | --- |
| A job and its wait | 2.4 | 5.6 | 6.4 | 40 |
| A chain of four steps; a graph of four | 5.2; 6.8 | 8.6; 8.9 | 9.4; 10.3 | 56; 58 |
| A live chat | 2.8 | 5.8 | 6.8 | 39 |
| A live response | 3.3 | 6.5 | 12.1 | 42 |
| A live message | 3.1 | 5.3 | 10.3 | 42 |
| A read; one with its input | 0.5; 0.5 | 0.9; 1.1 | 0.4; 2.9 | 0.6; 9.4 |
| A list of 100 jobs | 6.7 | 7.5 | 6.0 | 5.6 |

The widest gap between protocols is for many short messages, and its profile is flat: no line has over 0.3 ms. At 2 MB, over a quarter is the removal of escapes above, since this benchmark's text is dense with brackets.

## A second round

The sampler ran again on turns of 900 KB. The machine was busy, and a turn took 34 ms of CPU, of which about 12 went with its size. Three changes were kept:

| pass | ms a turn before | now |
| --- | --- | --- |
| Adding up the messages' sizes, four times, and gathering their calls' ids | 1.4 | Once in the process that takes the request. `MeasuredMessages` carries them to each copy of a request, and at the executor to the next turn. |
| Hashing the prompt's blocks for the router | 1.3 | Only the new messages are hashed. |
| Counting brackets | 0.8 | Three comparisons of each byte, in place of five. |

They were timed only together, in turn with the code before, on 240 turns of 923 KB a run. CPU went from 38.7, 34.7 and 35.6 ms to 31.6, 33.7 and 34.0. The first token went from 57, 43 and 52 ms to 42, 46 and 45. [The benchmark](../benchmarks/sessions.md#a-long-conversation) has the whole table.

**The aims of 20 ms of CPU and 35 ms of delay are still missed.** Two things stand in the way.

- **A turn's fixed cost is already past the aim for CPU.** In the benchmark's runs, a turn of 92 KB takes 23 to 31 ms, and the other 820 KB add 6 to 13. So the aim would be missed if text were free. That cost has no peak: the API, the router, reading the stream and replication take 2 to 5 ms each. 61% of all CPU is in the interpreter, and 12% in the kernel. Only fewer layers or fewer wake-ups for a call would cut it.
- **The text is parsed and encoded once, before the server sees any of it.** Reading it takes 0.9 ms, parsing and checking it 4.2, its digests 1.2, and encoding and writing it 1.7. That is 8 ms on a busy machine, against the limit of 3.4 on a warm core. A turn of 92 KB has its first token after 20 to 27 ms. Thirty large turns a second then also wait for each other, on cores that the clients and servers share: the slowest 1% take 138 to 201 ms.

What is left to take is the cache of parsed bodies and the kept JSON above, about 5 ms together. By these figures that would meet neither aim. No run was made on an idle machine.
