# Routing by a job's chance of success

## The problem

The first rule (`routing/first_rule.py` at the tag `first-version`) took the most confident model
among those not much more loaded than the least loaded one. It had no idea of a deadline and committed
whatever came back. Given the present predictors, at 70% load in `quillmark` it missed 28.9% of jobs: 21.2 wrong and 7.6 late, with
two thirds of the small model's slots empty. Over ten worlds and three loads it missed 39.2%. The first
draft of the present policy, on the same predictors, missed 20.2%.

## The design

One unit for everything: a job that ends right and on time is worth 1. A model's price is what a slot's
second would earn elsewhere. The model for a step, a second attempt, and hurrying are then all the same
sum. The rest of the job is planned as if it ran on one model, which costs a few multiplications.

A price has a slow part that integrates the backlog, and a fast part, exponential in the present
backlog, so that each choice counts against the next.

Predictions are an online Bayesian regression on hashed labels and words, plus an effect for the job
that its own steps update. Cells share only the weights whose evidence has grown by 5%: about 10 bytes a
step. Six cells from cold missed 10.6%, and one cell of their joint size 11.1%.

[Reading scores](reading-scores.md) and [overload](overload.md) have their own entries.

## How it was measured

`benchmarks/routing/ablate.py`: one cell of about 15 jobs a second, cold a minute before it is measured.
Its five extra worlds break the router's assumptions on purpose. One run's noise is about 0.5 points, so
a difference under 0.2 in a mean means nothing. The tables were made with a rougher form of that script,
which also replayed GSM8K and could replace a method. Some early runs included the MMLU-Pro replay,
before it was known to be held out.

## Ablations

Miss rate in percent at `0ef290c`, at 50% and 85% load, two seeds.

| Without | mean of 10 | quillmark | pair | ladder | mute | clip | chance | beta | swap | gsm8k | latent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nothing | 17.7 | 12.9 | 10.2 | 15.6 | 13.2 | 10.0 | 33.4 | 21.6 | 14.9 | 23.2 | 22.3 |
| second attempts | 25.1 | 17.8 | 23.7 | 16.5 | 13.2 | 29.4 | 32.5 | 28.9 | 26.9 | 25.7 | 36.4 |
| counting on them in the first choice | 18.8 | 14.4 | 13.1 | 15.7 | 13.2 | 11.4 | 30.6 | 22.5 | 15.1 | 28.0 | 23.9 |
| the least separation of scores | 19.0 | 14.2 | 10.1 | 15.6 | 13.2 | 9.7 | 33.8 | 22.9 | 14.1 | 27.0 | 29.6 |
| the shape of the scores | 18.0 | 13.1 | 11.6 | 15.9 | 13.2 | 9.9 | 30.0 | 21.5 | 18.8 | 24.0 | 21.7 |
| an effect for each job and model | 17.9 | 12.9 | 9.8 | 15.4 | 13.2 | 9.9 | 33.1 | 21.3 | 14.8 | 25.9 | 22.5 |
| long steps taken as harder | 17.7 | 12.8 | 10.2 | 15.1 | 13.6 | 10.2 | 33.6 | 21.2 | 15.1 | 23.4 | 21.9 |
| words | 17.6 | 12.6 | 9.9 | 16.4 | 13.1 | 9.8 | 33.5 | 21.0 | 14.8 | 23.2 | 22.0 |
| the slow part of prices | 17.5 | 13.0 | 10.0 | 15.1 | 13.0 | 10.3 | 33.2 | 21.6 | 14.4 | 22.9 | 21.9 |
| a price for slowing the batch | 17.5 | 12.9 | 10.2 | 15.5 | 13.2 | 9.5 | 33.5 | 21.3 | 13.4 | 23.7 | 21.5 |
| a correction for selection | 17.6 | 12.5 | 10.0 | 15.4 | 13.2 | 10.3 | 33.2 | 21.3 | 14.5 | 23.1 | 21.9 |

The last was deleted. The two price terms do nothing for misses, but stay for job time: the mean is
26.9 s with both, 29.0 s without the slow part and 28.4 s without the other. Long steps as harder stays
for pools without scores, which real ones usually are. Words are the doubtful case. After 400 s of
learning they gain 1.8 points on the real prompts of GSM8K and 0.9 in `ladder`, and lose 0.7 and 1.3 in
`quillmark` and `pair` (one seed).

Letting a hurried step pass over a slow server gains 0.8 points when a fifth of the servers are slow.

## Where the rest of the misses are

| An early draft, given | Miss rate in `quillmark` | `pair` | `ladder` | `mute` |
| --- | --- | --- | --- | --- |
| nothing | 14.3 | 9.9 | 14.8 | 14.7 |
| true lengths | 13.2 | 10.2 | 14.0 | 13.3 |
| true chances | 12.0 | 7.6 | 9.7 | 12.1 |
| both | 11.2 | 8.0 | 8.7 | 10.9 |

So most of what is left is knowledge that cannot be had. A random search over 37 constants (260 pairs of
runs) agreed: only four mattered, all about how far to trust scores and the configured order. Nine
minutes went on learning that the timing constants are flat.

## What failed

None of these was committed.

| Tried | Result |
| --- | --- |
| Refusing a job whose price is above its worth | 15.4 against 15.4 |
| Charging for a job's own slack, or a safety factor on time | Fewer late, as many more wrong |
| Longer steps doing more harm | 19.2 against 19.3 |
| Ignoring small learned differences between models | 21.2 against 20.8 without; 3 points worse where the order is wrong |
| Learning the spread of jobs' difficulty without a cap | It rose without limit, because a job's scores also share noise. Capped at 1. |
| Measuring the batch slow-down and pricing it | Worse, 30.7 against 23.9 with 1,000 slots a server. A model full of doomed jobs looks free. |
| Using fewer slots when the batch slows fivefold | 23.9 against 25.7 there, nothing elsewhere. Not worth a second kind of slot. |

Wrong guesses: that text would matter most (the job's own earlier steps do), and that more learning
always helps. On the same jobs an early draft did half a point worse after 400 s than after 60 s. The
strong model's errors seem to be overestimated as its scores pile up, and that is not solved.

## What outside tests found

Tests written against the API's promises alone found faults that no simulated world showed.

- A burst on a cold, fast pool was refused on guessed lengths. Waits are now also bounded by steps.
- With every price at its cap, all of a burst queued for the large model while the small one idled.
  Prices now ignore the wait that all models share, and a free slot is offered to other queues.
- Second attempts ran jobs past `timeout_s` when one job was far slower than the rest. A job now
  expects its own last delay again.
- Three bad jobs, by their retries, took a healthy server out of service.

## Cost

About 450 µs of router time a committed step in `quillmark` (1.33 requests a step) and 190 µs without
scores, on a machine with every core busy. The aim was 150. The profile is flat: about a thousand calls
a step, none over 4% of the time. An idle tick with its probes takes 17 µs for 51 servers and 54 µs for
600, a refusal 31 µs, and a 4 MiB input 0.8 ms.
