# B175: the status did not name a follower with a mistyped prefix in `archive.url`

**Found by** the independent tester of the operator's tools (a model). It is [B172](B172-follower-without-the-bucket.md) in another form.

**How it showed.** No alert came in 75 s. A wrong key, bucket name or endpoint was named within 18 s.

**Cause.** A follower's trial only listed the claims, and a wrong prefix gives an empty list, not an error.

**Fix.** Once the log says that the cluster has a `home` object, the trial also gets it, by the leader's own rule. Before that it cannot tell, and the follower creates nothing. `keelhaul check` still passes such a file, since it tries requests and does not know the cluster.

**Tests.** `test_a_look_finds_the_home_missing_only_once_there_is_one` and `tests/bucket/test_follower_with_a_wrong_key.py`.
