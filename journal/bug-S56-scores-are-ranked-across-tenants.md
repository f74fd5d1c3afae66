# S56: one tenant's unusual scores change how another's are read

**Found by** the fixer of S10 (a model), as what that fix left.

**How it showed.** On a virtual clock, a tenant with two thirds of the jobs always scored about 0.05. Another
tenant's wrong outputs then ranked high and got no second attempt, so its share of right answers fell from 99% to
84%. With scores of 0.95 it stayed at 99%, but took 3.1 attempts a step in place of 1.5.

**Cause.** A score is read by its rank in one histogram for each model.

**Fix.** Not fixed, and no code was tried.

**Test.** `test_one_tenants_low_scores_do_not_make_anothers_wrong_outputs_look_good` in
`tests/routing/quality_signals/test_tenants_apart.py`, which is expected to fail.

**Cost.** None.

**Options.** A histogram for each tenant and model would fix it. But each takes over a millisecond to fit, must be
shared and saved, and needs hundreds of scores that a small tenant lacks. Capping a tenant's part of the shared one
still leaves it half, beside one other tenant.
