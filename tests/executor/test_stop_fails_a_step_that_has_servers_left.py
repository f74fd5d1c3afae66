"""A planned stop must not fail a job that would have completed without it.

docs/guarantees.md: "restarting a node may cost time, but never a right answer". docs/routing.md:
after an unusable output, "each allowed server is tried once", up to 8 failed attempts.
"""

import signal
from collections import Counter

import pytest
from support.job_calls import ended
from support.machines import machines_in
from support.model_servers import said, taking
from support.monitoring import busiest
from support.scripted_server import answering
from support.waiting import within

from keelhaul.config.schema import Cluster

GRADE = {"instruction": "Grade it in JSON.", "response_format": {"type": "json_object"}}
BESIDE = {"instruction": "Sum it up.", "needs": []}
# A chain meets the fault about one time in eight, and a step with another beside it always.
CASES = pytest.mark.parametrize(
    ("steps", "jobs"), [([GRADE, BESIDE], 1), ([GRADE], 60)], ids=["parallel", "chains"]
)


def run(folder, steps, jobs, *, stops):
    asked = Counter()

    def answer(body):
        """The model misses the format twice, and then meets it."""
        if "response_format" not in body:
            return taking(10.0 if "Sum it up." in said(body) else 0.3)
        asked[said(body)] += 1
        turn = asked[said(body)]
        return answering('{"grade": 7}') if turn > 2 else taking(0.2 if turn == 1 else 6.0)

    models = {"only": ([answer] * 6, {"side_requests": False})}
    with machines_in(folder, 3, pool=models, cluster=Cluster(workers=1, drain_s=600)) as machines:
        machines.completed("n1", 30)
        bodies = [{"input": f"Essay {n}.", "steps": steps, "deadline_s": 300} for n in range(jobs)]
        ids = [machines.submit("n1", **body) for body in bodies]
        assert within(20, lambda: asked.total() >= 2 * jobs)
        holder = busiest(machines)
        if stops:
            machines.children[holder].signal(signal.SIGTERM)
        other = next(name for name in machines.founders if name != holder)
        final = [ended(machines, job_id, other, wait_s=60) for job_id in ids]
        errors = [job["error"] for job in final if job["status"] != "completed"]
        assert not errors, (
            f"Four of six servers were untried, and a third attempt would have passed. "
            f"{len(errors)} of {jobs} jobs failed: {errors[0]}"
        )


@CASES
def test_a_step_gets_its_third_attempt_despite_a_stop(tmp_path, steps, jobs):
    run(tmp_path, steps, jobs, stops=True)


@CASES
def test_control_no_stop(tmp_path, steps, jobs):
    run(tmp_path, steps, jobs, stops=False)
