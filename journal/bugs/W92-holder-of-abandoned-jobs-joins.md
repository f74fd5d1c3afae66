# W92: after `--abandon-missing-jobs`, a machine that had them joined and answered differently

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** All three nodes were ready. A job was 404 at two and 200 at the third, and their feeds differed.

**Cause.** Abandoning stored an empty page, after which every archive claimed the same rows.

**Fix.** The node notes the range in its log, and heartbeats spread the note. A node that lacks the note and has some of that range is apart, as after
a vouch, until it is emptied. See `consensus/abandonment.py`.

**Test.** `test_a_node_that_returns_with_abandoned_jobs_stays_apart_until_it_is_emptied` in `tests/consensus/test_backfilling.py`, which failed without
the fix. The test after it shows that a node which lacked them too still returns unaided.

**Cost.** A field with a default in each heartbeat and each record of the log. A node that loses its log after the abandoning, before anything
more is committed, passes for a holder and must be emptied.

**Options**, only reasoned. Copying the jobs back would revive ids that were already denied, and keys that have new jobs. A new epoch cannot tell a
holder from a node that was away with the same gap.
