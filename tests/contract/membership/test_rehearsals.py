"""Backups that are restored elsewhere, with the live secret, call the nodes that they lack."""

import shutil

import pytest
from msgspec.structs import replace
from support.machines import machines_in
from support.reconfiguring import change_to, reconfigure, statuses, voters, why_unready
from support.recovering import back_up, restore
from support.waiting import within


def models_asked_for(m):
    return {request.body["model"] for request in m.servers["only"].requests if request.body}


def test_one_that_is_started_without_a_recovery_runs_no_live_job_and_restarts_no_node(tmp_path):
    # So many slots that a leader uses every executor.
    with machines_in(tmp_path, 3, models={"only": {"slots": 10_000}}) as m:
        leader, models = m.leader(), (replace(m.models[0], model="rehearsal"),)
        copies = {name: f"copy-{name}" for name in set(m.founders) - {leader}}
        name, file = min(copies), m.file(copies, "rehearsal", models=models)
        back_up(m, name)
        restore(m, copies[name], name)
        m.start(copies[name], name=name, file=file)
        assert within(20, lambda: "another process already runs" in m.log(copies[name]))
        # It is given slots within this time, if at all.
        assert not within(2, lambda: not m.is_ready(*m.founders))
        m.completed(leader, 40)
        assert "rehearsal" not in models_asked_for(m)


@pytest.mark.heavy
def test_a_false_vouch_for_copied_disks_costs_the_live_cluster_nothing(tmp_path):
    """The copies replace n3 with n4, and call n3 at the address that they have saved."""
    with machines_in(tmp_path, 3) as m:
        copies = {name: f"copy-{name}" for name in ("n1", "n2", "n4")}
        m.kill(*m.founders)
        for name in "n1", "n2":
            shutil.copytree(m.folder(name), m.folder(copies[name]))
        m.start(*m.founders)
        m.wait_ready(*m.founders)
        for name in "n1", "n2":
            m.start(copies[name], name=name, file=m.file(copies, "rehearsal"), vouch=True)
        m.wait_ready("copy-n1", "copy-n2")
        rehearsals = m.completed("copy-n1", 1, "rehearsal")
        change_to(m, copies, "copy-n1", title="rehearsal")
        assert not within(3, lambda: not m.is_ready(*m.founders))
        assert voters(m, "n3") == m.founders
        assert (statuses(m, "n3", m.completed("n1", 3)), statuses(m, "n3", rehearsals)) == (
            {200},
            {404},
        )


@pytest.mark.heavy
def test_falsely_vouched_copies_run_no_job_of_the_live_cluster(tmp_path):
    with machines_in(tmp_path, 3, models={"only": {"slots": 10_000}}) as m:
        m.kill(*m.founders)
        for name in m.founders:
            shutil.copytree(m.folder(name), m.folder(f"copy-{name}"))
        m.start(*m.founders)
        m.wait_ready(*m.founders)
        # The live leader's term must be above any that the copies reach.
        for _ in range(3):
            m.stop(leader := m.leader())
            m.start(leader)
            m.wait_ready(*m.founders)
        leader, models = m.leader(), (replace(m.models[0], api_key="rehearsal"),)
        copies = {name: f"copy-{name}" for name in set(m.founders) - {leader}}
        for name, machine in copies.items():
            m.start(machine, name=name, file=m.file(copies, "rehearsal", models=models), vouch=True)
        m.wait_ready(*copies.values())
        assert not within(2, lambda: not m.is_ready(*m.founders))
        m.completed(leader, 40)
        chats = [request for request in m.servers["only"].requests if request.body]
        assert {request.headers.get("authorization") for request in chats} == {None}
        m.completed(min(copies.values()), 1, "rehearsal")
        assert any("authorization" in r.headers for r in m.servers["only"].requests if r.body)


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
