# A model of the pool as judge

## The problem

Real servers send no scores, and agreement works only for short answers. Without either, the strongest model is full and little is left to gain.

## The design

An output is held back while the judge is asked for one token, Yes or No, whose probability refines the grade. The grade is then read as any score is,
so scales, second attempts, agreement and labels needed nothing new. The request costs little more than its prefill, which was 3 to 10% of a step on the strongest model.

The planner already prices the option of seeing a score and trying again. It now asks for a grade only where that exceeds the judge's price and time.
Side requests take only spare slots, and the strongest model has none, so grades have a short queue of their own, ahead of its steps.

The job's text goes in one user message, as JSON strings. Servers parse their templates' control tokens even inside a message, so anything that looks like one is escaped.
That keeps the roles apart. It cannot stop a judge from being talked round, so trust is kept for each tenant.

## Telling a useless judge

The simulated judges have an AUC of 0.76 to 0.97, or else 0.5. They are lenient, like some models' style and long outputs, flatter themselves, and overlook up to 60% of their own mistakes.
A quarter give no probabilities. Figures are misses against the same router with no judge, from a cold start, over 4,000 jobs in tuning worlds.

| test | worlds | useful judge | useless judge |
| --- | --- | --- | --- |
| None: always trust it | 6 | 0.77 | not run |
| It must grade stronger models higher | 6 | 0.98 ± 0.02 | 1.01 ± 0.01 |
| It must like outputs better than decoys | 20 fresh | 0.82 ± 0.03 | 1.08 ± 0.02 |
| **That, and a judge in doubt teaches nothing lasting** | 12 fresh | 0.78 ± 0.04 | 1.08 ± 0.03 |

Our wrong guess was the order of the models. Routing sends hard steps to the strong model, so a good judge graded it lowest, and was dropped in five worlds of six.

With decoys, the 12 useless judges that were dropped still cost 5%, and 21% at worst. Their first random grades had taught the weights of models and words, and no later score
undid that. They had also switched off the redoing of short steps. With both mended, the 8 that were dropped in the last row cost nothing: 1.001 ± 0.005.

A third of the simulated judges see through a decoy whether or not they can see a real mistake. The useless ones among those stay in use, and cost more than a useless score: 1.13 ± 0.02 in 8 worlds of the third row, and 1.24 ± 0.02 in 4 of the last.
We found no test for them that needs no verdict. Agreement and labels lower their weight, as they do a score's.

We then looked for one test that would serve for judges and scores alike. Each candidate got 600 pairs of outputs for the same steps, in 80 worlds, with a useful signal and a useless one.

| test | useless ones caught, if a tenth of the useful may be lost |
| --- | --- |
| A score ranks the strongest model above the weakest | 15% |
| A judge does | 33% |
| A judge ranks the second strongest above the weakest | 32% |
| A judge's log-odds vary more on the weakest model than on the strongest | 81% |

A grader's bias for a model, or a judge's for itself, is as large as the gap between models. The last test was not built: it does nothing for scores, and it rests on the simulated judges' noise being the same for every model.
Hedging fails too. In 12 fresh worlds, reading grades with a separation of 1, not 1.5, cut the cost of a useless judge that sees through decoys from 15.9 to 13.5%, but the gain of a useful one from 20.5 to 15.9%.

## On llama.cpp

SmolLM2 was the only family of chat models at hand, at 8 bits, on three shared cores.

- **Sums.** Shown 30 right and 30 wrong answers, the 360M and 1.7B models said Yes to all. The probability of that had an AUC of 0.51 and 0.58, so they are useless judges of arithmetic.
- **Capitals.** One real node ran 120 jobs on the 135M model, with the 1.7B as judge. Of 129 outputs held for it, 110 got a grade and 26 were tried again. No request failed.
  Grades of committed outputs had an AUC of 0.76, from only 6 wrong ones. A grade took 7 to 45 s there, since a prompt costs these CPUs far more than a short answer does.

So the mechanism works on real servers, but **no gain was measured on real models**: there was no run without the judge to compare with.
