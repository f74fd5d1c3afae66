"""A planned stop must not give a server more requests than its `slots`.

docs/architecture.md: "A moved slot is used once its last holder's request has ended." Only an
executor that is cut off is excepted.
"""

import signal
import time
from itertools import count

from msgspec.structs import replace
from support.job_calls import accept, ended, job_in, partition
from support.machines import machines_in
from support.model_servers import Gauge, chats, said, taking
from support.monitoring import busiest
from support.waiting import within

from keelhaul.config.schema import Cluster


def run(folder, partitions):
    long_until, overlaps = [], []

    def answer(body):
        if "An essay." in said(body):
            long_until.append(time.monotonic() + 8.0)
            return taking(8.0)
        overlaps.append(time.monotonic() < long_until[0] - 0.5)
        return taking(0.2)

    models = {"only": ([answer], {"slots": 1, "side_requests": False})}
    with machines_in(
        folder, 3, pool=models, cluster=Cluster(workers=1, partitions=partitions)
    ) as machines:
        machines.submit("n1", input="An essay.", steps=[{}])
        assert within(10, lambda: long_until)
        holder = busiest(machines)
        other = next(name for name in machines.founders if name != holder)
        machines.children[holder].signal(signal.SIGTERM)
        time.sleep(1)
        body = {"input": "Hello.", "steps": [{}], "deadline_s": 600}
        for job_id in [machines.submit(other, **body) for _ in range(12)]:
            assert ended(machines, job_id, other, wait_s=60)["status"] == "completed"
        assert len(long_until) == 1
        assert not any(overlaps), (
            f"The server has one slot, but got {sum(overlaps)} requests while it ran another."
        )


def test_a_server_with_one_slot_gets_one_request_at_a_time(tmp_path):
    run(tmp_path, partitions=2)


def test_another_partitions_background_step_gives_the_slot_up(tmp_path):
    gauge, cluster = Gauge(), Cluster(workers=1, partitions=2)
    models = {"only": {"slots": 1, "side_requests": False}}
    with machines_in(tmp_path, 3, answer=gauge, models=models, cluster=cluster) as machines:
        job_in(machines, 0, 2, [{"instruction": "Take 60 s."}], priority="background")
        assert within(10, lambda: gauge.now)
        holder = busiest(machines)
        other = next(name for name in machines.founders if name != holder)
        machines.children[holder].signal(signal.SIGTERM)
        time.sleep(1)
        job_id = job_in(machines, 1, 2, [{}], node=other)
        assert ended(machines, job_id, other, wait_s=10)["status"] == "completed"


def test_it_does_so_for_a_partition_that_never_had_a_slot_in_its_process(tmp_path):
    """A stop just after a start can leave that too. Here each partition has its own worker."""
    gauge, cluster = Gauge(), Cluster(workers=2, partitions=2)
    models = {"only": {"slots": 2, "side_requests": False}}
    with machines_in(tmp_path, 1, answer=gauge, models=models, cluster=cluster) as machines:
        job_in(machines, 1, 2, [{"instruction": "Take 60 s."}], priority="background")
        assert within(10, lambda: gauge.now)
        machines.apply_file(machines.file(["n1"], models=(replace(machines.models[0], slots=1),)))
        time.sleep(1)
        job_id = job_in(machines, 0, 2, [{}])
        assert ended(machines, job_id, wait_s=10)["status"] == "completed"


def test_a_background_step_on_another_model_keeps_its_slot(tmp_path):
    models = {name: {"slots": 2, "side_requests": False} for name in "ab"}
    with machines_in(tmp_path, 1, models=models, cluster=Cluster(workers=2, partitions=2)) as m:
        # It is opened first, since any later job of the second partition might need either model.
        opened = (accept(m, [{"output": "Begin."}], open=True)["id"] for _ in count())
        job_id = next(each for each in opened if partition(each, 2) == 0)
        job_in(m, 1, 2, [{"instruction": "Take 60 s.", "models": ["b"]}], priority="background")
        ahead = job_in(m, 1, 2, [{"instruction": "Take 60 s.", "models": ["a"]}])
        assert within(10, lambda: all(chats(server, "Take") for server in m.servers.values()))
        m.apply_file(m.file(["n1"], models=(replace(m.models[0], slots=1), m.models[1])))
        time.sleep(1)
        more = {"after": 1, "steps": [{"models": ["a"]}], "close": True}
        assert m.call("n1", f"/v1/jobs/{job_id}/steps", more)[0] == 200
        time.sleep(2)
        m.call("n1", f"/v1/jobs/{ahead}/cancel", method="POST")
        assert ended(m, job_id)["status"] == "completed"
        assert len(chats(m.servers["b"], "Take")) == 1


def test_control_one_partition(tmp_path):
    run(tmp_path, partitions=1)
