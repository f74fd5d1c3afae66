# Predicted tokens in the choice of model

## The problem

The router was to follow one rule: weigh a model's likely quality against the predicted work queued on it. In
0.3.0 only the choice of server did. A model's price and wait counted steps, so a model whose requests
were about to end looked the same as one whose requests had minutes to go. A prototype multiplied a
model's tokens in flight by 100, and neither figure moved. It also put the cost of queueing in steady
load at under 0.1 points, so little gain was expected there.

## The options

| Measure of a model's load | Why not, or why |
| --- | --- |
| Steps | Blind to length. |
| The sum of predicted tokens, over its slots | One request of 8,000 tokens would count as forty, though it can hold only one slot. A model with nine tenths of its slots free could look full. Not built. |
| Playing the queue forward, with each request ending at its predicted time | Lengths are uncertain by a factor of two, and the first of 100 such requests ends far sooner than the smallest prediction. It also costs a sort for each decision. Not built. |
| **Each request's chance of outlasting a usual one**, `r / (r + u)` | It is bounded by the one slot, and is one running sum that changes only when a request starts, is revised or ends. |

The same sum gives the wait. Requests that would outlast a usual one with a mean chance `h` free slots
as if each had `u h / (1 - h)` tokens left. With one slot, that is exactly its request's predicted rest.

Only the fast part of a price follows tokens. The slow part still follows the slots that are really
taken, so a bias in predicted lengths cannot leave a model idle or jammed for long. A silent request
reserves no tokens but keeps its slot, so it counts as a usual one.

## What it gains

`benchmarks/routing/counting.py`: three tuning worlds and four seeds, the same jobs for both.

| Pool and case | Missed with counts | With tokens | Points, ± standard error | Mean | p99 |
| --- | --- | --- | --- | --- | --- |
| A usual cell at 70% load | 17.2% | 17.3% | +0.09 ± 0.13 | 1.00 | 0.99 |
| Bursts | 23.4% | 23.2% | −0.19 ± 0.13 | 1.00 | 1.01 |
| Lengths double | 22.8% | 22.7% | −0.06 ± 0.11 | 1.00 | 0.98 |
| Three times capacity for 50 s | 33.0% | 33.4% | +0.35 ± 0.20 | 0.99 | 0.99 |
| 8 slots a model | 14.3% | 14.4% | +0.03 ± 0.21 | 1.00 | 1.01 |
| 2 slots a model | 17.0% | 16.7% | −0.27 ± 0.18 | 0.98 | 0.97 |
| 1 slot a model | 21.4% | 21.2% | −0.19 ± 0.28 | 0.99 | 0.99 |

**No row differs in misses by two standard errors.** The guess that tokens would pay in bursts and
overload was wrong. Over a hundred slots, long and short requests average out, so the count says nearly
all that the tokens do. In a full pool, steps wait in the lobby and not for a model. What gain there is,
1 to 3% of job time, comes where a model has one or two slots, so that one request decides the wait.
No world here sends a batch of long steps to one model at once, which is the case that the tests build.
Tokens stay because they are right in those cases, and three alternating runs of `cost.py` showed no
added CPU. Where they gain most is in admission: see [overload that lasts](lasting-overload.md).

`tests/routing/server_choice/test_token_load.py` sets up pairs of pools with equal counts of steps, and fails if
counts come back.

## A bug in the count

A model's running requests included those on servers that were down, or whose slots had moved to another
cell. After a hand-over such a model had free slots and the highest price. The lobby opens while any
model has a free slot, so it drained into another model's queue: 1,712 steps waiting on 32 slots in the
test that now covers it. Only requests on slots that are held and healthy count now.
