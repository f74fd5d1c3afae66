"""A normal job on another model has no say in the turns at a model's last working slot.

docs/batches.md: a background job "runs on capacity that normal jobs leave", and "When a normal job
needs its slot, the step stops and starts again later" (P62).
"""

import time
from contextlib import contextmanager

import pytest
from support.job_calls import ended, job_in
from support.machines import machines_in
from support.model_servers import chats
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def step(model, seconds):
    return [{"instruction": f"Take {seconds} s.", "models": [model]}]


@contextmanager
def one_server_left(folder):
    """Yields the machines, and the numbers of the two partitions."""
    pool = {"common": (1, {"slots": 32}), "rare": (2, {"slots": 1})}
    with machines_in(folder, 3, pool=pool, cluster=Cluster(workers=1, partitions=2)) as m:
        assert ended(m, job_in(m, 0, 2, step("rare", 0.1)))["status"] == "completed"
        m.kill_server(next(each for each in m.pool["rare"] if not chats(each)))
        servers = lambda: m.call("n1", "/v1/pool")[1]["servers"]  # noqa: E731
        assert within(20, lambda: any(each["state"] == "down" for each in servers()))
        time.sleep(2)
        yield m, 0, 1


def background_runs(folder, *, background_in, normal_in):
    with one_server_left(folder) as (m, *_):
        if normal_in is not None:
            job_in(m, normal_in, 2, step("common", 120), deadline_s=600)
        time.sleep(2)
        job = job_in(m, background_in, 2, step("rare", 0.2), priority="background")
        status = ended(m, job, wait_s=40)["status"]
        assert status == "completed", f"a step of 0.2 s is {status} after 40 s beside an idle slot"


def test_a_background_job_runs_while_the_first_partition_uses_another_model(tmp_path):
    background_runs(tmp_path, background_in=1, normal_in=0)


def test_a_background_job_runs_while_the_second_partition_uses_another_model(tmp_path):
    background_runs(tmp_path, background_in=0, normal_in=1)


def test_control_second_partition_with_no_job_on_the_other_model(tmp_path):
    background_runs(tmp_path, background_in=1, normal_in=None)


def test_control_first_partition_with_no_job_on_the_other_model(tmp_path):
    background_runs(tmp_path, background_in=0, normal_in=None)


def normal_job_runs(folder, *, has_other_job):
    with one_server_left(folder) as (m, first, second):
        if has_other_job:
            job_in(m, second, 2, step("common", 120), deadline_s=600)
        job_in(m, second, 2, step("rare", 100), priority="background")
        assert within(20, lambda: any(chats(each, "Take 100 s.") for each in m.pool["rare"]))
        time.sleep(2)
        job = ended(m, job_in(m, first, 2, step("rare", 0.2), timeout_s=30), wait_s=45)
        assert job["status"] == "completed", job["error"]


def test_a_background_step_on_the_last_slot_gives_way(tmp_path):
    normal_job_runs(tmp_path, has_other_job=True)


def test_control_it_gives_way_if_its_partition_has_no_normal_job(tmp_path):
    normal_job_runs(tmp_path, has_other_job=False)
