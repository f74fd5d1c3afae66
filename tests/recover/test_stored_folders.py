"""`keelhaul recover` on the folders that earlier releases left, with no node running."""

import os
import shutil
import subprocess
import tarfile
from contextlib import closing
from itertools import count
from pathlib import Path

import pytest
from click.testing import CliRunner

from keelhaul.cli import main
from keelhaul.config.schema import Config
from keelhaul.disk.opening import open_worker_disk
from keelhaul.local.processes import KEELHAUL
from keelhaul.membership.data_folder import open_identity
from keelhaul.membership.identity import CannotStart, read_identity, worker_folder
from keelhaul.recover.recovery import recover
from keelhaul.storage.files import lock_folder

STORED = Path(__file__).parents[1] / "storage"


class Interrupted(BaseException):
    pass


def unpack(folder, disk_format=3):
    with tarfile.open(STORED / f"cluster_format_{disk_format}.tar.xz") as archive:
        archive.extractall(folder, filter="data")
    return folder


def jobs_in(data):
    """The ids of its unfinished and of its ended jobs."""
    identity, live, ended = read_identity(data), [], []
    for number in range(identity.layout.partitions):
        disk = open_worker_disk(worker_folder(data, number), identity, number, 0.0, vouched=False)
        with closing(disk.archive), closing(disk.log):
            assert disk.replica.has_serial and not disk.replica.backfilling
            for shard in disk.replica.shards:
                live += [history[0].record.job_id for history in shard.ledger.live.values()]
                rows = disk.archive.page(shard.number, 0, 1 << 30)[0] + shard.ledger.rows_since(0)
                ended += [row.job_id for row in rows if row.job_id]
    return sorted(live), sorted(ended)


@pytest.mark.parametrize("disk_format", [1, 2, 3])
def test_a_folder_with_nothing_but_its_identity_gets_every_job_from_others(tmp_path, disk_format):
    stored = unpack(tmp_path / "stored", disk_format)
    shutil.copytree(stored / "n1", whole := tmp_path / "whole")
    recover(whole, [stored / "n2", stored / "backups" / "n3"], force=True)
    for worker in stored.glob("n1/worker-*"):
        shutil.rmtree(worker)
    recover(stored / "n1", [stored / "n2", stored / "backups" / "n3"], force=True)
    assert jobs_in(stored / "n1") == jobs_in(whole) and all(jobs_in(whole))


def test_a_backup_may_be_mounted_read_only(tmp_path):
    if subprocess.run(["unshare", "-rm", "true"], capture_output=True).returncode:
        pytest.skip("needs a mount namespace")
    stored = unpack(tmp_path / "é ?#")
    shutil.rmtree(stored / "n1" / "worker-0")
    mount = 'mount --bind "$0" "$0" && mount -o remount,ro,bind "$0" && exec "$@"'
    words = ["recover", "--force", "--data", stored / "n1", "--from", stored / "backups" / "n2"]
    argv = ["unshare", "-rm", "sh", "-c", mount, stored / "backups", *KEELHAUL, *words]
    done = subprocess.run(argv, capture_output=True, text=True)
    assert done.returncode == 0 and "gap" not in done.stdout, done.stderr
    recover(stored / "n3", [stored / "n2"], force=True)
    assert jobs_in(stored / "n1") == jobs_in(stored / "n3")


def test_it_survives_an_interruption_at_any_sync(tmp_path, monkeypatch):
    stored, fsync, outcomes, refusals = unpack(tmp_path / "stored"), os.fsync, [], 0
    shutil.rmtree(stored / "n1" / "worker-0" / "archive")
    shutil.rmtree(stored / "n1" / "worker-1" / "log")
    for last in count():
        shutil.copytree(stored / "n1", data := tmp_path / f"data-{last}")
        calls = count()

        def sync_or_stop(descriptor, calls=calls, last=last):
            if next(calls) == last:
                raise Interrupted
            fsync(descriptor)

        with monkeypatch.context() as patch:
            patch.setattr(os, "fsync", sync_or_stop)
            try:
                recover(data, [stored / "n2"], force=True)
                break
            except Interrupted:
                pass
        if (data / "recovering").exists():
            refusals += 1
            with pytest.raises(CannotStart, match="Run it again"):
                open_identity(data, "n1", Config((), ()))
        done = recover(data, [stored / "n2"], force=True)
        assert read_identity(data).layout.id == done.cluster_id
        assert len(read_identity(data).layout.former_ids) == 1
        outcomes.append(jobs_in(data))
        shutil.rmtree(data)
    assert refusals > 5 and all(outcome == jobs_in(data) for outcome in outcomes)


@pytest.mark.parametrize(
    ("data", "source", "cause"),
    [
        ("backups/n1", "n2", "is a backup"),
        ("backups", "n2", "not the folder of a node"),
        ("n1", "backups", "not the folder of a node"),
        ("n1", "other/n2", "belongs to cluster"),
        ("n1", "n3", "in use"),
        ("n3", "n1", "in use"),
    ],
)
def test_a_wrong_folder_is_named_and_nothing_changes(tmp_path, data, source, cause):
    unpack(unpack(tmp_path) / "other", 2)
    lock = lock_folder(tmp_path / "n3")
    before = {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}
    words = ["recover", "--force", "--data", tmp_path / data, "--from", tmp_path / source]
    result = CliRunner().invoke(main, list(map(str, words)))
    os.close(lock)
    assert result.exit_code == 1 and cause in result.output
    assert {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()} == before
