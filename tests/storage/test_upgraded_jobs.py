"""Jobs that earlier releases stored are listed, counted and repaired like any others."""

import os
import random
import shutil

import pytest
from support.disk_faults import WornDisk, flip_bit
from support.machines import Machines, job
from support.releases import release
from support.stored_jobs import compact_logs, only_archived, patiently, place_of, statuses
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = pytest.mark.heavy
THREE = ["n1", "n2", "n3"]


def run_as(machines, nodes, version=None):
    """Kills the nodes, and starts them with that release or with this one."""
    machines.kill(*[node for node in nodes if machines.alive(node)])
    machines.start(*nodes, **{"command": release(version)} if version else {})
    machines.wait_ready(*nodes)


def seen_at(machines, node):
    listed = patiently(machines, node, "/v1/jobs?workflow=review&limit=100")[1]["jobs"]
    rows = patiently(machines, node, "/v1/report?by=workflow")[1]["rows"]
    return len(listed), [(row["name"], row["ended"], row["on_time"]) for row in rows]


@pytest.mark.parametrize("by_way_of", [None, "0.4.0"])
def test_every_node_lists_and_counts_the_jobs_of_format_1(tmp_path, by_way_of):
    with Machines(tmp_path) as machines:
        machines.file(THREE)
        run_as(machines, THREE, "0.3.0")
        machines.submit("n1", "Take 600 s.", workflow="review")
        only_archived(machines, THREE, 10, "early", workflow="review")
        late = machines.completed("n3", 10, "late", workflow="review")
        # It has yet to archive these, and the others get to.
        machines.kill("n3")
        for node in "n1", "n2":
            place_of(machines, node, late["late-9"]["id"])
        if by_way_of:
            run_as(machines, THREE, by_way_of)
            place_of(machines, "n3", late["late-9"]["id"])
        run_as(machines, THREE)
        expected = [(21, [("review", 20, 20)])] * 3
        assert [seen_at(machines, node) for node in THREE] == expected
        only_archived(machines, THREE, 1, "new", priority="background")
        assert [seen_at(machines, node) for node in THREE] == expected


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])
@pytest.mark.parametrize("damaged_node", ["n1", "n3"])
def test_a_damaged_job_of_an_earlier_release_is_copied_from_a_peer(tmp_path, damaged_node, version):
    with Machines(tmp_path) as machines:
        machines.file(THREE)
        run_as(machines, THREE, version)
        # So the third node packs this job as today's release does. Each packs a large one itself.
        machines.kill("n3")
        job_id = machines.submit("n1", os.urandom(50_000).hex())
        ended = machines.call("n1", f"/v1/jobs/{job_id}?wait=9")[1]
        for node in "n1", "n2":
            place_of(machines, node, job_id)
        run_as(machines, THREE)
        only_archived(machines, THREE, 1, "new")
        flip_bit(*place_of(machines, damaged_node, job_id))
        status, reply = machines.call(damaged_node, f"/v1/jobs/{job_id}")
        assert (status, reply["output"]) == (200, ended["output"])
        assert "repaired a job" in machines.log(damaged_node)


@pytest.mark.parametrize(("nodes", "fault"), [(["n1"], "EIO"), (THREE, "checksum")])
def test_jobs_that_the_upgrade_could_not_read_are_listed_once_they_can_be(tmp_path, nodes, fault):
    disk = WornDisk(tmp_path)
    with Machines(tmp_path) as machines:
        machines.file(nodes)
        run_as(machines, nodes, "0.3.0")
        jobs = only_archived(machines, nodes, 5, workflow="review")
        machines.kill(*nodes)
        rows, at = place_of(machines, "n1", jobs["job-2"]["id"])
        disk.fail_reads(rows) if fault == "EIO" else flip_bit(rows, at)
        machines.start(*nodes, env=disk.env)
        machines.wait_ready(*nodes)
        if fault == "EIO":
            disk.recover()
        only_archived(machines, nodes, 1, "new", priority="background")
        assert seen_at(machines, "n1") == (5, [("review", 5, 5)])


def test_one_worker_upgrades_four_partitions(tmp_path):
    """It replays their logs on threads."""
    words = [f"word{n}" for n in range(3000)]
    with Machines(tmp_path, cluster=Cluster(workers=4)) as machines:
        machines.file(["n1"])
        run_as(machines, ["n1"], "0.3.0")
        texts = [" ".join(random.choices(words, k=300)) for _ in range(300)]
        for job_id in [machines.submit("n1", text, steps=4) for text in texts]:
            assert machines.call("n1", f"/v1/jobs/{job_id}?wait=9")[1]["status"] == "completed"
        machines.stop("n1")
        shutil.move(machines.folder("n1"), tmp_path / "stopped")
        machines.file(["n1"], cluster=Cluster(workers=1))
        for _ in range(12):
            shutil.copytree(tmp_path / "stopped", machines.folder("n1"))
            run_as(machines, ["n1"])
            (row,) = patiently(machines, "n1", "/v1/report")[1]["rows"]
            assert row["ended"] == 300
            machines.kill("n1")
            shutil.rmtree(machines.folder("n1"))


def test_jobs_of_format_2_that_pass_todays_limits_still_open(tmp_path):
    text = "word " * 400_000
    skipped = {"skip_if": {"step": "text", "contains": "", "use": "text"}}
    body = job() | {"steps": [{"name": "text", "output": text}, *[skipped] * 24]}
    with Machines(tmp_path) as machines:
        machines.file(["n1"])
        run_as(machines, ["n1"], "0.4.0")
        ids = [machines.call("n1", "/v1/jobs", body | {"open": o})[1]["id"] for o in (False, True)]
        for job_id in ids:
            machines.call("n1", f"/v1/jobs/{job_id}?wait=30", timeout_s=45)
        run_as(machines, ["n1"])
        append = {"after": 25, "steps": [], "close": True}
        assert patiently(machines, "n1", f"/v1/jobs/{ids[1]}/steps", append)[0] == 200
        for job_id in ids:
            ended = patiently(machines, "n1", f"/v1/jobs/{job_id}")[1]
            assert ended["status"] == "completed"
            assert [step["output"] == text for step in ended["steps"]] == [True] * 25


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0", "0.5.0"])
def test_a_backup_from_before_an_upgrade_is_a_way_back_whichever_release_made_it(tmp_path, version):
    with Machines(tmp_path) as machines:
        machines.file(["n1"])
        run_as(machines, ["n1"], version)
        jobs = only_archived(machines, ["n1"], 3)
        data, backup = machines.folder("n1"), tmp_path / "backup"
        assert machines.run("backup", "--data", data, "--to", backup).returncode == 0
        run_as(machines, ["n1"])
        machines.kill("n1")
        machines.start("n1", command=release(version))
        assert machines.children["n1"].wait(30) == 1 and "disk format 5" in machines.log("n1")
        for how in {}, {"command": release(version)}:
            machines.kill("n1")
            shutil.rmtree(data)
            assert machines.run("restore", "--from", backup, "--data", data, **how).returncode == 0
            machines.start("n1", vouch=True, command=release(version))
            machines.wait_ready("n1")
            assert statuses(machines, "n1", jobs) == {200}


@pytest.mark.parametrize("are_archived", [False, True])
def test_labels_that_0_4_0_gave_to_jobs_of_format_1_are_counted(tmp_path, are_archived):
    with Machines(tmp_path) as machines:
        machines.file(["n1"])
        run_as(machines, ["n1"], "0.3.0")
        jobs = only_archived(machines, ["n1"], 5)
        compact_logs(machines, ["n1"])
        run_as(machines, ["n1"], "0.4.0")
        for each in jobs.values():
            path = f"/v1/jobs/{each['id']}/feedback"
            assert machines.call("n1", path, {"correct": True})[0] == 204
        if are_archived:
            place_of(machines, "n1", machines.completed("n1", 1, "new")["new-0"]["id"])
        run_as(machines, ["n1"])

        def labelled():
            return patiently(machines, "n1", "/v1/report?by=tenant")[1]["rows"][0]["labelled"]

        assert within(10, lambda: labelled() == 5)
        only_archived(machines, ["n1"], 1, "last")
        assert labelled() == 5
