"""docs/operations.md: "Each machine reports only itself, so sum over them". `keelhaul_servers` is
"Model servers, each counted by one node", so its sum must be the number of servers.

One node is told to stop, and lets a long step finish.
"""

import re
import signal
import time

import pytest
from support.job_calls import ended
from support.machines import machines_in
from support.monitoring import busiest
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def servers_up(m):
    texts = [str(m.call(name, "/metrics")[1]) for name in m.founders]
    pattern = r'^keelhaul_servers{model="only",state="up"} (\S+)$'
    return sum(float(value) for text in texts for value in re.findall(pattern, text, re.M))


def holder_of_a_job(m):
    job = m.submit("n2", "Take 3 s.")
    assert within(10, lambda: any(load.get("jobs_in_flight") for load in m.loads("n1").values()))
    holder = busiest(m)
    assert ended(m, job, "n2")["status"] == "completed"
    return holder


def check(folder, *, first_node_stops):
    with machines_in(
        folder, 3, pool={"only": (4, {})}, cluster=Cluster(workers=1, drain_s=600)
    ) as m:
        # The leader need not be the node that runs the steps, so a short job shows which is.
        for _ in range(20):
            if ((holder := holder_of_a_job(m)) == "n1") == first_node_stops:
                break
            m.stop(holder)
            m.start(holder)
            m.wait_ready(*m.founders)
        for _ in range(8):
            m.submit("n2", "Take 60 s.", deadline_s=120)
        time.sleep(3)
        holder = busiest(m)
        assert servers_up(m) == 4 and m.loads("n2")[holder]["jobs_in_flight"]
        assert (holder == "n1") == first_node_stops
        m.children[holder].signal(signal.SIGTERM)
        time.sleep(5)
        seen = []
        for _ in range(10):
            seen.append(servers_up(m))
            time.sleep(2)
        assert m.alive(holder)
        assert set(seen) == {4}, f"4 servers are up, but the sum, every 2 s, was {seen}"


def test_servers_are_counted_while_the_first_node_drains(tmp_path):
    check(tmp_path, first_node_stops=True)


def test_control_while_another_node_drains(tmp_path):
    check(tmp_path, first_node_stops=False)
