"""docs/guarantees.md, of two old disks: "nothing is lost if a node in reach has the later entries,
or saw that disk after a later write".

n4 sees both disks after later writes, in the second partition. Its first has a paused worker.
"""

import json
import os
import shutil
import signal
import time

import pytest
from support.job_calls import partition
from support.machines import machines_in
from support.reconfiguring import statuses, why_unready
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = pytest.mark.heavy
ALL = ["n1", "n2", "n3", "n4"]


def roll_back_two_of_four(tmp_path, *, is_paused):
    with machines_in(tmp_path, 4, cluster=Cluster(workers=2)) as m:
        m.completed("n1", 4, "early")
        for node in "n2", "n3":
            m.pause(node)
            shutil.copytree(m.folder(node), tmp_path / f"snapshot-{node}")
            m.resume(node)
        time.sleep(2)
        if is_paused:
            lines = [json.loads(line) for line in m.log("n4").splitlines() if line.startswith("{")]
            os.kill([each["pid"] for each in lines if each["node"] == "n4"][-1], signal.SIGSTOP)
        jobs = m.completed("n1", 12)
        assert {partition(job["id"], 2) for job in jobs.values()} == {0, 1}
        time.sleep(2)

        m.kill(*ALL)
        for node in "n2", "n3":
            shutil.rmtree(m.folder(node))
            (tmp_path / f"snapshot-{node}").rename(m.folder(node))
        m.start(*ALL[1:])
        denied = within(12, lambda: 404 in statuses(m, "n2", jobs))
        said = why_unready(m, "n2")
        m.start("n1")
        within(20, lambda: m.is_ready(*ALL))
        found = {node: statuses(m, node, jobs) for node in ALL[1:]}
        assert not denied and all(404 not in each for each in found.values()), (
            f"a job was denied: {found}. Without n1, n2 said: {said} Now n1 says: "
            f"{why_unready(m, 'n1')}"
        )
        assert all(each == {200} for each in found.values()), found


def test_disks_that_one_partition_knows_to_be_old_lose_no_job_of_another(tmp_path):
    roll_back_two_of_four(tmp_path, is_paused=True)


def test_control_no_worker_is_paused(tmp_path):
    roll_back_two_of_four(tmp_path, is_paused=False)
