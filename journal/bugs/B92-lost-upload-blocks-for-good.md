# B92: one lost upload blocked deletions and the feed until it expired

**Found by** the independent tester (a model), before any release had a bucket.

**How it showed.** With one object removed, its jobs could not be deleted, and erasure by tag and the feed stopped there. Nodes that still had the jobs did not upload them again.

**Fix.** The leader [writes the upload again](../remaking-uploads.md), and `keelhaul mend-bucket --give-up` does so without the jobs that have no copy.

**Tests.** `test_lost_uploads_are_made_again_or_given_up` on real nodes, and those that use `lost` in `tests/bucket/test_uploader.py`.
