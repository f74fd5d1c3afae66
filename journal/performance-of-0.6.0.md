# The figures of release 0.6.0

**Problem.** The manual's figures were of earlier builds, or of runs whose host withheld much of the CPU. One such run had refused 19% of jobs with five nodes killed, and printed a negative latency.

All were taken again on 32 cores that ran nothing else, with seeds 1 to 3, and [the old tables](figures-before-0.8.0.md) have them. No lever was tried. This entry has what they leave out.

| runs | commit |
| --- | --- |
| `real`, and the disturbed `token-chunks` below | `84ae608c` |
| `real --kill 5`; `today` against the first version | `d0fbd86b` |
| A partition's cost; live chats, which had seed 0 each time | `7fc4de6d` |
| `token-chunks`; `cpu-overload` | `6c060237` |

## Stolen time decides the tails

The first set of `token-chunks` was run again in whole, since the host disturbed every run of 0.5.0. "Stolen" is the share of all cores' time, from `/proc/stat`.

| | stolen | refused | acknowledgement p99, ms | free-slot gap p50, ms | CPU a step, ms | misses |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 9.7, 3.9, 6.4% | 36, 20, 6% | 1,641, 1,418, 674 | 382, 232, 103 | 4.37, 4.32, 4.62 | 14.2, 13.0, 12.0% |
| now | 16.5, 0.1, 0.1% | 18, 0, 0% | 860, 39, 55 | 226, 27, 29 | 4.09, 3.59, 3.80 | 13.7, 9.5, 9.4% |

So a sixth stolen makes this release refuse as many as the run that had worried us. Of the manual's runs, these had over 0.2% stolen:

- 0.5.0's first of `real` and of `token-chunks` (1.3% each), and its first with nodes killed (10%);
- this release's first with nodes killed (1.2%), and its first against the first version (4%).

The gap's target is met against 0.5.0's median run, and only just against its best (0.30). Against the 83 ms of [an earlier, shorter set](short-cycle-and-a-spare-worker.md) it would be 0.32.

## Five nodes killed

Nothing is refused, but misses rise by over two points in two runs of three.

| seed | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Rise in misses, points | 2.4 | 2.6 | 0.5 |
| Requests a step, with none killed; with five | 1.47; 1.31 | 1.40; 1.29 | 1.47; 1.39 |
| Cores in use by the seven second workers; by the seven first | 6.6; 3.3 | 6.7; 3.2 | 6.3; 3.0 |
| Jobs failed | 327 | 322 | 219 |

The share on time hardly moves, so the added misses are wrong answers. The workers that run jobs are full, and a late executor gives up second drafts. That is our reading, and it was not tested.
The first workers have room, but they keep the log, and [jobs on them slow every commit](sparing-the-log.md). A third worker is the next thing to try.
We did not read the failed jobs' errors this time. In an earlier build all were chats that ended with `stream_superseded`.

## A latency of -1,538 ms

The simulated servers note Unix times, and the load generator monotonic ones. The benchmark joined them with one offset, read at the start, so a step of the wall clock moved every time from a token to a client.
Stepping `time.time` forward by 1.55 s during the warm-up gave -1,549 ms for that figure. We found no other way to make a median negative, but the first run's records were gone, so its step was not seen.
The benchmark now reads the offset again at the end. If it has moved by over 5 ms, it withholds those figures and prints the step. The product was not changed.

## Against the first version

The drain was cut at 100 s, and the benchmark's rule that withholds misses after a short drain was turned off. Job time at p99 was 104 s against 81 to 83, but that leaves out 1.6% of jobs against 0.4%, so the manual does not give it.
Of short-deadline jobs, as the other tables count them, 9.4, 8.3 and 9.6% missed, against 18.7, 17.8 and 21.4%.

## One leader

Jobs accepted a second. The stand-ins offer less once they are refused, as runners do.

| asked | 0.5.0 | now |
| --- | --- | --- |
| 2,200 | 1,843, 1,954, 2,137 | 2,217, 2,237, 2,265 |
| 3,200 | 1,411, 1,607, 1,347 | 3,272, 3,256, 3,227 |
| 4,200 | 1,005, 833, 1,198 | 3,129, 2,418, 2,954 |

At 2,200 a follower takes 134 to 138 µs a job against 172 to 212, a ratio of 0.69. At 1,000 it is 0.76, where a cycle of 25 ms had given 0.62.

## Overload and chats

The four runs of `cpu-overload` with each seed ran at once, on eight cores each. In its worst 10 s this release carried 1.54, 0.98 and 1.07 times the peak, against 1.22, 0.90 and 1.07.
Offered 200 a second, it carried 79, 73 and 77 in its worst 10 s, against 58, 73 and 79.
The two rates of live chats also ran at once. At 30 a second the router took 8.2, 10.1 and 10.0 ms a chat, so the ratio there is 1.1 to 1.4.
