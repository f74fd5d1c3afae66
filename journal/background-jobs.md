# Background jobs and trials

## The problem

Beside 80,000 essays with 8-hour deadlines, interactive jobs missed 21.7% instead of 9.9%. The essays raised prices, filled the
batches, and hid the lateness from the alert. The aim was for 200,000 such jobs to wait at no cost, and to use about half of
the idle capacity, with normal jobs within 0.5 points and 5% of their time without them.

## Where they wait

| option | verdict |
| --- | --- |
| At executors, like other jobs | Each is unpacked and forecast, and a fail-over hands all of them out again. Not built. |
| As the leader's usual objects | At about 7 µs each, a take-over would stall for 1.4 s, where peers give up after 0.5 s. An estimate; not built. |
| **As bare key hashes, with the ledger as the only copy** | Chosen. A job's object is made when it is handed out, cancelled or claimed. A new leader queues 4,000 in each tick. |

Each executor states a window of jobs that it will hold. It gives back those that wait for a busy model while another is idle. A job
that has failed there stays, because only that router knows whether it has been crashing servers.

The limit is counted in the ledger, so it is exact at once after a take-over. Lists scan live jobs 2,000 at a time.

`benchmarks/production/many_waiting.py`, with 200,000 jobs of 2 KB on 3 nodes, while the machine had twice as many busy processes as cores.
The times are the longest that a normal job waited for its acknowledgement, and none was refused, lost or broken.

| phase | took | longest wait |
| --- | --- | --- |
| Submitting them | 139 s (97 s in an earlier run) | 0.65 s |
| Two minutes at rest, with checkpoints; 0.9 GB on each node | | 0.43 s (1.51 s) |
| Killing the leader, until a job with a time-out of 1 s had failed | 1.8 s | 0.51 s |
| That node's return | 12 s | 0.62 s (1.52 s) |
| A rolling restart | 94 s | 0.54 s |
| Killing and starting all nodes | 12 s | 11.2 s, over repeated tries |
| Erasing them by their tag | 246 s | 0.83 s |

## How they are routed

Side requests already give way to waiting steps, so the first idea was to run background steps as side requests. But a side request
never retries, commits or fails, and a background step must do all three. It would also have needed a branch wherever the
router counts load or learns, about fifteen places, each paid for by normal jobs and each a way to leak.

So they get **a second instance of the same router**, made when the first one comes. Isolation then holds by construction, and a test
checks that the normal router's saved learning is unchanged to the byte. The two share only their slots: each server has a twin,
and `Sides.make_way` preempts background requests before side requests.

## How many may run

A free slot is not free capacity, since every request in a batch slows the others. Take 16 slots with 8 busy, a full server 40% of whose
time is due to the batch, and 5% of slowdown to spend. Spreading background requests gets 1.6 slots a server. Moving the normal ones
closer together and filling the emptied servers gets 2.7. So background requests go to the server that has most of them, normal ones
avoid those by the usual cost, and a quota bounds the count.

The quota needs the cost of batching, which differs a hundredfold between engines, so it is measured. That took four tries.

| estimator | what went wrong |
| --- | --- |
| Token time against fill, linear | Where prefill stalls decoding, the curve is convex. The intercept fell to 0, and `library` used 0.7% of its idle slots at 30% load. |
| Its logarithm | Fine on the virtual clock. On real nodes, with a budget of 4% on each model, normal jobs missed 1.47 points more and took 4.1% longer. |
| Each request at its priority's mean fill | Removes the noise in fill, which flattens a slope. With a budget of 2%, the small model still slowed by 7.8%. |
| **And compared only with outputs of its length** | The first chunk's 16 tokens are not timed, so short outputs seem quick, and the two priorities' lengths differ. It now reads 0.37 to 0.43, where the truth is 0.38. |

At 70% load the stronger models are full, and nearly all the room is on the weakest. Slowing that by 7.8% cost jobs 2.2% in all. So one budget
is shared by the models that have room: 1.5% in all, and at most 4% on any.

Other things that the runs showed:

- With no deadline, time cost nothing. A hard job made five attempts at each step on the slowest model, and a batch's last jobs were still
  running after 18 minutes. Time now has its usual price, and a step has two outputs at most unless the job prefers quality.
- Second attempts queued without bound, by the hundreds, for models that had a quota of 1.
- A normal step that waits for a warm server paused all background work. Now only a step that no free slot can serve does.
- A slot that moves to another executor must be freed at once, since its new holder cannot preempt the request.
- If normal load jumps from nothing to 70% on a pool full of background jobs, `library` misses 1.3 points more over the next minutes,
  against 0.46 when the background jobs come second. That is not mended.

## Results

`benchmarks/production/background.py` runs two clusters of 5 nodes and 200 servers at once, at 70% load, and kills both leaders midway.
That is a third of the full scale. One standard error of the added misses is about 0.25 points. The machine had up to twice as many busy processes as cores.

| version | background jobs | added misses | mean time | idle slots used |
| --- | --- | --- | --- | --- |
| Biased slope, 4% on each model | 100,000 | 1.47 points | 1.04 | 73% |
| Less biased, 2% on each | 12,000 | 0.64 | 1.02 | 53% |
| Unbiased; 2% in all and 5% on any | 12,000 | 0.55 | 1.035 | 51% |
| 1.5% and 4%, with a client that repeated every refusal at once | 100,000, stopped early | about 4 | | |
| The same, with background work slowed early, and 64 submits at a time | 100,000 | **0.94** | 0.99 | 26% |

In the fourth run the cause was the scheduler's own CPU. A router that runs late stops making second attempts, and normal steps had 1.14
attempts beside the background jobs against 1.30 without. Refusing background jobs at that same lateness held the nodes right at the threshold.
They are now delayed, and their requests cut back, from half that lateness on.

**The last run misses the target of 0.5 points, and the cause is not known.** Attempts were level (1.29 and 1.30), but its normal router gave the
small model 50% of the steps against 41%, while the medium one had free slots. Runs without background jobs gave it 38% to 44%. Two routers that start cold may
simply learn differently, so the next step is to run two clusters with no background jobs and see how far apart they come out.

In that run all 100,013 background jobs completed and verified, the last after 20 minutes, and nothing stayed reserved. Some 4,800 ended while normal
jobs were still arriving. There were 1,532 refusals for lack of CPU, each repeated with success.

On the virtual clock (`background_virtual.py`, 50 servers, three seeds), where both sides start from the same learning:

| world | added misses | mean time | idle slots used | background jobs right |
| --- | --- | --- | --- | --- |
| quillmark | 0.30 points | 1.014 | 24% | 74% |
| harbor | 0.29 | 1.013 | 18% | 61% |

Background jobs are right less often than normal ones (about 90%), because under load nearly all their steps get the weakest model.

## One router

The second router is gone. Two views of one server could disagree (J58), and five more methods existed only to pass news between them.
The fifteen branches that it was meant to save proved to be about ten, since three things do the isolating:

- A model counts its background requests apart, so they are in no load, price or predicted wait.
- Background jobs are in a `Backlog` of their own, so admission does not see them.
- A waiting step is in a second queue of each model that it could use, and is routed afresh when one has room. So steps that need a busy model hide no others.

Learning is shared, except that a background request is timed only while its model has no normal work, because it runs on fuller servers.

On the virtual clock, with two seeds, normal jobs beside endless background ones missed 0.35 and 0.30 points more in `quillmark` and `harbor`, much as before,
in 1.00 of the time. But background jobs used only 20% and 12% of the idle slots, against 24% and 18% in the older runs above. The cause is not known.

## Trials

A job keeps a copy of its trial, so a reload changes no job under way, and executors need no new setting. A step's draw is a
function of the job's id and the step's number. Drawing again whenever a waiting step is reconsidered would favour the models with short queues.
The draw ranks all models by exponential clocks, so the first among any allowed subset has the right odds.
