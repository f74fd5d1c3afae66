# Time with scores, and agents' calls: levers that were not kept

## The problem

With scores, jobs took 1.08 of 0.3.0's time, against a target of 1. Calls with no headers kept about half of their excess misses, and streamed sessions missed 6 points more than whole jobs.

All figures are from tuning worlds. [A patch](time-and-conversations.patch) has the floor under the cost of time, and the reading of conversations with its test.

## Time that buys no misses

Changes are in percent, in the [stand-in](back-to-0.3.0.md#instruments), over 80 worlds. Errors in misses are 0.3 to 0.6.

| lever, alone | misses | time |
| --- | --- | --- |
| In the cost of time, a deadline counts for at most 4 mean run times | −0.3 | −1.8 |
| At most 2 | +0.9 | −4.1 |
| At most 1 | +2.3 | −9.1 |
| Exactly 2, whatever the deadline | +0.7 | −4.2 |
| Twice the price of slowing a server's other requests | +0.9 | −3.3 |
| Four times | +3.3 | −8.4 |
| Time costs three times as much in a further attempt | 0.0 | −1.3 |
| A second in a queue costs four times as much (two seeds) | −0.7, 0.0 | +0.4, −0.2 |
| At most 3 outputs a step | +1.7 | −3.7 |
| The likely second attempt starts beside the first, for 6% more requests | −1.6 | −1.1 |

| in the real router, 24 worlds | misses | time |
| --- | --- | --- |
| A deadline counts for at most 3 mean run times | +0.5 ± 0.6 | −2.5 |
| 2.5 times the price of slowing others | +2.4 ± 0.9 | −5.9 |
| Eight servers compared, mostly by their number of requests | −0.5 ± 0.9 | −0.1 |

So only 2 to 3% of the time is nearly free. Taking it would not meet the target, and would value time above 0.3.0, which the default must not do. The whole 8% would cost about 2% more misses. We kept the misses.

## Streamed sessions

A streamed call gets no second attempt, so we guessed that it should be planned like a job with no scores. That was wrong. In 18 worlds, the settings for time, risk and length cost 0.4 ± 0.1 points, and the added doubt 0.3 ± 0.1.

A later search used the real router, in worlds 10 to 21 at 95% of capacity. Streamed sessions missed 6.9 ± 1.4 points more than whole jobs, and **whole jobs held to one output a step missed 6.7 ± 1.4 more**. So streaming itself leaves only 0.2 to gain.

| lever, alone | points |
| --- | --- |
| The markup by length at a power of 0.8 | 0.0 ± 0.2 |
| Later steps' risk in full; earlier steps' in full | +0.1 ± 0.3; 0.0 ± 0.2 |
| No lead in queues for live steps | 0.0 ± 0.2 |
| Slack goes to a queue for strong models, as with no scores | −0.8 ± 0.5 |
| The same in worlds 30 to 45 | +0.2 ± 0.5 |

After eight worlds that queue stood at −1.2 ± 0.6, and looked like a gain. It also raised a call's mean wait for a slot from 0.2 to 3.3 s. Nothing was kept.

## Calls with no headers

The router reads only the last user's message, which in a conversation may just say "Check that". Figures are points of misses, in 18 worlds with errors of 0.3 to 0.6.

| lever | misses |
| --- | --- |
| Also read the first user's message | +0.2 |
| And know a step by its follow-up, not its depth | −0.6 |
| The same in 18 fresh worlds, with the floor under the cost of time | −0.25 |
| On top of that: aim at 6 run times, or at 11, in place of 8 | +1.0, −0.1 |
| A third of the doubt about that aim | +0.2 |
| Run times from the models' geometric mean | −0.4 |
| No limit of 60 s on the aim | 0.0 |
| Three times the lead for older conversations | +0.3 |
| A markup in full proportion to length | +0.4 |

None is clearly better than nothing.

**The earlier baseline was too kind.** It took today's router on chats of one message for 0.5.0 on conversations. The benchmark can now run 0.5.0 itself. In the fresh worlds whole jobs missed 20.1%, conversations 24.5%, and 0.5.0's conversations 26.0%.
With the patch, hurrying saved 28 and 15 points in two worlds with tight deadlines, and cost up to 8 in nine others. No one aim suits both, so only a session's deadline closes the gap.
In the manual's six worlds, conversations miss 3.5, 3.7 and 4.5 points more than whole jobs at the three loads. That is 83, 86 and 70% of 0.5.0's own gap, or 53, 60 and 55% of the gap from its conversations to today's whole jobs. The aim was half.

An earlier figure of 45, 51 and 53% looked far better, but nothing has regressed. It was by the kind baseline, by which today's table gives 44, 52 and 45%. Conversations missed 26.6, 28.4 and 30.8% then, and 26.8, 28.4 and 29.8% now.

In worlds 10 to 21, conversations missed 5.6 ± 1.1 points more than whole jobs. Telling each call its true share of the time that was left saved only 2.6 ± 0.8 of those, so no guess at the deadline is likely to save half.
A markup at a power of 0.8 gave 0.0 ± 0.3, and at most two outputs a step −0.3 ± 0.4.

## Sessions on real processes

We first ran nine clusters of 12 nodes at once on 32 cores, guessing three cores for each. That left no CPU idle, so it measured a shortage and not routing. In three turns whole jobs missed 17 to 52%, sessions 41 to 77%, and streamed sessions 50 to 81%, mostly as refusals.
Up to a quarter of the sessions that had begun then failed, for a cause that was found later: [J76](bugs/J76-begun-sessions-refused-like-new-ones.md).

One cluster on three cores was still starved. Sessions then missed 3.2, 2.5 and 13.0 points more than whole jobs at the three loads, and streamed ones 6, 27 and 37.
On eight cores, in [the benchmark's runs](../benchmarks/sessions.md), those gaps are 0.3, 0.3 and 0.1 in the mean of two seeds, and from −1.2 to 1.8 in single runs. Streamed sessions are 4.4 to 4.8 behind.
The busiest 5 s of the second seed took 5.0 cores. During the first seed, runs on the virtual clock used the idle time, at the lowest priority.

## The held-out worlds

They ran once, at `b52de0cf`. Only the figure for labels moved by more than its error, from 0.995 ± 0.026 to 0.958 ± 0.015.
