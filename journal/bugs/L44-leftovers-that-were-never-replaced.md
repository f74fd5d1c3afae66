# L44: a folder that was set aside was deleted though the cluster lacked its jobs

**Found by** the independent tester of the operator's tools and stored state (a model).

**How it showed.** A disk that was mounted late was set aside, and deleted seconds after an empty cluster had formed.
The setting aside is a bug of its own.

**Cause.** A node that was whole took that as proof that every copy beside it had been replaced. That does not hold for
another cluster's folder, or for one from before a restore.

**Fix.** The last job of each of the copy's shards is looked up first. If one is unknown and has not expired, the copy
is kept as a vouched node's is.

**Test.** `test_a_copy_stays_if_it_has_a_job_that_the_cluster_never_had` in `tests/disk/test_salvage.py`, which failed
before.

**Cost.** Such a copy takes its room for `retention_s`.

**Copies that give no sign,** such as logs, are kept in the same way if they could be of another history: after a restore
that is later than they are, or if the whole folder had lost its identity.

**What failed.** At first any restore counted, however old, so the text of jobs that were deleted while a node was away
stayed for `retention_s`. The independent tester of the last fixes to storage (a model) found that. See
`test_a_restore_from_before_a_copy_is_no_reason_to_keep_it`.
