# T7: two tests could get the same loopback addresses

Two heavy tests failed in one run. The chart's pods never answered their probes, and in
`test_histories_of_0_5.py` a restarted node could not listen on 127.125.136.2:7400.

**Cause.** Three places handed out loopback addresses, all for ports 7400 and 7500, and none saw the
others' claims. `Machines` claimed a /24 with a UDP port, the stories claimed a /16 with a TCP port,
and the stand-in for the kubelet claimed nothing. With both tests forced onto one network, and the
pods started while that node is down, both fail with the messages of that run.

An earlier failure of `test_up_exits_0_only_if_no_node_failed` was of this kind. Its node could not
listen on 127.40.101.2:7500, which lies in the block that the stories always took first.

**What is not proved.** The run printed neither the pods' addresses nor their logs, and two draws
agree only once in 32,258. We looked for a likelier cause and found none. Both draws used
`SystemRandom`, so no seed was shared. No test listens on 0.0.0.0:7400, and the pods did not when we
listed their sockets.

**Fix.** `keelhaul_chaos.loopback.claim_network` is the only source of networks, and tests reach it
through `support.addresses.own_network`. The control plane's ports, which it took from the kernel and
let go before using them, now come from `free_ports`. A failed test prints each pod's address, exit
code and log. `tests/test_own_addresses.py` makes every draw alike, and expects separate networks.
