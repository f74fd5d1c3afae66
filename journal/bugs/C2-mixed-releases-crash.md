# C2: one 0.4.0 node killed a whole 0.3.0 cluster

**Found by** the first independent review of operations (a model).

**How it showed.** Starting one upgraded node ended it and every old node with status 70.

**Cause.** The greetings had changed but the protocol's name had not, and a greeting that did not decode
raised an error that counts as fatal.

**Fix.** The name is `keelhaul-peer-3`, and the first frame keeps its old shape, so that both earlier releases
read it and say that the version differs. Any greeting that does not decode only refuses its link.

**Test.** `test_releases_refuse_each_other_say_so_and_stay_up` in `tests/peers/test_peer_ports.py`. It uses
builds of both releases, a runner, and TLS.

**Cost.** The upgrade needs all nodes to stop.
