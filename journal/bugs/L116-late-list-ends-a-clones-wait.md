# L116: a late list of claims ended a clone's wait

**Found by** a developer (a model), while writing `spec/claims.pml`.

**How it showed.** In that model, and then with the real uploader on a bucket in memory. A clone lists the claims just after making its own, and is paused or gets the answer 10 s late. It then erases, though the live cluster has claimed again meanwhile.

**Cause.** The wait was measured to the list's answer, and not to its request.

**Fix.** `BucketClaim.require_alone` returns only after a list that was asked for once the wait was over.

**Tests.** `test_a_list_from_within_the_wait_permits_nothing` in `tests/bucket/test_only_copy.py`, and "a list from within the wait counts" in `spec/cases.py`.
