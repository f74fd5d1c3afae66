# One beat for commits and outputs, and how many executors

## The problem

At 30,000 jobs a minute on twelve nodes a step cost as much CPU as in 0.3.0, against a target of 0.65 times.
The p99 of acknowledgements and of the free-slot gap was to be 20 ms, and was about 40.

Profiles were flat, so we counted instead. With a fifth of the jobs, a node that only followed still took 0.22
cores, which is 1.2 ms for each commit cycle. The same code takes about a tenth of that in a tight loop. Executors
showed the same pattern: fitting runs with 8 and with 11 of them gave about 0.19 cores for each executor, plus 0.73 ms for each step.
So a process pays mostly for each time that it enters a path of code, and little for each step that it then handles.
We take that to be cache misses. These machines have no counters to prove it.

## What was changed

- **Followers.** A write starts in the turn that brought its entries, is encoded there, and reports back without a
  future. Followers no longer sleep to gather events.
- **Timers** fire at multiples of their period on the wall clock, so a process's timers share a wake-up and its
  peers' heartbeats arrive in one burst. A router with no slots ticks once a second. With the change above, a follower
  went from 0.24 to 0.21 cores, side by side. The offset to the wall clock is read once: the first version read it every
  time, and a stopped clock could have made every timer fire each 2 ms.
- **One beat.** A leader's cycles fall on multiples of 12.5 ms, and a busy executor takes in its outputs once in each,
  just ahead. The outputs would have waited for that cycle anyway. This replaced the early cycle for new jobs, which at
  this load made every cycle early.
- **Executors are counted by their CPU**, and not by steps a second, which said nothing about the machine. Their slots
  are weighted by it too, once one is short of CPU and differs from the mean by 15%. Only a model in a unit test has
  shown the weights settling. No cluster of unequal machines has been run.
- **Checkpoints** are due by the size of the live jobs, and not of the last checkpoint. One took 145 ms of CPU and a pause of 19 ms,
  and a filling cluster made them often. The log may now grow to 256 MiB between them, and not 64.

## The trade

One run each on 32 cores that ran nothing else, measured from 30 to 43 s. The host's speed drifts, so the load
generator's cores are given too: it does the same work in every run.

| cycle, ms | executors | cores | generator | acknowledgement p50, p99 | free-slot gap p50, p99 |
| --- | --- | --- | --- | --- | --- |
| 0.3.0, three runs | 12 | 6.7, 8.1, 7.9 | 0.77, 0.86, 0.85 | 16, 29; 18, 54; 18, 38 | 16, 30; 17, 39; 17, 32 |
| about 8, outputs singly | 8 | 7.1 | 0.76 | 13, 42 | 11, 38 |
| 10 | 11 | 8.2 | 0.88 | 18, 73 | 21, 97 |
| 10 | 6 | 6.8 | 0.76 | 16, 95 | 19, 215 |
| 14 | 5 | 5.7 | 0.73 | 18, 56 | 22, 77 |
| 20 | 5 | 5.8 | 0.73 | 23, 66 | 30, 90 |
| 20 | 8 | 6.1 | 0.74 | 22, 47 | 25, 50 |

**No setting met either target, and the two pull apart.** Fewer executors save CPU, but a process that is 80% busy takes long
to recover from any pause, and it also answers a twelfth of the clients. We first landed six executors. That gave p99s of 60
and 77 ms beside 0.3.0's 36 and 35, so we went back to eight, with a cycle of 12.5 ms.

## Result

`6067c82` in turn with 0.3.0, three times, on 32 cores that ran nothing else. `today` was measured from 35 to 50 s, and
`nodes-1` from 16 to 24 s, beside `idle` and another lone node. Runs this short may hold no checkpoint of ours.

| | now | 0.3.0 | ratio of medians | target |
| --- | --- | --- | --- | --- |
| CPU a step, ms | 2.51, 2.74, 2.55 | 3.34, 2.81, 3.08 | 0.83 | 0.65 |
| Acknowledgement p50; p99, ms | 16, 18, 16; 36, 51, 34 | 20, 17, 18; 56, 35, 39 | 0.94 at p99 | 20 ms |
| Free-slot gap p50; p99, ms | 19, 20, 18; 43, 49, 41 | 18, 16, 17; 39, 28, 35 | 1.21 at p99 | 20 ms |
| Memory of all nodes; of the largest, MiB | 2,387, 2,441, 2,377; 219, 224, 216 | 2,438, 2,430, 2,454; 211, 210, 214 | 0.98; 1.04 | 1 |
| Idle cores; MiB of the largest node | 0.39, 0.39, 0.36; 87 | 0.53, 0.41, 0.49; 76 | 0.79; 1.14 | 1 |
| One node at 100 jobs a second: CPU a step, ms; MiB | 2.42, 2.54, 2.11; 268 | 2.37, 2.14, 2.32; 240 | 1.04; 1.12 | 1 |
| Its free-slot gap p50; p99, ms | 12, 12, 11; 24, 22, 20 | 3, 3, 3; 10, 10, 10 | 2.3 at p99 | 20 ms |

The generator took 0.88 times as much CPU beside our runs, so part of the 0.83 may be the host's drift. The lone node's longer gap is the
price of batching its outputs.

## What makes the tail

By CPU time, on an executor's node: a batch of outputs takes 4 ms and up to 13, a router's tick 4 ms and up to 14, a sampled
collection 5 ms, and a store in the archive 50 to 90 ms every four seconds, on a thread that shares the interpreter. While such a thread
runs, the loop waits for the switch interval before every callback. One run with 0.2 ms in place of 1 ms had p99s of 42 and 42 ms against 87 and 75, so we
kept that, on thin evidence. **Turning the archive off did not remove the tail** (59 and 68 ms), and we had been sure that it would.
The worst runs were those in which an executor seemed to have joined while we measured.

## What did not pay, or was not built

- *Not sleeping to gather events* in any process changed nothing that these runs can show.
- *Aiming executors at 70% of a core* ended with eleven of them. Their CPU is mostly a fixed cost, so adding one barely relieves the rest.
- *Two clusters at once* on the 32 cores, to get more runs, filled the machine and measured only that.
- *Only some followers write in each cycle.* On paper it saves 4 to 5%, and a pause at two of them costs a commit a whole cycle. A longer
  cycle buys the same with no new protocol.
- *Followers that leave steps packed until a job ends.* Decoding, applying and freeing an entry costs each replica about 18 µs, which is a tenth
  of all CPU here and a fifth when the cores are full. This is the largest saving left on the side of replication, and it needs a new ledger.
- *Writing the log on the loop's own thread* would save two wake-ups a cycle, but a disk that hangs would then stop the node from answering.
