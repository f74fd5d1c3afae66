"""`recover` "gives up nothing without `--force`", and cannot take in more folders later.

The copy of a `--from` backup to this machine was cut short. `restore` refuses the same folder.
"""

import shutil
import time

import pytest
from support.machines import Machines
from support.recovering import back_up, restore

from keelhaul.config.schema import Cluster
from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def story(tmp_path, *, is_cut):
    command = KEELHAUL
    with Machines(tmp_path, cluster=Cluster(workers=1, partitions=2)) as m:
        m.start("n1", file=m.file(["n1"]), command=command)
        m.wait_ready("n1")
        m.completed("n1", 10)
        back_up(m, "n1", command=command)
        shutil.move(tmp_path / "backup-n1", tmp_path / "backup-older")
        jobs = m.completed("n1", 30, "later")
        time.sleep(3)
        back_up(m, "n1", command=command)
        m.kill("n1")
        restore(m, "n1", "older", command=command)
        # rsync goes by name, so `backup` and `identity` come first, and the last partition last.
        fetched, rest = tmp_path / "fetched", shutil.ignore_patterns(*["worker-1"] * is_cut)
        shutil.copytree(tmp_path / "backup-n1", fetched, ignore=rest)
        words = "recover", "--data", m.folder("n1"), "--from", fetched
        first = m.run(*words, command=command)
        shutil.copytree(tmp_path / "backup-n1", fetched, dirs_exist_ok=True)
        assert m.run(*words, command=command).returncode == 0
        m.start("n1", command=command)
        m.wait_ready("n1")
        lost = sum(m.call("n1", f"/v1/jobs/{job['id']}")[0] == 404 for job in jobs.values())
        assert not lost, f"{lost} of 30 jobs are 404. The first run:\n{first.stdout}"


def test_a_backup_that_lacks_files_is_not_taken_for_whole(tmp_path):
    story(tmp_path, is_cut=True)


def test_control_it_is_whole(tmp_path):
    story(tmp_path, is_cut=False)
