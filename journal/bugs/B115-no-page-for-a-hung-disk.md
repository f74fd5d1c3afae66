# B115: with one disk of three hung, nothing said that one more failure would stop the cluster

- **Found by:** a tester of the operator's tools.
- **How it showed:** there was only a `node_impaired` ticket. A planned stop of another node then made jobs get 503.
- **Cause:** `bare_majority` counted every node that was `up`, whether or not it could save. With two disks in trouble it was silent too.
- **Fix:** each node's state has `saves`, from the set of troubled disks by which new jobs are refused. A bare majority of saving nodes pages, and fewer page as `no_majority`. The runbooks check for it before a restart.
- **Readiness:** at first such a follower stayed ready, since it does accept jobs, so a Kubernetes disruption budget allowed an eviction beside it. Now a node whose own disk hangs or fails is not ready. The machine's health decides that, and not the partition's, because a runner takes a partition's word for its own readiness.
- **Not changed:** a follower whose disk is only nearly full stays ready. Disks fill together, and clients then need the Service to delete jobs ([C111](C111-readiness-on-full-disks.md)).
- **Tests:** `tests/contract/telemetry/test_no_page_for_a_hung_disk.py` and `tests/api/test_alerts.py`.
