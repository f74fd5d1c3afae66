# L62: the old cluster's expiry took the jobs that a backup still held

**Found by** a tester (a model). Never released.

**How it showed.** Jobs expired after a backup that had their text. In the recovered cluster they read for four seconds, and then answered 404.

**Cause.** The leader obeyed the bucket's marker by proposing `Expired`, which applies to every copy. The model allowed it, since it excuses any loss once the marker is there.

**Fix.** It proposes `Removed`, which only takes those uploads out of the ledger and the stubs.

**Test.** `test_a_recovered_cluster_changes_only_its_own_uploads_until_it_adopts` in `tests/bucket/test_uploader.py`.
