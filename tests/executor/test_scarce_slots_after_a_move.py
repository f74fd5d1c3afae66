"""With fewer slots than partitions, a request in another process fills only one slot."""

import time

import pytest
from support.job_calls import ended, job_in
from support.machines import machines_in
from support.model_servers import Gauge
from support.waiting import within

from keelhaul.config.schema import Cluster

FOUR_PARTITIONS = Cluster(workers=1, partitions=4)


def step(seconds):
    return [{"instruction": f"Take {seconds} s."}]


@pytest.mark.parametrize("old", [1, pytest.param(2, marks=pytest.mark.heavy)])
def test_a_runner_uses_just_the_slots_that_old_requests_leave_free(tmp_path, old):
    pool = {"only": ([gauge := Gauge()], {"slots": 3})}
    with machines_in(tmp_path, 1, pool=pool, cluster=FOUR_PARTITIONS) as m:
        for partition in range(old):
            job_in(m, partition, 4, step(100), deadline_s=600)
        assert within(20, lambda: gauge.now == old)
        m.start_runner("r1")
        m.wait_ready("r1")
        time.sleep(2)
        ids = [job_in(m, n, 4, step(0.5), timeout_s=20) for n in [*range(old, 4)] * 2]
        assert {ended(m, each)["status"] for each in ids} == {"completed"}
        assert gauge.most == 3


@pytest.mark.heavy
@pytest.mark.idle
@pytest.mark.parametrize("slots", [1, 3])
def test_no_partition_starves_while_a_runner_is_cut_off_from_one_node(tmp_path, slots):
    pool = {"only": ([Gauge()], {"slots": slots})}
    with machines_in(tmp_path, 3, relays=True, pool=pool, cluster=FOUR_PARTITIONS) as m:
        m.start_runner("r1")
        m.wait_ready("r1")
        time.sleep(6)
        m.cut(("r1", "n3"))
        time.sleep(8)
        items = [{"for_each": {"items": list(range(30))}, "prompt": "Take 2 s. {{item}}"}]
        for busy in range(4):
            wide = job_in(m, busy, 4, items, node="n2", deadline_s=3000, timeout_s=3000)
            time.sleep(1)
            ids = [
                job_in(m, n, 4, step(0.2), node="n2", timeout_s=12, deadline_s=60)
                for n in range(4)
                if n != busy
            ]
            assert [ended(m, each, "n2")["status"] for each in ids] == ["completed"] * 3
            m.call("n2", f"/v1/jobs/{wide}/cancel", method="POST")
