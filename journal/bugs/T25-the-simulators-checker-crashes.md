# T25: the simulator's checker missed a leader that had yet to write

**Found by** a developer (a model), with `make simulate`.

**How it showed.** `python -m simulation replay 3 173 --workload jobs` raised `KeyError`, for a committed entry of a term whose leader the checker had never seen. So did 274 and 421, and 114 with `--workload sessions`.

**Cause.** The simulator looked for new leaders only when a node wanted to write. A leader that inherits its log serves at once, and its slow disk then gathers entries for a moment before it writes. If both followers save its first entry in that moment, the entry commits first.

We suspected consensus, and looked at all four. In each, the term's owner was the shard's only leader, all three disks had its term, and both followers' disks had the entry. That is a sound commit.

**Fix.** The simulator looks after every call. The checker also requires, in every workload, that each committed entry is of a term whose leader it saw. Before, most workloads skipped the check of the clock for such a term. All 7,650 schedules pass.

**Test.** `test_a_leader_is_checked_before_its_first_write`. At first it replayed two of the four schedules. The next change to the replica shifted them, and the test then passed without the fix. It now kills leaders on slow disks itself, and requires that a successor was gathering.
