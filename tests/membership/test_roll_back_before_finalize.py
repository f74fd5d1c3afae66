"""Two ways in which a roll-back fails though the cluster was never finalized.

The promise: "You can roll back until you finalize", keeping each data folder as it is. This release
is the old one here.
"""

import shutil
import time

import msgspec
import pytest
from support.machines import Machines
from support.next_release import make_next_release
from support.open_bugs import open_bug
from support.waiting import within

from keelhaul.membership.identity import Identity
from keelhaul.peers.protocol import NEWEST
from keelhaul.storage.files import read_checked

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

NODES = ["n1", "n2", "n3"]


def switch(m, node, **how):
    m.stop(node)
    m.start(node, **how)
    m.wait_ready(*NODES)


def upgraded(m):
    m.founders = NODES
    m.start(*NODES, file=m.file(NODES))
    m.wait_ready(*NODES)
    env = make_next_release(m.root)
    for node in NODES:
        switch(m, node, env=env)
    return env


def require_ready(m, node):
    assert within(25, lambda: m.is_ready(node)), m.log(node)[-2000:]


def leader_dies(tmp_path, *, in_finalize):
    with Machines(tmp_path, relays=True) as m:
        upgraded(m)
        time.sleep(5)
        lead = m.leader()
        others = [node for node in NODES if node != lead]
        for node in others:
            m.way(lead, node).lag(0.2)
        time.sleep(1)

        def written():
            return max(p.stat().st_mtime_ns for p in m.folder(lead).glob("worker-0/log/*.segment"))

        before = written()
        if in_finalize:
            m.spawn("finalize", ["finalize", "--url", m.url(lead)])
            assert within(20, lambda: written() != before)
        # The machine loses power, with the command and what the node had yet to send.
        m.isolate(lead)
        m.kill(lead)
        m.kill(*["finalize"] * in_finalize)
        m.completed(others[0], 3)
        time.sleep(5)
        again = m.run("finalize", "--url", m.url(others[0]))
        assert f"Start {lead}. Nothing was changed." in again.stderr, again
        m.mend()
        m.start(lead)
        require_ready(m, lead)
        for node in others:
            switch(m, node)


def saved(m, node):
    return msgspec.msgpack.decode(read_checked(m.folder(node) / "identity"), type=Identity).current


def lag_fully(*ways):
    """A way's delay takes as long to build up as it is, and a `finalize` needs far less."""
    for way in ways:
        way.lag(0.3)
    time.sleep(1)


def announced(m, *, cuts_all=False):
    """Cuts the leader off once the others have its announcement, and before it knows that."""
    env = upgraded(m)
    time.sleep(5)
    lead = m.leader()
    others = [node for node in NODES if node != lead]
    lag_fully(*[m.way(node, lead) for node in others])
    assert m.call(lead, "/v1/cluster/finalize", method="POST")[0] == 200
    for node in others:
        m.way(node, lead).hold()
    m.cut(*[others] * cuts_all)
    time.sleep(0.5)
    m.isolate(lead)
    return lead, others, env


def test_a_node_rolls_back_after_a_finalize_that_failed(tmp_path):
    leader_dies(tmp_path, in_finalize=True)


def test_the_next_leader_ends_a_finalize_that_the_last_had_announced(tmp_path):
    with Machines(tmp_path, relays=True) as m:
        lead, others, _ = announced(m)
        m.kill(lead)
        assert within(30, lambda: saved(m, others[0]).protocol == NEWEST + 1)
        assert "Done" in m.run("finalize", "--url", m.url(others[0])).stdout


def test_an_announcement_from_before_a_roll_back_finalizes_no_later_upgrade(tmp_path):
    with Machines(tmp_path, relays=True) as m:
        lead, others, env = announced(m, cuts_all=True)
        m.kill(*NODES)
        m.mend()
        m.start(*NODES)
        m.wait_ready(*NODES)
        assert within(10, lambda: saved(m, lead).version == 1)
        m.kill(*NODES)
        m.start(*NODES, env=env)
        m.completed(lead, 1)
        time.sleep(3)
        assert saved(m, lead).protocol == NEWEST
        assert "Done" in m.run("finalize", "--url", m.url(others[0])).stdout


@open_bug("C146", "too old for peer protocol", always=False)
def test_the_leader_rolls_back_after_all_nodes_died_in_a_finalize(tmp_path):
    with Machines(tmp_path, relays=True) as m:
        upgraded(m)
        time.sleep(5)
        lead = m.leader()
        lag_fully(*[m.way(lead, node) for node in NODES if node != lead])
        m.call(lead, "/v1/cluster/finalize", method="POST")
        assert within(10, lambda: saved(m, lead).version)
        # Otherwise the others may elect a leader and finalize, which rightly bars a roll-back.
        m.cut(set(NODES) - {lead})
        m.isolate(lead)
        time.sleep(0.5)
        m.kill(*NODES)
        if any(saved(m, node).protocol == NEWEST + 1 for node in NODES):
            pytest.skip("The cut came too late, so the cluster was finalized.")
        m.mend()
        m.start(*NODES)
        require_ready(m, lead)


def test_a_recovery_does_not_finalize(tmp_path):
    with Machines(tmp_path) as m:
        env = upgraded(m)
        m.completed("n1", 3)
        m.kill(*NODES)
        shutil.rmtree(m.folder("n2")), shutil.rmtree(m.folder("n3"))
        assert m.run("recover", "--data", m.folder("n1"), env=env).returncode == 0
        m.start("n1", file=m.file(["n1"]), env=env)
        m.wait_ready("n1")
        m.stop("n1")
        m.start("n1")
        require_ready(m, "n1")


def test_control_the_leader_dies_before_finalize(tmp_path):
    leader_dies(tmp_path, in_finalize=False)
