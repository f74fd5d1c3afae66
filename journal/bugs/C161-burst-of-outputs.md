# C161: a burst of outputs on narrow links stopped the cluster

**Found by** an independent tester of the core (a model).

**How it showed.** With 2,048 outputs of 40 KB on links of 20 Mbit/s, another tenant had 5 of 165 submits accepted, and its running steps started again.

**Cause.** Executors sent outputs, and the leader proposed them, as they came. Heartbeats queued behind them.

**Fix.** An `OutputWindow` at each executor and at the leader. See [the decision](../room-on-links.md).

**Tests.** `tests/gateway/test_floods_on_links.py` and `tests/leader/test_room_on_links.py`.

**Cost.** An executor does not know the disks' speed. While a commit takes over a second, it has only 1 MiB of outputs in each.
