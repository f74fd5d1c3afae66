"""A background job must run on a working server that stands idle.

docs/batches.md: it "runs on capacity that normal jobs leave".
"""

import time

import pytest
from support.job_calls import ended
from support.machines import machines_in
from support.model_servers import taking
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def run(folder, priority):
    models = {"only": ([lambda _: taking(0.2)] * 2, {"slots": 1})}
    with machines_in(folder, 3, pool=models, cluster=Cluster(workers=1, partitions=2)) as machines:
        machines.background.run(machines.pool["only"][0].__aexit__())

        def states():
            return sorted(each["state"] for each in machines.call("n1", "/v1/pool")[1]["servers"])

        assert within(20, lambda: states() == ["down", "up"])
        body = {"input": "A thread.", "steps": [{"instruction": "Sum up."}], "priority": priority}
        ids = [machines.submit("n1", **body) for _ in range(16)]
        until = time.monotonic() + 60
        jobs = [ended(machines, job_id, wait_s=max(until - time.monotonic(), 0)) for job_id in ids]
        left = [job["status"] for job in jobs if job["status"] != "completed"]
        servers = machines.call("n1", "/v1/pool")[1]["servers"]
        assert not left, (
            f"16 steps of 0.2 s should end within 60 s on the working server. {len(left)} did not: "
            f"{left}. Servers: {[(each['state'], each['running']) for each in servers]}"
        )


def test_background_jobs_run_on_the_server_that_is_left(tmp_path):
    run(tmp_path, "background")


def test_control_normal_jobs(tmp_path):
    run(tmp_path, "normal")
