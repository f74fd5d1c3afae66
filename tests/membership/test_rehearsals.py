"""Backups that are restored elsewhere, with the live secret, call the nodes that they lack."""

import shutil
import time

import pytest
from msgspec.structs import replace
from support.machines import machines_in
from support.reconfiguring import reconfigure, statuses, why_unready
from support.waiting import within

from keelhaul.membership.data_folder import is_a_members
from keelhaul.membership.identity import read_identity


def restore(m, names, **settings):
    """The machine of each name's copy, and their file."""
    copies = {name: f"copy-{name}" for name in names}
    for name, copy in copies.items():
        backup = m.root / f"backup-{name}"
        assert m.run("backup", "--data", m.folder(name), "--to", backup).returncode == 0
        assert m.run("restore", "--from", backup, "--data", m.folder(copy)).returncode == 0
    return copies, m.file(copies, "rehearsal", **settings)


def rehearse(m, names, **settings):
    copies, file = restore(m, names, **settings)
    for name, copy in copies.items():
        m.start(copy, name=name, file=file, vouch=True)
    m.wait_ready(*copies.values())
    return list(copies.values())


def test_an_empty_node_does_not_join_one_while_its_own_peers_are_away(tmp_path):
    with machines_in(tmp_path, 3) as m:
        rehearsals = m.completed(rehearse(m, ["n1", "n2"])[0], 1, "rehearsal")
        m.kill("n3")
        shutil.rmtree(m.folder("n3"))
        m.pause("n1", "n2")
        m.start("n3")
        assert within(20, lambda: why_unready(m, "n3"))
        has_joined = within(2, lambda: is_a_members(m.folder("n3")))
        m.resume("n1", "n2")
        m.wait_ready(*m.founders, timeout_s=20)
        assert statuses(m, "n3", m.completed("n1", 1)) == {200}
        assert statuses(m, "n3", rehearsals) == {404}
        assert not has_joined


def models_asked_for(m):
    return {request.body["model"] for request in m.servers["only"].requests if request.body}


@pytest.mark.parametrize("knows_its_epoch", [True, False])
def test_one_that_has_no_leader_runs_no_live_job(tmp_path, knows_its_epoch):
    # So many slots that a leader uses every executor.
    with machines_in(tmp_path, 3, models={"only": {"slots": 10_000}}) as m:
        leader, models = m.leader(), (replace(m.models[0], model="rehearsal"),)
        left, lost = rehearse(m, set(m.founders) - {leader}, models=models)
        if knows_its_epoch:
            assert within(20, lambda: all(read_identity(m.folder(c)).forks for c in (left, lost)))
        m.kill(lost)
        assert within(20, lambda: not m.is_ready(left))
        m.completed(leader, 40)
        assert "rehearsal" not in models_asked_for(m)


@pytest.mark.parametrize("vouch", [True, False])
def test_one_that_waits_for_its_other_copy_runs_no_live_job(tmp_path, vouch):
    """It has yet to begin an epoch, so it looks like the node that was backed up."""
    with machines_in(tmp_path, 3, models={"only": {"slots": 10_000}}) as m:
        leader, models = m.leader(), (replace(m.models[0], model="rehearsal"),)
        copies, file = restore(m, set(m.founders) - {leader}, models=models)
        name, copy = copies.popitem()
        m.start(copy, name=name, file=file, vouch=vouch)
        assert within(20, lambda: "another process already runs" in m.log(copy))
        # It is given slots within this time, if at all.
        time.sleep(2)
        m.completed(leader, 40)
        assert "rehearsal" not in models_asked_for(m)


def test_callers_that_are_adding_a_node_are_not_taken_for_one(tmp_path):
    """After a vouch, the only member that the new nodes' file lists is dead."""
    with machines_in(tmp_path, 3) as m:
        m.kill(*m.founders)
        m.start(*m.founders, vouch=True)
        m.wait_ready(*m.founders)
        m.kill("n3")
        m.start("n4", "n5", file=(file := m.file(["n3", "n4", "n5"], "new")))
        assert within(20, lambda: why_unready(m, "n4") and why_unready(m, "n5"))
        done = reconfigure(m, file, "n1")
        assert done.returncode == 0, done.stderr
