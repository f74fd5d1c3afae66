# When to look for cyclic garbage

## The problem

[The first design](node-speed.md#the-collector-was-the-slow-tail) looked at every new object once, ten times a second, and
scanned the whole heap every 5 to 10 minutes or after 256 MiB of growth. Both parts cost more than they gave.

- The looks took 2 to 6% of a node's time (86 to 89 µs a step), and in steady running found nothing.
- With 95,000 waiters on twelve nodes the p99 was 680 to 910 ms and leaders changed. [The suspect](cluster-benchmark.md)
  was the scan after growth, and it is long enough. With one node's share of those waiters, about 8,000, a scan
  met 631,000 objects, took 0.81 s and freed none. An election takes 0.5 s of silence.

## Options

| option | verdict |
| --- | --- |
| **Look at one tenth of a second in twenty, and set the rest aside with `gc.freeze`** | 4 µs a step. A sample that holds garbage keeps the looks going. |
| Never look | Saves those 4 µs, but a burst of errors, whose tracebacks are cycles, would keep its requests until a full scan. |
| Scan the heap in slices | `gc` has one frozen generation, and nothing brings part of it back. |
| Scan in a forked child, to learn whether a scan would pay | A fork beside running threads, and up to twice the memory. Not built. |
| Scan after 1 GiB of growth | It only moves the pause, and makes it longer. |
| **Scan after 256 MiB of growth that waiters and jobs do not explain, and never by the clock** | Each is allowed 24 KiB. The scan then comes after a crowd has left, when it is quick. |

The price is that garbage which the samples miss stays until there is 256 MiB of it, where the clock used to clear it
within ten minutes. A full scan also covers the 60,000 objects from start-up again, which adds about 50 ms.

## A wrong belief

"There are no cycles in steady running" was true only of the load that we had run. Counting what a full scan found under each
kind of client showed that every live chat left 29 objects behind, its request among them: the job named its streaming
attempt, and the attempt its job. They lived too long for a look at new objects to see. `tests/executor/test_no_cycles.py`
now ends jobs in several ways with the collector off. Long polls, event streams and drafts left nothing.

## Measured

Twelve nodes on a quiet machine with 8 waiters a job, from 22 to 40 s after a cold start, three runs in turn:

| | waiting at the end | last token to client p99, ms | CPU ms a step | largest node, MiB |
| --- | --- | --- | --- | --- |
| 0.3.0 | 92,000 | 67, 63, 54 | 4.54, 4.42, 4.19 | 313 to 318 |
| `c7b2921` | 87,000 | 75, 64, 71 | 4.16, 3.90, 3.74 | 325 to 330 |

No leader changed. These runs ended before 0.3.0 had grown by 256 MiB. So they show that so many waiters are quick as long as nothing is
scanned, and not that the scan is now avoided, which only `tests/runtime/test_garbage.py` shows.
