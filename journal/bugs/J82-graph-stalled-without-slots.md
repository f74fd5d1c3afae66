# J82: a job's items waited beside an idle pool after a runner joined

**Found by** an independent tester (a model).

**How it showed.** A job of 40 s passed its time-out of 52 s. No item began while its one long step ran.

**Cause.** The leader took all of the old executor's slots at once, and a job can move only when it has no request.

**Fix.** An executor with such a job keeps slots in proportion to its steps, and gets no new jobs. If a model has too few working slots for both, the newcomer waits. Moving the job anyway would redo its long step. The obstacle no longer blames the servers.

**Tests.** `tests/executor/test_graph_stalls_on_an_executor_without_slots.py` and `tests/executor/test_moving_jobs.py`.

**Limit.** An executor that is stopping or unfit still loses all its slots. So does one in a pool with fewer slots than partitions, where all leaders must choose the same process.

A graph also moved with no need just after a runner joined, because a job counted for every model until its executor had said which it needs. The dealer now waits for that, which takes up to a second.

**Still open.** No fix of these was built. An executor that stops would have to start steps which its drain may not outlast, and an unfit one cannot use the slots. Either needs a job that runs on two executors, or its long step redone. With a scarce model, the leaders would have to agree on when the old process may go. Both test files have an expected failure for this, but none for the unfit executor. Since J145, a graph also waits if new jobs need its executor's slots.
