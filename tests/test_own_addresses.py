from random import SystemRandom
from unittest.mock import Mock

from support.kubernetes import Kubelet
from support.machines import Machines

from keelhaul_chaos.loopback import claim_network


def test_clusters_get_networks_of_their_own_even_if_they_draw_alike(tmp_path, monkeypatch):
    monkeypatch.setattr(SystemRandom, "_randbelow", lambda self, limit: 0)
    net, claim = claim_network()
    with (
        claim,
        Kubelet(Mock(), tmp_path) as kubelet,
        Kubelet(Mock(), tmp_path) as other,
        Machines(tmp_path) as m,
    ):
        hosts = kubelet.address("pod"), other.address("pod"), m.host("n1")
        assert len({net, *(int(host.split(".")[1]) for host in hosts)}) == 4
