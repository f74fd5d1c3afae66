# S141: a cluster took its own claim on the bucket for a clone's

**Found by** the independent tester of the record of clients' requests (a model), in the plan `bucket`, seed 592633. Never released.

**How it showed.** After the first fail-over nothing was erased from the bucket. The text of 175 deleted jobs stayed there.

**Cause.** L80's fix calls a claim a rival's if it shares no host with the reader's peers. Each node there reaches the others through
proxies on hosts of their own, so no two files had a peer's host in common.

**Fix.** A claim always has its author's own host, and the reader now also knows the hosts of its file's API addresses. A clone on
other machines differs in those too. Dropping the comparison would have let a clone erase while the live cluster is down.

**Limit.** If the files agree on no host at all, the cluster still stops erasing, and raises the alert.

**Test.** `tests/bucket/test_peers_behind_proxies.py`.
