# A turn stands aside, and what a session is worth

## The problem

On the held-out worlds 13.9% of sessions missed, against a bound of 7.2%. Late and refused sessions were 6.1 points of that. In a mix on real processes, sessions also missed twice as often as at `26c6031d`.

The open worlds hid the first of these. On 18 of them, 1.7% of sessions were late or refused, since their loads stop at 0.95. So we tuned on open worlds with their loads raised to between 0.9 and 1.1.
In twelve such worlds 31% missed: 7 wrong, 10 late and 14 refused. Their bound is 10%.

All figures here are percent missed, on one seed, with a tick of 0.4 s. A session that ends on time counts for its chance of being wrong, given the models that it got. A mean of eight worlds moves by about a point with any small change, so smaller differences show nothing.

## What the crowded pools did

We sorted each uncached token by its cause, in six worlds. For each token of new text, servers read 0.89 again because they had evicted it, 0.21 for a move to another server, and 0.41 for a move to another model.

- **A server that was a tenth overfull spent about half of its time reading.** It evicts the prompt that it used longest ago. That conversation returns and evicts the next, round and round.
- **Refusals hardly looked at size.** A resumed session of 200,000 tokens takes the room of four or five new ones, yet in one world 13 of 93 small sessions were refused and only 3 of 11 large ones.
- **Sessions had time to spare.** Where most were refused, the others used 55% of their deadlines.

## The design

This is an operating system's cure for thrashing: suspend one program, so that the others fit.

A turn that would push claimed prompts out of a busy server waits in the router. The conversation that was evicted is thus the one that stands aside, and it goes on when another ends or moves. A first turn needs a little more room than a later one, so begun conversations come first.
The wait is at most twelve times the prompt's reading time, 60 s, or half of the job's time. After that the turn is sent anyway, so none starves. No turn waits for an idle server, or before its workflow has shown that its conversations do return.

Waiting first turns count as wanted memory, and a large conversation is refused at a lower fill than a small one.

## What each change gains

| change | worlds | before | after |
| --- | --- | --- | --- |
| Refusing by size, alone: a bias of 2.5 in place of 0.5 | 6 crowded | 38.5 | 23.3 |
| The same with a bias of 5 | The same | 38.5 | 23.0 |
| Standing aside, alone | 6 crowded, which state their memory | 28.0 | 18.7 |
| Both | The same | 28.0 | 17.4 |
| Standing aside, after all the other changes | 8 | 23.4 | 21.2 |
| Standing aside where the size is a guess | 4 that publish nothing | 51.7 | 37.7 |
| Foreseeing evictions there, by that guess | The same | 37.7 | 29.5 |
| Refusing sooner where load has slowed the outputs | 12 | 19.3 | 16.6 |
| A conversation pays 0.1 in place of 0.4 for crowding its own server (0.15 is used) | 6 | 17.4 | 16.6 |
| **All, with the removals below** | 8 crowded | **32.7** | **17.8** |
| **All, before those** | Open worlds 0 to 17, as they are | **12.8** | **12.3** |

Both totals include a count of held-up streams, which was later taken out. The cost is in first tokens. At p99 they take about 22 s in the crowded worlds, against 15 to 18 s, and 14 s in the open worlds, against 13 s.

Wrong guesses, and what gained nothing:

- **Dropping the claim of a turn that ends with no tool call** (17.4 to 17.7). The session is over, but the server still evicts older, living prompts before that one.
- **Waiting for up to 100 or 120 s** gained under a point, and a stricter limit for a later turn nothing.
- **A tighter aim for undated turns,** of 2.5 run times in place of 3.5, helped one world and harmed another (19.3 to 19.1).
- **A higher limit for large conversations in a quick pool** let them in, and then had small ones refused: 29.6 against 14.8 in one world.
- **Counting the streams that a long prompt holds up,** in the choice of a server, gained 0.9, which is noise. It also spread long prompts over every server, so that only 91% of short ones began within a second, against 99%.
- **Waiting hid the sign that admission went by.** A pool counted as coping while it read little, and waiting turns read nothing. So 18 conversations were admitted where 9 fit. Waiting turns now count against that.

With turns standing aside, three older terms gained nothing and were removed: a price for moving to another model (18.6 with it, 18.4 without), and two factors that made crowding dearer (17.3 without). Keeping room for growth still pays (20.6 without).

## What a session is worth

`30dd03f4` made a conversation bid as one job. Undoing only that, in the mixes of worlds 4 and 6, took sessions from 10.5 to 8.9, where `26c6031d` has 8.6. In world 6 the strongest model had run 2% of the sessions' turns, against 40% before. So that commit was the cause.

It had two parts. **A session with a header was discounted twice,** once by the later calls in its forecast and again by its number of turns. That was a mistake. The other part is a choice, since the miss rate counts fifty turns like one short chat.

| a conversation of n turns counts as | all jobs | sessions | reasoning | short |
| --- | --- | --- | --- | --- |
| One job, and less with a header (before) | 14.1 | 18 | | |
| The root of n (chosen) | 14.8 | 13.9 | 13.9 | 14.9 |
| n jobs | 15.1 | 12.5 | 14.6 | 15.1 |

These are the mixes of worlds 1, 4, 6 and 9. The root gives back three quarters of what sessions can gain, for 0.7 points over all. An agent's user loses far more by a spoiled session than a chat's user by one wrong reply, so we pay that.

On real processes, in the mixes of worlds 4 to 6, 9.8% of the 132 sessions missed before the removals and 11.4% after, in one run each. They had missed 13 to 15%, and 6 to 7% at `26c6031d`. So only part of the loss has been seen to return there. All jobs missed 15.0% both times.
Those runs are at five times real time, so claims and waits last five times too long. That may be the rest, and was not tested.

## On the held-out worlds, sessions alone gained nothing

They were run at the end. One earlier start was stopped, unread, to take out the count of held-up streams.

| | before: wrong, late, refused | after |
| --- | --- | --- |
| Sessions | 13.9: 7.8, 3.0, 3.1 | 14.0: 7.1, 5.6, 1.3 |
| Reasoning | 14.2 | 14.3 |
| Short | 21.1 | 21.6 |
| Mixed | 11.9 | 12.1 |
| Sessions within the mix | 20.0 | 12.2 |

Fewer sessions were refused or wrong, and as many more were late. World by world it is worse: 0.98 ± 0.25 of `cache-aware`'s misses, from 0.82 ± 0.10, and in one world 37% were late.
Sessions now bid more for the strongest model, which probably caused that. Only one of the twelve worlds was crowded enough to refuse any, so we had tuned for the wrong extreme.
The late ones are in pools whose weak models have room. Nothing was changed after this run. The next thing to try, on open worlds with their slack lowered, is to learn an undated session's aim from its workflow. A turn now aims at 3.5 run times, and some worlds allow under 2.

## New sessions on an idle pool

[On separate machines](one-pool-on-separate-machines.md#9-smaller-ones), a burst of new sessions waited 11 s for first text, and 63 s at p99. The virtual clock shows the same, with 90 long first prompts in 20 s on 45 servers.
Conversations fill the strongest model's memory first, and a server reads its five or six prompts one at a time. The choice of a model saw only the mean wait behind other prompts, which a burst has yet to teach. It now sees each server's own backlog.

| first token in seconds, p50; longest | world 0 | 1 | 6 | 11 |
| --- | --- | --- | --- | --- |
| Before | 10; 21 | 11; 23 | 8; 19 | 24; 52 |
| After | 11; 21 | 10; 19 | 6; 15 | 15; 45 |

Most of the wait remains, since the router still finds the stronger model worth it. Counting the backlog four times gained little more.

## The other targets, measured again

These are single runs on three real nodes, beside other work.

| | target | found | now |
| --- | --- | --- | --- |
| 64 sessions on three models: cached; first token, p50 | 95%; 0.2 s | | 95.9%; 0.08 s |
| Short prompts begun within 1 s, at 0.6, 1.2 and 6 long ones a second | 99, 92, 80% | **88%** at 0.6 and **60%** at 6 | 100, 98, 98% |
| Long calls finished at 1.2 a second | 66 | 67 | **61** |
| Requests for 100 jobs, where prefills pause streams | 110 | | 101 |
| A call's CPU with 500 adapters; with 500 models, against one | 1.3 | | 1.04; 1.29 |
| With 50 adapters, calls that loaded one | 5% | | **9%** |

Two had been lost when the pool came to be dealt to three routers. The rule that keeps a server clear of long prompts needed four servers, and each router held two or three of the eight. It now counts the pool's servers, so three are kept clear, which costs some long calls.
The adapters probably have the same cause: a short live chat runs where it arrives, so each router needs room for all 50. Giving an adapter a home, as a conversation has, should mend that.

A committed step takes 1,412 calls in the router, against 1,230 in 0.7.0, in `quillmark` at a load of 0.7. No one function accounts for much of that.

The older rows ran at the size `tiny`, each with all its worlds. These are their misses against 0.7.0's:

| row | ratio | row | ratio |
| --- | --- | --- | --- |
| `scored` | 0.997 ± 0.009 | `text` | 1.001 ± 0.004 |
| `surge` | 0.986 ± 0.019 | `labels` | 0.937 ± 0.023 |
| `overload` | 1.003 ± 0.008 | `judge` | 1.001 ± 0.011 |
| `long` | 0.998 ± 0.017 | `useless-judge` | 0.976 ± 0.009 |
| `no-scores` | **1.024 ± 0.016** | `caches` | 1.006 ± 0.025 |

They ran at several points of this work, whose changes bear on conversations and KV memory. [The earlier 1.024](near-the-bound.md#the-result) for `overload` was on six worlds and against another commit.

Two worlds account for `no-scores`. In world 9, `30dd03f4` took the misses from 52 to 60% on one seed, and a second seed shows no gap. In world 5, 3.7% of jobs fail on both seeds. That engine still ends a job 900 s after its acceptance, while the router, like a real node, counts from its last progress. That is the likely cause, and was not tested.
