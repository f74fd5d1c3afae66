# T31: the simulator's sessions read the real clock

**Found by** a developer (a model), with `make simulate` on crowded cores.

**How it showed.** Two of 300 schedules failed with "a session is never due early". Both passed when they were replayed, and failed again with a wall clock that ran 30 times as fast.

**Cause.** A session's home times an outage of every machine by the wall clock, which was not simulated. On crowded cores it ran ahead of the simulated time, so the outage seemed longer than it was.

**Fix.** The workload gives the home the simulated time as its wall clock. The check is unchanged.

**Test.** `test_a_schedule_does_not_depend_on_the_real_clock`.
