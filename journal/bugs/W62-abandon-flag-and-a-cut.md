# W62: with `--abandon-missing-jobs`, a short cut hid jobs that the peers had

**Found by** the tester of the fixes to consensus and membership (a model) by reading, and shown by a later tester of
storage and consensus (a model). The fix of L10 brought it.

**How it showed.** A backfilling node was started with the flag, and cut off for 5 s. It then called itself whole, and
said 404 for 106 of 120 jobs.

**Cause.** It gave a gap up whenever no peer in reach offered it, which holds for every gap of a node that is cut off.

**Fix.** A gap is closed only while a majority is in reach, and the flag lapses once any peer offers some of the rows.

**Test.** `test_a_node_that_is_cut_off_abandons_nothing_that_its_peers_have` and
`test_jobs_that_a_peer_has_once_offered_are_no_longer_abandoned` in `tests/consensus/test_backfilling.py`.

**Cost.** If a peer had only a part of the rows, giving up the rest takes another start with the flag.
