""" "One idempotency key is one job", and one running node's backup is enough to recover the cluster
with its ids and keys.
"""

import signal
import subprocess
import time

import pytest
from support.machines import job, machines_in
from support.recovering import recover, restore

from keelhaul.config.schema import Cluster
from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def use_again(m, key, old_id):
    assert m.call("n1", f"/v1/jobs/{old_id}", method="DELETE")[0] == 204
    follows = {"Keelhaul-Follows": m.post("n1", "Second.", key)[1]["follows"]}
    status, new = m.call("n1", "/v1/jobs", job("Second."), key=key, headers=follows)
    assert status == 202
    return new["id"]


def check(folder, first_partitions):
    with machines_in(folder, 3, cluster=Cluster(workers=1, partitions=first_partitions)) as m:
        old = {key: each["id"] for key, each in m.completed("n1", 20).items()}
        if first_partitions != 8:
            assert m.run("repartition", "--partitions", 8, "--url", m.url("n1")).returncode == 0
        time.sleep(3)
        target = folder / "backup-n1"
        with subprocess.Popen([*KEELHAUL, "backup", "--data", m.folder("n1"), "--to", target]) as b:
            while not (target / "worker-1").exists():
                assert b.poll() is None
            # The pause stands for the time that a large archive takes to copy.
            b.send_signal(signal.SIGSTOP)
            try:
                new = {key: use_again(m, key, old[key]) for key in old}
                time.sleep(3)
            finally:
                b.send_signal(signal.SIGCONT)
        assert b.returncode == 0
        m.kill(*m.founders)
        restore(m, "n1")
        recover(m, "n1")

        def is_kept(job_id):
            return m.call("n1", f"/v1/jobs/{job_id}")[0] == 200

        assert any(map(is_kept, new.values()))
        doubled = [key for key in old if is_kept(old[key]) and is_kept(new[key])]
        repeats = {m.post("n1", "Second.", key)[1].get("code") for key in doubled}
        assert not doubled, f"{len(doubled)} of 20 keys have two jobs; repeats get {repeats}"


def test_one_backup_gives_each_key_one_job_after_added_partitions(tmp_path):
    check(tmp_path, 1)


def test_control_eight_partitions_from_the_start(tmp_path):
    check(tmp_path, 8)
