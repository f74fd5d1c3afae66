"""The upgrade that stops the cluster, on the folders and backups that earlier releases write.

Unlike archives, whole folders cannot be stored with the tests: they name their model servers.
"""

import time

import pytest
from support.job_calls import accept, ended
from support.machines import Machines
from support.recovering import back_up, recover, restore
from support.releases import release
from support.stored_jobs import compact_logs, feed, patiently, place_of
from support.waiting import within

from keelhaul.membership.identity import DISK_FORMAT, read_identity
from keelhaul.peers.protocol import NEWEST

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

THREE = ["n1", "n2", "n3"]
RUNBOOK = "docs/runbooks/04-upgrade-to-0.8.0.md"
SESSION, STEP = {"Keelhaul-Session": "s"}, [{"instruction": "Answer."}]


def start(m, version, *nodes):
    m.start(*nodes, command=release(version))
    m.wait_ready(*THREE)


def form(m, version):
    m.file(THREE)
    start(m, version, *THREE)


def upgrade(m):
    m.stop(*THREE)
    m.start(*THREE)
    m.wait_ready(*THREE, timeout_s=30)


def begin_two_steps(m):
    """Returns the job's id and its first output, while its second step runs."""
    steps = [*STEP, {"instruction": "Take 6 s."}]
    path = f"/v1/jobs/{m.submit('n1', steps=steps)}"
    job = within(30, lambda: (found := m.call("n1", path)[1])["steps"][0].get("output") and found)
    assert job["status"] == "in_progress"
    return job["id"], job["steps"][0]["output"]


def assert_has(m, node, jobs):
    for key, job in jobs.items():
        status, found = patiently(m, node, f"/v1/jobs/{job['id']}")
        assert (status, found["output"]) == (200, job["output"])
        assert m.post(node, key, key)[1]["id"] == job["id"]
    assert {job["id"] for job in jobs.values()} <= set(feed(m, node))


def assert_refuses(m, version, node):
    m.start(node, command=release(version))
    assert m.children[node].wait(60) == 1
    assert f"format {DISK_FORMAT}" in m.log(node)


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"])
def test_ended_jobs_stay_and_unfinished_ones_go_on(tmp_path, version):
    with Machines(tmp_path) as m:
        form(m, version)
        jobs = m.completed("n1", 10)
        unfinished, first_output = begin_two_steps(m)
        m.kill(*THREE)
        upgrade(m)
        for node in THREE:
            assert_has(m, node, jobs)
        job = ended(m, unfinished)
        assert (job["status"], job["steps"][0]["output"]) == ("completed", first_output)

        before = read_identity(m.folder("n1")).current
        assert f"protocol {NEWEST}." in m.run("finalize", "--url", m.url("n1")).stdout
        assert read_identity(m.folder("n1")).current == before
        m.stop(*THREE)
        assert_refuses(m, version, "n1")


@pytest.mark.parametrize("version", ["0.6.0", "0.7.0"])
def test_archives_sessions_and_backups_of_format_4_are_taken_as_they_are(tmp_path, version):
    with Machines(tmp_path) as m:
        form(m, version)
        jobs = m.completed("n1", 10)
        deleted = jobs.pop("job-3")["id"]
        place_of(m, "n1", deleted)
        assert m.call("n1", f"/v1/jobs/{deleted}", method="DELETE")[0] == 204
        compact_logs(m, THREE)
        jobs |= m.completed("n1", 3, "late")
        is_open = m.submit("n1", open=True)
        accept(m, STEP, headers=SESSION | {"Keelhaul-Deadline": "600"})
        began = time.monotonic()
        rows, offset = place_of(m, "n1", jobs["job-0"]["id"])
        m.stop(*THREE)
        back_up(m, "n1", command=release(version))
        inode = rows.stat().st_ino

        def check(node):
            assert_has(m, node, jobs)
            assert patiently(m, node, f"/v1/jobs/{is_open}")[0] == 200
            assert patiently(m, node, f"/v1/jobs/{deleted}")[0] == 404

        upgrade(m)
        most_s = 600 - (time.monotonic() - began)
        left_s = accept(m, STEP, headers=SESSION | {"Keelhaul-Deadline": "9000"})["deadline_s"]
        assert most_s - 60 < left_s < 600
        for node in THREE:
            check(node)
        assert place_of(m, "n1", jobs["job-0"]["id"]) == (rows, offset)
        assert rows.stat().st_ino == inode

        back_up(m, "n3")
        words = "restore", "--from", m.root / "backup-n3", "--data", m.folder("n5")
        assert f"format {DISK_FORMAT}" in m.run(*words, command=release(version)).stderr
        m.kill(*THREE)
        restore(m, "n1")
        recover(m, "n1")
        check("n1")


@pytest.mark.parametrize("reached", ["two nodes", "every node", "finalize"])
def test_an_upgrade_from_0_6_0_to_0_7_0_may_have_stopped_anywhere(tmp_path, reached):
    with Machines(tmp_path) as m:
        form(m, "0.6.0")
        jobs = m.completed("n1", 4)
        for node in THREE[:2] if reached == "two nodes" else THREE:
            m.stop(node)
            start(m, "0.7.0", node)
        if reached == "finalize":
            done = m.run("finalize", "--url", m.url("n1"), command=release("0.7.0"))
            assert "protocol 5." in done.stdout
        jobs |= m.completed("n3", 4, "mixed")
        accept(m, STEP, headers=SESSION | {"Keelhaul-Deadline": "600"})
        unfinished, first_output = begin_two_steps(m)
        m.kill(*THREE)
        upgrade(m)
        for node in THREE:
            assert_has(m, node, jobs)
        job = ended(m, unfinished)
        assert (job["status"], job["steps"][0]["output"]) == ("completed", first_output)
        assert 500 < accept(m, STEP, headers=SESSION)["deadline_s"] < 600


@pytest.mark.parametrize("version", ["0.5.0", "0.7.0"])
def test_a_node_that_is_upgraded_alone_names_the_runbook_and_harms_nothing(tmp_path, version):
    with Machines(tmp_path) as m:
        form(m, version)
        jobs = m.completed("n1", 3)
        m.stop("n3")
        m.start("n3")
        assert within(30, lambda: RUNBOOK in str(m.call("n3", "/readyz")))
        jobs |= m.completed("n1", 3, "meanwhile")
        assert not m.is_ready("n3")
        upgrade(m)
        assert_has(m, "n3", jobs)
