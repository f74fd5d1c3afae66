# S56: one tenant's unusual scores changed how another's were read

**Found by** the developer who fixed S10 (a model), as what that fix left.

**How it showed.** On a virtual clock, a tenant with two thirds of the jobs always scored about 0.05. Another
tenant's wrong outputs then ranked high and got no second attempt, so its share of right answers fell from 99% to
84%. With scores of 0.95 it stayed at 99%, but took 3.1 attempts a step in place of 1.5.

**Cause.** A score was read by its rank in one histogram for each model.

**Fix.** A router keeps each model's last 2,000 scores with their tenants. A tenant that has a twentieth of them, and is over 0.5 from the rest
by the Kolmogorov-Smirnov distance, gets scales and a measure of validity of its own. The common ones start again without it. Routers save
and share these groups. Only scores from about the same time are compared, or a model that got worse would set its latest tenant apart.

**Test.** The last four tests in `tests/routing/quality_signals/test_tenants_apart.py`. The first is the former expected failure, with four more
kinds of score.

**Cost.** None in the routing benchmark, where these results are the same before and after, to the last digit. They are misses in percent, on seed 1.

| | quillmark | atrium | cellar |
| --- | --- | --- | --- |
| `steady-70` | 10.65 | 19.96 | 19.78 |
| `worse` | 15.06 | 24.55 | 28.35 |
| `cold` | 11.11 | 17.13 | 19.54 |
| `burst` | 14.80 | 27.37 | 25.79 |

Its CPU times varied too much on a shared machine to show a change. A tenant that is apart and whose outputs really are all wrong gets as few second
attempts as it would alone. Until the split, which takes 20 to 100 scores on each side, the ranks are still mixed.

**What failed.** At first only the scores that the router samples for learning were compared. A tenant with a twentieth of the jobs then needed over 100 of its own.

**Options.** A scale for every tenant would leave small ones with none, and would lose what low scores say of a tenant's harder jobs. Mapping an unusual tenant's scores
onto the common scale does not help the others if that scale is the unusual one. Neither was run.
