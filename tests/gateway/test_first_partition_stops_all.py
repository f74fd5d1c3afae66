""" "A connected majority serves every request", read for each partition by itself.

One partition's port is blocked between the machines. The other keeps its leader and all its nodes.
"""

import time
from collections import Counter

import pytest
from support.job_calls import partition
from support.machines import Machines
from support.open_bugs import open_bug

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

NODES = ["n1", "n2", "n3"]


class WaysByPort(Machines):
    def _relay(self, target, offset, a, b):
        super()._relay(target, offset, (a, target[1]), (b, target[1]))


def check(folder, blocked):
    with WaysByPort(folder, relays=True, cluster=Cluster(workers=1, partitions=2)) as m:
        m.start(*NODES, file=m.file(NODES))
        m.wait_ready(*NODES)
        ids = [job["id"] for job in m.completed("n1", 20).values()]
        job_id = next(each for each in ids if partition(each, 2) != blocked)
        port = int(m.peer("n1").rpartition(":")[2]) + blocked
        m.cut(*[((a, port), (b, port)) for a in NODES for b in NODES if a < b])
        time.sleep(12)
        seen = Counter(m.call(node, f"/v1/jobs/{job_id}")[0] for node in NODES)
        assert seen == {200: 3}, f"reads of a job in the sound partition got {seen}"


@open_bug("K34", "reads of a job in the sound partition got")
def test_a_sound_partition_serves_while_the_first_has_no_leader(tmp_path):
    check(tmp_path, 0)


def test_control_the_second_has_no_leader(tmp_path):
    check(tmp_path, 1)
