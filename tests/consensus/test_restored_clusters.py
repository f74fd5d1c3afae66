"""Real nodes after a restore or a vouch: nothing that they acknowledge is lost or overwritten."""

import fcntl
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.disk_faults import flip_bit
from support.machines import Machines, machines_in
from support.reconfiguring import change_to, reconfigure, statuses, why_unready
from support.releases import release
from support.waiting import within

from keelhaul.config.schema import Cluster
from keelhaul.local.processes import KEELHAUL

# A node archives an ended job within the first time, and keeps it in memory for the second.
ARCHIVED_S, IN_MEMORY_S = 6, 12
TWO_PARTITIONS = Cluster(workers=1, partitions=2)
ALL = "n1", "n2", "n3"


def back_up(m, *machines, command=KEELHAUL):
    for machine in machines:
        words = "backup", "--data", m.folder(machine), "--to", m.root / f"backup-{machine}"
        done = m.run(*words, command=command)
        assert done.returncode == 0, done.stderr


def restore(m, machine, source=None):
    shutil.rmtree(m.folder(machine), ignore_errors=True)
    backup = m.root / f"backup-{source or machine}"
    done = m.run("restore", "--from", backup, "--data", m.folder(machine))
    assert done.returncode == 0, done.stderr


def restore_a_majority(m):
    m.kill(*m.children)
    majority = m.founders[: len(m.founders) // 2 + 1]
    for machine in majority:
        restore(m, machine)
    m.start(*majority, vouch=True, file=m.root / "keelhaul.toml")
    m.wait_ready(*majority)


def stays_apart(m, machine):
    return within(20, lambda: "history" in why_unready(m, machine))


def damage_log_at(m, machine, job_id):
    segment = min((m.folder(machine) / "worker-0" / "log").glob("*.segment"))
    flip_bit(segment, segment.read_bytes().index(job_id.encode()))


def lose_log(m, machine):
    for manifest in m.folder(machine).glob("worker-*/log/manifest"):
        manifest.write_bytes(b"spoilt")


def take_overs(m):
    return sum(m.log(machine).count("took over") for machine in m.founders)


def open_jobs(m, machine, count):
    return {n: {"id": m.submit(machine, open=True)} for n in range(count)}


@pytest.mark.parametrize("nodes", [1, pytest.param(3, marks=pytest.mark.heavy)])
@pytest.mark.parametrize("made_by", [None, pytest.param("0.4.0", marks=pytest.mark.heavy)])
def test_jobs_are_kept_after_a_backup_whose_archive_is_ahead_of_its_log(tmp_path, nodes, made_by):
    command = release(made_by) if made_by else KEELHAUL
    with Machines(tmp_path) as m, ThreadPoolExecutor() as threads:
        m.founders = ALL[:nodes]
        m.start(*m.founders, file=m.file(m.founders), command=command)
        m.wait_ready(*m.founders)
        jobs, majority = m.completed("n1", 10, "before"), m.founders[: nodes // 2 + 1]
        # Each backup waits between its log and its archive, on the lock that guards erasing.
        locks = [os.open(m.folder(n) / "worker-0/archive/rows", os.O_RDONLY) for n in majority]
        for lock in locks:
            fcntl.flock(lock, fcntl.LOCK_EX)
        backups = [threads.submit(back_up, m, n, command=command) for n in majority]
        try:
            assert within(30, lambda: len([*m.root.rglob("backup-*/*/log/manifest")]) == len(locks))
            jobs |= m.completed("n1", 50, "during")
            time.sleep(ARCHIVED_S)
        finally:
            for lock in locks:
                os.close(lock)
        for backup in backups:
            backup.result()
        restore_a_majority(m)
        jobs |= m.completed("n1", 20, "after")
        time.sleep(IN_MEMORY_S)
        assert statuses(m, "n1", jobs) == {200}


def test_what_is_acknowledged_after_a_vouch_for_a_damaged_log_is_kept(tmp_path):
    with machines_in(tmp_path, 1) as m:
        ended, unfinished = (m.submit("n1", open=True) for _ in range(2))
        old = list(m.completed("n1", 200, "before").values())
        cancelled = m.call("n1", f"/v1/jobs/{ended}/cancel", {})[1]
        time.sleep(ARCHIVED_S)
        m.stop("n1")
        damage_log_at(m, "n1", old[30]["id"])
        m.start("n1", vouch=True)
        m.wait_ready("n1")
        # The log has both jobs as unfinished, but the archive has the first as ended.
        assert m.call("n1", f"/v1/jobs/{ended}")[1] == cancelled
        assert m.call("n1", f"/v1/jobs/{unfinished}")[1]["status"] == "in_progress"
        listed = m.call("n1", "/v1/ended?limit=1000")[1]["jobs"]
        assert sorted(job["id"] for job in listed) == sorted([ended, *(job["id"] for job in old)])

        new = m.completed("n1", 20, "after")
        assert m.call("n1", f"/v1/jobs/{old[0]['id']}", method="DELETE")[0] == 204
        time.sleep(IN_MEMORY_S)
        assert statuses(m, "n1", new) == {200}
        assert statuses(m, "n1", {"deleted": old[0]}) == {404}


@pytest.mark.parametrize("fail_overs", [0, pytest.param(3, marks=pytest.mark.heavy)])
def test_a_disk_from_before_a_restore_stays_apart_until_it_is_emptied(tmp_path, fail_overs):
    with machines_in(tmp_path, 3) as m:
        back_up(m, "n1", "n2")
        # With these, the history that is given up has the later terms.
        for _ in range(fail_overs):
            m.kill(leader := m.leader())
            m.start(leader)
            m.wait_ready(*ALL)
        m.completed("n1", 30, "given-up")
        restore_a_majority(m)
        jobs = m.completed("n1", 60, "after") | open_jobs(m, "n1", 10)
        time.sleep(IN_MEMORY_S)
        m.start("n3")
        assert stays_apart(m, "n3")
        assert statuses(m, "n3", jobs) == {503}
        assert statuses(m, "n1", jobs) == statuses(m, "n2", jobs) == {200}
        assert within(20, lambda: any("n3" in warning for warning in m.warnings("n1")))
        m.kill("n3")
        shutil.rmtree(m.folder("n3"))
        m.start("n3")
        m.wait_ready("n3")
        assert statuses(m, "n3", jobs) == {200}


@pytest.mark.heavy
def test_a_wrong_vouch_beside_a_live_majority_costs_that_majority_nothing(tmp_path):
    with machines_in(tmp_path, 3, cluster=TWO_PARTITIONS) as m:
        back_up(m, "n2")
        m.kill("n3")
        live = m.completed("n1", 20, "live")
        # The operator takes n1 and n2 for lost, restores n2 elsewhere, and vouches for it and n3.
        restore(m, "twin", "n2")
        m.pause("n1", "n2")
        wrong = m.file({"n1": "nowhere", "n2": "twin", "n3": "n3"}, "wrong")
        m.start("twin", name="n2", file=wrong, vouch=True)
        m.start("n3", file=wrong, vouch=True)
        m.wait_ready("n3", "twin")
        m.completed("n3", 40, "wrong")
        m.resume("n1", "n2")
        # The wrong side meets the real one: first while it runs, and then after a restart.
        m.file({"n1": "n1", "n2": "twin", "n3": "n3"}, "wrong")
        m.reload("n3", "twin")
        time.sleep(IN_MEMORY_S)
        m.wait_ready("n1", "n2")
        assert statuses(m, "n1", live) == statuses(m, "n2", live) == {200}
        m.kill("n3", "twin")
        m.start("n3", file=m.root / "keelhaul.toml")
        assert stays_apart(m, "n3")
        live |= m.completed("n2", 5, "later")
        assert statuses(m, "n1", live) == statuses(m, "n2", live) == {200}


def test_after_a_vouch_that_lost_nothing_an_absent_node_and_a_damaged_log_return_unaided(tmp_path):
    with machines_in(tmp_path, 3, cluster=TWO_PARTITIONS) as m:
        jobs = m.completed("n1", 20)
        m.kill(*ALL)
        m.start("n2", "n3", vouch=True)
        m.wait_ready("n2", "n3")
        jobs |= m.completed("n2", 20, "after")
        time.sleep(IN_MEMORY_S)
        m.start("n1")
        m.wait_ready(*ALL)
        assert statuses(m, "n1", jobs) == {200}
        m.kill("n2")
        lose_log(m, "n2")
        m.start("n2")
        m.wait_ready("n2")
        assert statuses(m, "n2", jobs) == {200}


@pytest.mark.heavy
@pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])
def test_backups_of_earlier_releases_restore_and_a_node_returns_on_one(tmp_path, version):
    old = release(version)
    with Machines(tmp_path) as m:
        m.founders = ALL
        m.start(*ALL, file=m.file(ALL), command=old)
        m.wait_ready(*ALL)
        jobs = m.completed("n1", 20)
        time.sleep(ARCHIVED_S)
        back_up(m, *reversed(ALL), command=old)
        m.completed("n1", 20, "given-up")
        time.sleep(ARCHIVED_S)
        restore_a_majority(m)
        jobs |= m.completed("n1", 30, "after")
        time.sleep(IN_MEMORY_S)
        m.start("n3")
        assert stays_apart(m, "n3")
        m.kill("n3")
        restore(m, "n3")
        m.start("n3")
        m.wait_ready(*ALL)
        assert statuses(m, "n1", jobs) == statuses(m, "n3", jobs) == {200}


def test_a_change_of_nodes_that_a_restore_gave_up_removes_nobody(tmp_path):
    with machines_in(tmp_path, 3) as m:
        back_up(m, "n1", "n2")
        rest = change_to(m, ["n2", "n3"], "n3")
        restore_a_majority(m)
        jobs = m.completed("n1", 5, "after")
        m.start("n3", file=rest)
        assert not within(8, lambda: not m.alive("n1") or m.is_ready("n3"))
        assert statuses(m, "n1", jobs) == {200}


def test_a_vouched_founder_with_no_log_does_not_outvote_the_surviving_disk(tmp_path):
    with machines_in(tmp_path, 1, cluster=TWO_PARTITIONS) as m:
        grown = change_to(m, ALL, "n1")
        m.wait_ready(*ALL)
        jobs = open_jobs(m, "n3", 10)
        # A read shows that the node holds the job, and the stop that it has saved it.
        assert statuses(m, "n3", jobs) == {200}
        m.stop("n3")
        m.kill("n1", "n2")
        lose_log(m, "n1")
        shutil.rmtree(m.folder("n2"))
        m.start("n1", file=grown, vouch=True)
        assert not within(5, lambda: m.is_ready("n1"))
        m.start("n3", vouch=True)
        m.wait_ready("n1", "n3")
        assert statuses(m, "n1", jobs) == statuses(m, "n3", jobs) == {200}


def test_a_node_that_was_left_alone_can_be_vouched_for(tmp_path):
    with machines_in(tmp_path, 3) as m:
        alone = change_to(m, ["n1"], "n1")
        jobs = m.completed("n1", 1)
        time.sleep(ARCHIVED_S)
        m.kill(*ALL)
        lose_log(m, "n1")
        m.start("n1", file=alone, vouch=True)
        m.wait_ready("n1")
        assert statuses(m, "n1", jobs) == {200}


def vouched_without_the_ended_jobs(m):
    """n3 is down with the only archive. Returns a job that is kept and one that was deleted."""
    kept, deleted = m.completed("n1", 2).values()
    assert m.call("n1", f"/v1/jobs/{deleted['id']}", method="DELETE")[0] == 204
    time.sleep(IN_MEMORY_S)
    # So much that each log is compacted, and no longer has the ended jobs.
    segments = [set(m.folder(n).glob("worker-0/log/*.segment")) for n in ALL]
    while any(all(path.exists() for path in paths) for paths in segments):
        m.call("n1", f"/v1/jobs/{m.submit('n1', os.urandom(300_000).hex())}?wait=30")
    m.kill(*ALL)
    for machine in "n1", "n2":
        shutil.rmtree(m.folder(machine) / "worker-0" / "archive")
    m.start("n1", "n2", vouch=True)
    m.wait_ready("n1", "n2")
    return {"kept": kept}, {"deleted": deleted}


@pytest.mark.heavy
def test_a_keyless_job_is_accepted_as_soon_as_the_vouched_nodes_are_ready(tmp_path):
    with machines_in(tmp_path, 3) as m:
        vouched_without_the_ended_jobs(m)
        status, reply = m.post("n1")
        assert status == 202, reply


@pytest.mark.heavy
def test_missing_jobs_get_503_until_the_node_that_has_them_returns(tmp_path):
    with machines_in(tmp_path, 3) as m:
        kept, deleted = vouched_without_the_ended_jobs(m)
        status, accepted = m.post("n1")
        assert status == 202
        assert m.call("n2", f"/v1/jobs/{accepted['id']}?wait=10")[1]["status"] == "completed"
        assert not within(25, lambda: statuses(m, "n1", kept | deleted) != {503})
        assert m.post("n1", "job-0", key="job-0")[0] == m.call("n1", "/v1/jobs")[0] == 503
        assert any("--abandon-missing-jobs" in warning for warning in m.warnings("n1"))
        m.start("n3")
        for machine in "n1", "n2":
            assert within(30, lambda n=machine: "ended jobs" not in str(m.call(n, "/v1/cluster")))
        m.kill("n3")
        for machine in "n1", "n2":
            assert within(10, lambda n=machine: statuses(m, n, kept) == {200})
            assert statuses(m, machine, deleted) == {404}


@pytest.mark.heavy
def test_only_what_may_be_among_the_missing_jobs_is_refused(tmp_path):
    with machines_in(tmp_path, 3) as m:
        kept, _ = vouched_without_the_ended_jobs(m)
        missing, newer = (f"/v1/jobs/{job['id']}" for job in (kept["kept"], m.post("n1")[1]))
        assert m.call("n1", f"{newer}?wait=10")[1]["status"] == "completed"
        time.sleep(IN_MEMORY_S)
        assert m.call("n2", newer)[1]["correct"] is None
        assert m.call("n1", f"{newer}/feedback", {"correct": True})[0] == 204
        assert m.call("n2", newer, method="DELETE")[0] == 204
        assert m.call("n2", newer)[0] == 404

        began = time.monotonic()
        replies = [
            m.call("n1", missing, method="DELETE"),
            m.call("n1", f"{missing}/feedback", {"correct": True}),
            m.post("n2", "job-0", key="job-0"),
            *(m.call("n1", path) for path in (missing, "/v1/jobs", "/v1/ended", "/v1/report")),
        ]
        assert time.monotonic() - began < 10
        for status, reply in replies:
            assert (status, "--abandon-missing-jobs" in reply["detail"]) == (503, True), reply


def test_the_operator_can_abandon_missing_jobs(tmp_path):
    with machines_in(tmp_path, 3) as m:
        kept, _ = vouched_without_the_ended_jobs(m)
        assert statuses(m, "n1", kept) == {503}
        m.stop("n2")
        words = ["node", "--config", m.root / "keelhaul.toml", "--name", "n2"]
        m.spawn("n2", [*words, "--data", m.folder("n2"), "--abandon-missing-jobs"])
        assert within(30, lambda: statuses(m, "n1", kept) == statuses(m, "n2", kept) == {404})
        assert statuses(m, "n1", m.completed("n1", 3, "later")) == {200}


@pytest.mark.heavy
def test_a_change_that_a_crash_interrupts_ends_in_a_cluster_that_was_once_vouched_for(tmp_path):
    with machines_in(tmp_path, 2, cluster=Cluster(workers=2, partitions=2)) as m:
        m.kill("n2")
        m.start("n2", vouch=True)
        m.wait_ready("n1", "n2")
        m.completed("n1", 5)
        m.start("n3", file=(file := m.file(ALL, "new")))
        assert within(30, lambda: "to add it" in why_unready(m, "n3"))
        # Each partition returns to its home: the first to n1, and the second to n2.
        assert within(30, lambda: [m.loads("n1")[n].get("shards_led") for n in ALL[:2]] == [1, 1])
        lines = [json.loads(line) for line in m.log("n2").splitlines() if line.startswith("{")]
        worker = [line["pid"] for line in lines if line["node"] == "n2/1"][-1]
        # So the second partition's leader has not heard of the stage when n1 dies.
        os.kill(worker, signal.SIGSTOP)
        m.spawn("operator", ["reconfigure", "--config", file, "--url", m.url("n1")])
        assert within(20, lambda: '"stage":"learning"' in m.log("n1"))
        m.kill("n1", "operator")
        os.kill(worker, signal.SIGCONT)
        m.start("n1")
        m.wait_ready("n1", "n2")
        change_to(m, ALL, "n1")


@pytest.mark.heavy
@pytest.mark.parametrize("hears_only_the_stray_s", [0, 4])
def test_no_partition_of_an_empty_node_copies_an_earlier_restore(tmp_path, hears_only_the_stray_s):
    """Each partition draws its own epochs, so in some the earlier restore has the higher one."""
    with machines_in(tmp_path, 5, cluster=Cluster(workers=1, partitions=8)) as m:
        back_up(m, *ALL)
        restore_a_majority(m)
        for machine in "n4", "n5":
            shutil.rmtree(m.folder(machine))
        m.start("n5")
        m.wait_ready("n5")
        m.completed("n5", 20, "given-up")
        restore_a_majority(m)
        jobs = m.completed("n1", 20)
        m.start("n5")
        assert stays_apart(m, "n5")
        m.start("n4")
        if hears_only_the_stray_s:
            # From when it has joined, which is before its partitions open.
            assert within(30, lambda: (m.folder("n4") / "worker-0").exists())
            m.pause(*ALL)
            time.sleep(hears_only_the_stray_s)
            m.resume(*ALL)
        m.wait_ready("n4")
        assert statuses(m, "n4", jobs) == {200}


@pytest.mark.heavy
def test_a_machine_does_not_pass_for_the_node_that_got_its_id_after_a_restore(tmp_path):
    with machines_in(tmp_path, 3) as m:
        back_up(m, *ALL)
        change_to(m, [*ALL, "given-up"], "n1", title="given-up")
        restore_a_majority(m)
        restore(m, "n3")
        m.start("n3")
        m.wait_ready(*ALL)
        change_to(m, [*ALL, "heir"], "n1")
        jobs = m.completed("n1", 3)
        m.kill("heir")
        # With no data of its own, only its name shows that the id is another's.
        shutil.rmtree(m.folder("given-up") / "worker-0")
        moved = m.file({**{n: n for n in ALL}, "given-up": "heir"}, "moved")
        m.start("heir", name="given-up", file=moved, data=m.folder("given-up"))
        assert within(20, lambda: m.is_ready("heir") or "history" in why_unready(m, "heir"))
        assert not within(3, lambda: m.is_ready("heir"))
        m.kill("heir")
        m.start("heir", name="heir", file=m.root / "new.toml")
        m.wait_ready("heir", timeout_s=20)
        assert statuses(m, "heir", jobs) == {200}


@pytest.mark.heavy
@pytest.mark.parametrize(
    ("rehearsed", "fault"),
    [("n1 n2", "none"), ("n1 n2 n4", "n3 restarts"), ("n1 n2", "a follower is down")],
)
def test_a_rehearsed_restore_costs_an_idle_cluster_nothing(tmp_path, rehearsed, fault):
    """The copies call n3 at the address that they have saved, and it has committed nothing new."""
    with machines_in(tmp_path, 3) as m:
        back_up(m, "n1", "n2")
        copies = {name: f"copy-{name}" for name in rehearsed.split()}
        if fault == "a follower is down":
            # So that no process is connected to n3 under its name.
            m.kill(down := "n2" if m.leader() == "n1" else "n1")
        elections = take_overs(m)
        for name in "n1", "n2":
            restore(m, copies[name], name)
            m.start(copies[name], name=name, file=m.file(copies, "rehearsal"), vouch=True)
        m.wait_ready("copy-n1", "copy-n2")
        rehearsals = m.completed("copy-n1", 1, "rehearsal")
        change_to(m, copies, "copy-n1", title="rehearsal")
        if fault == "n3 restarts":
            # So that it hears the copies before its own peers.
            m.kill("n3")
            m.pause("n1", "n2")
            m.start("n3")
            assert within(20, lambda: "recovering" in why_unready(m, "n3"))
            m.resume("n1", "n2")
        assert not within(2, lambda: not m.alive("n3"))
        assert fault == "n3 restarts" or take_overs(m) == elections
        m.kill(*copies.values())
        jobs = m.completed("n3", 3)
        if fault == "a follower is down":
            m.start(down)
        m.wait_ready(*ALL, timeout_s=15)
        assert statuses(m, "n3", jobs) == {200}
        assert statuses(m, "n3", rehearsals) == {404}


@pytest.mark.heavy
def test_a_node_that_has_long_been_alone_does_not_follow_a_rehearsal(tmp_path):
    with machines_in(tmp_path, 3) as m:
        back_up(m, "n1", "n2")
        m.kill("n1", "n2")
        copies = {name: f"copy-{name}" for name in ("n1", "n2", "n4")}
        for name in "n1", "n2":
            restore(m, copies[name], name)
            m.start(copies[name], name=name, file=m.file(copies, "rehearsal"), vouch=True)
        m.wait_ready("copy-n1", "copy-n2")
        # After this long, it allows that its peers may have been replaced.
        time.sleep(5)
        change_to(m, copies, "copy-n1", title="rehearsal")
        assert not within(3, lambda: not m.alive("n3"))
        m.kill(*copies.values())
        m.start("n1", "n2", file=m.root / "keelhaul.toml")
        m.wait_ready(*ALL, timeout_s=15)
        assert statuses(m, "n3", m.completed("n1", 3)) == {200}


@pytest.mark.heavy
def test_a_rehearsed_restore_restarts_no_node_of_a_bare_majority(tmp_path):
    with machines_in(tmp_path, 3) as m:
        m.stop("n1")
        back_up(m, "n1", "n2")
        jobs, copies = m.completed("n2", 3), {"n1": "copy-n1", "n2": "copy-n2"}
        for name, copy in copies.items():
            restore(m, copy, name)
        for name, copy in copies.items():
            m.start(copy, name=name, file=m.file(copies, "rehearsal"), vouch=True)
        m.wait_ready(*copies.values())
        assert not within(3, lambda: not m.is_ready("n2", "n3"))
        assert statuses(m, "n2", jobs) == {200}


@pytest.mark.heavy
def test_a_node_that_missed_a_vouch_and_the_replacement_of_its_peers_returns_unaided(tmp_path):
    with machines_in(tmp_path, 3, cluster=TWO_PARTITIONS) as m:
        jobs = m.completed("n1", 6)
        m.kill("n1", "n3")
        m.start("n1", vouch=True)
        m.wait_ready("n1", "n2")
        m.start("n4", "n5", file=(file := m.file(["n3", "n4", "n5"], "new")))
        assert reconfigure(m, file, "n1", "n2").returncode == 0
        m.kill("n1", "n2")
        m.start("n3")
        m.wait_ready("n3", timeout_s=25)
        assert statuses(m, "n3", jobs) == {200}


def alone_since_a_restore(m):
    m.founders = ALL[:1]
    m.start("n1", file=m.file(["n1"]))
    m.wait_ready("n1")
    back_up(m, "n1")
    restore_a_majority(m)
    shutil.rmtree(m.root / "backup-n1")
    return m.completed("n1", 10)


@pytest.mark.heavy
def test_no_partition_of_a_once_restored_disk_leads_alone_after_a_growth_that_it_lacks(tmp_path):
    with Machines(tmp_path, cluster=TWO_PARTITIONS) as m:
        alone_since_a_restore(m)
        m.pause("n1")
        shutil.copytree(m.folder("n1"), m.root / "snapshot")
        m.resume("n1")
        grown = change_to(m, ALL, "n1")
        jobs = m.completed("n2", 20, "later")
        m.kill(*ALL)
        shutil.rmtree(m.folder("n1"))
        shutil.copytree(m.root / "snapshot", m.folder("n1"))
        seen = len(m.log("n1"))
        m.start("n1", file=grown)
        assert within(20, lambda: "who votes. If" in m.log("n1")[seen:])
        # Only the first partition's membership is asked for, so that is all that n2 tells.
        m.start("n2", file=grown)
        assert within(20, lambda: "membership changed" in m.log("n1")[seen:])
        m.kill("n2")
        assert not within(4, lambda: "took over" in m.log("n1")[seen:])
        assert statuses(m, "n1", jobs) == {503}
        m.start("n2", "n3", file=grown)
        m.wait_ready(*ALL)
        assert statuses(m, "n1", jobs) == statuses(m, "n2", jobs) == {200}


@pytest.mark.heavy
def test_a_second_restore_takes_backups_from_before_and_after_a_growth(tmp_path):
    with Machines(tmp_path, cluster=TWO_PARTITIONS) as m:
        jobs = alone_since_a_restore(m)
        back_up(m, "n1")
        grown = change_to(m, ALL, "n1")
        m.completed("n2", 10, "later")
        back_up(m, "n2")
        m.kill(*ALL)
        restore(m, "n1")
        restore(m, "n2")
        m.start("n1", file=grown, vouch=True)
        # Its second worker listens later than its first.
        m.start("n2", file=m.file(ALL, "larger", cluster=Cluster(workers=2)), vouch=True)
        m.wait_ready("n1", "n2", timeout_s=30)
        assert statuses(m, "n1", jobs) == statuses(m, "n2", jobs) == {200}
