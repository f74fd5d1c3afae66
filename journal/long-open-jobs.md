# Long open jobs

An agent's turn is an append and a wait. Each turn unpacked the whole job three times at the node that the client called, sent it to the client twice,
and sent its history to an executor, which unpacked it once more. So a job cost the square of its length: one of 252 steps and 1.2 MB made its client download 152 MB.
The target was that a turn at step 240 costs at most 1.5 times one at step 16, the prompt's own bytes aside. The floor is 1, with each step downloaded once.

## Result

`benchmarks/api/turn_cost.py`, on three cores of a busy machine. The first four rows were run in turn, three times. They give the nodes' CPU for a turn, in ms.

| | step 16 | step 240 | ratio |
| --- | --- | --- | --- |
| 0.5.0, three nodes | 10.3, 7.1, 11.1 | 47.2, 36.3, 49.5 | 4.4 to 5.1 |
| now | 6.1, 7.2, 9.2 | 6.5, 7.7, 9.6 | 1.03 to 1.08 |
| 0.5.0, `--nodes 1 --agents 16` | 4.2, 5.0, 5.1 | 36.8, 42.1, 42.1 | 8.3 to 8.9 |
| now | 2.8, 2.5, 2.6 | 3.1, 2.8, 2.9 | 1.10 to 1.13 |
| now, `--graph`, three nodes | 7.6, 8.0, 9.9 | 8.7, 9.3, 10.7 | 1.08 to 1.15 |
| the same on one | 2.7, 2.6, 1.9 | 3.7, 3.4, 2.4 | 1.27 to 1.36 |
| now, `--whole-prompts`, three nodes | 10.0, 7.8, 5.4 | 12.5, 11.1, 8.5 | 1.25 to 1.56 |
| the same on one | 2.7, 3.0, 2.7 | 5.4, 6.2, 5.3 | 1.97 to 2.06 |

With `--whole-prompts` a prompt grows from 70 KB to 1.1 MB, and is joined, hashed for the prefix caches, encoded and sent.

## Each change

These are single runs, each with the changes above it.

| change | ratio on three nodes | on one |
| --- | --- | --- |
| `?from_step=`, and a node keeps the job unpacked for readers. A turn's download at step 240 went from 2,284 KB to 10. | 2.8 | |
| The executor parks the job, and `Resume` with the appends takes the place of `Assign` | 1.03 | 2.1, 2.4, under a profiler |
| The ledger keeps a job's appends, which took a tenth of the CPU to find. An append is checked against a copy of the job's graph. | | 1.8 |
| `truncated` is kept up to date, and the benchmark has 16 agents in place of 24 | | 1.6, 1.6 |
| Only the benchmark: young and old jobs take turns in one run | 1.04 | 1.12 |

Two of those gains are the benchmark's. By the cache's own count, 24 long jobs come to about 70 MB, and it then held 64 MiB. It now holds 128.
The first benchmark also measured step 16 in a new, nearly empty process, and step 240 later. The client's CPU rose just as much between the two, though its work is
nearly the same. We did not find the cause. Taking turns gives both places the same process, and so measures the job's length alone.

## Choices

- **A place in the list, not a version.** "Since version V" needs a format for changes to items and rounds. Finished steps never change, so one number does, and a
  client joins two lists. The price is that a pending step with many items is sent whole each time.
- **Pending steps are never left out.** A client that asks for too much still ends up with a whole job.
- **The client remembers by id.** Had `wait` needed the earlier job, programs that call `wait(job.id)` would have gained nothing.
- **A checksum of what was left out.** The first draft had none. But a cluster that goes back to a backup runs steps again, and the client would have joined old outputs to new ones.
- **A tenant sees servers numbered in the order that its job met them**, so a part carries the servers of the steps left out as far as the API.
- **A cache, not unpacking only the last records.** `truncated`, servers' numbers, skipped steps' outputs and the names that an append may use all depend on earlier records.
- **A full cache turns newcomers away.** Agents come round in a cycle, and evicting the least recent would miss every time.
- **A parked job has no executor**, as far as the leader's counts go. It is only a hint: an executor that lacks the job releases it, and gets the history.
  Parked text goes when the job ends or the leader changes.

## What still grows

The router reads every step's features for each turn, about 4% of one node's samples, and for a graph it predicts every step's length.
Background jobs are not parked, since the leader keeps nothing about one that waits. The append that closes a job packs all of it, once.
