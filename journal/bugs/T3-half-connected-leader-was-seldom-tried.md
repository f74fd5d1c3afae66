# T3: the simulator seldom cut a leader off from a minority

**Found by** the tester of the fixes to consensus and membership (a model).

**How it showed.** The planted bug "a half-connected node stays" was first caught at seed 3718, past the 1,000 that `make simulate` runs.

**Cause.** One rare ending cut links, at any node and of any kind, and it seldom left a leader with a majority.

**Fix.** The new `links` schedules always end with a leader that is cut off from a minority, or that lags. The bug is caught at seed 2, and
"a lagging leader stays" at seed 0. The ending with very late links now also asks that the node counts as out of reach, since the fix of C27
moves the lead even without that rule.

**Test.** `test_a_planted_bug_is_caught` in `tests/simulation/test_schedules.py`.

**Cost.** 200 more schedules in `make simulate`.
