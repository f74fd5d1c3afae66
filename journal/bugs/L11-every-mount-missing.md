# L11: with every mount missing at once, a new cluster forms

**Found by** a reading of the project's own journal, docs and notes (a model).

**How it showed.** If all machines boot without their disks, the nodes see empty folders, form a cluster, and
deny every job.

**Cause.** That is exactly what a first start looks like. The nodes have the same file, the same command and
the same empty folders, and write nowhere else, so no rule can form in one case and wait in the other.

**Fix.** Only something outside the folder can tell them. With `cluster.id` in the file, nodes never form a
cluster, join only that one, and refuse a folder of another. Each founder logs a warning with the id. The
setting is off by default because the id does not exist before the first start.

**Test.** `test_with_every_mount_missing_a_cluster_id_forbids_forming` in
`tests/contract/membership/test_second_clusters.py`.

**Cost.** None.

**What remains.** Without `cluster.id` the fault stands. The disks are untouched, so mounting them and
restarting brings the jobs back, but not those that the second cluster accepted.

**Options.** A runner that outlived the nodes knows the old id. But an operator may as well have emptied every
folder on purpose, and the contract then promises a new cluster.

**After 0.5.0.** `keelhaul init` [removed the cause](../forming.md).
