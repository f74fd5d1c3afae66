# B115: with one disk of three hung, nothing said that one more failure would stop the cluster

- **Found by:** a tester of the operator's tools.
- **How it showed:** there was only a `node_impaired` ticket. A planned stop of another node then made jobs get 503.
- **Cause:** `bare_majority` counted every node that was `up`, whether or not it could save. With two disks in trouble it was silent too.
- **Fix:** each node's state has `saves`, from the set of troubled disks by which new jobs are refused. A bare majority of saving nodes pages, and fewer page as `no_majority`. The runbooks check for it before a restart.
- **Not changed:** such a node stays ready, since it does accept jobs. So a Kubernetes disruption budget still allows an eviction beside it.
- **Tests:** `tests/telemetry/test_no_page_for_a_hung_disk.py` and `tests/api/test_alerts.py`.
