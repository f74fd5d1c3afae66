# L54: a vouch lasted for as long as its process

**Found by** the independent tester of the operator's tools (a model), by reading. We showed it in the simulator only.

**How it showed.** A node that was once vouched for froze, and was replaced. When it thawed, it recovered as vouched for beside one peer, and a
commit that its replacement had helped to make was lost.

**Cause.** A node recovers again when it hears of a later start of itself. It kept its vouch for that, since after a restore such news may come
from a start that was given up.

**Fix.** The vouch ends once the node is up beside enough peers to recover from without it.

**Test.** `test_a_vouch_does_not_cover_a_machine_that_thaws_after_it_was_replaced` in `tests/consensus/test_recovery_after_a_start.py`, which
failed without the fix.

**Cost.** If such news then sends most nodes back into recovery at once, they may wait for a second vouch. None of 1,500 simulated restores did.

**What remains.** A node that has only ever run in a bare majority since its vouch keeps it.
