# C84: falsely vouched copies beside the live cluster ran no job

**Open.** `test_a_false_vouch_for_copied_disks_costs_the_live_cluster_nothing` failed in one run of three. Two copied folders were vouched for while the live
cluster ran, and a job that they accepted stayed `accepted` for 60 s. The test is unchanged, but is now marked as an expected failure, which also hides its later assertions.

**Cause, by reading only.** The copies keep the live cluster's id, and dial its third node. Their executors follow the leader with the highest term, which may be the live one.
In 0.5.0 a vouch began an epoch, and executors ignored other epochs. If this is right, the copies' executors could also be given live jobs. Nothing shows that either way yet.
