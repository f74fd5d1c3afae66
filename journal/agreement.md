# Quality without a score

The first design is recorded up to "Noticing a decline", which [another](worse-models.md) has replaced.
[The second pass](#the-second-pass) has the bound, and what is in the router now.

## The problem

Real servers send no score, so release 0.3.0 made no second attempts on them. On recorded text it
missed 1.09 times as many jobs as a fixed split, and left over half of the small model's slots idle.

Throwaway prototypes, whose figures are not reproduced here, put second attempts at 6.6 points, more
than all other knowledge together. They gave mean token probability an AUC of 0.58 on GSM8K, and an
output's length, shape and words 0.72 to 0.78. Agreement cut misses on chained GSM8K questions from
34% to 24%, but drafts that ran in turn made jobs 1.6 times slower.

An early `benchmarks/routing/signals.py` measured two signals on the tuning half of the recordings:

| AUC for a right answer | GSM8K small | medium | MMLU-Pro small | medium |
| --- | --- | --- | --- | --- |
| Length | 0.61 | 0.62 | 0.62 | 0.55 |
| Agreeing with the other | 0.88 | 0.83 | 0.84 | 0.65 |

It also shows the ceiling. On MMLU-Pro the strongest model is right on 72% of questions and the middle
one on 65%, so no signal can remove a quarter of the misses there.

A first look at the answer finder and at how often wrong answers coincide was made before the
benchmark's split existed. It covered half of the prompts that were then held out.

## The design

- **Answers are found by general rules, and their worth is measured.** The finder takes a closing
  number from a third of simulated filler. That does no harm, since a kind of step is compared only
  once most outputs have an answer and audits show agreement well above chance.
- **One small model gives every probability:** a hidden difficulty with five values, and a Chinese
  restaurant process for wrong answers. It ranks answers, prices a further one, and by numerical
  differences gives the lessons for each model.
- **The second draft runs beside the first,** on a stand-in for the step. Audits and exploration use
  the same mechanism, so none of them can fail or hold up a job.

## What went wrong on the way

Figures are miss rates on GSM8K at 30% load, where the release has 28.5%. Each is of one to three
seeds with noise of about a point. Only the first landed design is on main, as `fad5509`.

| Version | Misses | Why |
| --- | --- | --- |
| Lessons from each answer's posterior | 23 to 27 | The large model sees only disagreements, and was blamed for them. |
| Exact gradients, from the margins predicted at the start of the step | 25 | Hundreds of steps in flight corrected the same error. On MMLU-Pro a model that is right 72% of the time was put at 28%, and the planner stopped asking. |
| Margins worked out afresh at each lesson | 18.6 to 22 | Good, but not stable. |
| Same-model agreement teaching only the shared weights | 24 | A broken model that repeats itself looked sound, and the small one was blamed. |
| **Models judged only by answers that came before any repeat** | 18 to 20 | |

Agreement hardly tells two good models apart. Fitted to whole triples on MMLU-Pro, the large model's
accuracy ranged from 64% to 99% as the assumed correlation and collision rate varied. So each lesson
also pulls toward the configured order. The large model is still overrated there (87%), and the planner
counts 0.8 of a tie-break's gain:

| Share counted | GSM8K at 30%: misses, mean s | MMLU-Pro at 70% |
| --- | --- | --- |
| The release | 28.7, 6.1 | 48.7, 1.8 |
| 1 | 18.2, 7.5 | 48.2, 2.1 |
| 0.75 | 20.0, 7.3 | 48.6, 2.0 |
| 0.55 | 24.5, 6.9 | 48.3, 1.9 |

The replay repeats about 330 GSM8K questions, so weights on words can memorise them. Part of the gain
from learning each model's topics there (about two points) may be that.

Not built: a classifier on an output's words. Length alone, learned from agreement, is worth about a
point.

## Where it ended

At `00558aa`, against the release on five seeds of the tuning replays, with one warm-up:

| Case | Misses, % | Ratio | Mean job time, ratio | Requests a step |
| --- | --- | --- | --- | --- |
| GSM8K, 30% load | 18.4 against 28.9 | 0.64 | 1.20 | 1.87 |
| GSM8K, 70% load | 32.6 against 36.0 | 0.90 | 1.12 | 1.30 |
| MMLU-Pro, 30% load | 39.1 against 39.8 | 0.98 | about 1.15 | 1.25 |
| MMLU-Pro, 70% load | 47.9 against 48.7 | 0.98 | about 1.05 | 1.13 |

The aim was 0.75 within 1.15 times the job time. Agreement spends idle slots, and at 70% load there
are few.

## Real models

`benchmarks/routing/real_models.py` asks sums of SmolLM2 135M, 360M and 1.7B on llama.cpp, through a
real node. They are right about 0%, 53% and 85% of the time. **It has not shown a gain.** The machine
was shared, so the servers' speed varied between runs more than the routers did.

| Run | Misses, % |
| --- | --- |
| The release | 46.8 |
| Two drafts of this design, at other times. They compared almost no answers. | 43.6 and 59.0 |
| The release and a late draft at once, both overloaded | 70.7 and 69.0 |

It did show two faults. The small model agrees with nobody, which hid that the other two agree, so
agreement is now measured for each model. And a new pool audited too slowly for six slots. A pool with
no spare slot still learns nothing, and goes on sending its overflow to a model that is always wrong.

## Noticing a decline

| Tried | Result |
| --- | --- |
| Name a model when its CUSUM passes a threshold, and mark it down by the whole fall | False alarms on steady GSM8K, and 2.7 points more misses when a scored model did get worse |
| Reset its weight's precision to the prior, again and again | The weight ran to −7. |
| **Mark it down a little, relearn at a precision of 80, and name it if it has lost to every other** | No false alarm in 20 steady runs on text |

On GSM8K at 70% load the worsened model was named within a minute in five runs of five, and after
small changes and a new warm-up in only two of five. The middle model is full there, so it is seldom
compared. With scores it takes 5 to 20 s. In `library`, where jobs stay on one model for its cache, one
of four steady runs of 500 s still named a sound model.

With 11 steps a second, a middle model that falls from 80% to 30% is named within two minutes on seven
seeds of eight, and in about 30 s at the median. When jobs get harder for all models,
one seed of eight names a model wrongly. A large model that only breaks ties takes about two minutes, and sometimes longer.

A bad server is found from cross-model answers in about a minute, on nine seeds of ten. Where a model is
mostly paired with itself, its servers are also compared with one another, which took 80 to 280 s.
Without that, none was found. Sending side requests to a doubted server made it worse. With no slack in that test, a sound server was blamed in every run.

In the MMLU-Pro replay the worsened model gives the small one's very outputs. They then agree more,
not less, and at 70% load nothing is named.

## The second pass

### The bound comes first

The aim of 0.75 times the release's misses had been met on one row of four, and nobody knew whether the
router or the data was at fault. `benchmarks/routing/signals.py` now solves a linear programme on the tuning
half: each question gets a plan, within 95% of the slots and 1.15 times the time of the best single drafts.
Its classifiers are trained on true labels, which no router has.

| Misses, against the best single drafts | Prompt's words | Output's words | Agreement | The last two |
| --- | --- | --- | --- | --- |
| GSM8K, 30% load | 0.92 | 0.84 | 0.53 | 0.53 |
| 50% | 0.86 | 0.87 | 0.69 | 0.68 |
| 70% | 0.98 | 0.89 | 0.88 | 0.84 |
| MMLU-Pro, 30% | 0.98 | 0.98 | 0.97 | 0.96 |
| 50% | 1.01 | 0.99 | 1.00 | 0.99 |
| 70% | 1.00 | 0.99 | 0.99 | 0.98 |

GSM8K has only 660 questions here, so its figures are good to about 0.05.

- **0.75 cannot be had on MMLU-Pro, nor on GSM8K at 70% load, by any of these signals.** The median of the
  benchmark's four rows is bounded at about 0.9.
- **A classifier on the output's words was not built.** It has an AUC of 0.65 to 0.72, but adds 0 to 0.04 to
  agreement. It could only be trained where answers are compared, which is where it is not needed.
- **Overlap between drafts was not built.** Its AUC is 0.56 to 0.74, and [it follows a model's family](worse-models.md#what-prose-can-show).
- What does matter on MMLU-Pro is length. Giving the large model the questions that it answers briefly took
  the misses of single drafts at 70% load from 54% to about 50%, and the release does that already.

### What was wrong with the first design

| Fault | How it showed | Repair |
| --- | --- | --- |
| The share of outputs with an answer was split among three weights, and only two were read. | 0.71 where the truth was 1, so every second draft was underrated. | The model's weight learns only the remainder. |
| A model was taken to repeat itself until shown otherwise, and was then not asked twice. | 0.5 to 0.6 where the truth was under 0.2. | The prior is 0.3, and one text twice counts as 12 equal answers. |
| Second answers that were asked for because the first ran long taught that model's margin. | The margin and the length slope pushed each other up. A model that is right 87% of the time was put at 93 to 95%, pairs stopped, and misses went from 0.83 to 0.95. | Only pairs that were planned from the start teach margins. |
| Time was almost free for short jobs. | 1.22 times the release's job time at 30% load. | Compared steps pay 0.011 for each usual step's time. |
| Every lesson rebuilt the posterior six times. | 4.3 times the release's CPU for a step. | Margins are rounded to fifths and the arithmetic is cached. Lessons are sampled. |

The price of time is a trade. These are means over eight pools and loads, with noise of about 0.02:

| Cost of a step's time | Misses | Job time |
| --- | --- | --- |
| 0 | 0.78 | 1.14 |
| 0.01 | 0.76 | 1.09 |
| 0.02 | 0.81 | 1.04 |

Tried and dropped, each a few lines: a higher chance that wrong answers coincide (0.84 against 0.81); looking
two answers ahead, so that a cheap third draft is tried before a strong one (0.73 against 0.75, within noise);
and discounting pairs that often disagree (on MMLU-Pro the same misses in 1.08 times the time, not 1.19, but
with so few comparisons a worse model was named in 45 s or never, not 15 s). Audits on full models
were closed for real steps before they ended. A controller that holds job time at 1.15 was not tried: it needs
an estimate of what the release would have taken.

### Where it stands

`benchmarks/routing/text_pools.py`, from a cold start, one seed, as ratios to the release. Questions recur in
the replay, so the router can memorise the hard ones. A blind job shows other questions than it asks.

| Pool and load | Misses | Job time | Blind: misses | Job time |
| --- | --- | --- | --- | --- |
| GSM8K, 15% | 0.64 | 1.04 | 0.62 | 1.08 |
| 30% | 0.63 | 1.11 | 0.68 | 1.14 |
| 30%, twelve routers | 0.63 | 1.05 | | |
| 50% | 0.73 | 1.18 | 0.75 | 1.21 |
| 70% | 0.89 | 1.13 | 0.91 | 1.15 |
| GSM8K with models that repeat themselves, 30% | 0.57 | 0.97 | 0.82 | 1.02 |
| MMLU-Pro likewise, 50% | 1.01 | 0.98 | | |

So where the strong model is scarce, much of the gain is memory, and fresh questions would not give it.

`compare.py text --size full`, warm, on the tuning halves. Rivals had two rounds of tuning.

| Case | Misses, % | Ratio | Best rival, % | Job time | Requests a step | CPU for a step |
| --- | --- | --- | --- | --- | --- | --- |
| GSM8K, 30% load | 18.4 | 0.64 | 27.9 | 1.10 | 1.99 | 3.7 |
| GSM8K, 70% | 32.9 | 0.93 | 35.9 | 1.11 | 1.31 | 2.3 |
| GSM8K, `worse` | 44.8 | 0.78 | 47.7 | 1.07 | 1.20 | 3.0 |
| MMLU-Pro, 30% | 40.3 | 1.01 | 41.5 | 1.15 | 1.27 | 2.6 |
| MMLU-Pro, 70% | 49.6 | 1.01 | 53.1 | 1.13 | 1.29 | 2.2 |
| MMLU-Pro, `worse` | 56.3 | 1.00 | 59.5 | 1.00 | 1.25 | 2.9 |

The first design had 0.62, 0.88, 0.98 and 0.99 on one seed of the steady rows, in 1.10 to 1.22 times the time. So
this pass bought time, CPU and the `worse` case, and gave up a few hundredths of misses.

The release's CPU was measured at another time on a busy machine, so those ratios are rough: their median was 2.2
to 2.8 in three runs.

**On MMLU-Pro the router is slightly worse than the release, and slower.** With comparisons switched off it had
1.03 times the misses, and 1.00 once every job taught lengths, not four in half a second. It is now eight, as in
the release, which gave 1.01 with comparisons on. With every job, comparisons added
about 0.01 and a seventh of the job time. The large model is taken to be right over 90% of the time, where the
truth is 71%, and nothing without labels says otherwise.

On real processes (`real_text.py`: three nodes, 24 replaying servers, 30% load, both versions at once, 2,093
jobs), 19.1% were missed against 29.0%, in 6.86 s against 6.19 s. The middle model then got worse. It was named
in `/v1/status` after 11 s, and two minutes later 23.7% were missed against 69.7%.

### Real models again

With llama.cpp compiled for the machine, the sums of the first attempt again showed no gain: 48.9% missed
against the release's 49.7%, of 934 jobs each, run at once. Other work slowed the servers until the pool was full,
so both sent a fifth of the jobs to the 135M model, which is never right, and few slots were spare.


The bound also says why little could be expected there: a cheap model that is right half the time disagrees with
itself so often that pairs save the large one little. So the second run, chosen after seeing the first, had easier
sums (`--sums easy`), one thread a server, and 0.9 jobs a second.

| 534 jobs each, run at once | Missed | Mean job time |
| --- | --- | --- |
| The release | 12.9% | 2.93 s |
| This router | 7.5% | 2.16 s |

The difference is about three standard errors, from one run. The 360M model was right on 84% of the jobs that it
answered alone and 96% of those where it agreed with itself. All 45 that went on to the 1.7B model as the last
word ended right. Jobs were quicker because the slow model ran fewer of them.
