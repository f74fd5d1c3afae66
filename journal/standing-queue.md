# A price for a standing queue

## The problem

In a busy pool with loose deadlines, second attempts fill every slot, and the queue grows until deadlines bite. A study of 0.7.0 found that pricing this queue left 0.44 of the mean time for the same misses, but cost 6% more misses in a surge.

The benchmark could not judge that. Its runs start empty and end soon, so the measured jobs of a router that queues borrow slots from after the run.
The row `long` has as many jobs before the measured ones as among them, and goes on for up to two deadlines after. The older rows are unchanged, so that their figures can still be compared.

## The design

The floor under prices rises while half a step for each slot waits in the shared queue. It begins to only once the queue has lasted for half of the usual deadline, without draining, in a pool that could keep up with first attempts. A surge's queue is first growing and then draining, so it is not priced.

## What was tried

These are tuning worlds of about six servers and one router, with one seed. Most were picked because they had shown a queue. Ratios are to the same router with no such price, or in the first two rows to `26c6031d`.

| design | jobs before; measured | worlds | misses | mean time | p99 |
| --- | --- | --- | --- | --- | --- |
| The study's controller, at 0.3 steps a slot | 1,600; 2,400 | 6 | 1.10 ± 0.02 | 0.49 | 0.46 |
| A slower one with damping, at 0.5 | 1,600; 2,400 | 4 | 1.08 ± 0.02 | 0.42 | |
| **The same** | 4,000; 4,000 | 4 | 0.97 ± 0.06 | 0.36 | 0.42 |
| The same, at 1.5 | 4,000; 4,000 | 4 | 0.96 ± 0.06 | 0.50 | 0.75 |

- **Our first `long` was still too short.** The unpriced queue was growing throughout, which is capacity borrowed. In world 21 it missed 20.8% there, and 30.1% in the longer run, where the priced router missed 23 to 24% in both.
- By world, the chosen design has 0.81, 1.00, 1.01 and 1.06 of the misses. It did not act in the second.
- Before it waited for a queue that does not drain, one surge of six missed 9% more, since its backlog was priced in the calm.

It has not been run with tenants' weights, or on held-out worlds. [Fresh worlds and full scale](speed-of-0.8.0.md#the-standing-queue-on-fresh-worlds) came later.

## What stands in the way of fewer misses on short jobs

The same study built a policy that knows each world's rules and sees only what a router sees. It had 0.86 ± 0.03 of 0.7.0's misses. Told each step's true chance it had 0.73, and with a score that never errs 0.23.
So the limit is that nothing says reliably whether an output is right. Embeddings as features gained 1 to 2%, and a scorer taught by replays cost 10%.
