# J76: a shortage of CPU refused begun sessions like new ones

**How it showed.** On 12 starved nodes, up to a quarter of the sessions that had begun then failed. The load generator now counts why a session's call was refused.
Each later one had got 429 or 503 `busy`, "The scheduler has all the jobs it can run", while new sessions were still let in. The manual promises the other order.

**The causes.** Later calls could pass the limit on jobs in flight by a factor of two. A trace of that limit showed two ways in which this gave them nothing.

- Up to 64 small jobs are admitted whatever the limit. On two cores the limit stood at 8, so both sorts of call met the same 64.
- The limit falls as jobs end, but a call that ends is mostly followed by another. On three cores it fell from 148 to 30 in 8 s, far faster than sessions ended.

**The fix.** The factor applies to the 64 too, and later calls may fill what the limit lately was.
These are streamed sessions at 110% of capacity on 12 nodes, 1,806 in each run of `real_sessions.py`. The runs marked * shared their cores with tests.

| cores | | failed partway | refused at their first call | missed |
| --- | --- | --- | --- | --- |
| 2 | before | 949*, 886 | 634*, 646 | 90.2%*, 87.9% |
| 2 | after | 0 | 1,159 | 71.0% |
| 3 | before | 147*, 0 | 773*, 504 | 60.2%*, 41.9% |
| 3 | after | 0 | 538 | 43.5% |

The memory was chosen on a model of a worker that suddenly has CPU for 40 jobs, with 500 sessions of ten 5 s calls under way. Beside it is a flood of later calls, at a worker that can run 500 jobs.

| later calls may fill | sessions that failed | the flood's jobs after 10, 30 and 70 s |
| --- | --- | --- |
| Twice the limit, and twice the 64 | 263 | 1,053, 720, 503 |
| Twice the recent limit, which fades over 30 s | 0 | 1,053, 1,419, 797 |
| The recent limit itself, over 30 s | 36 | 1,053, 720, 503 |
| **Over 60 s** | 0 | 1,053, 761, 607 |
| Over 120 s | 0 | 1,053, 904, 652 |

Sessions that last for minutes can still be refused partway, but only once new ones have long been.

**The intake** had the same fault, which those runs did not reach. Later calls now have their own share of its windows, and its refusals of new sessions do not stand for them.
We flooded three nodes on one core with new sessions, while 20 others went on. From 1,000 connections, 70% of the later calls got in before, and 82 and 72% after. From 3,000 it was 12% before, and 42 and 49% after.
Of the new ones, 2 to 10% did. So the order is still not strict at a starved node, which refuses whatever it cannot send in time. The manual now says so.
We guessed that those calls had not heard from their session's home, and were taken for first ones. All had heard.
