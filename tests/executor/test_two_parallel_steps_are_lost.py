"""A job whose server dies under two of its parallel steps completes on the others (P1, P56)."""

import time
from functools import partial

import pytest
from support.job_calls import accept, ended
from support.machines import Machines
from support.scripted_server import RESET, answering, reply
from support.waiting import within

from keelhaul.config.schema import Model

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def check(folder, *, servers=8, needs=("a", "b")):
    dead, reviewing = set(), []

    def script(number, request):
        if number not in dead and request.body and "Review" in str(request.body["messages"]):
            reviewing.append(number)
            for _ in range(20):  # It reads the prompt for a second.
                yield 0.05 * (number not in dead)
        if number in dead:
            yield RESET
        else:
            yield from answering("OK") if request.body else reply(200, {"data": []})

    steps = [{"name": name, "instruction": f"Draft {name}.", "needs": []} for name in "ab"]
    steps += [{"instruction": "Review it.", "needs": [name]} for name in needs]
    with Machines(folder) as m:
        urls = tuple(m.serve(partial(script, number)).url for number in range(servers))
        m.models = (Model("only", urls),)
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        m.completed("n1", 10)
        job_id = accept(m, [*steps, {"instruction": "Sum up."}], timeout_s=40)["id"]
        assert within(10, lambda: len(reviewing) == 2)
        dead.update(reviewing)
        time.sleep(3)
        lost = len(dead)
        dead.clear()
        job = ended(m, job_id, wait_s=55)
        assert job["status"] == "completed", (
            f"{lost} of {servers} servers were away for 3 s. {job['error']}. Reviews went to "
            f"{reviewing}. Steps: {[step['status'] for step in job['steps']]}"
        )


def test_a_job_outlasts_the_loss_of_two_parallel_steps(tmp_path):
    check(tmp_path)


def test_control_both_steps_have_the_same_needs(tmp_path):
    check(tmp_path, needs=("a", "a"))


def test_control_four_servers(tmp_path):
    check(tmp_path, servers=4)
