# J81: an executor that could not report kept its slots

**Found by** an independent tester of the core (a model).

**How it showed.** Beside a paused worker or after a partial cut, a paid model's jobs did not start, and quotas lapsed. A runner whose links were 3 s late got no money either.

**Cause.** Reports found the first partition's leader only through the process's own node. A report was also given up after 2.5 s, while an executor keeps its slots until it is 5 s late.

**Fix.** While its own node is silent or refuses everything, a process reports as a runner would. It waits twice as long as its last report took, from 2.5 s to 8 s.

**The removal.** A node that led the first partition, and had another worker paused, could not be removed, since the coordinator asked only its own node's copies for their progress. It now asks another node's while its own is silent. We had guessed that this changes a rule of consensus. It does not: a report names a committed version, and any member's copy could already be the one that gave it.

**Tests.** In `tests/money`: `test_paused_worker.py`, `test_half_cut_holder.py` and `test_late_runner_gets_no_money.py`.

**A hole that this opened.** A later tester (a model) saw by reading that the membership could then go to any node in reach. So a copy of the cluster that still dials a live address could have taught it a removal. It now goes only to nodes that follow the coordinator in the first partition. `tests/membership/test_whom_a_coordinator_tells.py` shows that with stand-ins for the links; we did not reproduce it on real nodes.
