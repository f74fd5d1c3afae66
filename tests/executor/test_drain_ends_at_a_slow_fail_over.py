"""A stopping runner must let its running step finish, also if the leader changes meanwhile.

docs/guarantees.md: "Running steps survive a change of leader" on a runner within 5 s of the new
one, and after SIGTERM only "a step that outlasts `drain_s`" starts again elsewhere.
"""

import itertools
import signal
import time

import pytest
from support.job_calls import ended
from support.machines import machines_in
from support.model_servers import taking
from support.monitoring import busiest
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def run(folder, *, stops):
    models = {"only": ([lambda _: taking(20.0)], {"side_requests": False})}
    settings = Cluster(workers=1, drain_s=600)
    with machines_in(folder, 3, pool=models, runners=1, relays=True, cluster=settings) as machines:
        # This makes a fail-over take 2 to 3 s.
        for source, target in itertools.permutations(machines.children, 2):
            machines.way(source, target).lag(0.3)
        time.sleep(5)
        leader, other = machines.leader(), machines.follower()
        job_id = machines.submit("n1", input="An essay.", steps=[{"instruction": "Write it."}])

        def runs():
            return sum(request.method == "POST" for request in machines.pool["only"][0].requests)

        assert within(10, runs) and within(5, lambda: busiest(machines) == "r1")
        if stops:
            machines.children["r1"].signal(signal.SIGTERM)
        time.sleep(3)
        machines.kill(leader)
        has_left = within(5, lambda: not machines.alive("r1"))
        assert ended(machines, job_id, other, wait_s=60)["status"] == "completed"
        assert runs() == 1, (
            f"A step of 20 s should run once with a drain_s of 600, but ran {runs()} times. "
            f"The runner had exited within 5 s of the leader's death: {has_left}."
        )


def test_a_stopping_runner_waits_for_the_next_leader(tmp_path):
    run(tmp_path, stops=True)


def test_control_the_runner_is_not_stopping(tmp_path):
    run(tmp_path, stops=False)
