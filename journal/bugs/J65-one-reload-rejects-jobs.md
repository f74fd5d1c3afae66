# J65: one node's reload failed jobs that the others could run

**Found by** an independent tester (a model), on real nodes with mock servers.

**How it showed.** The node that ran the jobs was reloaded with a file that lacked their model. They failed as `rejected` at once, though the other two nodes had it.

**Cause.** A router took its own reload for the model's removal.

**Fix.** Models are [committed](../committed-settings.md), so such a reload now does remove the model everywhere, and a stale file that was not edited removes nothing.
Accepted steps wait five minutes for a removed model, which gets its id back if it returns. That also holds for a step with no bound that only the removed model had room for.

**Test.** `test_jobs_outlast_a_reload_that_drops_their_model_and_is_undone` in `tests/settings/test_on_a_cluster.py`, and
`test_a_removal_that_is_undone_within_five_minutes_costs_no_job` in `tests/routing/server_choice/test_step_bounds.py`.

**Limits.** The five minutes begin again when a step moves to another executor, up to its time-out. A process that starts after the removal does not know that a roomier model has gone,
so there a step that is too long for the others fails at once.
