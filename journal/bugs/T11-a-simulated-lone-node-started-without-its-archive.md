# T11: a simulated lone node started without its archive

**Found by** the first 750 schedules of the `sessions` workload.

**How it showed.** `replay 1 17 --workload sessions` broke "ended jobs are on enough disks". Sessions had no part in it.

**Cause.** The schedule emptied the archive of a cluster's only node, and kept its log. A real node then refuses to start, which was
checked on real processes. That refusal is in `disk/opening.py`, which the simulator does not run, so the simulated node went on.

**Fix.** Such a simulated node now waits, as one with a damaged log does. No check was changed.

**Test.** `test_a_lone_node_that_lost_its_archive_does_not_go_on` in `tests/simulation/test_schedules.py`.

**Cost.** None.
