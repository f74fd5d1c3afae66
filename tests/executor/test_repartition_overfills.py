""" "Only a slot's holder sends requests to it", so no server gets more than its `slots`."""

import time

import pytest
from support.job_calls import accept
from support.machines import machines_in
from support.model_servers import Gauge, chats
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def check(folder, partitions):
    gauge = Gauge()
    cluster = Cluster(workers=2, partitions=partitions)
    with machines_in(folder, 1, answer=gauge, models={"only": {"slots": 2}}, cluster=cluster) as m:
        if partitions != 4:
            done = m.run("repartition", "--partitions", 4, "--url", m.url("n1"))
            assert done.returncode == 0, done.stderr
        time.sleep(10)
        for number in range(24):
            accept(m, [{"instruction": "Take 5 s."}], key=f"k{number}", priority="background")
        most = gauge.most_held(20)
        assert 0 < most <= 2, f"the server has 2 slots, and ran {most} requests at once"


def test_adding_partitions_does_not_overfill_a_server(tmp_path):
    check(tmp_path, 2)


def test_control_four_partitions_from_the_start(tmp_path):
    check(tmp_path, 4)


def test_the_slots_of_running_steps_are_not_used_twice(tmp_path):
    gauge, cluster = Gauge(), Cluster(workers=2, partitions=2)
    with machines_in(
        tmp_path, 1, answer=gauge, models={"only": {"slots": 2}}, cluster=cluster
    ) as m:
        for number in range(12):
            accept(m, [{"instruction": "Take 12 s."}], key=f"old{number}", deadline_s=600)
        assert within(5, lambda: gauge.now == 2)
        done = m.run("repartition", "--partitions", 4, "--url", m.url("n1"))
        assert done.returncode == 0, done.stderr
        for number in range(24):
            accept(m, [{"instruction": "Take 0.3 s."}], "NEW", key=f"k{number}", deadline_s=300)
        assert within(40, lambda: chats(m.servers["only"], "NEW"))
        time.sleep(2)
        assert gauge.most == 2, f"the server has 2 slots, and ran {gauge.most} requests at once"
