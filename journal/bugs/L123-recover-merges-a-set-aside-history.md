# L123: `recover` took a set-aside folder of another history

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** An old machine that had lost its identity joined a recovered cluster, and its disk was later recovered. That was refused for "different histories". If the old log was gone too, the old rows were merged, and an acknowledged job answered 404.

**Cause.** The fix of [L87](L87-recover-ignores-set-aside-workers.md) read every set-aside folder, and only the lost identity had said whose that was.

**Fix.** Each start labels a partition's folder with the cluster's id. `workers_of`, through which `recover` finds all folders, takes only those with its own, and the report names the others.

One from 0.6.0 has no label, and is taken only if the cluster was never recovered. An unrelated cluster's could then still pass. Shared terms would be no better proof: a recovered lineage has the old ones, and in L87 no other log is left to compare with.

**Tests.** `tests/contract/recover/test_recover_beside_a_set_aside_history.py`, and `test_only_the_clusters_own_set_aside_folder_is_taken` in `tests/recover/test_made_folders.py`.
