# L43: `backup` exited 0 without the jobs that no node could read

**Found by** the independent tester of 0.5.0's fixes to storage (a model).

**How it showed.** It counted them as archived jobs, while the node that had the damaged rows refused.

**Cause.** A row that is stored as lost passes its checksum.

**Fix.** `backup` refuses, names the job, and says how to repair or delete it.

**Test.** `test_a_lone_node_with_a_damaged_job_can_grow` in `tests/contract/disk/test_damaged_jobs.py`.

**What failed.** The first version also refused for a lost verdict whose job had gone, which nothing can delete. The
independent tester of the last fixes to storage (a model) found that. See
`test_lost_feedback_stops_a_backup_only_while_its_job_is_kept` in `tests/storage/test_backup.py`.

**Cost.** Such a node gives no backup until then.
