# How far misses can fall, and what was left to take

## The problem

Two targets were unmet: 0.95 of 0.3.0's misses with scores, in no more time, and 3 points ahead of 0.5.0 without. The aim beyond was half the best rival's misses.
In 40 tuning worlds with scores, 21.3% of jobs were missed: 19.1 wrong, 2.2 late and 0.1 refused.

## The ceiling

The [stand-in](back-to-0.3.0.md#instruments) was given one true quantity or one freedom at a time, in 52 worlds. Figures are changes in the logarithm of misses, in percent.

| given | with scores | without |
| --- | --- | --- |
| Which steps matter | −0.3 ± 0.8 | −2.7 ± 0.7 |
| Each job's difficulty | −1.5 ± 1.0 | −2.6 ± 0.5 |
| How attempts correlate | 0.0 ± 0.8 | |
| The score's separation | +2.6 ± 1.0 | |
| Each model's error rate | | −1.0 ± 0.5 |
| Each job's length | | −3.6 ± 0.4 |
| **Each step's length too** | −1.1 ± 0.5 | **−9.6 ± 0.9** |
| Stakes, difficulty, error rates and lengths | | −21.3 ± 1.9 |
| Deadlines 20 times as long | −18.7 ± 3.7 | −8.1 ± 1.7 |
| 0.3 of the load | −29.5 ± 3.4 | |
| **A score with an AUC of 0.99** | **−66.9 ± 8.8** | |

So half the misses takes a nearly perfect score. No knowledge and no rule comes close.

For recorded text, a dynamic programme chose drafts and votes for each step from the answers' true joint distribution, with slots 97% full, no queues and no deadlines.
Over 30 worlds it missed 66.8% with one draft a step, 66.3% with votes, and 65.6% reading lengths too, against our 67.9% and 0.5.0's 69.4%. It is fitted to the answers that it is scored on.
A lead of 3 points would thus need four fifths of what that programme has. Only a run that ends before its queue is paid back can pass it.

## What was kept

The stand-in has no slow servers and no second look at a running request. Printing the history of jobs that were right but late, in the real router, found more than any search in it.
Figures are from the real router, unless they say otherwise, with one seed a world.

| lever | worlds | misses | time |
| --- | --- | --- | --- |
| A server's load at most doubles its cost. Before, a short step took an empty slow server over a quick one that held long requests. | 9 with slow servers | −4.1 ± 3.5%; late 2.0 to 1.5 points | −2.4% |
| Then: a step takes a slow slot only if its delay costs less than a quick slot's price, second attempts too | the same | −5.6 ± 2.4% in all; −1.3 ± 2.3 alone, for first attempts | −2.7% |
| Then: a further attempt is closed in time for the deadline | the same | −5.8 ± 4.0% in all; late 1.3 points | −2.8% |
| That last alone, in the stand-in | 84 | −0.6 ± 0.2% | +0.5% |
| Without scores, redo a step that proves short | 16 simulated | −0.6 ± 0.4 points | +1% |
| | 30 of text | −0.1 ± 0.1 points | +3% |
| A live step no longer counts on a second attempt | 9 of streamed sessions | −0.4 ± 0.3 points | +3.5% |

**Redoing short steps** buys the knowledge that was worth most without scores. The weakest model is mostly idle there, and its draft shows the step's length. The worth of that option is the
formula that already priced a look at a score, with the spread of lengths for the separation. The stand-in promised 4.9%. The first real version gained up to 6.4 points in one world,
but lost 0.5 on text and up to 2.1 where wrong outputs run long: a short output is then right already, and on text it says little of another model's length.
So the shared part of the length is now learned, and the gain is discounted. It costs 6% more requests without scores.

On 24 fresh worlds with scores, all this missed 7.0 ± 1.8% fewer jobs than 0.3.0 in 0.6% more time. The router before it missed 5.1 ± 1.1% fewer.
On 16 fresh worlds without scores it was 1.8 ± 0.3 points ahead of 0.5.0, from 1.2 ± 0.3.

## Calls with no headers

A call's aim was 4 times its own run time. That hurried the short calls, which gain most from strong models, and spared the long ones, which make the whole late.
Misses are over 12 worlds at three loads, where whole jobs missed 22.6% and unhurried chats 30.3%. A difference has a standard error of about 0.5.

| run times | power of its own time | added variance | reads earlier replies' lengths | missed |
| --- | --- | --- | --- | --- |
| 4 | 1 | none | no | 27.9% |
| 4 | 1 | none | yes | 28.4% |
| 4 | 0.5 | none | no | 27.5% |
| 4 | 0.5 | none | yes | 27.2% |
| 6 | 0.25 | 0.9 | yes | 27.8% |
| 9 | 0.25 | 0.9 | yes | 27.2% |
| 8 | 0 | 0.9 | yes | 27.4% |
| 7 | 0.5 | 0.4 | yes | 27.4% |
| 14 | 0.25 | 2 | yes | 27.9% |

The rest of the power goes to the tenant's usual call, or in the third and fourth rows to the pool's. We kept 8, 0.25 and 0.9. The optimum is flat, since worlds' true deadlines differ threefold and nothing shows them.
In the manual's six worlds this leaves 36%, 54% and 49% of the excess misses, from 57%, 54% and 53%. In these twelve it leaves about 60%, from 69%.
Closing attempts at a guessed deadline cost 0.9 points, so only a stated one does that.

Streamed sessions missed 29.1% in nine of those worlds. Whole jobs missed 22.8%, but 28.9% when held to one output a step. So nearly all of the gap is the lack of second attempts.

## What failed

| tried | misses | time |
| --- | --- | --- |
| 21 constants moved at once, in 600 opposite pairs of runs (stand-in) | −0.1 ± 0.5% | +0.2% |
| Planning later steps on their best model, not the last one used (stand-in) | 0.0 ± 0.4%, and the same without scores | +0.2% |
| Starting the likely second attempt beside the first (stand-in) | −0.9 ± 0.6%, for 6% more requests | −2.1% |
| A flat cost of time in place of most of the deadline's (stand-in) | +2.2 ± 0.3% | −8.8% |
| Pricing second attempts by any standing queue, in bursts | +3.6 ± 1.8% | −16.8% |
| Not marking down a tenant that floods, in bursts | −3.6 ± 2.3%, but it breaks tenants' shares | +1.7% |
| Holding trusted scores' levels to their scales | −0.4 ± 0.5% | +0.3% |
| No margin above 2.1; no level more than 0.3 below the prior (stand-in) | +0.1 ± 0.3%; +0.4 ± 0.2% | |
| Text: the true stakes, and independent steps | −0.2 ± 0.2 points | |
| Text: second drafts free of the cost of time, on any free slot | +0.1 ± 0.1 points | +3% |
| No scores: a queue for strong models that may be twice as long, and does not count as crowding | −0.1 ± 0.2 points on text, 0.0 ± 0.1 simulated | +20%; +8% |
| No scores: half the queue, and more fear of a far deadline | +0.1 ± 0.1 points on text, −0.2 ± 0.1 simulated | −8% |
| Half the discount on redoing, where 0.7 of the length is shared | +0.3 ± 0.1 points on text, 0.0 ± 0.1 simulated | |

The flat cost or the price of a queue would meet the target for time. Both pay for it in misses, which by default time must not do.

Our wrong guesses were three. The strongest model is believed right 98% of the time where the truth is 90%, which looked costly and is not. Agreement is used on only 4% of the steps of text,
which looked like neglect and is about right. And we expected to find a sort of world in which 0.3.0 is better. With gaps, skills, spreads of difficulty, affinities
or scores pushed far outside the family's ranges, nine ways, the stand-in stayed 3.6 to 8.9% ahead of it.

## The held-out worlds

They ran once, at `9e5f4c4`, which also has that day's changes to the scales of scores. Nothing was tuned afterwards. With scores the ratio to 0.3.0 went from 0.95 to 0.915 ± 0.061, and the worst world from 1.11 to 1.05.
Without scores the lead went from 1.0 to 1.4 points in simulated worlds, and stayed at 0.7 on text. The targets for time, for the worst world and for 3 points are still missed, and on text a plain rule still wins in some worlds.

The router's CPU a step, on shared cores and in turn, was 348, 442 and 454 µs before, and 421, 444 and 359 after. The predicted rests of running requests are now sorted
once in 0.15 of a step's time, not at each tick. That had been about a tenth of the router's time in a profile of a busy pool.

[A patch](misses-near-the-ceiling.patch) has the stand-in's discarded levers and the dynamic programme.
