"""Real nodes whose archives hold wrong bytes."""

import os
import shutil

import pytest
from support.disk_faults import PAGE, WornDisk, flip_bit, overwrite
from support.machines import Machines, job, machines_in
from support.relay import Wire
from support.stored_jobs import (
    archive_of,
    compact_logs,
    feed,
    files_holding,
    only_archived,
    patiently,
    place_of,
    seal,
    statuses,
)
from support.waiting import within

THREE = ["n1", "n2", "n3"]


def reconfigure(machines, nodes):
    file = machines.file(nodes, "changed")
    return machines.run("reconfigure", "--config", file, "--url", machines.url("n1"))


@pytest.mark.heavy
def test_a_large_job_is_repaired_over_a_slow_link(tmp_path):
    models = {"only": {"slots": 8, "context_tokens": 1_000_000}}
    with machines_in(tmp_path, 3, relays=True, models=models) as machines:
        large = machines.submit("n1", os.urandom(400_000).hex())
        assert machines.call("n1", f"/v1/jobs/{large}?wait=20")[1]["status"] == "completed"
        only_archived(machines, THREE, 2)
        damaged = machines.follower()
        rows, at = place_of(machines, damaged, large)
        flip_bit(rows, at + 200)
        for other in set(THREE) - {damaged}:
            machines.way(other, damaged).wire = Wire(125_000)
        assert within(30, lambda: machines.call(damaged, f"/v1/jobs/{large}")[0] == 200)


def test_on_a_lone_node_a_damaged_job_is_named_and_can_be_deleted(tmp_path):
    with machines_in(tmp_path, 1) as machines:
        jobs = only_archived(machines, ["n1"], 5, tags=["all"])
        damaged = jobs.pop("job-0")["id"]
        rows, at = place_of(machines, "n1", damaged)
        flip_bit(rows, at)
        for path in f"/v1/jobs/{damaged}", "/v1/ended":
            status, reply = machines.call("n1", path)
            assert status == 503 and damaged in reply["detail"]
        assert machines.post("n1", "job-0", "job-0", tags=["all"])[0] == 503
        made = machines.run("backup", "--data", machines.folder("n1"), "--to", tmp_path / "copy")
        assert made.returncode == 1 and damaged in made.stderr

        assert machines.call("n1", f"/v1/jobs/{damaged}", method="DELETE")[0] == 204
        assert sorted(feed(machines, "n1")) == sorted(each["id"] for each in jobs.values())
        assert within(10, lambda: damaged[1:].encode() not in rows.read_bytes())


@pytest.mark.parametrize("fault", ["checksum", pytest.param("EIO", marks=pytest.mark.heavy)])
def test_a_lone_node_with_a_damaged_job_can_grow(tmp_path, fault):
    disk = WornDisk(tmp_path)
    with Machines(tmp_path) as machines:
        machines.start("n1", file=machines.file(["n1"]), env=disk.env)
        machines.wait_ready("n1")
        jobs = only_archived(machines, ["n1"], 10, tags=["all"])
        damaged = jobs.pop("job-3")
        rows, at = place_of(machines, "n1", damaged["id"])
        flip_bit(rows, at) if fault == "checksum" else disk.fail_reads(rows, start=at, end=at + 1)
        machines.start("n2", "n3", file=machines.file(THREE, "changed"))
        assert (change := reconfigure(machines, THREE)).returncode == 0, change.stderr
        assert statuses(machines, "n2", jobs) == {200}
        status, reply = machines.call("n2", f"/v1/jobs/{damaged['id']}")
        assert status == 503 and damaged["id"] in reply["detail"]
        assert len(machines.call("n2", "/v1/jobs?tag=all")[1]["jobs"]) == 10
        feedback = f"/v1/jobs/{damaged['id']}/feedback"
        assert machines.call("n2", feedback, {"correct": True})[0] == 503
        made = machines.run("backup", "--data", machines.folder("n2"), "--to", tmp_path / "copy")
        assert made.returncode == 1 and damaged["id"] in made.stderr

        # The first node can read it after all, and the others take it though nobody asks for it.
        flip_bit(rows, at) if fault == "checksum" else disk.recover()

        def counted():
            return {machines.call(n, "/v1/report?by=tenant")[1]["rows"][0]["ended"] for n in THREE}

        assert within(20, lambda: counted() == {10})
        machines.kill("n1")
        assert patiently(machines, "n2", f"/v1/jobs/{damaged['id']}") == (200, damaged)
        assert len(feed(machines, "n3")) == 10


@pytest.mark.parametrize("way_out", ["it reads", pytest.param("deletion", marks=pytest.mark.heavy)])
def test_no_change_that_removes_a_node_passes_an_unreadable_job(tmp_path, way_out):
    disk = WornDisk(tmp_path)
    with Machines(tmp_path) as machines:
        machines.start("n1", file=machines.file(["n1"]), env=disk.env)
        machines.wait_ready("n1")
        unread = only_archived(machines, ["n1"], 5)["job-3"]["id"]
        rows, at = place_of(machines, "n1", unread)
        disk.fail_reads(rows, start=at, end=at + 1)
        machines.start("n2", file=machines.file(["n1", "n2"], "changed"))
        assert reconfigure(machines, ["n1", "n2"]).returncode == 0
        words = ["reconfigure", "--config", machines.file(["n2"], "last")]
        machines.spawn("command", [*words, "--url", machines.url("n2")])
        assert not within(5, lambda: not machines.alive("command"))
        assert unread in machines.log("n2") and "the change of nodes waits" in machines.log("n2")
        if way_out == "deletion":
            assert machines.call("n2", f"/v1/jobs/{unread}", method="DELETE")[0] == 204
        else:
            disk.recover()
        assert machines.children["command"].wait(30) == 0
        machines.kill("n1")
        status = patiently(machines, "n2", f"/v1/jobs/{unread}")[0]
        assert status == (404 if way_out == "deletion" else 200)


def zero_first_pages(machines, *kinds):
    paths = [min(archive_of(machines, "n1").glob(f"segments/*.{kind}")) for kind in kinds]
    for path in paths:
        overwrite(path, 0, bytes(min(PAGE, path.stat().st_size)))
    return paths


@pytest.mark.parametrize("kinds", [["rows"], ["rows", "index"]], ids=len)
def test_shrinking_to_a_node_whose_copy_is_damaged_keeps_every_job(tmp_path, kinds):
    with machines_in(tmp_path, 3) as machines:
        jobs = only_archived(machines, THREE, 10)
        if "index" in kinds:
            seal(machines, ["n1"])
        zero_first_pages(machines, *kinds)
        assert (change := reconfigure(machines, ["n1"])).returncode == 0, change.stderr
        machines.kill("n2", "n3")
        assert statuses(machines, "n1", jobs) == {200}


def test_one_of_two_nodes_copies_a_damaged_segment_from_the_other(tmp_path):
    with machines_in(tmp_path, 2) as machines:
        jobs = only_archived(machines, ["n1", "n2"], 10)
        seal(machines, ["n1"])
        compact_logs(machines, ["n1", "n2"])
        damaged = zero_first_pages(machines, "rows", "index")
        assert within(30, lambda: "copying it again" in machines.log("n1"))
        assert statuses(machines, "n1", jobs) == {200}
        for node in "n1", "n2":
            assert patiently(machines, node, "/v1/jobs", job(), key=node)[0] in (200, 202)
        assert within(20, lambda: not any(path.exists() for path in damaged))
        assert all(files_holding(machines.folder("n1"), each["id"]) for each in jobs.values())


def test_a_missing_file_is_copied_again_though_nobody_reads_its_jobs(tmp_path):
    with machines_in(tmp_path, 2) as machines:
        jobs = only_archived(machines, ["n1", "n2"], 10)
        machines.kill("n1")
        place_of(machines, "n1", jobs["job-0"]["id"])[0].unlink()
        machines.start("n1")
        for each in jobs.values():
            assert place_of(machines, "n1", each["id"])


def with_a_lost_write(machines, nodes):
    """Jobs, and a function that takes from a segment's files all that was written since before."""
    earlier = only_archived(machines, nodes, 3, "earlier")
    before = {path: path.read_bytes() for path in archive_of(machines, "n1").glob("segments/*")}
    jobs = only_archived(machines, nodes, 5)
    compact_logs(machines, nodes)

    def lose_the_writes():
        for path, content in before.items():
            overwrite(path, 0, content.ljust(path.stat().st_size, b"\0"))

    return earlier, jobs, lose_the_writes


@pytest.mark.parametrize("while_running", [False, True])
def test_a_lost_write_to_one_archive_of_three_loses_no_job(tmp_path, while_running):
    with machines_in(tmp_path, 3) as machines:
        _, jobs, lose_the_write = with_a_lost_write(machines, THREE)
        if while_running:
            lose_the_write()
        else:
            machines.kill(*THREE)
            lose_the_write()
            machines.start(*THREE)
        machines.wait_ready(*THREE)
        assert statuses(machines, "n1", jobs) == {200}
        assert ("repaired a job" if while_running else "is damaged") in machines.log("n1")
        assert {each["id"] for each in jobs.values()} <= set(feed(machines, "n1"))
        assert all(machines.submit("n1", key, key) == each["id"] for key, each in jobs.items())


def test_a_lone_node_that_lost_a_write_waits_and_then_keeps_what_it_can_read(tmp_path):
    with machines_in(tmp_path, 1) as machines:
        earlier, _, lose_the_write = with_a_lost_write(machines, ["n1"])
        machines.kill("n1")
        lose_the_write()
        machines.start("n1")
        assert within(30, lambda: not machines.alive("n1"))
        assert "This is the only copy" in machines.log("n1")
        machines.start("n1", vouch=True)
        machines.wait_ready("n1")
        assert statuses(machines, "n1", earlier) == {200}
        # No copy of its text stays in the damaged file.
        doomed = earlier["earlier-0"]["id"]
        assert machines.call("n1", f"/v1/jobs/{doomed}", method="DELETE")[0] == 204
        assert within(10, lambda: not files_holding(machines.folder("n1"), doomed))


def test_a_lone_node_makes_a_damaged_index_again_by_itself(tmp_path):
    with machines_in(tmp_path, 1) as machines:
        jobs = only_archived(machines, ["n1"], 3, tags=["t"])
        seal(machines, ["n1"])
        zero_first_pages(machines, "index")
        assert len(machines.call("n1", "/v1/jobs?tag=t")[1]["jobs"]) == 3
        assert within(10, lambda: "made a segment's index again" in machines.log("n1"))
        assert statuses(machines, "n1", jobs) == {200}


def test_a_lone_node_that_has_lost_its_archive_gives_no_backup(tmp_path):
    with machines_in(tmp_path, 1) as machines:
        place_of(machines, "n1", machines.completed("n1", 1)["job-0"]["id"])
        compact_logs(machines, ["n1"])
        machines.kill("n1")
        shutil.rmtree(archive_of(machines, "n1"))
        machines.start("n1")
        assert within(30, lambda: not machines.alive("n1"))
        made = machines.run("backup", "--data", machines.folder("n1"), "--to", tmp_path / "copy")
        assert made.returncode == 1 and "lacks" in made.stderr


def test_a_lone_node_denies_no_job_of_a_removed_file_after_a_vouch(tmp_path):
    with machines_in(tmp_path, 1) as machines:
        jobs = only_archived(machines, ["n1"], 3)
        compact_logs(machines, ["n1"])
        machines.kill("n1")
        for path in archive_of(machines, "n1").glob("segments/*.rows"):
            path.unlink()
        machines.start("n1", vouch=True)
        machines.wait_ready("n1")
        for path in [f"/v1/jobs/{each['id']}" for each in jobs.values()]:
            calls = [
                machines.call("n1", path, method=method) for method in ("GET", "DELETE", "GET")
            ]
            assert [status for status, _ in calls] == [503, 204, 404]
