"""One disk of three gives EIO for some seconds, and then works again.

Promises (docs/guarantees.md): they hold with any minority of the disks full, failing or stalled.
"404 means never accepted, another tenant's, deleted or past retention." "A list ... leaves out no
acknowledged job." "The feed gives each ended job that is still kept exactly once." "One idempotency
key is one job, at any node."
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.sick_disk import THREE, with_a_sealed_segment
from support.stored_jobs import patiently

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def answers(machines, node, jobs):
    ids = {each["id"] for each in jobs.values()}
    reads = Counter(patiently(machines, node, f"/v1/jobs/{each}")[0] for each in ids)
    listed = patiently(machines, node, "/v1/jobs?limit=1000")[1]["jobs"]
    fed, cursor = [], ""
    for _ in range(3):
        page = patiently(machines, node, f"/v1/ended?cursor={cursor}")[1]
        fed, cursor = fed + page["jobs"], page["cursor"]
    with ThreadPoolExecutor(len(jobs)) as threads:
        repeats = list(threads.map(lambda key: machines.post(node, key, key), jobs))
    return {
        "reads": dict(reads),
        "listed": len(ids & {each["id"] for each in listed}),
        "in the feed": len(ids & {each["id"] for each in fed}),
        "keys with a second job": sum(status == 202 for status, _ in repeats),
    }


def run(tmp_path, **fault):
    with with_a_sealed_segment(tmp_path, count=30, partitions=3) as (machines, disks, jobs):
        node, count = "n2", len(jobs)
        paths = [f"/v1/jobs/{each['id']}" for each in jobs.values()]
        # Two of the node's one-second timers race, so one outage is not always enough.
        for _ in range(3):
            disks[node].set(**fault)
            time.sleep(10)
            disks[node].recover()
            if not machines.alive(node):
                machines.start(node, env=disks[node].env)
            machines.wait_ready(*THREE)
            time.sleep(8)
            if any(patiently(machines, node, path)[0] != 200 for path in paths):
                break
        found = answers(machines, node, jobs)
        expected = {
            "reads": {200: count},
            "listed": count,
            "in the feed": count,
            "keys with a second job": 0,
        }
        assert found == expected, (
            f"after the outage, {node} is ready, warns of {machines.warnings(node)}, "
            f"and gives {found}; expected {expected}"
        )


def test_a_disk_that_fails_for_a_while_makes_its_node_deny_no_job(tmp_path):
    run(tmp_path, reads=1, writes=1, syncs=1, names=1)


def test_control_only_reads_fail(tmp_path):
    run(tmp_path, reads=1)
