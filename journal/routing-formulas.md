# The router's formulas in 0.4.0

[The manual](../docs/routing.md) gives the method in words. These are the details that it leaves out, which
matter only to someone who changes the router.

## Reading quality

| Signal | How it is read | How its worth is found |
| --- | --- | --- |
| A score | By its rank among its model's scores, as noise plus `d` if the output is right | Agreement and labels measure `d`. Until then it is 2 or more, by the scores' histogram, and 0.4 for `logprobs`. Scores that after 28,000 outputs show no trace of the steps' difficulty are ignored. |
| Agreement | Final answers are compared: a marked answer, a choice, a short reply, a closing number, or JSON less its prose | It is used for a kind of step once most outputs have an answer and attempts agree well above chance (κ > 0.25). Prose and code do not qualify. |
| Length | Wrong outputs often run long | Scores, agreement and labels |
| A `feedback` label | The job is judged again from its record, and the error is passed back to its steps | It teaches `harm` and `repair` by kind, error rates, `d`, and each model's good topics. A tenant's labels are ignored while they are all of one kind. |

Given a step's hidden difficulty, attempts are independent. Right answers are alike, two wrong ones
are alike with chance 0.3 or more, and a model repeats itself as often as it is seen to. Bayes' rule
then gives each answer's chance. A second draft runs beside the first, with a third to follow if they
differ, when

    stake × (P(the likeliest of three is right) − P(the first is right))
      > the second's cost + P(they differ) × the third's cost

A suspect model is measured anew, and is named if it has lost 0.45 of probit to every other.

## Prices

A request has `r` predicted tokens left, revised as it streams, and its model's usual request has `u`.
It outlasts a usual one with chance `h = r / (r + u)`. For a model with `c` slots:

    load  = 2 × Σ h, over its running and waiting steps
    price = (floor + level × exp((load − c) / (0.12 c + √c) − 0.3)) / a usual step's seconds
            + the delay to its neighbours on a server

`level` drifts until the model is just kept full. `floor` rises with the pool's queue, so second
attempts give way to waiting jobs. The wait for a slot is predicted from the same tokens.

## Silent requests

| what happened | what follows |
| --- | --- |
| Silence for 3 s | The request reserves nothing, but keeps its slot. |
| Silence for 4 times the model's usual, and 3 s or more | Another request starts elsewhere, up to three at once, and the first to finish wins. Before a model is measured, prefill gets 12 s. |
| Silence for 10 times that again | The request is closed, uncounted. On a live server the oldest stays open, unless no second could start for 120 s (300 s before its first token). Each closing doubles these times. |

## The wait for a slot

With `h`, `u` and `c` as above:

    wait  = (min(k, c) × u × Σ h / Σ (1 − h) + tokens of the k − c further steps) × time per token / c

The wait is for the `k`th place in line, with sums over the running requests, plus the prefill ahead.

## Choosing a server

A step goes to the server with the least

    (tokens + reserved tokens / slots) × time per token × slowness
      + prefill queued there + uncached prefill × (1 + 2 × requests beside it)

A model's price also covers the time that its other requests lose to the prefill. A 400 counts against a server
only if another server accepts the request.

## Admission

`T` is the run time of the pool's mean job.

An overload starts with a refusal, and ends once refusals fall under 15% of the pool's capacity for
10 s. After 35 s (60 s for a job with no deadline), a quarter of the pool drains the queue down to
`q = max(0.22 T, 2 s)`, and jobs run nearly in order of arrival. A job is then admitted if it has

    predicted tokens ≤ the mean job's × exp((queue aimed at − queue) / q)

Longer jobs get a twentieth of the pool, whatever their length, so retries succeed at last. A deadline
of over ten times the overload's age is exempt.

A new pool's work is taken to last four times as long as predicted. The factor falls to 1 as each slot runs its
first few requests, and ten times more slowly while the pool is crowded. In a flood on 0.3.0, about one in seven of
the jobs that it admitted in its first 40 s was late.

| A tenant that | Gets |
| --- | --- |
| offers more than its part of the pool: an equal part, plus what others leave unused | twice the padding, so it is refused while others still have room |
| has been admitted under a quarter of a part, or is within its part while one other floods | no limit on length |
| has few jobs in flight beside one that has most | an earlier turn |
| is far above its own usual share of the jobs | less weight when strong models and second attempts are given out |
| has more than an equal share of the jobs in flight | 429 when refused, where others get 503 |
