# The tails of twelve nodes: a short cycle and a spare worker

## The problem

In `token-chunks`, acknowledgements took 0.40 times as long as 0.5.0's 227 ms at p99, and the free-slot gap 0.43 times its 83 ms at p50. The targets are 0.2 and 0.3, which is 45 and 25 ms.
With five nodes killed, `real` refused 7 to 15% of 30,000 jobs a minute.

Each node had one worker, and that was the default. On machines of their own these nodes would get three. But nodes that share a machine split its cores and then each gave one up for clients, which left 20 of 32 cores to those.

## Each lever alone

One run each of `token-chunks --warmup 30 --measure 12`, on 32 cores that ran nothing else.

| the cycle doubles to 25 ms at | workers | executors are added at | CPU a step, ms | acknowledgement p50, p99 | free-slot gap p50, p99 |
| --- | --- | --- | --- | --- | --- |
| 40% of the leader's core, as before | 1 | 80% | 3.37 | 28, 77 | 36, 90 |
| 75% | 1 | 80% | 3.55 | 19, 68 | 25, 75 |
| 75% | 1 | 60% | 3.49 | 19, 69 | 24, 71 |
| The same, from 8.3 ms to 16.7 | 1 | 60% | 3.47 | 21, 78 | 26, 78 |
| **75%** | **2** | **80%** | 3.55 | 17, 34 | 23, 53 |
| 75% | 2 | 60% | 4.01 | 27, 55 | 34, 71 |

The host disturbed the last run a little. **The cycle sets the medians, and the spare worker the tail**, presumably since a follower that also runs jobs answers the leader late.
The short cycle costs 5% more CPU, which undoes a trade of [cold-caches.md](cold-caches.md). The second worker cost no CPU here, and about 100 MiB a node. Clients and servers now count as one more node.

We first tried doubling at 70%, and halving below 45%. One run of that gave 21, 44 and 31, 58 ms, for 3.36 ms a step. It seems that a brief spell of work doubled the cycle, and the leader was seldom idle enough to halve it again.
The bounds are now 80% and 60%. That last step is reasoned, and was not timed alone.

The host stole most of the CPU from our runs of `real` with two workers. Both releases then refused half of the jobs, and a step took 11.2 ms against 0.5.0's 9.4. With one worker and a quiet host, it took 5.08 ms.

A freed slot waits for no commit, only for its batch of outputs. The gap is that of the same job's next step, which must not start on an output that could still be lost.

## More requests, and more jobs unfinished

After a drain of 12 s, `token-chunks` had 17% more jobs unfinished than 0.5.0, and sent 1.51 requests a step against 1.35. The virtual clock has no CPU to run short of:

| `quillmark`, three worlds | misses | late | mean time | requests a step |
| --- | --- | --- | --- | --- |
| 0.5.0 | 12.9% | 4.7% | 1 | 1.31 |
| now | 12.6% | 4.0% | 1.04 | 1.36 |

So about a third is the router's own choice, and it misses no more. We take the rest to be CPU: 0.5.0's executors run late there, and a late executor gives up second drafts. We did not test that.
The cycle has little part in it, since all six runs above left 10,057 to 10,286 jobs unfinished.

## Ticks and heartbeats were left alone

In an idle cluster of twelve, sending and receiving between peers is 42% of the samples, and the partition's tick 22%. No function under them is both large and needless: building the address book anew is 0.8%.
Only fewer of them would save much, and that would slow every fail-over.
