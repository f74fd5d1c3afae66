# Paid models under a budget

## The problem

To 0.5.0 a paid API was a strong model with idle slots, and it got 34% of the steps of a lightly loaded pool. A budget has to hold in any 24 hours and
through any fault, and the money should save as many misses as it can.

## The ledger

The first partition's leader keeps one document: each model's spending by ten minutes, and for each process the worst case of its open requests. A process
holds a paid request back until a revision that covers it is committed. Its reports give totals and a sequence number, so a lost, late or repeated one does no harm.
Reports that wait share one commit, and one with no news needs none.

| not built | why not |
| --- | --- |
| Leasing a sum to each executor in advance | It saves one commit for each request, beside seconds at the provider. But every death would lose an unspent lease, the last of the money would be stranded in others' leases, and a lowered budget would have to call them back. |
| A share of the budget for each partition | A step could be refused while another partition had money, and `repartition` would have to move shares. |
| Each process revising the document itself | Writers would collide, and no process has a clock that can date another's spending. |
| Wall clocks | A step forward would free a day's money. The log's clock can only lose time. |
| A token bucket | It allows twice the budget within some 24 hours. |

Five ways to send a request went round the router, and each would have spent uncounted money: the repeat on a connection that seems stale, the repeat in another
dialect after a 500, the repeat without `stream_interval`, the request that counts Ollama's prompt, and `keelhaul check`. A paid model gets none of them.

## Where the money goes

A step is charged a fee in the router's own unit, the share of a job: `(0.04 + 0.04 p / (1 − p)) × its cost / the usual step's`. The pressure `p` is the highest ratio, over all
windows that end now, of spending to what the pace allows. It comes from the ledger, so all routers agree on it and a fail-over loses nothing.

Options were run on 9 tuning worlds with a budget of 4% of what all jobs would cost. Figures are points of miss rate saved, of about 27.

| option | saved | of the budget spent |
| --- | --- | --- |
| The pace alone, with no fee, and before the wrong guesses below were mended | 1.71 ± 0.37 | 89% |
| One fee for all uses, with a pace that follows the root of the window | 1.72 ± 0.39 | 60% |
| The same pace, with no second attempts and a lower fee | 1.61 ± 0.53 | 63% |
| The same pace, only for jobs that would be refused | 0.73 ± 0.18 | 14% |
| A pace that follows the logarithm, only for such jobs | 1.17 ± 0.29 | 21% |
| That, and other steps at twice those jobs' fee | 1.91 ± 0.22 | 79% |
| At 8 times | 1.75 ± 0.30 | 55% |
| At 20 times, and 0.03 more | 1.35 ± 0.36 | 24% |
| At 4 times, with a credit for relieving a queue | 2.01 ± 0.41 | 76% |
| At 4 times, and more while the pool has room (12 worlds, a later router) | 1.90 ± 0.26 | 66% |

Money for a job that would be refused saves over twice as much as any other use, although the router predicts the reverse: it picks the steps whose gains it most overrates.
So other steps pay four times the fee. From twice to eight times, the differences are within the noise, and so was the credit's, which was dropped.

**Wrong guesses.** A paid model is not just one more model with a price. Its idle slots made the pool look half empty, which changed the free models' prices: with nothing spent,
wrong answers rose from 19.5% to 21.7%. It also paid the pool's price for displacing waiting jobs, which it does not do, and its place in the order lowered the prior of the strongest free model.
It is now kept out of all three, and out of admission's queues.

## The result

[The benchmark's page](../benchmarks/paid-models.md) has the one run on fresh worlds, at `d3083db7`. The router was ahead of first come in 11, 13 and 13 of 16 worlds at the three budgets,
by medians of 0.44, 1.22 and 0.54 points. Only worlds whose deadlines are short beside the shortened day take part, and every run is a first day, with a cold router and an unspent budget.
It leaves 28 to 53% of the money unspent, while some jobs are still refused at the peak. A pace that learned the shape of earlier days might use that, and was not tried.

| cost | measured |
| --- | --- |
| A one-step job on three nodes of one busy machine, with a server that answers at once | 44 ms on a paid model and 21 ms on a free one, as medians of 40 |
| 1,000 such steps through 64 paid slots | 670 a second, after which `spent` equalled the server's bill |
| A routing benchmark's run with no paid model, before and after | The same miss rate, 0.01% more calls, and CPU time within 0.6% in each of four pairs that shared a core |

## Naming the budget in a time-out

Some jobs time out before any executor has tried them, as in a batch or after a fail-over. To find out whether money held them up, a worker spends only about 0.1 s of CPU each half second, and a partition looks at only 500 background jobs in that time ([B176](bugs/B176-more-time-outs-name-no-budget.md)).
