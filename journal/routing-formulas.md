# The router's formulas in 0.4.0

[The manual](../docs/routing.md) gives the method in words. These are the details that it leaves out, which
matter only to someone who changes the router. Trust in scores and some constants [have changed since](back-to-0.3.0.md).

## Reading quality

| Signal | How it is read | How its worth is found |
| --- | --- | --- |
| A score | By its rank among its model's scores, as noise plus `d` if the output is right | `d = trace^0.3 × (3 + 2 × (the histogram's d − 1))`, up to 2 or 1.1 times the histogram's, and up to 0.5 for `logprobs`. Two clear bells need no [trace](random-worlds.md#weak-scores). Agreement and labels add a correction. |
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
    price = (floor + level × exp((load − target) / (0.1 c + √c))) / a usual step's seconds
            + the delay to its neighbours on a server

`level` drifts until the load is at `target = c + 0.6 √c × ln(level / (2 × a step's cost of waiting)) / 1.7`,
which stays within `0.6 √c` of `c` and above `0.95 c`, and rises to `1.1 c` as the whole pool fills. `floor` rises with the pool's queue, so second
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

An overload's age `a` grows while refusals and the queue's growth exceed 15% of what the pool can do. For a
deadline `D`, the chance that it outlasts the wait is `p = x⁸ / (1 + x⁸)`, where `x = a / (18 s + 0.4 D)`. With the
usual deadline, the queue that is aimed at changes each second by

    the pool's tokens a second × (22 s / D, from 0.15 to 0.45) × ((1 − p) / p − p)

and the limit is `the mean job's tokens × exp((aim − queue) / (a quarter of a mean job for each slot))`. A job is
admitted if `its tokens × min(x, 1)^1.5` is within the limit, and a step's price is at least `0.6 × its tokens / limit`.
An overload of over 3.2 times capacity counts as older in the first term and in a job's charge.

A new pool's work is taken to last four times as long as predicted. The factor falls to 1 as each slot runs its
first few requests, and ten times more slowly while the pool is crowded. In a flood on 0.3.0, about one in seven of
the jobs that it admitted in its first 40 s was late.

[Tenants' shares](tenant-shares.md) have their own entry.
