"""The leader's disk stalls on reads, or fails them, while its writes work. The other two are sound.

Promises (docs/guarantees.md): they hold with any minority of the disks "full, failing or stalled".
"A connected majority serves every request. Requests may be refused for up to 10 s after a node
fails."
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.machines import Machines
from support.sick_disk import THREE, SickDisk
from support.stored_jobs import only_archived

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

FAULTS = {"stall": {"read_s": 300}, "EIO": {"reads": 1}}
# A write to the archive counts as hung after 60 s.
WAITS_S = {"stall": 65, "EIO": 25}


def run(tmp_path, fault, *, at_the_leader):
    with Machines(tmp_path) as machines:
        disks, file = {node: SickDisk(machines, node) for node in THREE}, machines.file(THREE)
        for node in THREE:
            machines.start(node, file=file, env=disks[node].env)
        machines.wait_ready(*THREE)
        machines.founders = THREE
        jobs = only_archived(machines, THREE, 9)
        sick = machines.leader() if at_the_leader else machines.follower()
        sound = next(node for node in THREE if node != sick)
        disks[sick].set(**FAULTS[fault])

        def act(number):
            key = f"job-{number}"
            path = f"/v1/jobs/{jobs[key]['id']}"
            if number % 3 == 0:
                return "repeat", machines.post(sound, key, key)[0]
            if number % 3 == 1:
                return "feedback", machines.call(sound, f"{path}/feedback", {"correct": True})[0]
            return "delete", machines.call(sound, path, method="DELETE")[0]

        # Time enough to notice, and to move the lead.
        until = time.monotonic() + (WAITS_S[fault] if at_the_leader else 10)
        while time.monotonic() < until:
            act(0)
            time.sleep(0.5)
        with ThreadPoolExecutor(9) as threads:
            found = Counter(threads.map(act, range(9)))
        assert all(200 <= status < 300 for _, status in found), (
            f"{WAITS_S[fault]} s into the fault at {sick}, expected {sound} to serve all, got "
            f"{dict(found)}. The leader is {machines.leader(sound)}, {sick}'s /readyz gives "
            f"{machines.call(sick, '/readyz')[0]}, and the warnings are {machines.warnings(sound)}"
        )


@pytest.mark.parametrize("fault", FAULTS)
def test_a_majority_serves_beside_a_leader_that_cannot_read(tmp_path, fault):
    run(tmp_path, fault, at_the_leader=True)


def test_control_it_is_a_followers_disk(tmp_path):
    run(tmp_path, "stall", at_the_leader=False)
