# J1: a runner with an older file got slots that it could not use

**Found by** the first independent review of execution (a model).

**How it showed.** Its jobs timed out beside idle servers.

**Cause.** The leader knew only whether an executor reached any server.

**Fix.** The leader sends its list of servers. An executor uses none that its own file gives to another model. It
gets no slots while it has lacked over a fifth of a model's for 6 s, if another lacks fewer.

**Test.** `test_a_runner_with_an_older_file_leaves_the_work_to_a_node` in
`tests/routing/server_choice/test_step_bounds.py`.

**Cost.** If the leader's own file is the stale one, work goes to the executors that agree with it.
