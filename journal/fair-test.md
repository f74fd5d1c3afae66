# A fair test of routing

## The problem

We write the simulator, the rivals and the router, so we could win by accident in three ways: a world
shaped like the router's assumptions, truth that leaks to it, and rivals left weak.

## Worlds before the router

**The first set.** Eight worlds were committed (`8fc6648`) without a look at any routing code, and the
cases (`2de5f1d`) before any router had run in them. Four were held out. They shared one family of
formulas with the tuning worlds, so they tested new parameters and not a new kind of world. Once their
results had been read they became tuning worlds, as did the MMLU-Pro replay.

**The second set** (`44d51a8`) was written without reading the router, and kept off the main branch
until the router was frozen, so its authors could not see it. The cases are unchanged. It differs in form:

| | First set | Second set, among its four worlds |
| --- | --- | --- |
| Scores | Logistic of right-or-wrong plus noise | Also confidence; stars with a bias for length and blind spots; pass or fail on some steps |
| Mistakes | One spoils the job unless mended | Also one forgiven; a model that misreads a whole job; specialists; slips on easy steps |
| Difficulty | Normal | Also two kinds of job |
| Lengths | Log-normal | Also two modes, Pareto, and wrong answers that loop |
| Deadlines | Doubled for what looks long | Also by true size, by whim, or the same for every workflow |
| Batches | Slow down linearly | Also not at all, or past a knee |

Skills and deadlines were set from one-model-for-everything figures alone. No unseen outcome data was
left: GSM8K and MMLU-Pro had both been used. So the new replay takes lengths and arrivals from two
traces that no router had seen, and simulates quality.

**It found a crash.** With 12 cells in atrium, the router frozen as `dbb728b` raised `OverflowError` in
admission after 35 s. Deadlines there give a job's size away, so the learned spread between jobs fell to
0.04 and every job said much about all its words. Twelve cells then corrected the same error on every
word in the same second, and overshot further each time. One cell never does, and the other three
held-out worlds ran cleanly with twelve. Now other cells' evidence only fills a weight up to its ceiling
(`aad73d6`). The price is that a settled weight follows drift from its own cell's jobs alone. This is the
only change made to the router because of the held-out worlds. It does not touch runs of one cell: four
of the report's runs were repeated afterwards and came out identical.

## Carrying the truth to a stateless server

The same world must drive the virtual clock and 600 real processes that see only a prompt.

| Option | Verdict |
| --- | --- |
| A truth service that servers ask | A call for each step, and one more thing to fail in fault tests. Not built. |
| Hash the prompt | The text could then hint at nothing, or at everything. Kept only for prompts from outside. |
| Job metadata or headers | The scheduler would have to forward them, and real servers would not want them. |
| **A masked marker in the input and in each output** | Chosen. About 45 µs to write a job and 55 µs to answer a step. |

Each output's marker holds a checksum of the prompt that made it, so the client can also prove that
every step saw exactly the committed outputs before it. A test runs 200 jobs both ways, through text
and directly, and requires the same lengths and grades.

Luck is mostly fixed for a step and a model, and 10 to 25% is drawn afresh (up to 60% in the second
set). With wholly fresh draws, asking
the small model three times would beat any routing. The nth try on a model also turns out the same
under every router, which takes much of the noise out of a comparison.

## A virtual server

All requests on a server advance at one rate, so it keeps one clock in tokens and needs one event for
each request, not one for each token. A run of one cell (50 servers, 42,000 steps) took 11 s of CPU,
about 60% of it in the production router. We had guessed 6 s, and that error set every budget below. A
later profile was flat, with the worlds and the engine under half, so we left the speed alone.

## Rivals

They are policies on the production mechanics and predictors, so only the rule differs. Uncalibrated
scores cripple every rival (Chimera-job missed 44% where a fixed split missed 33%), so they are tuned on
our calibrated predictor. The cascade is kinder than the textbook's: it may start some steps higher, and
it skips a full model.

| Search | What went wrong |
| --- | --- |
| One knob at a time from one start | Left three rivals at their starting values in the default world |
| The same from five starts, on 135 s of arrivals and a smaller pool | Settings that overfill a model look good until their backlog comes due: 16% in tuning, 22% in the report |
| Several knobs at once, on runs like the report's, dropping a rival that falls behind | Good settings lie in narrow basins. The cascade was dropped at 34.6% in bazaar's `drift`. |
| **The same, also borrowing other cases' settings** | That cascade reached 19.9%. Chimera-step went from 28.4 to 19.5% at 70% load, with almost no slack. |

The search took 64 core-hours, on the predictor of `fc39ed5`. Had we stopped after its first half, the
best rival would have been up to 5.4 points weaker. We searched again from the stored settings on the
final router: the best rival's tuning-seed miss moved by −0.7 to +0.9 points, +0.06 on average, code
changes included. The four cases that gained 0.5 or more were measured again with the new settings.
Three came out 0.3 to 0.7 worse on the report's seeds, which is the search's noise. The fourth, cellar's
`worse`, gained 0.6 and so became a loss for us. All four stand as retuned.

## The bound

It knows every step's chance and length on every model, which mistakes matter, and how to read each
score. It plans each job against a price for each model. A linear programme would have been a true
bound, but it would have to grant perfect second attempts and no queueing, and would be too loose to
aim at. So ours is a router, and each flaw that we found in it lowered it. Misses under `overload`:

| Version | harbor | orchard | bazaar | replay |
| --- | --- | --- | --- | --- |
| Refuses a job whose work costs more than its chance | 32.4% | 29.7% | | |
| Refuses almost nothing, queues by slack, puts lost jobs last | 23.2% | 19.3% | | |
| And eight knobs tuned for each case | | | 20.1% | 60.0% |
| And prices may let three or four steps wait for each slot; in the replay, it refuses again | | | 9.3% | 30.8% |

The first two rows are one seed and the others three. The last row came after the report, because our
router had beaten the bound in three overloads. The same round of tuning lowered it in four bursts and
at 95% load in two worlds, by up to 4.7 points; it was not tried in the other cases. The replay's 60%
was a setting that refused nothing: the tuning seed fell on a quieter stretch of the trace, where that
worked. The rivals were tuned on that stretch too, and refuse nothing there, so they may have more in
hand.

## What we got wrong: the overload is too short

Three times capacity for 50 s sounded brutal. But deadlines average over a minute, and arrivals stop
30 s after the measured period. So a router can refuse little, queue by deadline, and pay off the
backlog when nobody is counting. The tuned rivals did so first, and beat release 0.1.0 with it. The
router now does so too, which is most of its gain under overload and the reason that it recovers later.
We kept the case, so that releases can be compared.

![Misses over time in each troubled case](plots/trouble.png)

## Release 0.1.0 on the second set

Its `routing/` package ran in the same benchmark, through `--routers module:function`. Each cell is
**now / 0.1.0**, in percent. The mean fell from 19.2 to 16.7%. It is ahead in 59 of 65 cases; in atrium
at light load it is up to a point behind. Much of the gain is in surges.

| Case | atrium | bazaar | cellar | dockyard | replay |
| --- | --- | --- | --- | --- | --- |
| `steady-30` | 16.6 / 15.7 | 6.0 / 7.3 | 15.2 / 15.2 | 10.4 / 12.4 | 8.7 / 9.1 |
| `steady-50` | 17.4 / 16.4 | 7.1 / 8.4 | 17.2 / 17.5 | 12.2 / 13.9 | 8.8 / 9.0 |
| `steady-70` | 18.9 / 18.4 | 8.6 / 9.8 | 20.2 / 20.9 | 13.5 / 14.7 | 8.9 / 9.7 |
| `steady-85` | 20.3 / 20.2 | 10.8 / 12.6 | 21.6 / 22.3 | 14.5 / 15.8 | 9.9 / 11.0 |
| `steady-95` | 21.1 / 22.3 | 11.2 / 14.2 | 22.3 / 22.9 | 14.6 / 17.2 | 11.0 / 12.5 |
| `burst` | 25.3 / 32.1 | 15.9 / 22.9 | 26.1 / 27.5 | 16.5 / 22.5 | 16.2 / 21.4 |
| `drift` | 26.7 / 26.8 | 11.1 / 12.3 | 21.7 / 21.8 | 17.7 / 18.7 | 19.4 / 19.6 |
| `overload` | 39.8 / 48.4 | 13.5 / 36.2 | 28.8 / 39.8 | 19.4 / 39.1 | 36.9 / 46.9 |
| `slow` | 20.9 / 20.3 | 10.6 / 11.2 | 21.3 / 21.8 | 14.5 / 15.9 | 11.0 / 11.2 |
| `worse` | 24.9 / 28.0 | 10.6 / 12.7 | 29.0 / 29.8 | 24.7 / 31.0 | 12.3 / 15.7 |
| `lost` | 22.6 / 23.8 | 11.5 / 15.7 | 23.4 / 24.0 | 15.8 / 18.4 | 11.4 / 13.5 |
| `cold` | 18.3 / 19.0 | 9.4 / 10.1 | 19.7 / 20.5 | 13.1 / 14.0 | 9.6 / 10.5 |
| `labelled` | 18.9 / 18.4 | 8.6 / 9.8 | 20.1 / 20.8 | 13.7 / 15.2 | 8.9 / 9.7 |

## Release 0.1.0 on the first set

Router `0ef290c`, three seeds, the second search above and the first bound. Each cell is **0.1.0 / best
rival / bound**. The median ratio was 0.77. Early variants of that router had seen the replay.

| Case | harbor | orchard | foundry | lantern | replay-mmlu_pro |
| --- | --- | --- | --- | --- | --- |
| `steady-30` | 9.7 / 13.2 C / 5.1 | 9.4 / 15.3 C / 5.6 | 12.1 / 16.2 T / 8.3 | 12.3 / 13.2 F / 11.0 | 29.3 / 32.3 F / 18.4 |
| `steady-50` | 10.0 / 14.4 C / 5.7 | 10.5 / 16.2 C / 6.0 | 14.0 / 20.2 T / 9.1 | 12.8 / 14.4 F / 11.1 | 31.5 / 34.4 F / 18.3 |
| `steady-70` | 12.3 / 16.3 C / 6.6 | 11.9 / 17.3 C / 6.8 | 15.9 / 22.9 T / 10.3 | 15.8 / 19.0 F / 11.4 | 35.6 / 38.3 CJ / 18.6 |
| `steady-85` | 13.2 / 17.7 C / 7.5 | 12.9 / 18.8 C / 7.8 | 18.0 / 24.9 T / 11.5 | 17.7 / 22.0 F / 12.5 | 38.1 / 41.9 F / 18.8 |
| `steady-95` | 14.3 / 20.0 C / 8.0 | 13.6 / 19.9 CS / 8.8 | 20.2 / 26.3 T / 12.1 | 18.5 / 23.6 F / 13.2 | 39.8 / 41.9 F / 19.1 |
| `burst` | 15.4 / 20.5 C / 8.0 | 19.2 / 23.3 CS / 17.4 | 33.1 / 38.2 CS / 27.0 | **21.6** / 18.0 V / 13.5 | **43.4** / 40.4 F / 20.4 |
| `drift` | 19.2 / 26.1 C / 12.3 | 16.1 / 25.2 V / 10.5 | 30.2 / 36.7 T / 20.2 | 19.1 / 26.4 CS / 14.2 | 35.3 / 37.7 CJ / 19.1 |
| `overload` | **38.1** / 29.8 C / 33.6 | **38.5** / 27.0 C / 29.9 | 50.8 / 59.5 CS / 37.7 | **40.7** / 28.8 Q / 35.9 | 55.1 / 56.7 V / 24.2 |
| `slow` | 13.5 / 19.4 C / 8.4 | 12.9 / 19.2 CS / 8.3 | 18.1 / 26.7 T / 13.4 | 17.6 / 22.4 F / 12.5 | **37.2** / 35.8 F / 18.7 |
| `worse` | 18.0 / 27.4 C / 10.4 | 14.6 / 22.0 CS / 9.8 | 23.9 / 33.4 C / 14.8 | **42.7** / 34.3 T / 32.3 | 43.5 / 51.5 F / 21.7 |
| `lost` | 14.9 / 21.8 C / 8.7 | 14.7 / 21.3 CS / 10.6 | 22.9 / 29.9 V / 13.3 | 21.7 / 27.3 F / 15.8 | 41.5 / 45.2 CJ / 20.9 |
| `cold` | 10.1 / 15.3 C / 6.2 | 11.2 / 16.7 C / 6.4 | 16.0 / 25.0 T / 10.2 | 14.4 / 18.5 V / 11.2 | 36.2 / 36.5 CJ / 18.6 |
| `labelled` | 12.3 / 16.3 C / 6.6 | 11.9 / 17.3 C / 6.8 | 15.9 / 22.9 T / 10.3 | 16.2 / 19.0 F / 11.4 | 35.6 / 38.3 CJ / 18.6 |
