# B154: adding servers made others get up to twice their `slots`

**Found by** an independent tester (a model).

**How it showed.** With two partitions, 4 servers were added to 64 busy ones. Two old servers of 4 slots then had 8 requests.

**Cause.** The change shifts the partitions' runs of slots, and each leader used its new share at once.

**Fix.** As after a growth (B113), the slots that a leader gains on servers that it knew count as occupied, until every other partition has said which it fills. A plea carries a digest of the servers that its sender has dealt for, so that one from before the change does not count.

**Cost and limit.** Gained slots wait for those pleas, or 8 s if a partition is silent. Nothing waits until an upgrade from 0.6.0 is finalized.

**Tests.** `tests/executor/test_added_server_overfills_others.py` and `tests/leader/test_lending.py`.
