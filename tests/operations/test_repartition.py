"""A cluster gets more partitions than it was formed with, and keeps its jobs, keys and cursors."""

import os
import subprocess
import tempfile
from pathlib import Path
from unittest.mock import Mock

import pytest
from support.local_cluster import eventually, running_cluster
from support.machines import machines_in
from support.stored_cluster import STEP, call, check

from keelhaul.config.schema import Cluster
from keelhaul.consensus.membership import Member
from keelhaul.local.processes import KEELHAUL
from keelhaul.membership.identity import read_identity
from keelhaul.runtime import repartition
from keelhaul.storage.errors import WrongFolder
from keelhaul.storage.segment import BLOCK_BYTES

STORED = Path(__file__).parents[1] / "storage"


def split(data, partitions):
    argv = [*KEELHAUL, "repartition", "--data", data, "--partitions", str(partitions)]
    return subprocess.run(argv, capture_output=True, text=True, check=False)


def submit(url, numbers):
    jobs = [call(f"{url}/v1/jobs", {"input": f"{n}?", "steps": [STEP]}, f"k{n}") for n in numbers]
    return [call(f"{url}/v1/jobs/{job['id']}?wait=30") for job in jobs]


def feed(url, cursor, count):
    ids = []

    def has_all():
        nonlocal cursor
        page = call(f"{url}/v1/ended?cursor={cursor}")
        ids.extend(job["id"] for job in page["jobs"])
        cursor = page["cursor"]
        return len(ids) >= count and not page["more"]

    eventually(has_all)
    return sorted(ids), cursor


@pytest.mark.parametrize("from_backups", [False, True])
def test_a_cluster_of_disk_format_1_is_split_whole(tmp_path, from_backups):
    def prepare(data):
        repartition.repartition(data, 4)
        assert read_identity(data).layout.partitions == 4

    check(STORED / "cluster_format_1.tar.xz", tmp_path, from_backups=from_backups, prepare=prepare)


@pytest.mark.parametrize("owner", [os.geteuid(), 4321])
def test_the_new_files_are_private_to_the_folders_owner(owner):
    if owner != os.geteuid() != 0:
        pytest.skip("needs root")
    with tempfile.TemporaryDirectory() as top, machines_in(Path(top), 1) as m:
        m.completed("n1", 3)
        assert m.stop("n1") == [0]
        Path(top).chmod(0o711)
        for path in m.folder("n1"), *m.folder("n1").rglob("*"):
            os.chown(path, owner, -1)
        done = split(m.folder("n1"), 2)
        assert done.returncode == 0, done.stderr
        files = {path.name: path.stat() for path in m.folder("n1").rglob("*")}
        assert "learned" in files
        assert {(file.st_uid, file.st_mode & 0o077) for file in files.values()} == {(owner, 0)}


def test_a_folder_whose_log_is_waiting_to_be_put_back_is_not_split(tmp_path):
    with machines_in(tmp_path, 1) as m:
        assert m.stop("n1") == [0]
        log = m.folder("n1") / "worker-0" / "log"
        unread = log.rename(log.with_suffix(".unread"))
        log.mkdir()
        assert "set aside" in split(m.folder("n1"), 2).stderr
        assert (unread / "manifest").exists()


def test_a_split_removes_no_file_that_may_be_the_only_copy(tmp_path):
    with machines_in(tmp_path, 1) as m:
        jobs, data = m.completed("n1", 3), m.folder("n1")
        assert m.stop("n1") == [0]
        for name in (
            "worker-0/archive.damaged-1",
            "worker-0/log.unread.damaged-1",
            "worker-0/log/segments.damaged-1",
            # A deletion in another partition would leave its text here.
            "worker-0.damaged-1",
            "worker-1",
        ):
            (data / name).mkdir()
            with pytest.raises(WrongFolder, match=name):
                repartition.repartition(data, 2)
            (data / name).rmdir()
        repartition.repartition(data, 2)
        m.start("n1")
        m.wait_ready("n1")
        assert m.completed("n1", 3) == jobs


def test_the_records_behind_damage_that_a_split_finds_in_a_log_are_kept(tmp_path):
    with machines_in(tmp_path, 1) as m:
        m.completed("n1", 3)
        m.kill("n1")
        segment = min((m.folder("n1") / "worker-0" / "log").glob("*.segment"))
        content = bytearray(segment.read_bytes())
        content[BLOCK_BYTES + 30] ^= 1
        segment.write_bytes(content)
        assert "set aside" in split(m.folder("n1"), 2).stderr
        assert content in [path.read_bytes() for path in m.folder("n1").rglob("*.segment")]


def test_a_backup_is_not_split_and_can_still_be_restored(tmp_path):
    with machines_in(tmp_path, 1) as m:
        backup = tmp_path / "backup"
        assert m.run("backup", "--data", m.folder("n1"), "--to", backup).returncode == 0
        assert "Restore it" in split(backup, 2).stderr
        assert m.run("restore", "--from", backup, "--data", tmp_path / "new").returncode == 0


def test_a_folder_in_the_middle_of_a_change_of_nodes_is_not_split(tmp_path):
    with machines_in(tmp_path, 1) as m:
        assert m.stop("n1") == [0]
        identity = read_identity(m.folder("n1"))
        changing = identity.current.with_learners([Member("n1"), Member("n2")])
        identity.with_membership(changing).save(m.folder("n1"))
        assert "under way" in split(m.folder("n1"), 2).stderr
        assert read_identity(m.folder("n1")).layout.partitions == 1


def test_nodes_that_stopped_at_different_points_agree_after_the_split(tmp_path):
    with running_cluster(tmp_path) as (cluster, _):
        runner, url = cluster.start_runner(), cluster.urls[0]
        cluster.wait_ready(runner)
        jobs = submit(url, range(10))
        _, cursor = feed(url, "", 10)
        assert "in use" in split(cluster.folder("n1"), 3).stderr
        cluster.kill("n3")
        jobs += submit(url, range(10, 20))
        cluster.kill("n1", "n2")

        for name in "n1", "n3":
            assert split(cluster.folder(name), 3).returncode == 0
        assert "no multiple" in split(cluster.folder("n1"), 4).stderr
        cluster.start()
        eventually(lambda: "run `keelhaul repartition`" in cluster.log("n2").read_text())
        assert not cluster.is_ready("n2")
        cluster.kill("n2")
        assert split(cluster.folder("n2"), 3).returncode == 0
        cluster.start("n2")
        cluster.wait_ready()

        # It would send jobs to the wrong partitions.
        assert not cluster.is_ready(runner)
        for each in cluster.urls:
            assert submit(each, range(20)) == jobs
        jobs += submit(url, range(20, 30))
        assert feed(url, cursor, 20)[0] == sorted(job["id"] for job in jobs[10:])


@pytest.mark.parametrize(("step", "partitions"), [("_keeping", 1), ("finish_repartition", 2)])
def test_a_node_starts_whole_after_a_split_that_was_cut_short(
    tmp_path, monkeypatch, step, partitions
):
    settings = {"cluster": Cluster(workers=1)}
    with running_cluster(tmp_path, nodes=1, settings=settings) as (cluster, _):
        data, url = cluster.folder("n1"), cluster.urls[0]
        jobs = submit(url, range(10))
        cluster.kill()
        monkeypatch.setattr(repartition.files, "remove", Mock())
        first = Mock(side_effect=[None, SystemExit] if partitions == 2 else SystemExit)
        monkeypatch.setattr(repartition, step, first)
        with pytest.raises(SystemExit):
            repartition.repartition(data, 2)
        assert (data / "split-2").exists()
        cluster.start()
        cluster.wait_ready()
        assert submit(url, range(10)) == jobs
        assert len(list(data.glob("worker-*"))) == partitions
        assert not (data / "split-2").exists()
