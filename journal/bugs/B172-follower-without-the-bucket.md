# B172: the status did not name a follower that could not use the bucket

**Found by** the independent tester of the long run (a model).

**How it showed.** A follower was reloaded with a mistyped `secret_key`, and no alert came in 120 s. The same mistake at the leader was named.

**Cause.** The alert came only from work that had failed. A follower first uses the bucket when it drops a segment, which is an hour later by default. By then the operator may have revoked the old key.

**Fix.** Each node that does not lead the first partition lists its claims every 15 s, or more often with a short `local_s`. A key that can list but not write still shows only when its node leads. `keelhaul check` tries writes.

**Test.** `tests/bucket/test_follower_with_a_wrong_key.py`.
