# Which of the router's mechanisms earn their lines

## The problem

Routing is over 12,000 lines, and a quarter to a third of an executor's CPU. We hoped to delete whatever gains nothing.

## Each switched off alone

Changes are in percent, so a positive figure is the mechanism's gain. The stand-in ran 60 tuning worlds with scores. Its errors in misses are 0.3 to 0.7.

| switched off | misses | time |
| --- | --- | --- |
| The newsvendor's target for a model's load | +0.8 | −0.5 |
| The price of slowing a server's other requests | −0.2 | +5.5 |
| A long job's head start | −0.3 | +0.6 |
| Counting on a faster model for later steps | +0.6 | −0.5 |
| Clustering of later steps' mistakes | +0.4 | +0.4 |
| Longer steps matter more and are harder | +1.0 | −1.0 |
| Longer jobs are harder | 0.0 | +0.5 |
| A model's wordiness on one job | −0.1 | +0.5 |
| A first output's length as evidence | +0.9 | −0.2 |
| The shorter of two outputs as evidence | +1.4 | +0.8 |
| Learning how much jobs differ | −0.1 | −0.6 |
| Learning how alike two attempts are | +0.2 | +1.2 |
| The bias of one job's scores | 0.0 | +0.8 |
| Offering a free slot to another model's queue | +0.1 | +0.9 |
| A weight for each word and model | +0.2 | +1.4 |
| Learning words from 8 jobs at a time, not 2 | +0.4 | −0.1 |

Two of those looked like dead code, so the real router was run without them on recorded outcomes, and without some that the stand-in lacks.

| switched off | worlds | misses | time |
| --- | --- | --- | --- |
| Learning how much jobs differ | 8 of recorded outcomes | **+17.7 ± 1.9** | +14.0 |
| A model's wordiness on one job | the same | +1.5 ± 1.3 | +7.8 |
| Agreement | 40 of text | +2.2 ± 1.9, and 15 points in one world | +10.3 |
| Redoing short steps | 12 with no scores | +2.4 ± 1.2 | −1.1 |
| A long job's head start | 8 lasting overloads; 10 surges | +0.5 ± 0.6; −1.4 ± 1.7 | +3.8; +0.3 |
| Putting back jobs that are probably wrong | the same | +1.4 ± 0.9; +0.2 ± 1.0 | −8.4; −0.2 |

So **our guess was wrong**: what does nothing in one family is there for another, and the rest are a line or two each. Only one term went, a discount on redoing.
Do not delete a mechanism on the evidence of the simulated worlds alone. Much of the rest handles failing servers, limits and tenants, which the miss rate of a healthy pool does not test.

## CPU

In a crowded pool, working out every running request's remaining tokens was the largest item. A model now samples about 12 to 24 of its requests, however many it has. With three small shortcuts, that took a step from 22,500 bytecodes in 592 calls to 20,700 in 528.
After it no function has over 4% of them.

**That did not show in CPU time.** These are µs a step from `cost.py --load 0.9`, in turn, in the first 25 s after a cold start (11 s for the largest), on a machine whose cores were all busy.
The later router also has [other changes](slack-and-whole-jobs.md).

| servers | routers | before | after |
| --- | --- | --- | --- |
| 600 | 1 | 637, 729, 683 | 703, 708, 687 |
| 600 | 12 | 1,030, 1,118, 1,067 | 1,032, 1,040, 1,028 |
| 6,000 | 12 | 971, 987, 1,004 | 1,013, 1,011, 1,029 |

The cost does not grow with the pool. With so flat a profile, halving it would take compiled code.
