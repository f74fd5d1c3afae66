# C29: under load, a starved leader hands over late (open)

**Found by** the tester who checked the promises on the fixed code (a model) and the independent tester of the
fix of C28 (a model).

**How it showed.** With both peers well, the leader took about 8 s to notice and 13 s more to hand over. Most
jobs were refused meanwhile, and none was lost. 0.4.0 never hands over for CPU.

**Cause.** Probably two waits of `hand_over_s`, in `consensus/fitness.py` and `consensus/elections.py`, on a
clock that nearly stops on a starved node.

**Fix.** None was tried, for lack of time.

**Test.** `test_a_starved_leader_under_load_gives_way_within_ten_seconds` in
`tests/consensus/test_slow_machines.py` is expected to fail.

**Cost.** None.

That test passed in its one run, so its load is too light to show the bug reliably. The finders saw it under a mixed load,
in every run of a plan that starves the leader.
