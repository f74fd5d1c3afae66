# L125: `recover` left out a set-aside folder of its own cluster

**Found by** an independent tester of the fixes (a model).

**How it showed.** [L87](L87-recover-ignores-set-aside-workers.md)'s story, in a cluster of 0.6.0 that had been recovered once. `recover` exited 0, and 20 of 20 jobs answered 404.

**Cause.** The fix of L123 took a folder with no label for a stranger's if the cluster had ever been recovered.

**Fix.** Either guess can lose jobs, and nothing on the disk tells. So `recover` refuses, until the operator names the folder with `--from` or moves it away. `--force` leaves it out.

**Tests.** `tests/recover/test_recover_with_an_unlabelled_folder.py`, and `test_only_the_clusters_own_set_aside_folder_is_taken`.
