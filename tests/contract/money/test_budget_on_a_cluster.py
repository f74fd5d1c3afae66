"""Real nodes, in front of a server that bills."""

import json
import time
import uuid

import pytest
from msgspec.structs import replace
from support.machines import Machines, machines_in, unique_answer
from support.recovering import back_up, recover, restore
from support.scripted_server import DONE, END, HEAD, delta, finish, framed, usage
from support.waiting import repeating, within

from keelhaul.config.schema import Cluster, Cost, Model

COST = Cost(3.0, 15.0)
# A step with this `max_tokens` costs a little over 0.015.
TOKENS = 1000


class Till:
    """Bills each request to a paid model in full as it arrives, whatever becomes of it."""

    def __init__(self, seconds=0.0):
        self.bills, self.seconds = [], seconds

    @property
    def total(self):
        return sum(self.bills)

    def __call__(self, body):
        if body["model"] == "free":
            return unique_answer(body)
        read, written = len(json.dumps(body["messages"])), min(body["max_tokens"], TOKENS) - 1
        self.bills.append((COST.input * read + COST.output * written) / 1e6)
        end = delta(uuid.uuid4().hex) + finish() + usage(written, read) + DONE
        return [HEAD, framed(delta("So ")), self.seconds, framed(end) + END]


def pool(budget):
    return {"free": {}, "paid": {"cost": COST, "budget_per_day": budget, "slots": 8}}


def post(m, node, model="paid", key=None, **fields):
    step = {"instruction": "Answer.", "models": [model], "max_tokens": TOKENS}
    return m.call(node, "/v1/jobs", {"input": "Why?", "steps": [step], **fields}, key=key)


def run(m, node, **fields):
    status, job = post(m, node, **fields)
    assert status == 202, job
    return m.call(node, f"/v1/jobs/{job['id']}?wait=60", timeout_s=75)[1]


def is_refused(m, node, **fields):
    reply = post(m, node, **fields)[1]
    return reply.get("code") == "busy" and "budget_per_day" in reply["detail"]


def spent(m, node):
    models = m.call(node, "/v1/status")[1].get("models", ())
    return {model["name"]: model["spent"] for model in models}


def apply(m, **fields):
    models = tuple(replace(each, **fields) if each.cost else each for each in m.models)
    file = m.file(m.founders, "applied", models=models)
    done = m.run("apply", "--config", file, "--url", m.url("n1"))
    assert done.returncode == 0, done.stderr


def test_a_budget_holds_while_leaders_die_and_machines_stall_and_all_restart(tmp_path):
    till, cluster = Till(0.5), Cluster("s" * 16, workers=2, partitions=2)
    with machines_in(tmp_path, 3, answer=till, models=pool(0.0), cluster=cluster) as m:
        m.start_runner("r1")
        m.wait_ready("r1")

        def kill_the_leader():
            m.kill(leader := m.leader())
            m.start(leader)

        def stall_the_runner():
            m.pause("r1")
            time.sleep(3)
            m.resume("r1")

        def restart_all():
            m.kill("r1", *m.founders)
            m.start(*m.founders)

        budget = 0.0
        with repeating(lambda: [post(m, node) for node in m.founders], pause_s=0.1):
            for fault in kill_the_leader, stall_the_runner, restart_all, kill_the_leader:
                before, budget = len(till.bills), budget + 0.6
                apply(m, budget_per_day=budget)
                assert within(60, lambda before=before: len(till.bills) > before + 4)
                fault()
                m.wait_ready(*m.founders)
                least = budget - 0.02
                assert within(60, lambda least=least: (spent(m, "n1").get("paid") or 0) > least)
                assert till.total <= budget
        assert within(30, lambda: all(is_refused(m, node) for node in m.founders))
        assert within(30, lambda: till.total <= spent(m, "n2")["paid"] + 1e-6)
        assert 0.7 * budget < till.total <= budget


def test_what_callers_and_operators_see_as_the_money_runs_out(tmp_path):
    till = Till()
    with Machines(tmp_path, answer=till, models=pool(0.05)) as m:
        m.models, m.founders = (*m.models, Model("tuned", base="paid")), ["n1"]
        m.start("n1", file=m.file(m.founders))
        m.wait_ready("n1")
        assert spent(m, "n1")["free"] == 0
        waiting = m.submit("n1", open=True, timeout_s=600)
        ended = [run(m, "n1", model=name, key=name) for name in ("paid", "tuned")] + [run(m, "n1")]
        assert [job["status"] for job in ended] == ["completed"] * 3
        assert within(10, lambda: spent(m, "n1")["paid"] == pytest.approx(till.total))

        assert is_refused(m, "n1") and is_refused(m, "n1", model="tuned", key="new")
        assert is_refused(m, "n1", priority="background")
        assert post(m, "n1", key="paid") == (200, ended[0])
        m.completed("n1", 3)
        assert any("budget_per_day" in warning for warning in m.warnings("n1"))
        assert 'keelhaul_model_spent{model="paid"} 0.045' in m.call("n1", "/metrics")[1]
        assert "0.05 of 0.05" in m.run("status", "--url", m.url("n1")).stdout

        # The price of its second step cannot be known until its first has ended.
        steps = [{"output": "x" * 3000}, {"models": ["paid"], "max_tokens": 10}]
        late = m.call("n1", "/v1/jobs", {"input": "Why?", "steps": steps, "timeout_s": 4})[1]
        error = m.call("n1", f"/v1/jobs/{late['id']}?wait=60", timeout_s=75)[1]["error"]
        assert error["code"] == "timed_out" and "budget_per_day" in error["message"]

        more = {"after": 1, "close": True, "steps": [{"models": ["paid"], "max_tokens": TOKENS}]}
        assert m.call("n1", f"/v1/jobs/{waiting}/steps", more)[0] == 200
        assert len(till.bills) == 3
        apply(m, budget_per_day=0.07)
        assert m.call("n1", f"/v1/jobs/{waiting}?wait=60", timeout_s=75)[1]["status"] == "completed"


def test_no_change_of_a_models_name_and_id_starts_its_budget_again(tmp_path):
    till = Till()
    with machines_in(tmp_path, 1, answer=till, models=pool(0.02)) as m:
        run(m, "n1")
        with pytest.raises(AssertionError, match=r"takes the place of paid.*Nothing was applied"):
            apply(m, name="newer", model="id-2")
        apply(m, model="id-2")
        apply(m, name="newer", model="id-2")
        assert within(10, lambda: spent(m, "n1").get("newer") == pytest.approx(till.total))
        assert is_refused(m, "n1", model="newer") and len(till.bills) == 1


def test_a_recovery_suspends_paid_models_until_apply(tmp_path):
    till = Till()
    with machines_in(tmp_path, 1, answer=till, models=pool(1.0)) as m:
        run(m, "n1")
        assert within(10, lambda: spent(m, "n1")["paid"] == pytest.approx(till.total))
        back_up(m, "n1")
        m.kill("n1")
        restore(m, "n1")
        recover(m, "n1")
        assert within(30, lambda: any("suspended" in each for each in m.warnings("n1")))
        assert is_refused(m, "n1") and spent(m, "n1")["paid"] == pytest.approx(till.total)
        apply(m)
        assert within(30, lambda: not is_refused(m, "n1"))
        assert within(30, lambda: len(till.bills) == 2)
