# W116: a machine with jobs that 0.5.0 had abandoned was let in after the upgrade

**Symptom.** Four nodes of 0.5.0 were restored and vouched for. Later one went down, the other three lost their archives, and the operator abandoned the missing jobs. After the upgrade
the fourth rejoined, and answered 200 for jobs that the others answered with 404.

**Cause.** The upgrade keeps machines out by the epoch of their last vouch. Three of four come up with no further vouch, so all four had the same one. The notes of abandoned jobs were dropped.

**Fix.** At the upgrade, a folder whose cluster was ever vouched for adds the number of abandoned indexes in its logs to its epoch. Running nodes of 0.5.0 all have the same notes, since heartbeats spread them.
A node that was down through the abandonment, or whose log is lost at the upgrade, must be emptied.

**Test.** `test_a_machine_with_abandoned_jobs_stays_out_though_it_took_part_in_the_last_vouch`.
