# J82: a job's items waited beside an idle pool after a runner joined

**Found by** an independent tester (a model).

**How it showed.** A job of 40 s passed its time-out of 52 s. No item began while its one long step ran.

**Cause.** The leader took all of the old executor's slots at once, and a job can move only when it has no request.

**Fix.** An executor with such a job keeps slots in proportion to its steps, and gets no new jobs. If a model has too few working slots for both, the newcomer waits. Moving the job anyway would redo its long step. The obstacle no longer blames the servers.

**Tests.** `tests/executor/test_graph_stalls_on_an_executor_without_slots.py` and `tests/executor/test_moving_jobs.py`.

**Limit.** An executor that is stopping or unfit still loses all its slots. So does one in a pool with fewer slots than partitions, where all leaders must choose the same process.
