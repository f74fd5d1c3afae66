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
