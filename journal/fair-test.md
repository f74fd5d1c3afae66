# A fair test of routing

## The problem

We write the simulator, the rivals and the router, so we could win by accident in three ways: a world
shaped like the router's assumptions, truth that leaks to it, and rivals left weak.

## Worlds before the router

The eight worlds were committed (`8fc6648`) without a look at any routing code, and the
cases (`2de5f1d`) before any router had run in them. Neither has changed since. Four worlds are held
out: the router was written and tuned without reading or running them. The MMLU-Pro replay was meant
to be held out too, but about twenty early variants of the router were run on it by mistake.

What this does not buy: all eight share one family of formulas (normal difficulty, log-normal lengths,
logistic scores), and the router was written with those formulas and the bound in view. The held-out worlds
test new parameters, not a new kind of world. Only the replay has outcomes that we did not make up.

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

Luck is mostly fixed for a step and a model, and 10 to 25% is drawn afresh. With fresh draws, asking
the small model three times would beat any routing. The nth try on a model also turns out the same
under every router, which takes much of the noise out of a comparison.

## A virtual server

All requests on a server advance at one rate, so it keeps one clock in tokens and needs one event for
each request, not one for each token. A run of one cell (50 servers, 42,000 steps) took 11 s of CPU,
about 60% of it in the production router. We had guessed 6 s, and that error set every budget below.

## Rivals

They are policies on the production mechanics and predictors, so only the rule differs.

- **Our first tuner was too weak.** It walked one knob at a time from one start and stopped at the first
  step that did not help. In the default world it left Chimera-job, the fixed split and the threshold
  at their starting values. It now tries up to five far-apart starts and forgives one flat step.
- **Uncalibrated scores cripple every rival.** On raw scores, Chimera-job used 17% of the strong model
  in the world where the weak one flatters itself, and missed 44% where a fixed split missed 33%. So
  the held-out rivals were tuned only once the calibrated predictor existed.
- **The cascade is kinder than the textbook's.** It may start some steps higher and skips a full model.
- **Tuning is coarse.** Each try was about 2,000 jobs, so settings within a point of each other are not
  told apart. All seven rivals were tuned at 70% load and under overload. In other cases each was tried
  with inherited settings and the best two were tuned further. Several fixed splits ended on the edge of
  their grid (1.25 times a model's capacity); the grid was widened afterwards, but not searched again.
- **Short tuning runs flattered us.** To save time we tuned on 135 s of arrivals and reported on 190 s.
  Settings that overfill a model look good until their backlog comes due: in `lantern` at 70% load the
  best rival missed 16% in tuning and 22% in the report. Tuning now runs at full length. We retuned
  two rivals in the six worst cases of `lantern`; all other stored settings come from the short runs.

## The bound

It knows every step's chance and length on every model, which mistakes matter, and each model's score
scale. It plans each job against a price for each model. A linear programme would have been a true
bound, but it would have to grant perfect second attempts and no queueing, and would be too loose to
aim at. So ours is a router, and each flaw that we found in it lowered it (default world, one seed):

| Version | 30% load | 70% load | lengths double | overload |
| --- | --- | --- | --- | --- |
| Prices that sum the excess load | 8.1% | 9.1% | 16.2% | 48.4% |
| The sum capped, and queues set prices at once | | 9.4% | | 31.4% |
| And a job's spare time has a price | 6.5% | 8.5% | 14.8% | 31.6% |

The first version overshot under overload, and then refused even short jobs while a quarter of the
slots stood idle. The last row was a surprise: with idle servers, retries that looked free ate the
deadlines. More flaws surely remain, so it is a yardstick and no proof.

## What we got wrong: the overload is too short

Three times capacity for 50 s sounded brutal. But deadlines average over a minute, and arrivals stop
30 s after the measured period. So most tuned rivals refuse nothing, queue by deadline, and pay off the
backlog when nobody is counting. In the default world a cascade that does so missed 31.7%, as few as
the bound, and was still missing 30% of new jobs 50 s after the overload had ended. In three held-out
worlds such rivals beat the bound.

A longer overload would favour our router, which refuses early and recovers. We found this after the
freeze, so the case stands, and its results count against us. The finding, with figures from the
default world, was known during the router's last round of tuning.

![Misses over time in each troubled case](plots/trouble.png)

## Which code was measured

The bound ran on the mechanics of `0b22347`. Rivals were tuned on the predictor of `d985dc3` and
measured on the final one. Ours is `0ef290c`. The held-out worlds were run once with it, and nothing in
the router was changed because of them.
