# C52: beside a hung disk, outputs filled the smallest sound one

**Found by** the independent tester of the operator's tools and stored state (a model).

**How it showed.** Nothing committed, and DELETE gave 504, until the hung disk returned.

**Cause.** Every node in reach counted as having room, also one that saves nothing or is recovering.

**Fix.** Only those that are up and saving count.

**Test.** `test_a_dead_nodes_disk_does_not_stand_in_for_a_nearly_full_one` in `tests/disk/test_disk_keeping.py`, and the
tester's script.

**Cost.** Beside a nearly full disk, jobs are refused for 6 s after another has lagged.
