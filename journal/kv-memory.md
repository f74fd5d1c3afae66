# Conversations and KV memory

## The problem

Release 0.7.0 counted a server's slots and its predicted output. Agents' prompts are about 400 KB,
and servers run out of KV memory long before they run out of slots. Three studies showed the harm.

- **Conversations evicted each other.** With 64 sessions on three models of six servers, every
  session went to the strongest model, whose memory held half of them. 29% of prompt tokens were
  cached (49% when it was run again), and a first token took 5 to 10 s.
- **Long prompts blocked short ones,** because both queued inside the servers. With 1.2 long prompts
  a second on eight servers, 3% of the short ones began within a second. Fewer `slots` was no cure:
  with 4, 87% of calls were refused.
- **Even with one model and ample memory, 12 to 18% of turns changed server.**

An earlier estimate had found that filling servers by tokens gains only 0 to 10%. It held for
prompts of ordinary length, and so short steps are still routed by slots.

### Why turns changed server with one model

A copy of 0.7.0 logged a cause for each of 134 moves in 951 later turns.

| cause | moves |
| --- | --- |
| Another server looked about as warm. Prompts were hashed at lengths a quarter apart, so a server that had the conversation many turns ago, or only its shared start, could match as well as its own. | 78 |
| Its server had been silent for 1.5 s while it read another prompt. That counted as a possible hang, which cancelled all credit for its cache. | 36 |
| Its server had a queue of prompts to read. | 17 |
| A retry. | 3 |

## The design

- **A radix tree replaces the index of hashes.** Blocks are 4 KB, or a 64th of the text before them.
  A conversation that only grows stays one segment, so a turn touches two or three nodes. Each
  server's copy of a segment has a count of running requests and a place in an eviction order. That
  gives a shared prefix counted once, and a forecast of what the server has evicted.
- **A conversation is known by its text:** the last block of one prompt appears in the next. Headers
  only change the first guess at whether it will return.
- **A paused conversation has a claim.** Weighting it by its chance of returning within the next
  minute comes to the same, on average, as claiming in full for a minute and then not at all. The
  second is simpler. In the recorded sessions the median pause is 10 s and the mean 174 s.
- **Crowding has a steep fixed price.** An honest price for the seconds of rereading is too low,
  since a second costs little until a deadline is near, and by then the server is thrashing. So
  crowding is priced as a share of a server, on a curve that rises sharply near a full memory. A
  conversation that is already there pays nothing until the memory is really overfull.
- **Steps that wait for memory have a queue of their own,** and a place in one server's line. In the
  queue for slots, eight long steps would have hidden every short one behind them.
- **A size that is only guessed steers, but holds no step back.** A wrong guess then costs some
  quality.

## What was tried

The rows are those of `keelhaul bench routing`, on open worlds and one seed. A world has only about
100 sessions, so a difference under a tenth is noise. Later comparisons of sessions replace each
session's right or wrong by its chance of being wrong, given the models that it got. To save time,
most of these runs also let the router's periodic work run less often.

| change | where | before | after |
| --- | --- | --- | --- |
| The tree, claims, the price of crowding, and waiting to fit | Sessions, worlds 0 to 7 | 43.9% missed (0.7.0) | 26.4% |
| A size guessed from lost caches | Sessions, worlds 2 and 3, which publish nothing | 32.9, 57.3% | 25.9, 14.5% |
| A size guessed from the time to the first token | Sessions, six worlds that publish nothing, with `cached_tokens` withheld too | 67.7% | 18.7% |
| Telling the fit of reading speed what that time showed | The same | 18.7% | 15.0% |
| Refusing new conversations from 1.1, 1.25, 1.45 or 1.7 times the memory | Sessions, the overloaded world 7 | 60.7% | 28.1, 24.7, 26.4, 28.6% |
| The same | Worlds 0 and 6, which can just cope | 10.0, 4.2% | 22.7 and 7.8% at 1.1; 10.9 and 2.1% at 1.45 |
| The price of a crowded server raised from 1 to 4 | The 64 sessions, on a virtual clock | 92.5% cached | 96.6% |
| Counting an overflow at home four times, with the thresholds lowered by 0.05 | The same, three seeds | 94.4 to 96.2% | 96.5 to 96.9% |
| Weighting a live step's wait behind other prompts, keeping one server clear of long ones, and leaving queued requests out of the fit of reading speed | Short prompts begun within 1 s at 0.6, 1.2 and 6 long ones a second, on a virtual clock | 89, 59, 55% | 99.5, 98, 94% |
| A size guessed from paused streams, and load that counts silent requests | Reasoning, world 3 | 37.0% | 32.2% |
| Reserving 40% of a new output, in place of 70% of all that is to come | Reasoning, world 4 | 33.8% | 28.1% |
| Weighing a server's load partly by its number of requests | Short jobs, worlds 5 and 10 with one model, two seeds | 11.1% | 10.2% |

Wrong guesses, and what gained nothing:

- **Reserving most of each output left a third of the memory empty.** In a steady state, requests
  end as fast as others grow.
- **Unseen reasoning had been timed as the reading of a prompt.** That made short prompts look
  thousands of times too slow to read. It is now timed as output. Its gain alone was not measured.
- **Counting only requests** did better still on those short jobs (9.9%), but a long step must weigh
  more than a short one. The blend changed nothing on the older rows (0.99 to 1.01 of 0.7.0's misses).
  There it made a lasting overload refuse a few jobs in five seeds of six, against two, so servers
  of unknown memory do without it.
- **Letting an idle model forget an overload's slowness** gave 18.0% in those six worlds, against
  15.0%, together with a slower drift of the guess. In one world a flood at the start had made the
  strong model look five times too slow, so it stood idle. With the change it was flooded again,
  since its size had still not been learned.
- **Making moves ten times dearer** cut them from 6.9 to 5.0% of turns, but added 6% to the misses.
  Some moves take a conversation up to a stronger model that has found room.
- **Charging a step for how long it holds memory** changed nothing in four reasoning worlds (1.004).
- **Filling to 1.2 times the memory** gave 5% more misses than 1.0, and a wider curve for the choice
  of model also 5%. Both are within the noise. A controller for the price was therefore not built.

## Result

These are single runs on three real nodes, with mock servers that have KV memory, on a busy machine.
The figures for 0.7.0 are the studies', except the one marked.

| | 0.7.0 | now |
| --- | --- | --- |
| 64 sessions on three models, with a session header: cached; first token, p50 | 29%; 10 s | 96.1% of a possible 96.5%; 0.11 s. A later run had 95.6% of 96.2%; 0.08 s. |
| The same with no header | | 96.8% of 97.1%; 0.09 s |
| One model: turns that changed server; cached | 12%; 96.1% (run again) | 1%; 98.0% of 98.0% |
| Short prompts begun within 1 s, at 0.6, 1.2 and 6 long ones a second | 49, 3, 0% | 100, 100, 91% |
| Long calls finished at 1.2 a second | 71 | 74 |
| With 50 adapters, calls that loaded one | 58% | 1% |
| A call on a hot prefix, where spreading evenly takes 1.06 s | 1.58 s | 1.13 s |
| A later turn of a 4.2 MB conversation: first token | | 0.15 to 0.19 s |

On the older rows, misses against 0.7.0's were 1.005 ± 0.007 with scores (20 worlds), 1.003 ± 0.011
without (8), 0.995 ± 0.017 in a surge (8), 1.002 ± 0.003 in a lasting overload (6), 0.999 with
caches (18), 1.015 ± 0.005 with a judge (8) and 1.005 ± 0.002 on recorded text (8). These include the
other changes to routing of the same time. The rows with labels and with a useless judge were not run.

**The router's CPU for a short job rose by about 4%,** by a profile of `benchmarks/routing/cost.py`.
Most of that is the tree, which is walked for every model at each step whose prompt has 1 KB or more.

A real llama.cpp gave its size through `/props`. vLLM's and SGLang's names were checked against their
source and against pages that others have published, but neither server was run.

## A flood left a silent model idle

In open world 14, whose servers publish nothing, the first minute's sessions overfilled the strongest
model. Its measured time for a token rose from 15 to 112 ms. It then got no requests, so nothing
corrected that, and it stood idle for 793 s. The cause was a stale speed, and no guess of its size.

Three smaller faults did let a guess hold work back. A guess that was far
too small priced an empty server as crowded. A guess switched on the rule that keeps one server clear
of long prompts. A guess could also refuse a conversation while a server was idle.

The figures are the sessions' expected misses in percent, on one seed, with `cached_tokens` withheld.
Each row adds to those above it. The ten worlds are the first open ones that publish nothing.

| change | world 13 | 14 | 19 | 32 | ten worlds | world 14's longest idle time |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3.8 | 3.8 | 28.9 | 24.9 | 16.3 | 793 s |
| Idle servers forget a flood's slowness, and those three faults are mended | 14.3 | 17.5 | 32.6 | 25.4 | 19.3 | 45 s |
| A request that is left unread while others stream shows the size | 13.6 | 12.6 | 14.6 | 22.8 | | 27 s |
| The guess drifts at most 8% above what was seen to fit | 15.1 | 7.8 | | 16.3 | | 27 s |
| One hit raises the guess by at most 8% | 5.5 | 7.8 | 17.5 | 16.3 | 14.5 | 27 s |
| With the pace of lone requests measured as below | 5.5 | 10.4 | 17.5 | 15.8 | 14.8 | 22 s |

- **Forgetting alone made things worse,** as it had before, because the model was flooded again. The
  guess was the weak part. In a flood, timing took misses for hits, and one such hit raised a guess
  from 0.7 to 1.5 million tokens. The most that flowing streams had held was within 3% of the truth.
- **World 14 still does better with its strongest model idle.** That model is slow and hardly better,
  and the sessions state no deadline, so some of them run late on it. With the better guess and no
  forgetting, the world missed 1.7%, and the model was idle for 291 s. Forgetting was kept, because
  without it any world can lose a model for as long as chance decides.
- **The last request of a flood is not a lone one.** Taking it for one made the flood's pace the idle
  pace. A request now counts as lone only until another joins it, and its pace is read at that moment.
  So a model that really has become slow is tried once more, and then left alone.
- **Unseen reasoning looked like a queue.** In world 2's mix it gave a guess of 36,000 tokens for
  950,000, and misses rose from 14.2 to 19.7%. Now only a long prompt that no later request has
  overtaken counts, and such a guess is dropped once usage shows unseen reasoning. That gave 13.9%.

With `cached_tokens` reported, nine worlds of sessions missed 17.4% before and 17.5% after, eight of
the mix 17.4 and 17.3%, and six of reasoning 24.6% both times. On six worlds each, the misses of the
rows with scores, without scores and with caches were 1.001, 1.002 and 0.999 times what they had been.

## Faults while steps wait for memory

`tests/routing/server_choice/test_memory_faults.py` kills and hangs servers, moves slots, and drops
waiting jobs, at random. No claim leaked and every job ended, but one seed in six found a fault.
**Steps stayed in a dead server's line,** since only the first eight were looked at again. They now
all choose again at once.

On three real nodes, about 220 jobs with prompts of 20,000 tokens met four servers of 100,000. While
over 90 steps waited, a server died and another froze, jobs were cancelled and timed out, a node was
killed, and another was stopped. **The router that took over sent each server 5.6 to 6 times its
memory,** because the moved jobs came before its first readings. Routers now share the published size
along with their speeds. In the next run no server was seen to hold over 88,000 tokens. All 201 jobs
that were not cancelled or timed out completed with sound outputs, and nothing stayed reserved.
The API does not show claims, so only the virtual clock checks those.

## A cold pool

Eight scripted servers of 500,000 tokens read 10,000 a second, and were offered five prompts of
100,000 a second. A job may be expected to queue for 30 s.

| the time for which memory is taken to be held | admitted in 20 s | their longest wait |
| --- | --- | --- |
| That of ended requests, or twice the age of running ones | 90 | 75 s |
| The running requests' predicted times, until enough have ended | 90 | 75 s |
| The time to read all their prompts, until enough have ended | 84 | 74 s |
| Never less than the time to read all their prompts (chosen) | 76 | 55 s |

The first requests to end are those that were read first, so they mislead. The longest wait settles
at about 40 s. Where long outputs hold the memory, the change gained nothing (56 s, and now 64 s).

## Why sessions missed more on real processes

In open world 1, 29 and 31% of our 55 sessions missed on real processes, against 15% on the virtual
clock. To separate chance from routing, each turn's model was recorded, and the answers were drawn
again 150 times. One draw has a standard deviation of 1.5 sessions.

| run | sessions that were wrong | mean of the draws | turns on the weakest model, of 1,201 |
| --- | --- | --- | --- |
| Virtual clock, the published seed | 8 | 10.1 | 159 |
| Five other seeds for the router | 9 to 11 | 10.9 to 12.0 | 118 to 162 |
| Six seeds, with the world five times as fast, as in the real runs | 9 to 10 | 10.4 to 11.8 | 156 to 187 |
| Real processes, twice | 14, 11 | 13.3, 12.0 | 236, 208 |
| Either rule, on the virtual clock | 10 | 12.5 | 379 |

- **Most of the gap is chance.** The virtual clock makes the same draws in every run, and they are
  kind to all routers here. Its published seed was also the best of six. Real servers draw afresh.
- **About 1.5 sessions, or 3 points, may be real.** Both real runs sent more turns to the weakest
  model than any virtual one, and more of each model's memory was wanted. Running five times as
  fast explains part of that, and the rest is not explained. The two earlier runs, with 16 and 17
  misses, recorded no models and stay high even so.
- **Several routers were not the cause.** One process made every decision in both runs.
- **Sessions with a header get weaker models on both clocks.** In the busy part of three runs, 22 to
  41% of their turns ran on the strongest model, against 70 to 75% of the turns with no header.

The real clients had a fault of their own, which these runs did not meet. They took a full pool's
503 for a node's failure, so they repeated a refused job until it was admitted.

## What is left

- On reasoning alone, the rule that keeps sessions on one server had fewer misses in two open worlds
  of eight, before the number of requests counted in a server's load. On short jobs it had fewer in
  three, most of all where deadlines are tight and not stated.
- A cold pool still admits too many requests whose outputs are long, since no speed is known yet.
- Requests that are left unread show nothing where a model hides its reasoning. Streams that a
  server's own limit on requests holds up can make the guess too small, until hits raise it.
- Other clients' use of a server's memory is not read from its gauges.
- A headerless turn bid as a whole job, until [a later change](near-the-bound.md).

## On the held-out worlds, after those fixes

The router of `11bb86f5` missed 12.9% of sessions, 16.8% of reasoning, 23.1% of short jobs and 16.5% of the mix. That is 0.35 ± 0.10 of 0.7.0's on sessions, and 0.70 ± 0.06 of the best rival's on the mix. Both are within the error of the manual's figures.

## The rules in 0.8.0

[The manual](../docs/routing.md#kv-memory) gives the outline. These details matter only to someone who changes the code.

A process that holds some of a server's slots counts on the same share of its memory.
Until a process has read a server's gauges, as after a fail-over, it goes by the least size that the model's servers are known to publish. If none is known, large steps after the first wait up to 0.5 s for a reading.

A guess never keeps a step from an idle server. A server that states no size can be sent more than fits, which makes its model look slow.
So while such servers are idle, the model's predicted speed returns within a few minutes to the pace that lone requests have had.

### Steps wait until they fit

A request counts for its prompt, with a prefix that several running requests share counted once. It also counts for 40% of its predicted output, or for a little more than it has written if that is more.
Requests may fill 98% of a server's memory, and a long one leaves up to 5% more for short ones.

A step that does not fit waits in the scheduler, in the line of the server where it costs least, and may change lines or models. It holds no slot meanwhile, and chooses again at once if that server is lost.
A step of at most half the size may pass it, but only into memory that the waiting step will not need. So the first step in a line waits only for the requests that were already running.

A server reads one prompt at a time. So while live steps with short prompts are arriving, a model with four or more servers that state their memory keeps one of them free of prompts that take over 1.5 s to read.

### Conversations

For each tenant's workflow, with tools and without, the router learns how likely another turn is, how long the pause before it lasts, and how much text it adds.

Between two turns, a conversation has a **claim** on the memory that holds its prompt, weighted by its chance of returning. A claim lasts for four usual pauses, but for at least 10 s and at most 60 s.

- A new conversation starts on a server that has room beside the running requests, the claims and their next few turns' growth.
  It pays a steep price for crowding others out, so conversations fill the strongest model's memory and then go to the next model.
- A whole conversation is worth one job. So a turn's price is multiplied by the turns that its conversation is expected to have, and by the slots' worth of memory that it holds.
  Where other jobs compete for the strongest model, long conversations give way first. Give them a `min_model` to prevent that.
- A conversation stays on its server unless that server is overfull, or another is worth the time of reading the whole prompt again. That time is spread over the turns that are likely to be left.
- A new conversation gets `busy`, with a `Retry-After` of 10 s, when all the models that it may use are overfull and are spending a fifth of their time reading prompts. Overfull here means that
  about 1.3 times their memory is wanted, or less for a conversation that starts large. A later turn is never refused for that reason,
  and nor is any conversation while a server whose size is only guessed is idle.
