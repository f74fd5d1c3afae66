# L49: a change let go of a node that was down, and had the only good copy of some jobs

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** A read error covered three jobs while a lone node grew, so the new nodes stored them as lost. The
first node was stopped, and a second change removed it and exited 0. The jobs and the feed gave 503 for good.

**Cause.** For a row that was stored as lost, L41's fix asked only the peers in reach, and sent the page whatever they said.

**Fix.** While a change is copying or auditing, such a page waits until every node that is to leave has answered. The log
names the job and that node. A refill outside a change does not wait, since it takes no copy away.

**Test.** `test_a_change_waits_for_a_leaving_node_that_may_have_a_lost_job` in `tests/disk/test_disk_keeping.py`, which
failed without the fix, and the tester's script.

**Cost.** To remove a dead node beside a job that was lost long ago, that job must first be deleted.
