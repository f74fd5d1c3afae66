"""A step must get the same attempts however many machines share the pool.

docs/routing.md, Attempts: after another 4xx or an unusable output, "each allowed server is tried
once". docs/api.md allows a step 8 failed attempts. Nothing is stopped or killed here.
"""

import time
from collections import Counter

from support.job_calls import ended
from support.machines import machines_in
from support.model_servers import said
from support.scripted_server import answering

STEP = {"instruction": "Grade it in JSON.", "response_format": {"type": "json_object"}}


def run(folder, runners):
    asked = Counter()

    def answer(body):
        """The model misses the format three times, and then meets it."""
        asked[said(body)] += 1
        return answering('{"grade": 7}' if asked[said(body)] > 3 else "Seven out of ten.")

    models = {"only": ([answer] * 12, {"slots": 4, "side_requests": False})}
    with machines_in(folder, 3, pool=models, runners=runners) as machines:
        time.sleep(3)
        bodies = [{"input": f"Essay {number}.", "steps": [STEP]} for number in range(8)]
        jobs = [ended(machines, machines.submit("n1", **body), wait_s=30) for body in bodies]
        errors = [job["error"] for job in jobs if job["status"] != "completed"]
        assert not errors, (
            f"With 12 idle servers, each step should get its fourth attempt. {len(errors)} of 8 "
            f"jobs failed: {errors[0]}"
        )


def test_a_step_gets_a_fourth_attempt_on_runners(tmp_path):
    run(tmp_path, runners=4)


def test_control_no_runners(tmp_path):
    run(tmp_path, runners=0)
