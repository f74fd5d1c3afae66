# L17: nodes formed a new cluster on folders that were not empty

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** The folders had been copied one level too deep. The nodes became ready with no warning, and
20 of 20 jobs gave 404.

**Cause.** Only `identity` and `worker-*` at the top counted as signs of use.

**Fix.** A node that has no cluster refuses a folder with anything in it but a file system's own entries,
before it writes there. A blank identity beside an archive never founds. `keelhaul up` refuses a folder that
has a node's folder in the wrong place.

**Test.** `test_no_cluster_forms_on_folders_that_hold_something`,
`test_up_forms_no_cluster_beside_a_misplaced_folder` in `tests/contract/membership/test_second_clusters.py`.

**Cost.** A new node cannot share its folder with other files.

**Options.** Letting such a node join but not found would leave an identity file in the folder, over which a
careful copy of the real one would not be written.
