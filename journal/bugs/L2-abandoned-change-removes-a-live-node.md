# L2: a change of nodes that a restore gave up removed a live node

**Found by** the review of the design for epochs (a model).

**How it showed.** Two nodes were restored from before a change that had removed one of them. The third booted
on its own disk and greeted, and the restored node exited as removed.

**Cause.** A membership with a higher version was believed, whatever history it came from.

**Fix.** Each partition greets with its membership's forks, and is believed only as `consensus/epochs.py`
allows. The identity file keeps the first partition's forks and history, for the questions that a node asks
before its log is open. An empty node takes the membership that most members in reach would take, and waits on
a tie. Guests order lists by epoch and then version.

**Test.** `test_an_empty_node_takes_no_membership_that_a_restore_gave_up`,
`test_a_change_of_nodes_that_a_restore_gave_up_removes_nobody` in `tests/membership/test_joining_again.py`.

This left a hole: see `bugs/L20-empty-node-joins-the-abandoned-history.md`.

**Cost.** One more write of the identity file in each epoch.

**What remains.** The file's commit is a lower bound, saved when the membership or the epoch changes. So a
node that starts with a differing file can take a later epoch's membership although its log is apart from that
epoch. It then waits or exits, and its log is untouched.
