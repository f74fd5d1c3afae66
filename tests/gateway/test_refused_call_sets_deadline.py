""" "A refusal other than 504 or 500 changed nothing, and never will"."""

import time

from support.job_calls import accept, ended, send
from support.machines import machines_in

from keelhaul.config.schema import Cost

MODELS = {"free": {}, "paid": {"cost": Cost(1.0, 1.0), "budget_per_day": 0.0}}
SESSION = {"Keelhaul-Session": "s"}
STEPS = [{"instruction": "Answer."}]


def check(folder, *, sends_refused_call):
    with machines_in(folder, 1, models=MODELS) as m:
        first = ended(m, accept(m, STEPS, headers=SESSION)["id"])
        time.sleep(2)
        if sends_refused_call:
            steps = [{"instruction": "Answer.", "models": ["paid"]}]
            _, refusal = send(m, steps, headers=SESSION | {"Keelhaul-Deadline": "1"})
            assert refusal["code"] == "busy"
        job = ended(m, accept(m, STEPS, headers=SESSION)["id"])
        seen = job["deadline_s"], job.get("late_s")
        assert seen == (first["deadline_s"], None), f"no accepted call gave a deadline, yet {seen}"


def test_a_refused_call_gives_its_session_no_deadline(tmp_path):
    check(tmp_path, sends_refused_call=True)


def test_control_no_refused_call(tmp_path):
    check(tmp_path, sends_refused_call=False)
