"""A real node on a disk of its own that is small enough to fill."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial

import pytest
from support.disk_faults import flip_bit
from support.machines import Machines
from support.scripted_server import DONE, END, HEAD, delta, finish, framed
from support.small_disk import fill, mounted
from support.stored_jobs import files_holding, statuses
from support.waiting import within

from keelhaul.config.schema import Cluster
from keelhaul.local.processes import KEELHAUL
from keelhaul.storage.files import remove


@contextmanager
def small_disk(folder, size_mib, **options):
    """Yields `Machines`, a function that starts n1 on the disk, and the disk's path from here."""
    models = {"only": {"slots": 8, "context_tokens": 1_000_000}}
    with (
        mounted(folder / "disk", size_mib) as (inside, seen),
        Machines(folder, models=models, **options) as machines,
    ):
        machines.file(["n1"])
        how = {"data": folder / "disk" / "data", "command": [*inside, *KEELHAUL]}
        yield machines, partial(machines.start, "n1", **how), seen


def unfinished(machines):
    return len(machines.call("n1", "/v1/jobs?status=accepted&limit=1000")[1]["jobs"])


def test_a_backlog_leaves_room_for_its_own_end(tmp_path):
    with small_disk(tmp_path, 120) as (machines, start, _):
        start()
        machines.wait_ready("n1")
        holders = [machines.submit("n1", "Take 500 s.", deadline_s=3000) for _ in range(8)]
        accepted = []
        while (reply := machines.post("n1", os.urandom(150_000).hex(), priority="background"))[
            0
        ] == 202:
            accepted.append(reply[1]["id"])
        assert "nearly full" in reply[1]["detail"] and len(accepted) > 100
        for holder in holders:
            machines.call("n1", f"/v1/jobs/{holder}/cancel", {})
        assert within(90, lambda: not unfinished(machines))
        listed = machines.call("n1", "/v1/jobs?status=completed&limit=1000")[1]["jobs"]
        assert len(listed) == len(accepted)
        assert machines.call("n1", f"/v1/jobs/{accepted[0]}", method="DELETE")[0] == 204
        assert "cannot write" not in machines.log("n1")


@pytest.mark.heavy
def test_outputs_leave_room_to_delete_expire_and_restart(tmp_path):
    def answer(_):
        return [HEAD, 0.2, framed(delta(os.urandom(100_000).hex()) + finish() + DONE) + END]

    with small_disk(tmp_path, 40, answer=answer) as (machines, start, _):
        start()
        machines.wait_ready("n1")
        first = machines.completed("n1", 1)["job-0"]["id"]
        with ThreadPoolExecutor(16) as threads:
            post = partial(machines.post, "n1", priority="background")
            assert {status for status, _ in threads.map(post, ["Go."] * 450)} == {202}

        def is_waiting_for_room():
            before = unfinished(machines)
            return before and not within(5, lambda: unfinished(machines) < before)

        assert within(90, is_waiting_for_room)
        assert machines.call("n1", f"/v1/jobs/{first}", method="DELETE")[0] == 204
        machines.kill("n1")
        start()
        shorter = machines.file(["n1"], cluster=Cluster(workers=1, retention_s=1))
        machines.shorten_retention("n1", shorter)
        machines.wait_ready("n1")
        assert within(90, lambda: not unfinished(machines))
        assert "cannot write" not in machines.log("n1")


def test_a_vouched_node_with_no_room_to_copy_its_damaged_archive_gives_up_no_job(tmp_path):
    with small_disk(tmp_path, 120) as (machines, start, disk):
        start()
        machines.wait_ready("n1")
        ids = [machines.submit("n1", os.urandom(200_000).hex()) for _ in range(40)]
        assert within(60, lambda: all(files_holding(disk, job_id) for job_id in ids))
        # A later checkpoint leaves those jobs to the archive.
        segments = list(disk.glob("data/worker-0/log/*.segment"))
        while any(path.exists() for path in segments):
            ids.append(machines.submit("n1", os.urandom(200_000).hex()))
            machines.call("n1", f"/v1/jobs/{ids[-1]}?wait=10")
            within(0.1, lambda: not any(path.exists() for path in segments))
        machines.kill("n1")
        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - (1 << 20)))
        for path in disk.glob("data/worker-0/archive/segments/*"):
            flip_bit(path, path.stat().st_size - 1 if path.suffix == ".rows" else 0)
        start(vouch=True)
        assert within(30, lambda: "waiting for room" in machines.log("n1"))
        (disk / "filler").unlink()
        machines.wait_ready("n1")
        assert {machines.call("n1", f"/v1/jobs/{job_id}")[0] for job_id in ids} == {200}


@pytest.mark.parametrize("missing", ["nothing", "archive", "archive/manifest"])
def test_a_node_on_a_disk_that_another_program_has_filled_waits(tmp_path, missing):
    with small_disk(tmp_path, 40) as (machines, start, disk):
        start()
        machines.wait_ready("n1")
        jobs = machines.completed("n1", 3)
        machines.kill("n1")
        # Its log still has the jobs, but without these it cannot start unless it writes.
        remove(disk / "data" / "worker-0" / missing)
        fill(disk / "filler")
        start()
        assert not within(6, lambda: not machines.alive("n1"))
        (disk / "filler").unlink()
        machines.wait_ready("n1")
        assert statuses(machines, "n1", jobs) == {200}


def test_a_job_can_be_deleted_from_a_disk_that_another_program_has_filled(tmp_path):
    with small_disk(tmp_path, 40) as (machines, start, disk):
        start()
        machines.wait_ready("n1")
        jobs = machines.completed("n1", 100)
        fill(disk / "filler")
        for job in jobs.values():
            assert machines.call("n1", f"/v1/jobs/{job['id']}", method="DELETE")[0] == 204
        assert within(10, lambda: not files_holding(disk, jobs["job-0"]["id"]))


@pytest.mark.heavy
def test_a_node_recovers_from_a_crash_beside_one_whose_smaller_disk_has_filled(tmp_path):
    with small_disk(tmp_path, 30) as (machines, start, _):
        machines.start("n2", "n3", file=machines.file(["n1", "n2", "n3"]))
        start()
        machines.wait_ready("n1", "n2", "n3")
        for _ in range(200):
            job_id = machines.submit("n3", os.urandom(200_000).hex())
            machines.call("n3", f"/v1/jobs/{job_id}?wait=10")
        machines.kill("n2")
        machines.start("n2")
        machines.wait_ready("n2", timeout_s=30)
        assert "cannot write" not in machines.log("n1")
        # It catches up once there is less to keep.
        shorter = machines.file(["n1", "n2", "n3"], cluster=Cluster(workers=1, retention_s=1))
        machines.shorten_retention("n1", shorter)
        assert within(120, lambda: not machines.warnings("n2")), machines.warnings("n2")
        machines.wait_ready("n1")


@pytest.mark.heavy
def test_a_lower_retention_gives_a_full_follower_its_room_back_under_load(tmp_path):
    with small_disk(tmp_path, 60) as (machines, start, _):
        machines.start("n2", "n3", file=machines.file(["n1", "n2", "n3"]))
        start()
        machines.wait_ready("n1", "n2", "n3")

        def under_load(condition):
            machines.post("n2", os.urandom(200_000).hex())
            return within(0.2, condition)

        def is_behind():
            return "too far behind" in str(machines.call("n1", "/readyz"))

        for _ in range(220):
            machines.post("n2", os.urandom(200_000).hex())
        assert within(150, lambda: under_load(is_behind))
        shorter = machines.file(["n1", "n2", "n3"], cluster=Cluster(workers=1, retention_s=5))
        machines.shorten_retention("n1", shorter)
        assert within(130, lambda: under_load(lambda: machines.is_ready("n1")))


@pytest.mark.heavy
def test_erasing_jobs_takes_their_text_from_a_full_follower(tmp_path):
    with small_disk(tmp_path, 60) as (machines, start, disk):
        machines.start("n2", "n3", file=machines.file(["n1", "n2", "n3"]))
        start()
        machines.wait_ready("n1", "n2", "n3")
        kept, first = [machines.submit("n2")], machines.submit("n2", tags=["bulk"])
        archive = disk / "data" / "worker-0" / "archive"
        assert within(30, lambda: files_holding(archive, first))

        def submit(count, tag):
            for _ in range(count):
                job_id = machines.submit("n2", os.urandom(200_000).hex(), tags=[tag])
                machines.call("n2", f"/v1/jobs/{job_id}?wait=10")
                yield job_id

        erased = [first, *submit(50, "bulk")]
        assert within(
            30, lambda: sum(f.stat().st_size for f in archive.glob("segments/*.rows")) > 10**7
        )
        (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - (2 << 20)))
        assert within(30, lambda: machines.leader("n2") != "n1")
        kept += submit(120, "kept")
        erase = machines.bounded("n2", "/v1/tags/bulk")
        assert within(30, lambda: machines.call("n2", erase, method="DELETE")[1]["done"])
        assert within(45, lambda: not any(files_holding(archive, job_id) for job_id in erased))
        assert files_holding(archive, kept[0])
        (disk / "other").unlink()
        assert within(45, lambda: all(files_holding(archive, job_id) for job_id in kept))
        assert [machines.call("n1", f"/v1/jobs/{job}")[0] for job in (first, *kept[:2])] == [
            404,
            200,
            200,
        ]


def test_a_node_that_has_no_room_to_follow_still_answers_chats_and_waits(tmp_path):
    with small_disk(tmp_path, 30) as (machines, start, disk), ThreadPoolExecutor() as threads:
        machines.start("n2", "n3", file=machines.file(["n1", "n2", "n3"]))
        start()
        machines.wait_ready("n1", "n2", "n3")
        job_id = machines.submit("n2", "Take 500 s.")
        wait = threads.submit(machines.call, "n1", f"/v1/jobs/{job_id}?wait=60", timeout_s=70)
        (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - (2 << 20)))
        assert within(30, lambda: any("nearly full" in each for each in machines.warnings("n2")))
        assert within(30, lambda: machines.leader("n2") != "n1")
        machines.submit("n2", os.urandom(1_500_000).hex())
        chat = {"model": "auto", "messages": [{"role": "user", "content": "Take 1 s."}]}
        assert machines.call("n1", "/v1/chat/completions", chat, timeout_s=30)[0] == 200
        machines.call("n2", f"/v1/jobs/{job_id}/cancel", {})
        assert wait.result(10)[1]["status"] == "failed"


@pytest.mark.heavy
def test_a_full_follower_serves_no_deleted_job_that_its_log_still_holds(tmp_path):
    def is_in_log():
        with suppress(FileNotFoundError):
            return any(job.encode() in path.read_bytes() for path in disk.glob("*/*/log/*.segment"))
        return True

    with small_disk(tmp_path, 60) as (machines, start, disk):
        machines.start("n2", "n3", file=machines.file(["n1", "n2", "n3"]))
        start()
        machines.wait_ready("n1", "n2", "n3")
        job = machines.submit("n2", open=True)
        assert within(10, is_in_log)
        (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - (2 << 20)))
        assert within(30, lambda: machines.leader("n2") != "n1")
        for _ in range(40):
            large = machines.submit("n2", os.urandom(200_000).hex())
            machines.call("n2", f"/v1/jobs/{large}?wait=10")
        machines.call("n2", f"/v1/jobs/{job}/cancel", {})
        assert machines.call("n2", f"/v1/jobs/{job}", method="DELETE")[0] == 204
        assert not within(6, lambda: machines.call("n1", f"/v1/jobs/{job}")[0] == 200)
        assert any("n1" in warning for warning in machines.warnings("n2"))
        assert is_in_log()
        machines.kill("n1")
        for name in "data", "other":
            remove(disk / name)
        start()
        machines.wait_ready("n1")
        assert machines.call("n1", f"/v1/jobs/{job}")[0] == 404
