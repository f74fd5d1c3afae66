# Why sessions did worse on real processes

## The problem

On real processes, agents' sessions missed more often than on the virtual clock, and at times more often than under a plain rule. They also seemed to miss more after [the change against lateness](late-sessions.md). Both findings rested on 55 to 132 sessions.

The virtual clock has one router for the whole pool. Three real nodes have three, and the benchmark's models have two to five servers each, so the dealer splits every server among them.
We gave the virtual clock three routers too, with the dealer's own rule for slots, a home for each conversation by its hash, and shared learning.

Figures from the virtual clock are percent missed, as means over open worlds that have several models. They have one seed and a tick of 0.4 s, and a session that ends on time counts for its chance of being wrong. Errors are standard errors of the differences, world by world.

## The cause of the gap

These are the 669 sessions in the mixes of 14 worlds.

| | missed | wrong | late | prompt tokens cached |
| --- | --- | --- | --- | --- |
| One router | 14.4 | 13.8 | 0.6 | 90.7 |
| Three routers, each on three servers of a model | **18.1** | 13.9 | 4.1 | 87.2 |
| The same, with each new conversation sent to the router with most free memory | 18.5 | 13.7 | 4.7 | 86.9 |
| Three routers, with whole servers where possible | 15.3 | 14.0 | 1.3 | 89.1 |
| `cache-aware` | 17.8 | 15.0 | 2.8 | 87.6 |
| `sticky` | 18.4 | 14.8 | 3.6 | 86.6 |

**Splitting servers cost the router its whole lead on sessions.** A router counts on the same part of a server's KV memory as it has of its slots. A third of a server is 150,000 to 330,000 tokens, which is one or two long conversations.
Such parts pack badly, and no router sees what the others put in the rest. Uneven homes were our other guess, and are not the cause. Nor did running five times as fast change much: 16.3 against 14.8, in seven worlds.

## Options

| change | where | sessions missed |
| --- | --- | --- |
| **A holder is spread over two servers, and not three** | 28 mixes, 1,336 sessions | **15.9 to 14.6** (± 0.6), and late from 3.0 to 1.5 |
| The same | Sessions alone, 14 worlds | 14.0 to 13.1 (± 0.7) |
| Whole servers where possible | Sessions alone, 14 worlds | 14.0 to 16.2 (± 1.7). It lost most where servers publish no size. |
| Whole servers, with two slots on each of two others | 14 mixes | 18.1 to 17.3 (± 1.2) |
| Up to three quarters of a holder's slots on one server, in place of half | Sessions alone, 14 tight worlds | 13.9 to 14.6 (± 0.4) |
| Foreseeing evictions by the router's part of the memory | 14 mixes | 18.1 to 18.9 (± 0.5) |
| Scaling a guessed size by the router's part of each server | Sessions alone, 14 worlds | 14.0 to 14.5 (± 0.6) |

We chose two servers. A holder of whole servers may have only two as well, so no new case of failure arises. A holder with a single server could neither copy a stalled request nor tell that its server is slow.
The dealer gave each holder the first servers that had room, which with halves would leave the last holder just one. Each holder now goes on from where the last stopped. The first two rows were measured before that.

## The regression

It was a real change, but mostly a trade. These are the 28 mixes, with three routers on halves.

| | sessions: missed, wrong, late | all jobs |
| --- | --- | --- |
| `0aefbc15`, before the change against lateness | 14.3, 11.3, 3.1 | 15.1 |
| `53819b5d`, after it | 14.6, 13.1, 1.5 | 14.8 |
| That, with rereading allowed for in the aim again | 14.4, 12.8, 1.6 | 14.7 |

So sessions got weaker, quicker models. Worlds 4 to 6, which the real runs used, had few late sessions to save, and so showed only the cost.

One part did not pay. Without the price of the delay that a turn causes, sessions missed 0.8 ± 0.4 points less in 27 of those mixes, and no more were late. In 14 worlds of sessions alone with tight deadlines they missed 0.5 ± 0.6 more, all of it in one world.
Charging that delay at the turn's own haste did no better there. The price had gained two points before the aim was tightened, and we took it out.

## On real processes

Three nodes ran the mixes of open worlds 0 to 31 with `--measure 80 --drain 75`, three times for each commit, in turn. That leaves 920 sessions, without the longest. The two changes were measured only together, and with the other changes of that day.

| percent | `53819b5d` | with halves, and no price for the delay |
| --- | --- | --- |
| Sessions missed | 11.3, 10.5, 12.1 | **7.8, 9.7, 8.6** |
| Sessions late | 4.6, 2.9, 4.7 | 2.4, 1.8, 2.0 |
| Sessions wrong | 6.6, 7.1, 6.6 | 5.3, 7.5, 6.4 |
| All 19,957 jobs missed | 12.2, 12.0, 12.9 | 12.0, 11.8, 11.9 |

`sticky` missed 11.4% of those sessions, with 6.2% wrong, and `cache-aware` 13.4%, with 5.9% wrong. So the router had been level with the rules, and the old finding of more wrong sessions is within chance.
The rules ran once, on full cores, which may have made a few more of their sessions late. The host took some CPU in the old commit's first and third runs. `0aefbc15` was not run again on real processes.

One of the new commit's 96 runs of a world still had a stream open and 4,888 tokens reserved, 5 s after its clients had left. It may have been an audit, which can outlast its job. That was not traced.

## The targets

The held-out worlds were run once, after the last change. They have one router, so halves play no part there. Without the price of the delay, sessions went from 10.7 to 10.4 on worlds 0 to 11, and **from 14.0 to 14.7** on worlds 12 to 23. Sessions within the mix went from 11.2 to 12.3.

| target | measured | | what stands in the way |
| --- | --- | --- | --- |
| A quarter of 0.7.0's misses on sessions: 9.5 | 10.4 | missed | The wrong answers, 7.3, are at the bound of 7.2. The rest are late or refused. Every change that saved late sessions made about as many wrong, since most state no deadline. |
| No more than the best rival's on any kind | Holds on worlds 0 to 11. On 12 to 23, reasoning has 24.3 against 23.7. | missed | World 19, with 47 against 20. It was first run after the last change, and was not looked into. |
| 0.8 times the best rival's on the mix | 0.47 and 0.78, as ratios of the means | met | |
| Half of `cache-aware`'s, on worlds 0 to 11 | Mix 0.47, sessions 0.53, reasoning 0.87, short 0.81 | missed, but for that mix | For reasoning, half is 7.9 and the bound 8.1. For short jobs, half is 12.7 and the bound 11.4, which allows no lateness on servers that are exactly full. A router that knew each job's true chances would have 7.2 and 10.1. |
| 64 sessions on three models: 95% cached; 0.2 s | 96.8%; 0.10 s | met | |
| Short prompts begun within 1 s: 99, 92, 80% | 99, 99, 99% | met | |
| With 66 long calls finished | 63 | missed | Each of three routers keeps one of its two or three servers clear of long prompts. Without that, [an earlier run](turns-stand-aside.md#the-other-targets-measured-again) finished 67, and began only 88% of short ones in time at the lowest load. |
| 110 requests for 100 jobs, where prefills pause streams | 101 | met | |
| A call's CPU with 500 adapters: 1.3 times one model's | 1.09, 1.15 | met | |
| The same with 500 models | 1.42, 1.50 | missed | Earlier runs had 1.05 to 1.29. These two shared the machine with other work. Three more pairs on a quieter machine gave 1.49, 1.35 and 1.38. None was profiled. |
| With 50 adapters, 5% of calls load one | 1% | met | |
| The older rows rise by at most 2% | 0.94 to 1.016 of 0.7.0's, in ten rows of the size `tiny` | met | |

The rows from the 64 sessions to the 50 adapters ran on three real nodes of a busy machine, once each unless two figures are given.
