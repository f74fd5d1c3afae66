# C108: after a move, `repartition` broke every runner

**Found by** an independent tester of the core (a model).

**How it showed.** A runner that had served through a move to new machines refused 27 of 40 submits after a later growth.

**Cause.** Its link to an added partition began with no members, and so dialled only the nodes of the file, which were gone.

**Fix.** A link that reaches no majority also dials the newest members that any partition has told the process of. That covers a link which missed a whole move too.

**Tests.** `test_runner_after_move_and_growth.py` and `test_runners_nodes.py` in `tests/membership`.
