# Labels move a tenant's bids, but not their sum

## The problem

One tenant's labels changed [no other's beliefs](labels-by-tenant.md), but they changed what it paid for slots, so false ones took the strong model from the others.
True ones did the reverse. The router's priors are gloomy, so labels mostly lower a tenant's bids, and it lost slots to those that gave fewer.

## The design

At one random step of each job, two claims are worked out, with the tenant's labels and without: what the best model would gain over a middling one, and what further attempts could.
The job's worth is scaled by the smaller ratio of their running sums, between 0.1 and 3. Labels still say which steps and jobs get the tenant's slots, and on which models.
Only tenants that give labels pay for this, with two more predictions a job and one a step.

## Options

These ran in 12 fresh tuning worlds of 25 servers, over 3,000 jobs after a lead-in of 3,000. Only the largest tenant gave labels. Changes are in percent, against no labels.
The false labels failed a right job with a chance of 0.3 for each step that the strongest model had not done.

| labels | worth | others' misses | worlds where those rose | its own misses | its share of the strongest model |
| --- | --- | --- | --- | --- | --- |
| false | not scaled | +0.4 ± 4.0 | 8, by 3 to 12 | +33 ± 10 | +32 |
| false | only lowered, by one claim | −11.7 ± 3.2 | 1, by 1 | +45 ± 10 | −35 |
| true | the same | −12.1 ± 3.0 | 1, by 1 | **+8.5 ± 3.8** | −54 |
| true | lowered or raised, by one claim | −4.2 ± 2.2 | 2, by 5 and 6 | −3.5 ± 3.7 | −16 |
| false | **lowered or raised, by two claims** | −8.8 ± 4.4 | 1, by 29 | +50 ± 10 | −33 |
| true | **the same** | −0.7 ± 2.0 | 4, by 1 to 15 | −9.5 ± 4.2 | −12 |

The 29 is in a world that misses under 2% of its jobs, where runs with no labels differed by 18. Still, the liar did get more of the strong model there.
So this bounds a tenant's bids, and not the slots that they win. Our wrong guess was that a cap would do: it punishes the honest.

## Wider priors

[Scores no longer teach a model's level](how-good-a-model-is.md), so labels must. The spreads for the level, the order and a kind went from 0.15, 0.12 and 0.1 to 0.3, 0.25 and 0.15.
With the narrow ones, a wrong level was blamed on the scores: a separation of 1.5 was measured as over 3 in two scripted runs of three. It now comes out at 1.7 to 2.2, or 1.6 to 1.8 with no second attempts.

With no scores, and 6,000 labels from all tenants, in 12 worlds:

| learner | misses | time |
| --- | --- | --- |
| As it was | −6.3 ± 2.2 | −2.2 |
| With worth scaled | −6.1 ± 2.3 | +1.6 |
| **And wider priors** | −6.8 ± 2.5 | +0.9 |

One world gave −31, and the others −4.5 in the mean. So labels do pay without scores, and did before these changes, though six other worlds had shown nothing.

## With scores, the aim is further off

With 3,000 labels from all tenants, misses in those 12 worlds were 16.1% without labels and 15.1% with them. They are now 15.6% and 15.3%: the labelled router is no better, and the other has closed the gap.
Scaling worth, alone, changed misses there by 0.1%.

In the held-out worlds, run once, 30,000 labels left 0.995 ± 0.026 of the misses, where they had left 0.895. Nothing was tuned on that, and the cause is not known.
The unlabelled router may have gained what labels used to repair. Or the scaling and the wider priors may cost more with many labels and many routers, which we have not measured in tuning worlds.
In three tuning worlds with bent scales, 3,000 labels still paid: misses went from 17.5 to 16.0%, where they had gone from 17.8 to 16.4%.
