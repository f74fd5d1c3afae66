# Whom to refuse

## The problem

Under three times the load, most jobs will miss whatever is done. A limit on queueing alone refuses at
random, fills the pool with long jobs, and lets one tenant's flood refuse everybody. An outside test of
the first version saw a tenant with 2% of the traffic lose 19 of its 25 jobs.

## The design

Twice a second, the last quarter-deadline of offers is replayed against what the pool can do. Tenants
get equal parts, and each that is over its part gets a bar: chance of success for predicted work. The
intake falls as the queue passes a quarter of the usual deadline. Nothing integrates, so nothing winds
up. Jobs do their queueing before their first step, and a light tenant's pass that queue.

## Numbers

Miss rate in percent, mean of the four tuning worlds, one seed, measured as in [routing](routing.md).

| | 3 times load for 50 s | 15 to 30 s after | 3 times load throughout | one tenant bursts | the other tenants |
| --- | --- | --- | --- | --- | --- |
| As built | 39.7 | 16.6 | 61.3 | 20.2 | 14.0 |
| Only the limit on queueing | 38.8 | 41.8 | 72.8 | 19.3 | 14.1 |
| A bursting tenant counts in full | 39.7 | 16.6 | 61.3 | 19.3 | 15.8 |

These are trade-offs. A surge of 50 s fits inside many deadlines, so refusing less scores better on it,
and pays afterwards or when the surge does not end. Rivals tuned for that one case refuse nothing and
beat us there. Protecting the other tenants costs the whole about a point.

A short target queue (4% of the deadline) recovered in time, 13.2% just after against about 12% calm,
but missed 47.5% in the surge against 43.8%. The miss rate comes first, so the queue is long, and the
target of being back to normal in 15 s is missed by about 4 points.

## What failed

- **Prices that keep rising when every model is full.** They reached half a job a step and stopped all
  second attempts, though refusing a job was the real alternative. Now, once the cheapest model costs
  0.02, prices only fall. In `pair`, a cap of 0.05 on those terms cut a burst's misses from 31% to 24%.
  The cost is job time near full load: second attempts keep a queue standing, and at 95% load that
  world's mean rose from about 20 s to 30 s.
- **A target queue that starts long and shrinks.** No better than a fixed one.
- **A bar without a tie-break.** Identical jobs all passed it.
- **Equal parts of a shrunken intake.** While a queue was being worked off, even a light tenant was
  refused. A tenant under its share of the full capacity is now exempt.
