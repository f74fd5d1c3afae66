"""Upgrades that need no stop. The next release is an edited copy of this one."""

import shutil

import msgspec
import pytest
from support.machines import Machines, machines_in
from support.next_release import make_next_release
from support.reconfiguring import change_to, statuses, why_unready
from support.steady_load import steady_load
from support.waiting import within

from keelhaul.config.schema import Cluster
from keelhaul.consensus.replay import read_batch
from keelhaul.membership.identity import Identity
from keelhaul.peers.protocol import NEWEST
from keelhaul.storage.files import read_checked
from keelhaul.storage.log import read_intact

NODES = ["n1", "n2", "n3"]


@pytest.fixture
def next_release(tmp_path):
    return make_next_release(tmp_path)


def finalize(m, at):
    return m.run("finalize", "--url", m.url(at))


def identity_of(m, node):
    """Also one that this release would refuse."""
    return msgspec.msgpack.decode(read_checked(m.folder(node) / "identity"), type=Identity)


def protocol_of(m, node):
    return identity_of(m, node).current.protocol


def read_logs(m, node):
    """As this release does."""
    for log in m.folder(node).glob("worker-*/log"):
        assert list(map(read_batch, read_intact(log)))


def restart(m, *nodes, env=None):
    for node in nodes:
        assert m.stop(node) == [0]
        (m.start if node in NODES else m.start_runner)(node, env=env)
        m.wait_ready(node)


def test_a_new_cluster_is_finalized_as_far_as_its_oldest_founder_allows(tmp_path, next_release):
    with Machines(tmp_path) as m:
        m.start("n1", file=m.file(["n1", "n2"]), env=next_release)
        m.start("n2")
        m.wait_ready("n1", "n2")
        assert protocol_of(m, "n1") == protocol_of(m, "n2") == NEWEST
        restart(m, "n1")
        done = finalize(m, "n2")
        assert (done.returncode, f"protocol {NEWEST}." in done.stdout) == (0, True)
        assert identity_of(m, "n1").current.version == 0


@pytest.mark.heavy
def test_nodes_roll_forward_and_back_until_the_upgrade_is_finalized(tmp_path, next_release):
    with machines_in(tmp_path, 3, cluster=Cluster(workers=1, partitions=2)) as m:
        m.start_runner("runner")
        with steady_load(m, machines := [*NODES, "runner"]) as load:
            restart(m, *machines, env=next_release)
            load.go_on()
            restart(m, *reversed(machines))
            restart(m, "n1", "n2", env=next_release)
            assert "upgraded: " in (refused := finalize(m, "n1")).stderr and refused.returncode

            restart(m, "n3", env=next_release)
            assert f"upgraded: {m.api('runner')}." in finalize(m, "n2").stderr
            restart(m, "runner", env=next_release)
            m.stop("n3")
            assert "Start n3" in finalize(m, "n2").stderr
            assert protocol_of(m, "n1") == NEWEST
            read_logs(m, "n3")

            m.start("n3", env=next_release)
            m.wait_ready("n3")
            assert within(10, lambda: m.call("n1", "/v1/cluster/finalize", method="POST")[0] == 200)
            m.kill("n1", "n2")
            m.start("n1", "n2", env=next_release)
            m.wait_ready(*NODES)
            for _ in range(2):
                assert f"protocol {NEWEST + 1}." in finalize(m, "n3").stdout
            assert within(10, lambda: all(protocol_of(m, node) == NEWEST + 1 for node in NODES))
            load.go_on()
            m.kill("n1")
            with pytest.raises(msgspec.ValidationError):
                read_logs(m, "n1")
            m.start("n1", env=next_release)
            m.wait_ready("n1")


def test_a_finalized_cluster_refuses_the_old_release(tmp_path, next_release):
    with machines_in(tmp_path, 3) as m:
        jobs = m.completed("n1", 2)
        m.kill(*NODES)
        m.start(*NODES, env=next_release)
        assert finalize(m, "n1").returncode == 0
        assert within(10, lambda: protocol_of(m, "n3") == NEWEST + 1)
        m.kill("n3")
        m.start("n3")
        m.start_runner("runner")
        assert m.children["n3"].wait(60) == 1 and "finalized at protocol" in m.log("n3")
        shutil.rmtree(m.folder("n3"))
        m.start("n3")
        assert within(
            60, lambda: "too old" in why_unready(m, "n3") and "too old" in m.log("runner")
        )
        assert statuses(m, "runner", jobs) == statuses(m, "n3", jobs) == {503}

        change_to(m, ["n1", "n2"], "n1")
        assert within(10, lambda: identity_of(m, "n1").member_names == ("n1", "n2"))
        assert protocol_of(m, "n1") == NEWEST + 1
