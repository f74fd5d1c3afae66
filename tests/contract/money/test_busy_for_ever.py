"""`busy` for money means that "a budget that the job needs is spent", and "try again after
`Retry-After`" (docs/api.md).
"""

from support.job_calls import ended, send
from support.machines import machines_in
from support.scripted_server import DONE, delta, finish, streamed, usage
from support.waiting import within

from keelhaul.config.schema import Cost


def check(folder, steps, budget):
    models = {
        "paid": {"cost": Cost(3.0, 15.0), "budget_per_day": budget, "context_tokens": 200_000}
    }
    script = streamed(delta("OK"), finish(), usage(1, 9), DONE)
    with machines_in(folder, 1, answer=lambda _: script, models=models) as m:
        within(3, lambda: False)
        status, reply = send(m, steps)
        assert reply.get("code") != "busy", f"nothing is spent, yet {status}: {reply['detail']}"
        assert status == 422 or ended(m, reply["id"])["status"] == "completed"


def apart(count):
    return [{"instruction": "Answer.", "max_tokens": 10, "needs": []} for _ in range(count)]


def test_a_job_that_no_wait_can_help_is_not_told_to_wait(tmp_path):
    check(tmp_path, [{"instruction": "Answer.", "max_tokens": 100_000}], 1.0)


def test_steps_are_not_charged_for_outputs_that_they_do_not_see(tmp_path):
    """The worst cases of all 32 steps come to about 0.04."""
    check(tmp_path, apart(32), 0.09)


def test_control_a_lower_max_tokens(tmp_path):
    check(tmp_path, [{"instruction": "Answer.", "max_tokens": 10_000}], 1.0)


def test_control_fewer_steps(tmp_path):
    check(tmp_path, apart(24), 0.09)
