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

## The rules in 0.8.0

[The manual](../docs/routing.md) gives the outline. These details matter only to someone who changes the code.

### Choosing a model

A step goes to the model for which this value is highest:

    P(job right) × the job's worth by then − price × seconds − time cost × (wait + seconds)

A job that is right and on time is worth 1, and its `prefer` option sets the rest. Below, `t` is the job's run time, and `T` is that of the pool's mean job.

| `prefer` | a second costs | a late right answer is worth |
| --- | --- | --- |
| `balanced` | 0.02 / max(deadline, t) | 0.05 |
| `speed` | 0.68 / min(T, 3 t) | 0.05 |
| `quality` | an eighth of `balanced` | 0.3 |

A job with no deadline aims at 3.5 times its run time on an idle server of the slowest model, plus 10 s (2 s for a live job). With `prefer: "quality"` it aims at 14 times that plus 60 s.
The turns of a long conversation aim at about 2.8 times their run time.

Audits and tries of little-known models take under 2% of a model's requests after a first 200. A model becomes `degraded` after 30 to 200 scores or comparisons.
A label fades over its tenant's next 50,000 labels. Routers exchange what they learn each second.
A model's gauges are read once it has had a request of over 3,000 tokens.

### Prediction

    log length = w·x + the job's own effect
    P(right)   = Φ(the model's place in the order + v·x + the job's own effect)

`x` holds the job's words, tenant, workflow and deadline, the step's kind and instruction, and the model.
A deadline that is loose for its tenant predicts a longer job, as far as deadlines have done so. That weight is learned jointly with those of models and kinds, so a model that gets the long jobs is not taken for a wordy one.
The job's own effect follows what its earlier steps showed. A wrong step spoils a sound job with chance
`harm`, and a right one mends a spoiled job with chance `repair`, so

    stake = (s × harm + (1 − s) × repair) × the part of that which lasts to the job's end

where `s` is P(sound so far) to the power 0.65, since mistakes cluster.

### Scores

| signal | how it is used |
| --- | --- |
| A score | Its rank among its model's scores is read as `normal noise + d × right`. `d` follows the histogram's shape, but is at least 1.7 (0.5 for `logprobs`) until agreement or feedback corrects it. If `d` is below 0.45, the score causes no second attempts. A score with `d` below 1.2 is read against its tenant's usual rank on that model. |

Ranks teach which jobs and steps are hard for each model. They cannot show how good a model is, so it keeps its place in the configured order unless its scores form two clear modes, or fall.
A model's first 20 scores have no rank. Such an output gives way to one that scores over 0.45 higher on a model that is no weaker. So does one that is thought wrong, if a tenth of its own model's scores are as much higher.

Tenants share each model's scale of scores. One that gives over a twentieth of them, and whose scores hardly overlap with the rest
(a Kolmogorov-Smirnov distance over 0.5), is set apart and read as if it were alone. That takes 20 to 100 scores on each side. Up to 32 are kept apart.

Without scores, the configured order is what the router knows best. Models that share their mistakes agree as if they were right, so
agreement can hardly raise a model above its place, or put the last one behind the others. It can show that any other is worse than its place says.

Without scores, a step may also start on a weak model and be redone by a stronger one if it proves short, since a strong slot saves
most misses on short steps. That happens only where one model's length has predicted another's, the pool is not crowded, and the weak model has not set `side_requests = false`.

### Labels

A labelled job is judged again from its record, and the error teaches a Kalman filter that belongs to its tenant alone. That corrects `harm` by kind of step, each
model's error rate and good topics, how alike two attempts are, and how far to trust scores, lengths and what they have taught. A tenant's labels are ignored while they are all the same.
Labels do not change `repair`, because a step whose score shows an earlier mistake looks just like one that mends it.

Labels move a tenant's bids for slots between its own steps, but do not raise their sum. Its stakes are scaled so that its last hundred or so jobs claim no more, from stronger models
or from second attempts, than they would with no labels.

### Prices and waits

A request has `n` predicted tokens left, revised as it streams, and its model's usual request has `u`. For a model with `c` slots:

    load  = Σ 2n / (n + u), over its running and waiting steps
    price = (floor + level × exp((load − target) / (0.1 c + √c))) / a usual step's seconds
            + the delay to its neighbours on a server

`level` drifts until the load is at `target`, which is near `c`, and higher where an idle slot costs more than a wait.
A step that is k-th in line waits at least until the request with the k-th fewest predicted tokens left has ended.
`floor` rises in an overload, so second attempts give way to waiting jobs. It also rises once half a step for each slot has waited for half of the usual deadline, in a pool that could keep up with first attempts.

A pool with no scores has few second attempts to save time for, so while it can keep up with its load, it does two more things:

- **Steps queue for a stronger model**, even beside an idle weak one. Under steady load they wait about a third of their slack, and in a burst longer. So a batch with a loose
  `deadline_s` gets strong models and takes longer. Slack counts up to 24 steps' time for each step, and for little in a job with no deadline. The pool's tightest jobs count most.
- **Strong models do whole jobs, the shortest first.** Prices count for up to three times as much in a long job, and for as little as a third in a short one. With scores this holds too, at half the power.

### Prefix caches

The router hashes each prompt in blocks, tools first, with the tenant and the adapter. It learns how long prefixes survive from timing and `cached_tokens`.

A prefix that many requests use at once counts for less, so it spreads to further servers from about three requests on each.

Of the servers that have its prefix and a few free ones, a step goes to the one where it costs the least time, counting the uncached prefill and the delay that
this causes its neighbours. It waits briefly for a full server that is better. A server that is over 1.6 times as slow as its model's others is a last resort,
for steps whose delay costs less than a quick slot's price.

### Queueing

Unless the pool is crowded, a live step passes most others. While every slot is taken, steps wait roughly in the order of their jobs' deadlines, so jobs with loose deadlines absorb a
surge. While the queue grows or most jobs have no deadline, and above all once an overload has lasted 18 s plus 40% of the usual deadline, each job is put back in
proportion to its predicted tokens left. So the order becomes shortest remaining work first. The prediction is revised after every step, and a job
whose outputs seem worse than was expected of their models counts as longer.

A job is refused if an overload has lasted, and the job is surely longer than those now being served. This comes later for a loose deadline, and only after a
  minute for a job with none. Longer jobs get 3% of the pool, so that retries succeed at last.

Work that is due minutes later than the rest claims no share.

### Parallel steps and loops

Each running step, item or round is routed as the start of a chain: the longest path from it to the job's end. A step off the job's longest
path therefore has time to spare. Admission counts the job's whole predicted work, and takes its time from the longest path, or from the slots if those are too few.
A loop counts for the rounds that the tenant's loops of that workflow and kind have taken, and not for its `max`. Arrays that are yet to be written count likewise.

### The judge, and several routers

A judge's grades go ahead of its own steps, and are read as scores with `d` = 1.5 until agreement or feedback corrects that. A decoy is the output with its last number changed, or else the job's own input as the reply.
If a judge likes about 30 of a tenant's decoys as much as real outputs, the router stops using it for that tenant, and retests it on one output in 200.

A new router starts from the others' speeds and prices. Where more than twelve routers hold slots, each hears only a sample of the others.

The finer rules of [KV memory](kv-memory.md#the-rules-in-080), [silence](silence.md#the-rules-in-080) and [failures](blame.md#the-rules-in-080) are in those entries.
