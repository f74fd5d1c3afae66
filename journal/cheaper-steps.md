# A cheaper step in the executor

## The problem

A step of `real` took 5.2 ms of CPU, 0.91 times 0.7.0's, against a target of 0.45. Executors had 63% of it. [The native reader](native-reader.md) saved a third of a stream's cost alone, and nothing there.

We profiled one executor's part of that load: one node with three workers and one partition, 48 servers and 40 jobs a second, with the commit cycle held at 50 ms as on twelve nodes.
A sampler took the Python stack after every 0.5 ms of CPU, and calls were counted in a separate 3 s. Each column below is one run of 15 s on four cores. Untouched parts varied by up to 10%.

## Why the reader gained nothing on `real`

- **Most streams have little for it to skip.** Three servers in four heed `stream_interval`, so their streams have an event every 0.4 s. The module in C took 15 µs of a step's 4,000.
- **It added fixed costs to every stream.** Finding the envelope took 48 µs a step, and moving the socket between two `epoll` sets 34.
- **The process still woke for each stream's head and first token,** and every 12.5 ms for the rest, although outputs were handed on only every 50 ms.
- **Two thirds of live pieces could not take the direct way,** since their client was in another process. Each took 37 µs through the answer, the draft stream and the executor.

## What was built

| for each step, in the executor | before | one wake-up a cycle | and the relay, with 85 ms |
| --- | --- | --- | --- |
| CPU, µs | 4,010 | 3,770 | 3,390 |
| The router, which was not changed | 1,209 | 1,216 | 1,177 |
| Streams and their connections | 1,049 | 849 | 866 |
| Live text, read and sent | 689 | 717 | 338 |
| The loop | 149 | 103 | 111 |
| Python calls | 1,337 | 1,302 | 1,035 |
| Wake-ups | 1.6 | 1.0 | 0.9 |
| `epoll` waits; changes to its sets | 5.2; 5.4 | 2.9; 2.2 | 2.8; 2.1 |
| Reads; writes | 29; 6.8 | 31; 8.3 | 21; 4.6 |
| Messages received | 0.4 | 0.5 | 0.5 |
| *In the other two processes:* live text, µs | 322 | 286 | 172 |
| A chat's longest pause at the median, ms | 70 | 66 | 100 |
| The gap between steps at the median, ms | 62 | 60 | 60 |

A step makes no task unless it needs a new connection, which 0.4 do, and has no timer of its own.

- **One wake-up a cycle.** A request that nobody watches is paced from when it is written, and its socket stays so between requests. Paced sockets are read once in each commit cycle, and that cycle's outputs are delivered in the same turn.
  The price is that the router dates such a stream's first token up to a cycle late. A stream also reuses its model's last envelope if a regular expression shows that it fits, and its usage is parsed once and not three times.
- **The relay.** The inlet's new text goes straight to the job's audience, which puts it in the outbox. The audience passes over that text when it comes again by the usual way. A piece for another process fell from 37 µs to 6.
- **85 ms.** A process gathered live text for 90 ms once it was 80% busy, and for 45 ms otherwise. So every saving went into smaller pieces. It now gathers for 85 ms from half a core on. **About half of the last column's gain is this, and it is paid for in smoothness.** On twelve nodes 0.7.0's executors were already gathering for 90 ms, so it gains less against those.

## On twelve nodes: the target is missed

`keelhaul bench cluster real --rate 500 --warmup 35 --measure 12 --drain 1` ran on 0.7.0 and on `4f17aaed` in turn, on 32 AMD EPYC cores that ran nothing else. That commit also has other work on followers and on the router. No job was refused or failed.

| each run | 0.7.0 | `4f17aaed` |
| --- | --- | --- |
| CPU a step, ms | 6.04, 5.65, 6.14 | 4.73, 4.81, 4.90 |
| Seconds of CPU that the host withheld | 21, 1, 16 | 1, 1, 5 |
| Requests a step | 1.41, 1.45, 1.46 | 1.48, 1.42, 1.42 |
| The gap between steps at the median, ms | 44, 41, 44 | 79, 80, 86 |
| A chat's first token, added, at the median, ms | 7, 6, 7 | 10, 11, 13 |
| Its longest pause at the median, ms | 111, 111, 110 | 110, 110, 111 |

**A step takes 0.80 times 0.7.0's CPU by the medians, and 0.85 in the one pair that the host left alone.** The gap between steps was 59 ms before these changes, in runs of another day. Most of its rise is probably theirs, since a stream's end now waits for its cycle's reading. It adds about 0.3% to a job.

## What stands in the way

The profile is flat again. After the router, no function has over 75 µs, but for the kernel's reads at about 200. [A call costs about 3 µs because its objects have left the cache](cold-caches.md), and a step still makes a thousand.

| left in the executor | µs a step | why it stays |
| --- | --- | --- |
| The router | 1,180 | It is the product. |
| Reading streams that nobody watches, and sweeping them | 250 | Only a read shows that a stream has ended, unless its connection is closed, which costs as much as 25 reads. |
| Judging a stream's first and last events | 310 | These are the checks on an answer. |
| Building and sending requests, and connecting | 340 | Two fifths of it is the kernel's. |
| Its share of the API | 280 | |
| Live text | 340 | Half of it is the kernel's read and write for each piece. |
| The executor's bookkeeping; packing | 280; 140 | |

Polling and reading in one call of C would save about 60 µs, by our estimate, and was not built. Never asking a watched stream's server to close would save 17, and would show its end 40 ms later.

## Against 0.7.0, with acknowledgements and misses

These are three rounds in turn of `keelhaul bench cluster real --breakdown --rate 500 --warmup 35 --measure 12 --drain 100`. The host withheld over two cores in 0.7.0's first two runs, so only the third pair compares fairly: 0.83 times the CPU, with acknowledgements that take 1.4 times as long.

| | 0.7.0 | `e32cc077` |
| --- | --- | --- |
| CPU a step, ms | 7.13, 7.01, 5.88 | 5.28, 5.18, 4.86 |
| Acknowledgement p50, ms | 102, 110, 39 | 61, 59, 54 |
| Acknowledgement p99, ms | 276, 271, 81 | 128, 122, 113 |
| Missed, percent, with about 3 still unfinished | 11.4, 11.5, 11.6 | 11.5, 11.4, 11.2 |
| A finished chain's mean time, s | 29.4, 28.9, 29.0 | 29.5, 29.2, 29.1 |
