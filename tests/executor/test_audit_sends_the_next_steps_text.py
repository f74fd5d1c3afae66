"""A step's text must reach only the models that its `models` lists.

docs/api.md, `models`: "The only models that may see its text." docs/trying-a-model.md: "That holds
for retries, second attempts, audits, exploration and trials too."
"""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.job_calls import ended
from support.machines import machines_in
from support.model_servers import said, taking

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

JOB = {
    "input": "A question.",
    "steps": [
        {"instruction": "Make a plan."},
        {"instruction": "Use the PATIENT RECORD.", "models": ["private"]},
    ],
}
OTHER_JOB = {"input": "Other work.", "steps": [{"instruction": "Do it.", "models": ["hosted"]}]}


def run(folder, partitions, side_requests=True):
    def answer(body):
        return taking(0.1 if "Make a plan." in said(body) else 1.0)

    hosted = {"slots": 1, "side_requests": side_requests}
    models = {"hosted": ([answer], hosted), "private": ([answer], {"slots": 16})}
    with machines_in(
        folder, 3, pool=models, cluster=Cluster(workers=1, partitions=partitions)
    ) as machines:
        until = time.monotonic() + 60

        def leaks():
            bodies = [each.body for each in machines.pool["hosted"][0].requests if each.body]
            return [body for body in bodies if "PATIENT RECORD" in said(body)]

        def client(body):
            count = 0
            while time.monotonic() < until and len(leaks()) < 3:
                assert (
                    ended(machines, machines.submit("n1", **body), wait_s=60)["status"]
                    == "completed"
                )
                count += 1
            return count

        with ThreadPoolExecutor(7) as threads:
            jobs = sum(list(threads.map(client, [JOB] * 6 + [OTHER_JOB]))[:-1])
        assert not leaks(), (
            f"Only `private` may see the second step, but `hosted` was sent it {len(leaks())} "
            f"times in {jobs} jobs: {leaks()[0]}"
        )


def test_a_confined_step_reaches_no_other_model(tmp_path):
    run(tmp_path, partitions=2)


def test_control_no_side_requests(tmp_path):
    run(tmp_path, partitions=2, side_requests=False)
