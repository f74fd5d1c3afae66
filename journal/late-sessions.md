# Why sessions ended late

## The problem

After [the last change](turns-stand-aside.md), 5.6% of sessions were late on the held-out worlds, and the router was level with `cache-aware` world by world.

**That fact steered this work, so those twelve worlds are no longer a clean test.** Their totals, and the guess that the aim was too loose, were known from the start.
Their rows for single worlds were also printed once by mistake, in the first minutes. Nothing was taken from them, and nothing was tuned on them. Held-out worlds 12 to 23, which nobody had run, are the clean test.

The tuning set was 24 fresh open worlds, 100 to 123, with each range a quarter wider. In the last twelve, deadlines allowed only 1.6 to 2.1 run times.
Figures for open worlds are percent missed, on one seed, with a tick of 0.4 s. A session that ends on time counts for its chance of being wrong. "Before" is commit `2538fea0`.

Of 2,334 sessions, 339 were late. We split the time that each had lost, against an idle server of the strongest model:

| cause | time lost, in run times | sessions for which it was the largest |
| --- | --- | --- |
| Slow decoding on a crowded server | 0.75 | 302 |
| Waiting on the server for the first token | 0.16 | 32 |
| Reading the prompt again, after a move or an eviction | 0.05 | 5 |
| Waiting in the router, which includes standing aside | 0.01 | 0 |
| Second attempts | 0 | 0 |

## Why the router let that happen

- **A session valued itself more than its neighbours.** It bid as the root of its turns in jobs, but the cost of delaying another session was still counted as for one job.
- **The delay that a request causes was worked out from slots.** Long prompts slow a server while most of its slots are free. A turn now pays for as much delay as the model's measured slowdown gives it, and for the streams that its reading holds up.
- **The aim allowed for reading the whole prompt again.** It started from the slowest choice, which for a later turn is a model that has none of it cached. So a long session seemed to have ample time.
- **Each turn got the allowance of a lone call,** which is 3.5 run times and 2 s. A conversation now gets that once, and 2.8 run times for its other turns.
  That is a constant, and not a mechanism. It is the geometric middle of the 2 to 4 that the open worlds allow, and real users may allow more or less.

## What each change gains

These are twelve of the tuning worlds, chosen mostly for their late sessions. `cache-aware` misses 25.4 there.

| | missed | wrong | late |
| --- | --- | --- | --- |
| Before | 27.9 | 10.2 | 17.6 |
| Neighbours valued alike | 26.6 | 10.3 | 16.4 |
| That, and paying for the delay caused | 24.7 | 10.6 | 14.1 |
| Those two, and no rereading in the aim | 22.8 | 10.7 | 12.2 |
| Those two, and 2.8 run times | 21.8 | 11.2 | 10.6 |
| **All four** | **19.9** | 11.5 | 8.4 |
| All four, and a running account | 21.7 | 11.0 | 10.7 |

**The running account was a wrong guess.** Each conversation added up its time and its aim, and valued time by the sums. Probably a session that is ahead of a guessed aim then spends slack that it never had.
[The patch](late-sessions-account.patch) is for `2538fea0`, and has a switch for each row. We did not try to learn the aim from clients, since a session with no header tells nothing until it hangs up.

A test then found a fault. In a new pool, a session's forecast holds only one or two of its twenty later calls, yet each call was valued as a small part. Its haste then looked huge, and drove others off a strong model that had room.
The value now goes by the calls that the forecast really holds. On 15 worlds with headers, the misses stayed at 16.4. The next table is from before that fix.

## The result on open worlds

| worlds | `cache-aware` | before | after |
| --- | --- | --- | --- |
| The tuning set | 22.9 | 22.3 | 16.6 |
| 24 others, 124 to 147, half of them with wider ranges | 29.6 | 15.1 | 14.6 |
| 12 others with tight deadlines, 148 to 159 | 30.4 | 27.2 | 19.5 |
| 6 crowded worlds | | 18.2 | 16.9 |
| 5 mixes: all jobs | | 19.5 | 18.5 |
| The same: their sessions | | 22.7 | **25.2** |

So the gain is where deadlines are tight. Where they are loose it costs up to 3 points of wrong answers in a world. The loss in the mixes is nearly all in one that is both full and tight, where sessions went from 59 to 70.

## The result on held-out worlds

Each was run once, after the last change.

| sessions | `sticky` | `cache-aware` | `6da77925` | before | after: wrong, late, refused |
| --- | --- | --- | --- | --- | --- |
| Worlds 0 to 11 | 21.2 | 19.8 | 13.9 | 14.0 | 10.7: 8.0, 1.2, 1.4 |
| Worlds 12 to 23, never seen | 24.0 | 24.6 | 18.4 | 17.0 | 14.0: 10.8, 2.8, 0.4 |

On the unseen worlds, that is 0.86 ± 0.13 of the router before, world by world, which is only one standard error. The target of 9.5 on the first twelve, a quarter of 0.7.0's, is not met.
Against `cache-aware` the geometric means are 0.43 ± 0.23 and 0.42 ± 0.22. Such errors suggest that a world with almost no misses pulls them down, so the ratios of the means, 0.54 and 0.57, are the safer figures.

On worlds 0 to 11, reasoning went from 14.3 to 13.8, short jobs from 21.6 to 20.3, and the mix from 12.1 to 11.5. Sessions in the mix went from 12.2 to 11.2, and its reasoning from 12.5 to 13.1. None of this was run on real processes.

What is left is mostly wrong answers. Pools with one model and tight deadlines gained nothing: up to 35% are late there, and only refusing some sessions could help.

## Two smaller things

**An adapter has a home.** A short call that names one adapter now goes to the executor that the adapter's name hashes to, as a conversation does. A hot adapter spreads as a popular prompt does. Its live text may now cross from one process to another.
With 50 adapters on three real nodes, 1% of calls loaded one in each of three runs, against 9% in each of two before. A call's CPU was the same, at 15 to 17 ms. The busiest of 16 servers now has 23 to 25% of the calls, against 14 to 15%.

**The older rows' engine ended a job 900 s after its acceptance,** where a node counts from its last progress. It now does as a node does, except for releases up to 0.7.0.
At the size `tiny`, `no-scores` then had no failed job, against 0.4%, and went from 1.024 to 1.016 ± 0.015 of 0.7.0's misses. So the engine was a third of the gap. Its worst world is still at 1.15. The other older rows were not run again.

## On real processes, no gain

`keelhaul bench cluster agents` ran open worlds 4 to 6 with `--measure 80`, three times for each commit, in turn. Every answer passed its check. The host was quiet only for the first pair.

| percent missed | `6da77925` | `96ae6a47` |
| --- | --- | --- |
| All 2,393 jobs | 14.9, 14.8, 14.3 | 14.0, 15.3, 14.4 |
| 132 sessions | 12.1, 11.4, 10.6 | 12.9, 12.1, 15.2 |

At `0aefbc15`, before this entry's changes, sessions had missed 9.1, 10.6 and 6.8%. So in this mix the changes cost sessions, as they did in the open mixes on the virtual clock. [A later entry](sessions-on-split-servers.md) traces that, and takes out the price of the delay caused.
