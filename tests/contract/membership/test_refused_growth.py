"""A refusal changed nothing, and never will.

The disks take 1.5 s for a sync, and a follower dies between a growth's proposal and its commit.
"""

import threading
import time

import pytest
from support.machines import Machines
from support.sick_disk import THREE, SickDisk
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def test_a_growth_that_was_refused_does_not_happen(tmp_path):
    with Machines(tmp_path, cluster=Cluster(workers=1)) as m:
        disks, file = {node: SickDisk(m, node) for node in THREE}, m.file(THREE)
        for node in THREE:
            m.start(node, file=file, env=disks[node].env)
        m.wait_ready(*THREE)
        m.completed("n1", 3)
        time.sleep(4)
        leader = m.leader()
        for disk in disks.values():
            disk.set(sync_s=1.5)
        time.sleep(4)
        killer = threading.Timer(1.0, m.kill, [next(node for node in THREE if node != leader)])
        killer.start()
        status, reply = m.call(leader, "/v1/cluster/partitions", {"partitions": 2}, method="PUT")
        killer.join()
        for disk in disks.values():
            disk.recover()
        if status == 409:
            has_grown = within(25, lambda: m.call(leader, "/v1/cluster")[1].get("partitions") == 2)
            assert not has_grown, reply
