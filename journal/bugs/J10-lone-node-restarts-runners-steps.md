# J10: restarting a lone node restarted its runners' steps

**Found by** the first independent review of execution (a model).

**How it showed.** A live chat at a runner ended in an error.

**Cause.** The leader handed out its jobs once everybody who was connected had attached, which was before any
runner had dialled.

**Fix.** With unfinished jobs, it waits until its process has run for a second.

**Test.** `test_a_runners_step_outlives_a_restart_of_the_only_node` in
`tests/contract/operations/test_jobs_beside_trouble.py`.

**Cost.** Up to a second at a lone node's start.
