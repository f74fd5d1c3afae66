"""The promises hold through "any crashes, pauses and faults of the network".

One worker process of one node of three is paused. Its partition fails over, and both other nodes
are ready. But the node's other worker goes on leading its own partition, and reaches the paused
one's partition only through that paused process. So these fail for as long as the pause lasts:

- An acknowledged job runs while a connected majority and its model's server are up.
- Within 5 s of reaching `tokens_per_minute`, new jobs get 429 `quota_exceeded`.
- `reconfigure` works "also while a minority is dead".

Each control pauses the whole node, which is the larger fault.
"""

import os
import signal
import subprocess
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

import pytest
from support.machines import machines_in
from support.scripted_server import DONE, delta, finish, streamed, usage
from support.waiting import within

from keelhaul.config.schema import Cluster, Cost, Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def worker_pid(m, machine, worker):
    """The process id of one worker of a machine that this test started."""
    first = m.children[machine].pid
    if not worker:
        return first
    for task in Path(f"/proc/{first}/task").iterdir():
        for pid in (task / "children").read_text().split():
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if "--worker" in words and words[words.index("--worker") + 1] == str(worker):
                return int(pid)
    raise LookupError(f"{machine} has no worker {worker}")


def pause_worker(m, machine, worker):
    os.kill(worker_pid(m, machine, worker), signal.SIGSTOP)


def leader_by_log(m, nodes, worker):
    """The node whose worker of that number last logged that it leads."""
    for node in nodes:
        name = f"{node}/{worker}" if worker else node
        said = [
            "took over" in line
            for line in m.log(node).splitlines()
            if "a shard" in line and (f'"{name}"' in line or f" {name} " in line)
        ]
        if said and said[-1]:
            return node
    return None


@contextmanager
def with_a_pause(tmp_path, *, leading, whole_node, **options):
    """Pauses the other worker of the node that leads partition `leading`. "
    "Yields the other nodes."""
    with machines_in(tmp_path, 3, cluster=Cluster(workers=2, partitions=2), **options) as m:
        # Each partition's lead moves to its home node first.
        time.sleep(8)
        node = within(20, lambda: leader_by_log(m, m.founders, leading))
        if whole_node:
            m.pause(node)
        else:
            pause_worker(m, node, 1 - leading)
        time.sleep(12)
        m.wait_ready(*(others := [each for each in m.founders if each != node]))
        yield m, others


def paid_jobs(tmp_path, whole_node):
    paid = {"slots": 64, "cost": Cost(1.0, 1.0), "budget_per_day": 1000.0}
    with with_a_pause(tmp_path, leading=1, whole_node=whole_node, models={"paid": paid}) as (m, ok):
        replies = [m.post(ok[0]) for _ in range(30)]
        refused = Counter(f"{status} {r['detail']}" for status, r in replies if status != 202)

        def states():
            ids = [reply["id"] for status, reply in replies if status == 202]
            return Counter(m.call(ok[0], f"/v1/jobs/{each}")[1]["status"] for each in ids)

        within(30, lambda: set(states()) == {"completed"})
        return dict(states() + refused)


def test_jobs_of_a_paid_model_run_while_one_worker_is_paused(tmp_path):
    outcomes = paid_jobs(tmp_path, whole_node=False)
    assert outcomes == {"completed": 30}, f"expected 30 completed jobs after 30 s, got {outcomes}"


def test_control_jobs_of_a_paid_model_run_while_the_node_is_paused(tmp_path):
    assert paid_jobs(tmp_path, whole_node=True) == {"completed": 30}


def accepted_past_the_quota(tmp_path, whole_node):
    options = {
        "tenants": (Tenant("default", tokens_per_minute=1000),),
        "answer": lambda _: streamed(delta("An answer."), finish(), usage(2000, 2000), DONE),
    }
    with with_a_pause(tmp_path, leading=1, whole_node=whole_node, **options) as (m, ok):
        assert within(20, lambda: m.post(ok[0])[0] == 429)
        time.sleep(8)
        return Counter(m.post(ok[0])[0] for _ in range(60))


def test_a_quota_holds_while_one_worker_is_paused(tmp_path):
    statuses = accepted_past_the_quota(tmp_path, whole_node=False)
    assert statuses == {429: 60}, f"8 s after the first 429, expected only 429, got {statuses}"


def test_control_a_quota_holds_while_the_node_is_paused(tmp_path):
    assert accepted_past_the_quota(tmp_path, whole_node=True) == {429: 60}


def removal(tmp_path, whole_node):
    with with_a_pause(tmp_path, leading=0, whole_node=whole_node) as (m, ok):
        words = "reconfigure", "--config", m.file(ok, "new"), "--url", ",".join(map(m.url, ok))
        try:
            done = m.run(*words, timeout_s=40)
        except subprocess.TimeoutExpired as waiting:
            return f"no end after 40 s: {waiting.stderr}"
        return done.stdout + done.stderr


def test_a_node_with_one_paused_worker_can_be_removed(tmp_path):
    said = removal(tmp_path, whole_node=False)
    assert "Done" in said, f"expected `Done`, got {said}"


def test_control_a_paused_node_can_be_removed(tmp_path):
    assert "Done" in removal(tmp_path, whole_node=True)
