# Routing without scores

## The problem

On recorded text with no scores, 0.5.0 was over a point behind the best plain rule in 5 of 30 tuning worlds. In an independent run it took models that were
74% and 90% right for equals, and chose the faster. Its jobs also used only a small part of their deadlines.

## The gaps between models

None of 50 further worlds showed the worst failure, nor did two models alone. It needs **two weaker models that share their mistakes**. They agree nearly
always, so all margins rise until every model passes for faultless. In a scripted pool of 72%, 74% and 90%, the router believed 97%, 99% and 100%.

| | wrong jobs |
| --- | --- |
| As it was | 26% |
| The pull toward the configured gaps five times as strong | 26% |
| A ceiling on what agreement can add to a margin | 12% |

My first guess, a floor on the gaps between margins, could not have helped: at 97% and 100% the gap in margins is still there, and is worth nothing. On recorded text that floor
gained nothing either (0.999 ± 0.002). If the two weaker models always agree, they also outvote the strongest, and the ceiling alone left 26% wrong. So the last model is kept from falling behind the
others. Any other model can still fall, so a wrong order below the top is corrected. A last model that is truly not the best is not, unless it declines.

## Each lever

Points of misses on 20 tuning worlds of recorded text, where 0.5.0 missed 62.8%. Differences have a standard error of about 0.2.

| alone, on the router with scores repaired (62.5%) | points gained |
| --- | --- |
| Lifting the limit on the load that a price aims at | 0.3 |
| A tenth of the cost of time for second drafts | 0.4 |

| alone, on that router with a short queue, a tenth of the cost of time and more fear of later steps (61.3%) | points gained | kept |
| --- | --- | --- |
| Margins 0.4 lower | 0.6 | yes |
| Less fear of a far deadline | 0.5 | yes |
| A queue of 40% of the slack in place of 15% | 0.5, for a third more time | 25% |
| A narrower prior gap between models | 0.2 | no |
| Still more fear of later steps | -0.1 | no |

With the three that were kept, it missed 60.5%. Taking away the lower cost of time then gave 60.1%, and taking away the fear of later steps 60.3%, so both went. On 0.5.0's
priors the queue alone was worth 0.9, and keeping strong models for sound jobs nothing. On ten simulated worlds with no scores all this gains 0.2 ± 0.3 points, and takes 1.4 times as long.

The queue first broke tenants' shares, since steps waited for the strong model while others took the free slots. It now shrinks to nothing as the pool gets crowded,
and that is checked at each offer, since a flood can come within one tick.

## Why 3 points is out of reach this way

The strongest model was already 90 to 100% busy in most worlds. Without a signal, all that is left is to choose which jobs get it. More must come from a signal, such as a judge.

The levers that were not kept are in [routing-without-scores.patch](routing-without-scores.patch), which applies to 126a7fc and includes a draft of the repair with scores.
