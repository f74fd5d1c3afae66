# C5: a leader whose file listed no servers kept the lead

**Found by** the first independent review of the operator's tools (a model).

**How it showed.** Every job timed out, though two nodes had the server.

**Cause.** The leader hands out the slots of its own file.

**Fix.** Heartbeats say how many models have servers. A leader hands over if most of its peers have more.

**Test.** `test_jobs_run_though_the_leaders_own_file_lists_no_server` in `tests/contract/consensus/test_slow_machines.py`.

**Cost.** One hand-over.

**Options.** Calling any such node unfit would leave no fit node where a model is empty on purpose, and so end
hand-overs for other faults.
