# Noticing a model that gets worse

## The problem

[The first detector](agreement.md#noticing-a-decline) ran a CUSUM against the router's own predictions, then
let the model's weight move and named it if that had fallen. So it depended on how learning happened to go. It
named nothing in either `worse` replay of text, and nothing in three scored worlds from a cold start. It named a
sound model in one of four steady runs of `library`, and each router judged alone. It is on main before `0bf8318`.

## The design

Compare each model with its own past, on plain sums that need no prediction.

- A **measure** is a model's score, or how often two models agree, or whom a third model backs after two differ.
- Sums are kept in periods that double with age, so every stretch from 2 s to an hour can be held against all
  before it. Sums add, so routers pool them and nodes save them.
- Steps are compared within strata of kind and predicted ease.
- Each cause is fitted to the falls by weighted least squares: one model fell, one rose, or jobs got harder. A
  model is named if its fall passes 0.15 deviations by 3.5 standard errors (4 for scores), and beats every other cause.
- Without scores it is then marked down by its fall. With scores that did slight harm (16.4% missed against
  16.1, 11.6 against 11.3, 23.7 against 23.1), since the regression had already learned it.

## What went wrong on the way

| Version | What happened |
| --- | --- |
| Strata of tenant and workflow | When load fell away, the small model's steps changed, and false evidence reached 1.0 of the threshold. Strata of predicted ease held it under 0.8. Strata of the model's own predicted margin absorbed real falls. |
| Guessed slopes for how each measure falls with each model | The weaker of two models was named in 2 runs of 6, and the stronger was once blamed for it. With slopes from the model of votes: 8 of 8. |
| No cause for a model that improves | A better small model got the middle one named. |
| Comparisons counted when their step was settled | Disagreements settle last, so a lull looked like a fall. |
| Recovery as soon as the fall was small | A model with no work had no evidence, and "recovered". |
| One text from two models counted as agreement | In the MMLU-Pro replay the worse model gives the small one's very outputs, and seemed to improve. Counting a copy as no agreement broke pools whose answers are all worded alike, so that rule now applies only where models are seen to word them differently. |
| A fixed slack between a server and its peers | A bad server of a strong model was missed in two worlds of three. Now a server is excused the logarithm of its peers' mean likelihood ratio, and is named in 10 to 40 s, as before. |

A model that seems worse soon gets no work, which also ends the evidence. So a quarter of its allowance for
audits is saved, and spent at 0.8 of the threshold. Over a model's life audits stay under 2%, but in the minutes
around a fault they reached 4.5% of its requests.

## Results

Seconds until a model was named `degraded`, from `text_pools.py` on two seeds, after 120 s from a cold start.
Figures in brackets are for `changed`, where that came first.

| The model that gets worse | Small | Middle | Large |
| --- | --- | --- | --- |
| GSM8K, 30% load | 15, 15 | 15, 10 | 20, 15 |
| GSM8K, 70% | 15, 45 (20) | 25, 55 | 25, 15 |
| GSM8K, models that repeat themselves | 15, 20 | 15, 15 | 25, 20 |
| MMLU-Pro, 30% | | 45 (35), 90 | 165 (25), never (15) |
| MMLU-Pro, 70% | | 15, 10 | 15, 10 |
| MMLU-Pro, models that repeat themselves | | never, never | never (15), never (20) |

Twelve routers that pool their sums took 10 and 15 s. With scores it took 5 to 30 s in four worlds. The MMLU-Pro
figures for `degraded` lean on copies, which a real fault may not give. Without them, a fall from 63% to 42% shows
only against the large model, and both are too full to be compared.

No model was falsely called degraded in five steady runs of `library` of 300 to 400 s, nor in the other steady,
burst and overload runs of the final design. The evidence reached 0.82 of the threshold at most. That is a few
hours of simulated time, which cannot show a rate of one a day.

Those runs, and the table, asked four standard errors of comparisons too. At 11 steps a second that left a worse
large model unnamed for two minutes on 2 seeds of 24, while false evidence from comparisons had never passed 0.6
of the threshold. So it was lowered.

Harder jobs blamed no model in 8 runs with three models, and one in 8 runs with two. There the weaker model
takes part in every comparison, so its fall and harder jobs look nearly alike. A model with almost no work is not named.

## What prose can show

With no scores and no final answers, three things were measured.

| Signal | Finding |
| --- | --- |
| Overlap of words with another model's draft | It follows the family, not the skill. Gemma 2B (52% right) overlaps Gemma 9B by 0.45, and Llama 405B (97%) by 0.34. |
| Length | In `mute` and `cellar`, a model's learned length wanders by 0.1 against the others' with no fault. Its fall changed that by no more. |
| Which words a model uses | Two families are 1 to 6 apart, and two sizes of one family 0.1 to 1.5. A change of topic moves outputs as far, but moves prompts too. |

Only the last was built. A model is `changed` if a sample of its outputs has moved three times as far as its
prompts and the other models' outputs. That says nothing of better or worse, so it raises an alert and moves no
work. It also lowers the evidence that `degraded` needs. Once in about 50 runs of MMLU-Pro it named a sound
model from 88 outputs, so small samples must now move further. The second seed above was run after that change.

**What cannot be noticed** is a model that is wrong more often in the same words, where nothing checks an
answer. The simulated worlds without scores are like that, so a rival that was tuned for the fault beats us
there. Reversing the configured order on a hint from length would cost far more whenever a model merely
became wordier. Scores, labels or comparable answers are the remedy.
