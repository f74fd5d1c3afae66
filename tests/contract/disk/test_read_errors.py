"""Real nodes whose disks give EIO, for a moment or for good."""

from contextlib import contextmanager

import pytest
from support.disk_faults import WornDisk
from support.machines import Machines, job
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


@contextmanager
def worn(folder, nodes):
    disk = WornDisk(folder)
    with Machines(folder) as machines:
        machines.start(*nodes, file=machines.file(nodes), env=disk.env)
        machines.wait_ready(*nodes)
        yield machines, disk


def archived_and_unfinished(machines):
    jobs = only_archived(machines, THREE, 3)
    compact_logs(machines, THREE)
    return jobs | {"open": {"id": machines.submit("n1", open=True)}}


def segments(machines, nodes=THREE, kind="*"):
    return [
        path for node in nodes for path in archive_of(machines, node).glob(f"segments/*.{kind}")
    ]


def recover(machines, disk, *flags):
    machines.spawn("command", ["recover", "--data", machines.folder("n1"), *flags], env=disk.env)
    return machines.children["command"].wait(60)


def all_logged(machines, nodes, words):
    return within(30, lambda: all(words in machines.log(node) for node in nodes))


@pytest.mark.parametrize("restart", [False, True])
def test_no_job_is_lost_if_no_segment_can_be_read_as_the_nodes_start(tmp_path, restart):
    with worn(tmp_path, THREE) as (machines, disk):
        jobs = archived_and_unfinished(machines)
        machines.kill(*THREE)
        disk.fail_reads(*segments(machines))
        machines.start(*THREE, env=disk.env)
        assert all_logged(machines, THREE, "a segment of the archive is damaged")
        disk.recover()
        if restart:
            machines.kill(*THREE)
            machines.start(*THREE)
        machines.wait_ready(*THREE)
        assert [statuses(machines, node, jobs) for node in THREE] == [{200}] * 3
        assert within(20, lambda: len(files_holding(tmp_path, jobs["job-0"]["id"])) == 3)


def test_a_moment_of_failed_reads_makes_no_running_node_give_up_its_archive(tmp_path):
    with worn(tmp_path, THREE) as (machines, disk):
        jobs = archived_and_unfinished(machines)
        seal(machines, THREE, env=disk.env)
        before = segments(machines, kind="rows")
        disk.fail_reads(*segments(machines))
        for node in THREE:
            machines.call(node, "/v1/jobs")
        machines.pause(*THREE)
        disk.recover()
        machines.resume(*THREE)
        assert not within(6, lambda: any("copying it again" in machines.log(n) for n in THREE))
        assert all(path.exists() for path in before)
        assert statuses(machines, "n1", jobs) == {200}


def test_one_failed_read_at_a_start_condemns_no_segment(tmp_path):
    with worn(tmp_path, ["n1"]) as (machines, disk):
        jobs = machines.completed("n1", 3)
        place_of(machines, "n1", jobs["job-2"]["id"])
        machines.stop("n1")
        disk.fail_one_read(*segments(machines, ["n1"], "journal"), 0)
        machines.start("n1", env=disk.env)
        machines.wait_ready("n1")
        assert statuses(machines, "n1", jobs) == {200}
        assert not within(3, lambda: "archive failed" in machines.log("n1"))


def test_nodes_that_all_give_up_their_archives_take_them_back(tmp_path):
    with worn(tmp_path, THREE) as (machines, disk):
        jobs = archived_and_unfinished(machines)
        seal(machines, THREE, env=disk.env)
        disk.fail_reads(*segments(machines))
        assert within(30, lambda: any("copying it again" in machines.log(n) for n in THREE))
        disk.recover()
        machines.wait_ready(*THREE)
        assert [statuses(machines, node, jobs) for node in THREE] == [{200}] * 3


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("nodes", [["n1"], THREE], ids=len)
def test_logs_that_could_not_be_read_are_put_back(tmp_path, nodes, restart):
    with worn(tmp_path, nodes) as (machines, disk):
        jobs = {"open": {"id": machines.submit("n1", open=True)}}
        machines.kill(*nodes)
        disk.fail_reads(*tmp_path.glob("data-*/worker-0/log/manifest"))
        machines.start(*nodes, env=disk.env)
        assert all_logged(machines, nodes, "the log cannot be read")
        if restart:
            machines.kill(*nodes)
        disk.recover()
        if restart:
            machines.start(*nodes)
        machines.wait_ready(*nodes)
        assert statuses(machines, "n1", jobs) == {200}


@pytest.mark.parametrize(
    ("nodes", "pattern"),
    [
        (["n1"], "learned"),
        (THREE, "log/*.segment"),
        (THREE, "log/manifest"),
        (THREE, "archive/manifest"),
        (["n1"], "archive/manifest"),
    ],
)
def test_a_node_starts_despite_one_bad_sector(tmp_path, nodes, pattern):
    with worn(tmp_path, nodes) as (machines, disk):
        jobs = machines.completed("n1", 1)
        machines.stop("n1")
        worker = machines.folder("n1") / "worker-0"
        disk.fail_reads(min(worker.glob(pattern)), end=512)
        machines.start("n1", env=disk.env)
        machines.wait_ready("n1", timeout_s=20)
        assert statuses(machines, "n1", jobs) == {200}
        assert within(20, lambda: not [*worker.glob("*.damaged-*"), *worker.glob("*.unread")])


def test_a_recovery_keeps_a_log_up_to_a_bad_sector(tmp_path):
    with worn(tmp_path, ["n1"]) as (machines, disk):
        jobs = {"open": {"id": machines.submit("n1", open=True)}}
        later = machines.submit("n1", open=True)
        machines.kill("n1")
        segment = min(machines.folder("n1").glob("worker-0/log/*.segment"))
        at = segment.read_bytes().index(later.encode())
        disk.fail_reads(segment, start=at, end=at + 1)
        assert recover(machines, disk) == 1 and "--force" in machines.log("command")
        assert recover(machines, disk, "--force") == 0
        assert "gives read errors, so only what came before" in machines.log("command")
        machines.start("n1", env=disk.env)
        machines.wait_ready("n1")
        assert statuses(machines, "n1", jobs) == {200}


def test_a_vouch_gives_up_no_job_for_a_read_error_that_passes_afterwards(tmp_path):
    with worn(tmp_path, ["n1"]) as (machines, disk):
        jobs = machines.completed("n1", 3)
        place_of(machines, "n1", jobs["job-2"]["id"])
        compact_logs(machines, ["n1"])
        machines.kill("n1")
        disk.fail_reads(*segments(machines, ["n1"]))
        machines.start("n1", vouch=True, env=disk.env)
        assert within(30, lambda: machines.log("n1").count("took over a shard") == 2)
        assert machines.call("n1", f"/v1/jobs/{jobs['job-0']['id']}")[0] == 503
        disk.recover()
        assert statuses(machines, "n1", jobs) == {200}


def test_a_recovery_is_refused_while_neither_the_log_nor_the_archive_reads(tmp_path):
    with worn(tmp_path, ["n1"]) as (machines, disk):
        jobs = machines.completed("n1", 3) | {"open": {"id": machines.submit("n1", open=True)}}
        place_of(machines, "n1", jobs["job-2"]["id"])
        machines.kill("n1")
        worker = machines.folder("n1") / "worker-0"
        disk.fail_reads(*worker.glob("log/*"), *worker.glob("archive/segments/*"))
        assert recover(machines, disk) == 1 and "once the disk reads" in machines.log("command")
        machines.start("n1")
        machines.wait_ready("n1")
        assert statuses(machines, "n1", jobs) == {200}


def test_a_failed_sync_at_a_start_is_no_reason_to_set_an_archive_aside(tmp_path):
    with worn(tmp_path, ["n1"]) as (machines, disk):
        place_of(machines, "n1", machines.completed("n1", 1)["job-0"]["id"])
        machines.stop("n1")
        # A start syncs only the text that no journal confirms.
        segments(machines, ["n1"], "journal")[0].write_bytes(b"")
        disk.fail_syncs(*segments(machines, ["n1"]))
        machines.start("n1", vouch=True, env=disk.env)
        assert within(30, lambda: not machines.alive("n1"))
        assert "--vouch" not in machines.log("n1") and not list(tmp_path.rglob("*.damaged-*"))


@pytest.mark.parametrize("writes_too", [False, True])
def test_a_bad_sector_on_the_leader_costs_no_request(tmp_path, writes_too):
    with worn(tmp_path, THREE) as (machines, disk):
        ((key, ended),) = only_archived(machines, THREE, 1).items()
        leader = machines.leader()
        other = next(node for node in THREE if node != leader)
        rows, _ = place_of(machines, leader, ended["id"])
        disk.fail_reads(rows, end=512, writes_too=writes_too)
        path = f"/v1/jobs/{ended['id']}"
        assert machines.call(leader, path) == (200, ended)
        assert feed(machines, leader) == [ended["id"]]
        assert patiently(machines, other, "/v1/jobs", job(key), key=key)[1]["id"] == ended["id"]
        assert patiently(machines, other, f"{path}/feedback", {"correct": True})[0] == 204
        assert patiently(machines, other, path, method="DELETE")[0] == 204
        assert len(machines.completed(leader, 1, "later")) == 1
        disk.recover()
        assert within(20, lambda: not files_holding(machines.folder(leader), ended["id"]))


def test_commits_that_fail_again_and_again_take_no_more_room(tmp_path):
    with worn(tmp_path, THREE) as (machines, disk):
        place_of(machines, "n3", machines.completed("n1", 1)["job-0"]["id"])
        disk.fail_reads(*segments(machines, ["n3"], "journal"), writes_too=True)
        # The sound node's file is the measure, so it must have them all.
        for ended in machines.completed("n1", 20, "more").values():
            place_of(machines, "n1", ended["id"])
        assert all_logged(machines, ["n3"], "the archive failed")
        rows = {node: segments(machines, [node], "rows")[0] for node in THREE}
        assert not within(8, lambda: rows["n3"].stat().st_size > 2 * rows["n1"].stat().st_size)
        disk.recover()
        last = machines.completed("n1", 1, "last")["last-0"]
        places = [place_of(machines, node, last["id"]) for node in THREE]
        assert len({path.read_bytes()[:at].count(b"job_") for path, at in places}) == 1


def test_a_node_whose_disk_hangs_is_named(tmp_path):
    disk = WornDisk(tmp_path)
    with Machines(tmp_path) as machines:
        machines.start("n1", "n2", file=machines.file(THREE))
        machines.start("n3", env=disk.env)
        machines.wait_ready(*THREE)
        disk.hang()
        machines.submit("n1")

        def is_named():
            return any("n3" in each and "has not ended" in each for each in machines.warnings("n1"))

        assert within(40, is_named), machines.warnings("n1")
        disk.recover()
        assert within(20, lambda: not is_named())
