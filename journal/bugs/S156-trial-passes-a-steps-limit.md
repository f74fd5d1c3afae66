# S156: a recovery or an old file opened a limited step to a trial

**Found by** an independent tester of the fixes to budgets and settings (a model).

**How it showed.** A `listed_only` model in a trial got 6 to 10 of 16 prompts of a step that `apply` had kept from it.

**Cause.** The comparison of limits had its own copy of the router's rule, which knew nothing of trials.

**Fix.** It calls `permitted_ranks`, for a job in a trial and for one outside. Only the places of the bounds are still compared apart, since a renamed model shares its place in the earlier order. A recovery also gives a list to a step with no limit if the file's step has one.

**Tests.** `tests/settings/test_trial_passes_a_steps_limit.py`, and `tests/settings/test_former_servers_and_workflows.py`.
