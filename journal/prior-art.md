# What the prior art taught

We worked from summaries of these papers, not from their full text or code.

| Work | What we took | What we found |
| --- | --- | --- |
| Chimera | Confidence for each model, weighed against predicted tokens in flight. It was the first version. | Its slack is a ratio of loads, with no deadline in it, and it commits the first output. Predicted tokens still choose the server. For the price of a model, steps held against slots were enough. |
| PORT | One price a model, and routing on quality less price | Right, but once everything is full, a common floor must do the rationing. See [overload](overload.md). |
| FrugalGPT | Start cheap and escalate on a low score | The largest single gain: 7 points of 25. Escalating should be priced like any other choice, and the first choice should count on it. |
| Dyserve | Spend strong models where an error would spoil the answer | Without labels we cannot learn which steps those are. We can tell which jobs are still worth saving. |
| RouteBalance | Count time when choosing the model | Agreed. Late jobs fell from 7.7% to 2.4%. |
| Astrolabe | Extend an estimate that a request outlives; perfect lengths add little | Agreed. True lengths were worth about a point. |
| TIE | Lengths are long-tailed, so use the mean | A log-normal was enough, with a factor that a job's steps share. |
| Sparrow | Bind work only when a slot is free | Steps wait in the scheduler and can change model while they do. |
| Hermes, Autellix | Order a queue by remaining or attained work | Not used. With deadlines, we order by slack, and use length at admission. |
| Prequal | Probe for load | Not needed. A cell holds its slots, so its view is exact. |

None of the summaries says how to compare scores from models with different scales, which turned out to
be [the hard part](reading-scores.md).
