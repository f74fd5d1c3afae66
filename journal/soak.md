# Does memory level off?

The target was that it does, within a soak of an hour. **It was missed.** Growth slows to about 0.3 MiB a minute for each node, and [the old tables](figures-before-0.8.0.md#memory-over-an-hour) have the figures.
We found nothing in that remainder that lacks a bound, but no run was long enough to show it stop.

## How we looked

After [C90](bugs/C90-closed-links-stayed-in-memory.md), three nodes at 120 jobs a second still grew from 276 to 304 MiB at minute 20, to 305 to 323 at minute 49.
That script was lost, so `benchmarks/production/soak.py` is new. Every few minutes a timer in each process read `mallinfo2` and forked. The child counted objects by type,
the entries of each container by its owner and attribute, and what a full scan would free. Counting by attribute named each cause at once, where types showed only dicts and floats.

| run, on three nodes | minutes | what it showed |
| --- | --- | --- |
| 50 jobs a second, on servers with no prefix cache | 17 | 0.5 to 1.5 MiB a minute after minute 10. Among objects it was nearly all the prefix index, at 8,000 to 10,000 entries of 90,000 a process by minute 10. |
| 25 a second with a new tenant, session, tag, kind and connection each, and many hang-ups | 15 | [Slow leaks](bugs/C102-four-slow-leaks.md) |
| The same after those fixes | 29 | The two cycles were gone. From minute 10, two nodes grew by 4 MiB and the leader by 19. Sessions, CPU accounts and the router's tables by tenant were still filling, far below their limits. |
| 50 a second, on servers that cache prefixes | 60 | The index was full by minute 31, in the four processes that ran most jobs. |

The index fills so slowly in the first run because a router follows only 3% of jobs while no server seems to have a cache. At that pace it takes over an hour and a half.
So the benchmark uses servers with caches, which makes memory larger and settle sooner.

## What still grew

From minute 30 to minute 58 of the last run, the six processes grew by 28 MiB in all. The parts overlap a little, and are not all resident.

| | MiB | bound |
| --- | --- | --- |
| Free space inside `malloc`, while the space in use stayed level | 15 | The collector returns it after 256 MiB of growth. |
| The hash tables of ordered dicts. We take these to be the full indexes', which are resized as entries are replaced. | 9 | Their number of entries |
| Python's small objects. The two processes that ran few jobs were still filling their indexes. | 6 | 30,000 entries a model |

The leader's remembered labels (12,054 of 16,384) and conversations' homes (16,976 of 65,536) were also still filling. The last run did not count unreachable objects apart.

## With small caches

A cache that takes hours to fill hides a leak, so a later soak cut the prefix index and the conversations' homes to 1,000 entries, and the labels to 300. It had three nodes of one worker, and a retention of one minute.
Its first run found [a cycle in each call of a session](bugs/C102-four-slow-leaks.md). The second, without that, ran 20 jobs a second for 39 minutes, on one core that other work shared at times.

| minute | 10 | 20 | 25 | 30 | 39 |
| --- | --- | --- | --- | --- | --- |
| The smallest node, MiB | 131.4 | 134.2 | 135.1 | 135.2 | 135.8 |
| The largest | 134.5 | 137.3 | 138.2 | 138.3 | 139.3 |

From minute 4 on, no node gained any garbage, and `malloc` had 37 to 42 MiB in use with no trend. From minute 25 the nodes grew by 0.02 to 0.08 MiB a minute, mostly when more jobs than before were in flight.
So what remains looks like the allocator's high-water mark and caches that fill. No run of hours with the real caches was made.

## Under agents' traffic

Release 0.8.0 was to show memory levelling off in 30 minutes of `agents`. **It did not,** and [the figures](../benchmarks/performance.md#memory-over-time) are of `53819b5d`. The nodes ran unchanged, except that a signal made each fork a child that counted its objects as above.

A second run, of `3a6a7e60`, had the same traffic. Six limits were cut to 200 or 400 entries, so that the growing tables were full by minute 6. A full CI shared its cores from minute 29.

| over three nodes | the real limits | small limits |
| --- | --- | --- |
| MiB at minute 10 | 160 to 169 | 158 to 167 |
| MiB at minute 20 | 173 to 184 | 165 to 177 |
| MiB at minute 40 | 184 to 193 | 172 to 182 |
| Thousands of Python's blocks, at minute 20 | 634 to 638 | 535 to 552 |
| The same at minute 40 | 699 to 715 | 543 to 548 |
| MiB that `malloc` held, used or free, at minute 20 | 87 to 96 | 84 to 96 |
| The same at minute 40 | 93 to 102 | 89 to 100 |

With small limits the count of blocks stayed level, and in neither run did a node gain any garbage. So we found no leak of objects. These tables explain the blocks of the first run:

| table | entries at minute 40 | new in a minute | limit |
| --- | --- | --- | --- |
| The ends of conversations, `Claims._by_end` | 5,200 | 135 | 40,000 |
| Conversations' latest parts, `LatestParts` | 5,800 | 150 | 32,768, or an hour's |
| Sessions' depths by tenant, in `CallsLeft` and in `Conversations` | 700 each | 7 | 20,000 each, though this traffic has too few tenants to reach that |

Memory rose with small limits too, by 0.03 to 0.65 MiB a minute at the end. `malloc` had 56 to 75 MiB in use with no trend, so we take that rise for its high-water mark. The collector returns such memory only after 256 MiB of growth.

**What stands in the way** is that the ends of conversations leave only when their table is full, and that nothing trims the heap sooner. Dropping an end an hour after its turn would make the tables level off within that hour, and the first option below is for the heap. Neither was tried.
C102 therefore stays open, as growth with known limits that no run has reached.

## Options

| option | verdict |
| --- | --- |
| Call `malloc_trim` on a timer | Tried every 30 s, three times in each of six processes. A call took 1.0 to 3.3 ms and returned 4 to 15 MiB, about as much of which was back by the next. Not adopted: we did not show that it stops the rise, nor time it on a large heap, where a long pause could cost an election. It is the first thing to try. |
| Let one prompt's entries share their dict of servers | An entry takes about 370 bytes, of which that dict is 224. Not built: jobs hold those dicts and see them change, so routing would change too, and the memory would only level off lower. |
| A smaller index | Not tried, since it trades cache hits for a figure. |
