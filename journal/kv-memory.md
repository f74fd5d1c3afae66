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
  quality, and never idles a server.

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

## What is left

- On reasoning alone, the rule that keeps sessions on one server had fewer misses in two open worlds
  of eight, before the number of requests counted in a server's load. On short jobs it had fewer in
  three, most of all where deadlines are tight and not stated.
- In a cold pool nothing has ended yet, so the wait for memory is underestimated. A flood of long
  prompts is then admitted for about 20 s, and waits three times as long as it should.
- Timing shows a silent server's size only with prompts that take over a second to read, and only
  once one has been found cached. A model that is flooded before that can be left idle for long.
- Other clients' use of a server's memory is not read from its gauges.
- A headerless turn bids as a whole job, and a session's turn as a small part of one. So the first
  kind wins the strong model's last room.
