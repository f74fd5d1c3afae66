# A benchmark that sees agents

## The problem

On an independent workload of agents' sessions, 0.7.0 missed four times as many jobs as a rule that keeps each session on one server. None of our own benchmarks showed it.
Their servers had slots and a prefix cache of fixed size, their prompts had a few thousand tokens, and no output passed 8,000.

Two studies with mocks of vLLM had shown what was missing:

| what the studies measured on 0.7.0 | what a benchmark needs for it |
| --- | --- |
| With three models, 31% of a coding agent's turns changed model, 29% of prompt tokens were cached, and a first token took 10 s. One server for each session had 98% and 0.05 s. Even with one model, 12 to 18% of turns changed server. | Sessions that grow, with pauses, and a cache that shares its memory with running requests. |
| With 0.6 prompts of 400 KB a second, only 49% of short prompts began within 1 s. Lowering `slots` was no cure: 87% of calls were then refused. | Requests that wait inside a server until they fit, and preemption. |
| Where a long prefill pauses a server's streams, 100 jobs took 289 to 365 requests. | Prefills that hold up other streams. |
| A model that thought unseen for over 3 s lost to a weaker one. A stream failed at 8,192 tokens, and any job at 900 s. | Long reasoning, hidden and streamed, with and without keep-alives. |
| With 50 adapters, 58% of calls had to load one, against 1% with a fixed placement. | Adapters that take time to load. |

## One model of a server, for both clocks

The studies' mock steps every 20 ms. A run here covers 20 to 60 minutes on nine servers, so that would have been up to 1.6 million steps, each over every running request.
`keelhaul/sim/kv` instead jumps from event to event. All decoding requests advance at one rate, so a server needs only one count of tokens. Its events are the end of a prefill, a request's first token, its first text, its end, and the moment when the memory is full.
A run with a plain rule takes 1 to 3 s of CPU. With 0.7.0 it takes 3 to 48 s, so the router is what a run costs. About 40% of that is the router's tick.

The memory holds a prompt as segments, each with a key that depends on all the text before it. The virtual clock makes a segment of each message, or of each 4,096 tokens of a long one. The server processes make one of each 128 tokens.
Nothing else differs between the two servers, and [their results mostly agree](../benchmarks/agents-benchmark.md#on-real-processes).

What the model leaves out:

- A prompt is read at one speed, however long it is. Real attention makes the end of a long prompt slower, so a lost cache costs more than it does here.
- A request holds memory for its whole prompt from its start, as in the studies' mock.
- A reply's own tokens are not cached for the next turn.

## Choices in the traffic

**A session is one job.** It is right if its mistakes have not spoiled it, and on time if its last call ends within the deadline. Counting each call would have hidden a session that is refused halfway, and would have rewarded a weak, quick model.

**Sessions are shortened.** The recorded sessions are far too long to run in seconds. These are medians, with the 95th percentile after them:

| | recorded | here |
| --- | --- | --- |
| Calls in a session | 45; 232 | 18; 60 |
| The first prompt, in tokens | 24,000; 375,000 | 26,000; 213,000 |
| Any prompt | 105,000; 302,000 | 77,000; 206,000 |
| An output | 216; 1,543 | 260; 1,142 |
| The pause after a tool call, in seconds | 9; 154 | 4; 31 |

The recorded first prompts are of two sorts, new and resumed, so one lognormal fitted them badly and two are used. Pauses of hours, after a turn that ends with no tool call, are left out.

**The load counts memory through pauses.** A load of 1 is what the pool could carry if every conversation kept its cache. A pool tips well before that, since arrivals and sizes are uneven: under the plain rule, 5% of sessions are late in a world at 0.53, and 52% in one at 0.9.

**The mixed row counts every job alike,** as the miss rate is defined. Sessions are then 65% of the load but about a tenth of the jobs, and a router could gain by refusing them. So the tables also give each kind's miss rate.

**The worlds were not adjusted to make a target reachable.** Their ranges were set before any router ran, and have not changed since. Only the adapters, gauges and keep-alives were added after the first runs.
If the strongest model ran every step once with no waiting, the open worlds would miss 5.3% of sessions, 5.8% of reasoning, 9.0% of short jobs and 8.0% of the mix. The held-out ones would miss 5.4, 7.1, 9.5 and 8.8%.
No pool here can do that, since the load needs the weak models too. So "half of sglang-router's misses" lies close to that bound on every row.

The held-out worlds come from the same generator, with other seeds and wider ranges. That is weaker than the older rows' held-out worlds, which have mechanics of their own. They guard against tuning to twelve worlds, and not against a wrong model of servers.

## Tuning the rivals

All figures are percent missed, as means over the twelve open worlds. The chosen setting is in bold.

The split of models fills each model to `fill` of its capacity, strongest first. At 0.5 and below, every model gets work in proportion to its capacity. These are for `sticky`:

| `fill` | 0.5 | 0.6 | 0.7 | 0.85 | 1 | 1.2 |
| --- | --- | --- | --- | --- | --- | --- |
| Sessions | 26.5 | **26.5** | 27.4 | 29.8 | 40.8 | 50.9 |
| Reasoning | 17.9 | 17.8 | 17.6 | **17.3** | 18.2 | 23.3 |
| Short | 24.0 | | 23.9 | **22.9** | 23.9 | |
| Mixed | 23.9 | | **23.8** | 24.7 | 27.0 | |

`sticky` gives a new conversation to the server with the fewest, and counts one that has paused for up to 30 s. On sessions, 0 s missed 27.8% and 120 s missed 29.5%.

`cache-aware` has the same splits. Its own defaults were the best, but for the mix:

| `cache_threshold`, `balance_abs_threshold` | 0.1, 64 | 0.3, 64 | 0.6, 64 | 0.85, 64 | 0.3, 6 | 0.6, 3 | 0.6, 6 | 0.6, 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Sessions | 29.1 | **26.9** | 29.3 | 28.5 | | 36.6 | 28.2 | 29.3 |
| Reasoning | | **17.4** | | 17.3 | 17.4 | | | |
| Short | | **22.8** | | 25.3 | 22.8 | | | |
| Mixed | | 23.2 | | 23.9 | **22.9** | | | |

Two things were unfair to the rules at first. They were given the node's time-out of 900 s, which a plain proxy does not have. And their split did not count the chats that must run on the weakest model's adapters, which cost `sticky` two points on short jobs.

The policy was written from sglang-router's source. Its older releases send a prompt with no good match to the server with the smallest tree, and 0.3.2 sends it to the least loaded, as ours does.
`benchmarks/routing/real_sglang_router.py` then ran the real program, 0.3.2, on the same sessions as our rule, at 15 times real time. Each figure is from one run:

| world | | missed | late | cached | first token at p99 |
| --- | --- | --- | --- | --- | --- |
| 5: one model, 70 sessions | our rule, twice | 5.7%, 4.3% | 1.4%, 0% | 94.3%, 94.5% | 9.0 s, 9.1 s |
| | sglang-router | 5.7% | 0% | 94.4% | 8.8 s |
| 6: three models that evict caches, 193 sessions | our rule | 26.4% | 24.4% | 73.1% | 41 s |
| | sglang-router | 20.2% | 16.6% | 76.3% | 29 s |

World 6 is close to tipping, so small differences grow. With six seeds of its traffic, our rule missed 22, 91, 60, 69, 82 and 63% there on the virtual clock. One run cannot rule out a real gap of six points.

## What it shows

[The benchmark's page](../benchmarks/agents-benchmark.md#results) has the current figures. These were the first, in percent missed, on the open worlds and then the held-out ones:

| | sessions | reasoning | short | mixed |
| --- | --- | --- | --- | --- |
| 0.7.0 | 48.0; 38.1 | 26.5; 27.7 | 24.5; 25.7 | 31.4; 24.0 |
| `sticky` | 26.5; 21.2 | 17.2; 15.8 | 22.9; 25.5 | 23.8; 25.0 |
| `cache-aware` | 26.9; 21.6 | 17.4; 15.9 | 22.8; 25.5 | 22.9; 24.7 |
| `ddd6cb1a`, which counts KV memory and waits out silence | 14.5; 14.9 | 16.6; 16.6 | 23.6; 23.4 | 15.4; 17.1 |
| `28f3f48c`, which also weighs a server's number of requests | 13.9; 14.2 | 16.4; 16.8 | 23.4; 23.1 | 15.3; 16.9 |

The rows show what the studies had found. On the open worlds, 0.7.0 moved 20% of a session's turns to another server, had 67% of prompt tokens cached, and was late with 41% of sessions. It sent 1.43 requests for each step of reasoning.

The new router gains more where it was tuned. `ddd6cb1a` has 0.47 ± 0.09 of `cache-aware`'s misses on the open worlds' sessions, and 0.80 ± 0.10 on the held-out ones'. Twelve worlds with one seed each are few, so tune on more numbers and seeds than are reported.

What is left to take, going by these rows:

- On reasoning, about nine tenths of the new router's misses are wrong answers. On the held-out worlds it is wrong more often than the fixed split, 14.7% against 11.9%, and late less often.
- On short jobs, 6% are late on the open worlds and 10% on the held-out ones. With 0.7.0 the late ones were mostly in the worlds with adapters, or with prefills that pause streams.
- In open world 1's mix, the new router missed 16 and 17 of 55 sessions on real processes, and 8 on the virtual clock. The rules missed 10 to 13 on either. The real runs were at five times real time, on three nodes, and draw each attempt's luck afresh. Which of those matters has not been tested.
- A single chat that hid 54,000 tokens of reasoning, on two idle servers with no keep-alives, cost 12 requests with the router of `a847e381`.

## Wrong guesses

- We expected the plain rule to leave 0.7.0 as far behind as the independent workload had. Here it has about half of 0.7.0's misses on sessions, and not a quarter. About half of what it misses is the weak models' wrong answers, which no placement mends.
- We expected `cache_aware` to lose to the plain rule. With its default thresholds it almost never moves a conversation, so the two are the same within their errors.
- The first test of the new time-out used a model that hides its reasoning, on servers with no keep-alives. It failed, rightly, since such a job shows no progress for 900 s.

## The new bids on real processes

Tuning worlds 4 to 6 ran side by side with `keelhaul bench cluster agents --measure 80`, on a machine that ran nothing else. The two commits ran in turn, three times.

| missed, percent | `26c6031d` | `e32cc077` |
| --- | --- | --- |
| All 2,393 jobs | 16.2, 15.8, 15.9 | 14.9, 14.8, 14.4 |
| **132 sessions** | 6.1, 6.8, 6.1 | **12.9, 15.2, 12.9** |
| 1,030 reasoning jobs | 16.2, 14.6, 15.2 | 12.0, 11.8, 11.2 |
| 1,231 short jobs | 17.2, 17.9, 17.5 | 17.5, 17.1, 17.2 |

The gain over all is real but small, and sessions pay far more for it than on the virtual clock. The likely cause is that a conversation now bids as one job, and so gives way first. [A later ablation](turns-stand-aside.md#what-a-session-is-worth) confirmed that. The miss rate counts a session of fifty turns like one chat, which may be the wrong weight for a router whose main work is agents.

## After sessions got a larger bid

The same three worlds ran on `6da77925`, which has the bids of `e32cc077`, and on `0aefbc15`, where [a session is worth more](turns-stand-aside.md#what-a-session-is-worth). Later changes to the router are not in it.
There were three rounds with one seed. To save time, the two commits ran side by side in each round, and not in turn. Together they used about 4 of the machine's 32 cores.
Each commit's answers were all checked, about 16,600 in a round. No call was refused or failed, and no stream or reservation was left over.

| missed, percent | `6da77925` | `0aefbc15` |
| --- | --- | --- |
| All 2,393 jobs | 14.6, 14.2, 14.1 | 14.3, 14.5, 14.4 |
| **132 sessions** | 10.6, 11.4, 11.4 | **9.1, 10.6, 6.8** |
| 1,030 reasoning jobs | 12.2, 12.0, 12.4 | 11.7, 11.8, 10.8 |
| 1,231 short jobs | 17.0, 16.4, 15.8 | 17.0, 17.1, 18.2 |

| sessions missed | `6da77925` | `0aefbc15` |
| --- | --- | --- |
| Of 26 in world 4 | 6, 8, 7 | 8, 8, 5 |
| Of 26 in world 5 | 2, 1, 2 | 2, 1, 2 |
| Of 80 in world 6 | 6, 6, 6 | 2, 5, 2 |

Sessions missed less in each round, but by only 2, 1 and 6 sessions, and all of the gain is in world 6. They are not back at the 6 to 7% of `26c6031d`. Short jobs pay about a point for it.
In world 4, the first text at p99 also came later: after 255 to 262 s, against 213 to 233 s.

**The gain is no larger than the difference between two sets of runs of the same bids.** The old bids missed 13 to 15% of sessions in the section above, and about 11% here. So do not read the fall from 13 to 15% as the change's gain.
