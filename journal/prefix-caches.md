# Routing by prefix caches

The index of hashes described here was later replaced: see [Conversations and KV memory](kv-memory.md).

## The problem

Each step's prompt extends the last, and real servers cache prefixes. Release 0.3.0 only broke near ties
toward a job's last server. With long prompts it lost to rivals that knew the caches, and in `library` a
fifth of its prompt tokens were cached. A prototype that was told the caches' true contents had reached 56%
cached, 0.66 times the misses and 0.75 times the mean.

## The design

- **One mechanism for three kinds of sharing.** A prompt is hashed at lengths a quarter apart, starting from
  the tenant's name. A job's own steps, a conversation and a shared system prompt are then the same thing: a
  hash that some server has read. It takes about 14 hashes for 20 KB, and a match is at most a fifth short.
- **No model of the cache's size.** An entry's age is the uncached text that its server has been sent since.
  The share that survives is learned for each power of two of age, from `cached_tokens`, or else from how
  much sooner the first token came. Where nothing survives, only 3% of steps go on looking.
- **Prefill is priced for everyone that it stops.** On a server with 16 requests, the step's own wait is
  the smaller part of the cost.
- **A step may wait for its warm server**, for up to eight of the usual gaps between that server's free slots.
- **The leader sends a conversation to one executor**, since executors hold different servers. It uses
  rendezvous hashing with bounded loads. This is tested, but its gain was not measured.

## What was tried

Misses in percent, mean job time and share cached, at 70% load. Each is one seed of about 3,000 jobs, so a
difference under a point is noise.

| | `library` | `helpdesk` |
| --- | --- | --- |
| 0.3.0 | 28.5, 67 s, 23% | 22.0, 33 s, 55% |
| Prefill priced, never waiting | 23.4, 60 s, 42% | 20.7, 31 s, 64% |
| Waiting up to 0.3 of what a move costs | 20.4, 53 s, 54% | 17.5, 28 s, 79% |
| The same, with neighbours left out of the model's price | 21.1, 56 s, 50% | 18.2, 28 s, 77% |
| The same, with a step's prefill spread further over later steps | 20.9, 56 s, 51% | 17.4, 28 s, 79% |
| Waiting up to all that a move costs, with neighbours counted twice | 18.6, 50 s, 61% | 17.0, 27 s, 85% |
| The same, from timing alone | 18.1, 49 s, 61% | 17.8, 28 s, 81% |
| The same, keeping a job's slot across its commit | 18.8, 51 s, 61% | 16.6, 27 s, 85% |

**Keeping the slot was the prototype's main device, and gains nothing here**, at 95% load either (21.4
against 20.9, and 20.8 against 20.5). A step that waits gets the next slot on its server a moment later, and
needs no exception to the order of the queue. `journal/keeping-a-slot.patch` in `f6cfb7f` applies to `b15e561`. Waiting longer,
and letting more steps pass those that wait, gained nothing either.

Weighing all prefill three times in the choice of model sped `library` up, but cost `helpdesk` a point.
Weighing only a second reading, four times, gives the same speed for half a point there, and wins that
back in `library`.

## Result

`benchmarks/routing/compare.py caches --size full --seed 11`, on seeds that no choice above used. These are
tuning worlds.

| World and load | Misses, new / 0.3.0 | Ratio | Mean, ratio | Cached, new / 0.3.0 |
| --- | --- | --- | --- | --- |
| `library`, 70% | 17.0 / 27.8 | 0.61 | 0.62 | 66 / 21 |
| `library`, 95% | 21.3 / 48.5 | 0.44 | 0.63 | 65 / 16 |
| `helpdesk`, 70% | 19.2 / 24.3 | 0.79 | 0.82 | 86 / 54 |
| `helpdesk`, 95% | 21.3 / 25.0 | 0.85 | 0.59 | 86 / 45 |

`helpdesk` falls short of 0.7 times the misses. It has no scores and hardly a late job, so the cache can only
help by freeing the large model, which is already full.

The rest was measured before second readings got their weight.

- **Rivals** that see the true caches, tuned for six rounds, over three seeds at 70% load: the best missed
  23.7% against our 19.0% in `library`, and 20.7% against 18.2% in `helpdesk`. Most are quicker than we are,
  by as much as half in `library`, because they leave the large model mostly idle.
- **Real processes**, one run each of `benchmarks/routing/real_caches.py` on 50 servers: `library` missed
  20.2% against 37.5%, with 62% cached against 12%. `helpdesk` missed 18.5% against 22.3%, with 87% against 55%.
- **With the caches turned off** in both worlds, at 50% and 70% load, misses were 24.1, 30.2, 23.6 and 25.6
  against 0.3.0's 24.4, 34.1, 23.4 and 25.8. The gain in the second came from pricing prefill while the router
  still believed in a cache. It now gives that belief up sooner, and with no such pricing the figure was 33.8.
- **CPU for a step**, as the median of three runs of `cost.py` on a noisy machine, went from 285 to 292 µs in
  `quillmark` and from 315 to 352 µs in `library`. The first is within the noise. The second is a real cost: a
  profile puts the choice of server at about a twentieth of the router's time, and following prefixes at as much.
