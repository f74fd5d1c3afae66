# L80: a rehearsal or a clone destroyed the live cluster's jobs

**Found by** reading the project's own caveats, and then shown by an independent tester (a model).

**How it showed.** Deleting at an adopting rehearsal, or at a clone, made five live jobs answer 404.

**Cause.** Nothing told a cluster that another used the same uploads.

**Fix.** [Claims in the bucket](../bucket-claims.md). Every erasure, removal and remaking goes through `BucketClaim.change`.

**Tests.** `tests/bucket/test_copy_destroys_live_jobs.py`, `tests/bucket/test_only_copy.py`.
