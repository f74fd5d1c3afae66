# C122: running jobs could not be cancelled by tag while the bucket was down

**Found by** the independent tester of the bucket (a model).

**How it showed.** With four partitions the call got 503 for 30 s.

**Cause.** The fallback bound was the tenant's newest job, which may be in the bucket too.

**Fix.** It is the partition's newest job, which the ledger knows. That comes with protocol 5, so the old fallback holds until `finalize`.

**Tests.** `tests/bucket/test_cancel_in_outage.py`.
