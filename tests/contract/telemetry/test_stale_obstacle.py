"""docs/api.md: "`obstacle` says what holds a running job up". `keelhaul explain` prints it as "Held
up". A job whose step has been streaming for seconds on a sound server is not held up.
"""

import time

from support.machines import machines_in, unique_answer
from support.scripted_server import reply


def check(folder, refusals):
    left = [reply(503, {"error": {"message": "The model is loading."}})] * refusals

    def answer(body):
        return left.pop() if left else unique_answer(body)

    with machines_in(folder, 1, pool={"only": (1, {})}, answer=answer) as m:
        job_id = m.submit("n1", "Take 30 s.")
        time.sleep(10)
        timing = m.call("n1", f"/v1/jobs/{job_id}/timing")[1]
        assert timing["spans"][-1]["activity"] == "running" and timing["parts"]["running"] > 5
        assert timing["obstacle"] is None, (
            f"nothing has held this job up for {timing['parts']['running']} s, but explain says:\n"
            + m.run("explain", job_id, "--url", m.url("n1")).stdout
        )


def test_a_job_that_runs_again_is_not_held_up(tmp_path):
    check(tmp_path, refusals=1)


def test_control_with_no_refusal(tmp_path):
    check(tmp_path, refusals=0)
