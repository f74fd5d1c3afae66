# S42: one tenant's labels changed how every tenant's scores were read

**Found by** the developer who fixed S10 (a model), as what that fix left.

**How it showed.** On a virtual clock, labels that ran against the scores, or were a coin's toss, made the router
ignore scores for everyone. Another tenant's share of right answers fell from 99% to between 85 and 91%. Harsh
labels took the weak model's predicted chance for that tenant from 0.65 to 0.03.

**Cause.** Labels taught the shared corrections to a score's separation, error rate and length slope. Also, the
tenant's scores taught the shared weights from a prediction that held its labels, so those weights drifted to
offset them.

**Fix.** A tenant that gives labels has its own corrections, and its own reading of each model's scores. Each of
its jobs keeps a second forecast, without the labels, and only that teaches what is shared, from first outputs
alone. The chance that a job ends wrong, which sets the value of time, is kept apart too.

**Test.** `test_labels_do_not_change_how_another_tenants_scores_are_read` in
`tests/routing/quality_signals/test_tenants_apart.py`, whose two cases failed before.
`test_labels_measure_a_scores_worth` now looks at the labelling tenant's own reading, with the same limit.

**Cost.** A labelling tenant's first outputs are weighed twice. The routing benchmark shows no cost in misses.
These are percent of jobs, as the mean of quillmark, atrium and cellar with two seeds. Single worlds moved by 0.8
at most.

| code | steady-70 | labelled | taught |
| --- | --- | --- | --- |
| before | 16.3 | 16.8 | 16.0 |
| after | 16.3 | 16.6 | 15.8 |

**Options.** Letting labels teach nothing about scores would lose the only measure of them where answers cannot be
compared. Bounding a tenant's effect by its share of the scores still lets a large tenant decide for all.

**What remains.** Labels change where their own tenant's steps run, and so which outputs the shared weights learn
from. The ranks of scores are still shared.
