# How near the router is to the bound, on agents' traffic

## The problem

The aim was half of the best rival's misses. The router was level with plain rules on reasoning and on short jobs, and we did not know how much could be had at all.

`benchmarks/routing/agents_bounds.py` now says. It gives whole jobs to models by a linear program, with every server exactly full and no job late. These are percent missed on the twelve open worlds, at commit `26c6031d`:

| | ours: wrong, late, refused | `cache-aware` | half of that | told sizes | told each job's true chances too | all on the strongest |
| --- | --- | --- | --- | --- | --- | --- |
| Sessions | 12.1, 0.3, 1.0 | 27.0 | 13.5 | 10.9 | 9.2 | 5.9 |
| Reasoning | 15.4, 1.1, 0.0 | 17.4 | 8.7 | 9.3 | 7.7 | 6.1 |
| Short | 17.5, 5.9, 0.2 | 23.0 | 11.5 | 14.4 | 12.4 | 9.7 |
| Mixed | 14.1, 0.8, 0.0 | 22.9 | 11.5 | 9.0 | 8.5 | 8.2 |

**On reasoning and short jobs, half of the rival's misses lies below the bound** for any router that cannot tell hard jobs from easy ones. Good scores and spare room can beat that bound, and few of these worlds have both.
Nearly all of our misses were wrong answers, with hardly any late. So the router was too timid with the strongest model, and did not lack a better placement.

To tune, a job that had one attempt at each step counted for its chance of being wrong, given the models that it got. Most runs also ticked every 0.4 s. That moved no row's mean by over 0.1, but for one tipping world of sessions.

## What held it back

We gave the router true values, one sort at a time. On reasoning, true deadlines for the jobs that state none gained nothing (1.01 ± 0.01). With true lengths as well, the misses fell to 0.72 ± 0.05.

- **The strongest model was taken for a wordy one,** by 1.5 to 1.8 times where the truth was 1.0 to 1.1. It got the loose deadlines, which were the long jobs, before the router had learned that. Each weight was treated as independent, so the error became certain.
  The model then looked too slow for any long step, and got only the short second steps, where the kind's weight hid the error.
- **Common words learned the first errors,** and gave them back over ten minutes. The other weights lagged behind by a third all that time.
- **A job with no deadline aimed at 60 s.** Reasoning takes longer than that on any good model, so it went to the quickest. A short chat, on the other hand, would queue for most of a minute.
- **A live job kept time in hand for a second attempt,** which it can never have.
- **Each turn of a conversation bid as a whole job.** In a mix, sessions so held the strongest model's memory against jobs that gain dozens of times as much from a token of it. A turn with a session header bid less, which is why it got weaker models.
- **An agent and a chat of one tenant were one workflow.** A short chat with a session header was expected to have twenty more calls, looked hopeless, and went to the weakest model.

## What was tried

Each row adds to those above it, and is against `26c6031d` unless it says otherwise.

| change | where | misses |
| --- | --- | --- |
| Undated jobs aim at 3.5 run times. The deadline's weight is learned about the mean of ended jobs. | Reasoning, 12 worlds; short, 12 | 0.91 ± 0.02; 0.94 ± 0.04 |
| A covariance for the few common weights, in place of that mean | Reasoning, the 10 worlds with a choice | 0.87 ± 0.02 |
| Words soon forget their first errors, and live jobs keep no time in hand | Reasoning, 4 of those | 0.89 ± 0.05 of the row above |
| Variances settle sooner | Reasoning, 10; mixed, 10 | 0.83 ± 0.04; 0.93 ± 0.03 |
| Tools set a workflow apart, and a job of one step has no markup | Mixed, 8 | 0.87 ± 0.03, from 0.95 |
| A turn's price is multiplied by its conversation's turns and by its memory | Mixed, 8 | 0.75 ± 0.06 |
| Its price for crowding is multiplied by the root of its turns | Mixed, 4 | 0.69 ± 0.07, from 0.67 |

The last row costs a little, and is kept. Without it, sessions piled onto the weak models of world 9, and half of those with a header ended late.

**The gain on the mix is paid for by sessions.** In those four worlds, their misses rose from 15 to 23%, while reasoning's fell from 28 to 16%. Multiplying by only the root of the turns gave 0.74 in all, with sessions at 19%.
The miss rate counts every job alike, so we took the full price. A user who values a session above that can give it a `min_model`.

Wrong guesses, and what gained nothing:

- **Learning how patient undated jobs are from the stated deadlines** gave 1.7 run times where the truth was 3.3, since predicted lengths are means. It lost 4 points in world 9 and won 1 in world 4, so the aim is a constant. The worlds allow 2 to 4 run times, and real users may not.
- **Two seconds of grace for every undated job** stopped second opinions on short ones. Jobs that are not live now have ten.
- **Trusting the predicted time more,** by a curve 1.6 times as steep and for all jobs, traded wrong answers for late ones (1.00).
- **Not redoing short steps on a stronger model** added 11% to reasoning's misses. That mechanism stays.
- **The markup for a job of one step** makes no difference on reasoning alone (0.99 ± 0.02).
- **A weight for each kind of dated job** took half of a kind's length with it. One faint weight for all does as well.

## The result

The held-out worlds were run once, at the end. Sessions missed 13.9%, reasoning 14.2%, short jobs 21.1% and the mix 11.9%, against 12.9, 16.8, 23.1 and 16.5% before. So sessions alone gained nothing. The open worlds were not run again in full with the final router.

On the older rows, six tiny worlds each had these misses against `26c6031d`'s: 0.996 ± 0.012 with scores, 0.994 ± 0.008 without, 0.96 ± 0.03 in a surge, and **1.024 ± 0.007 in a lasting overload**.
The last is over the 2% that was allowed, with more jobs refused. Giving jobs of unsure length more benefit of the doubt did not mend it (1.022). The other rows were not run.

## Faults that this brought out

- **The variance between jobs was learned from those that ended.** In an overload only the short ones do, so it fell to 0.08 where the truth was 0.85, and jobs were refused for a length that nothing had shown.
  That was why `test_jobs_that_prove_long_fall_behind_and_run_once_the_overload_ends` depended on its seed. It is now learned from first outputs, and eight seeds of eight refuse none.
- **A model whose first answers were unlucky was never asked again,** since audits are earned by work. Half of its reserve now goes to audits while it is idle.
  Naming a model that has got worse still took over two minutes in about one seed of twelve, while this was being built. The earlier router had none such in 14.
- **A burst could spill onto a model with under 20 scores,** and commit its poor outputs. Such a model is now explored three times as often.

## The rival was a little unfair

Whole runs of our `cache-aware` rule and of sglang-router 0.3.2 had differed by six points, in a world that tips by chance. So we compared them decision by decision, on the same requests in the same order.
In the sessions of worlds 6 and 7, all of 3,582 later turns agreed, and 23 of 188 first turns did not. Where several servers had a tenant's system prompt, ours took the last to be sent it, which favours the busiest.
With the first, 8 of 191 differ, and none of 3,683 later turns. The rule now does that.

## What stands in the way

- **Lengths are unknown.** With true lengths and deadlines, the earlier router missed 11.7% of reasoning. Where no deadline hints at them, the strongest model's time goes to long jobs as often as to short ones.
- **The bound ignores lateness.** A full server writes at a half to a quarter of its idle pace, and deadlines allow two to four times that. In world 5, which has one model, 7% of reasoning is late even with true lengths.
- **Short jobs overload some worlds,** since reading prompts pauses their servers' streams. Undated jobs then queue behind dated ones. In world 9 a quarter were late, and the rule did better. We did not let a guessed aim pass a stated deadline.
- **Nothing tells a hard job from an easy one** but weak scores. That is worth another 1.6 to 2 points.

`routing/pool` still has a circle of imports, for types only. A server holds its requests, and a request names its server and its model, so breaking that needs ids in place of those references.
