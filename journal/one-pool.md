# One pool under many logs

## The problem

Up to 0.7.0 each partition had its own share of every server's slots, and its own routers. A key's hash picks the partition, so with P partitions a conversation's next turn met the router that knew its cache once in P tries.
Coding agents with prompts of about 370 KB found 95% of their tokens cached with one partition, 53% with four and 33% with eight.

The split had also grown three mechanisms of its own: loans between partitions, slots at which partitions took turns, and a mode in which one process ran every job. Seven open bugs came from them.

## What was measured before the change

These figures are from a prototype and from models, on eight slow cores. With 150 servers at 70% load and conversations of 20 KB, on the virtual clock:

| layout | misses | cached |
| --- | --- | --- |
| One router | 13.7% | 72% |
| 8 partitions | 25.1% | 21% |
| 27 partitions | 36.0% | 5% |
| One pool, 4 routers | 14.0% | 66% |
| Jobs run where they are received, 4 routers | 17.8% | 45% |

With small prompts every layout missed about 10%. So short queues cost nothing, and lost caches are the harm. Running a job where it was received would save one copy of its text in twelve, and loses the caches.

A model of 27 leaders and 530 processes, with loads one second old, compared rules for placing jobs. The figures are the fullest process over the mean.

| rule | steady | 4 processes join | a quarter are lost | turns at their home |
| --- | --- | --- | --- | --- |
| The emptiest | 1.05 | 4.04 | 2.43 | 0% |
| Each leader's own counts | 1.37 | 1.38 | 1.37 | 93% |
| Shared loads | 1.11 | 1.11 | 1.79 | 86% |
| Shared loads, each placement counted P times | 1.08 | 1.08 | 1.07 | 82% |

A model of 16 processes under faults showed why a roster is needed. If processes wait for a dealer, 20% of the slots are in use while there is none. If they go on with no roster, 40% of starts overfill a server when a quarter of them are cut from the dealer, and 76% when a deposed dealer runs on.

## What was built

[The manual](../docs/pool.md) has the design. It differs from the prototype and the models in these ways:

- **A conversation stays at home while that has a free slot.** Keeping 82% of turns at home cannot give 97% cached. The bound on a fair share, with each placement counted P times, applies only when the leader already has a job with the same affinity there, which is how a shared prompt shows.
- **The rank is a product of two numbers, not Python's hash of the pair.** That hash put three executors at 22, 30 and 48% of the conversations. With connections numbered -1 and -2, which hash alike, one executor got none.
- **With one partition there is no grace period.** A process that loses its only leader stops by itself, so fail-over there costs only one more commit. With several, a dead process's slots wait 0.5 s longer than in 0.7.0.
- **A process gives back its jobs when its stint ends.** Spin found that the six rules were not enough without this. A process could be removed and listed again before another leader had read either roster, and its old request then ran on beside the slot's next holder. Counting such a process's old claim as filled was tried first, and a deposed dealer defeated that.
- **Any leader that lacks most holders gives up its lead.** The models cut processes only from the dealer. A real runner that held every slot was cut from another partition's leader, whose jobs then had no executor. Making such a runner unfit would have let one cut node take all runners out of use.
- **A wide job makes way.** Partitions had kept a wide job from filling the pool, by accident. Keeping slots free for others would cost every wide job an eighth of its speed or more. Closing its newest request, only when a more urgent job has waited 5 s, costs nothing until then.
- **Only the dealer asks an executor to give back its excess.** With every leader asking, it would give back P times too much.
- **A process forgets a later term after 5 s,** and attaches under a new number. Otherwise a runner could never join a log that was restored with an earlier term.

## Results

Coding agents' sessions were replayed against 16 mock servers with prefix caches: 64 sessions for 120 s, on three nodes with four workers and four partitions. Each row is one run, on four cores that other work was using too, so the times are only rough.

| | turns | turns that changed server | cached | prompt tokens read, against the least | first token p50; p99 |
| --- | --- | --- | --- | --- | --- |
| 0.7.0, 4 partitions | 476 | 80% | 53.7% | 19.5 times | 4.3; 18 s |
| One pool, 4 partitions | 868 | 1% | 97.9% | 1.0 times | 0.11; 1.1 s |
| One pool, 8 partitions and 2 workers | 870 | 1% | 97.9% | 1.0 times | 0.09; 1.3 s |
| One pool, 1 partition and 1 worker | 871 | 1% | 97.9% | 1.0 times | 0.08; 1.2 s |
| One pool, 4 partitions, 2 workers and 128 servers | 877 | 2% | 97.6% | 1.1 times | 0.06; 1.7 s |

The ideal is 97.9 to 98.0%. The new rows also have the router's new index of prompts, without which even one partition reached only 95%.
Sixteen servers need only one holder, so those rows show just that the split is gone. The last row's 8,192 slots call for four holders, so it also tests placement, though on a pool that is nearly idle.

Spin finds no state that uses a slot twice among 6.3 million, with two processes, two dealers, two losses and two moves. Each rule has a variant without it, which gives a counterexample.
A run of `keelhaul chaos` with four workers, and kills, a pause, a cut and a restart, passed all 31 checks. No server was overfilled in 160 seeded schedules of `tests/simulation/pool.py`.
Those schedules catch a broken rule 1, 2, 4 or 5 within 15 seeds. They did not catch a broken rule 3 in 40, so that rule has a test of its own.

## What is left

- The dealer sends every executor the whole list of servers, which would be 429 MB at each change of dealer with 20,000 servers and 530 processes. It should be a digest.
- One deal of 20,000 servers blocks the first partition for 85 to 160 ms. It should cover only the model that changed, or go in slices.
- Each leader still limits unpacked text to 1,280 MiB, and no executor limits its own. One executor can now get that much from every partition.
- Every process still rewrites the table of model ids by compare-and-swap. 32 processes needed 504 tries. The dealer alone should write it.
- Every leader now hears from every process. With 528 executors in place of 20, a leader used a fifth more CPU in a test with stand-ins. Nothing has run at that scale with the real code.
- A small pool has one holder, whose death restarts every partition's steps.
- A router that holds part of a server cannot see the rest of its KV memory, so large pools should be dealt in whole servers.
- Fail-over has not been timed against 0.7.0.
- A job that loses its executor goes to the emptiest holder, since the log does not keep its affinity.
