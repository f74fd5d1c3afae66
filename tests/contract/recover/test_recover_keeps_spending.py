"""`recover` says that paid models are suspended, and they spend a second budget that day.

Promise (docs/paid-models.md, Limits): "`keelhaul recover` may lose the latest spending, so it
suspends paid models" until `keelhaul apply`. docs/guarantees.md: "A paid model costs at most its
`budget_per_day` in any 24 hours."

The day's budget is spent. The cluster is then recovered from a log that holds no settings: the
backup that runbook 04 takes before the upgrade, or a lone node's log with one flipped bit.
"""

import json
import uuid

import pytest
from support.disk_faults import flip_bit
from support.machines import Machines, unique_answer
from support.recovering import back_up, recover, restore
from support.releases import release
from support.scripted_server import DONE, END, HEAD, delta, finish, framed, usage

from keelhaul.config.schema import Cost

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

COST, BUDGET, TOKENS = Cost(3.0, 15.0), 0.2, 1000


def spend_all(m):
    step = {"instruction": "Answer.", "models": ["paid"], "max_tokens": TOKENS}
    for _ in range(40):
        status, job = m.call("n1", "/v1/jobs", {"input": "Why?", "steps": [step]})
        if status != 202:
            return
        if m.call("n1", f"/v1/jobs/{job['id']}?wait=4")[1]["status"] != "completed":
            m.call("n1", f"/v1/jobs/{job['id']}/cancel", method="POST")
            return


def run(tmp_path, source):
    bills = []

    def answer(body):
        if body["model"] == "free":
            return unique_answer(body)
        read, written = len(json.dumps(body["messages"])), TOKENS - 1
        bills.append((COST.input * read + COST.output * written) / 1e6)
        return [
            HEAD,
            framed(delta(uuid.uuid4().hex) + finish() + usage(written, read) + DONE) + END,
        ]

    models = {"free": {}, "paid": {"cost": COST, "budget_per_day": BUDGET}}
    with Machines(tmp_path, answer=answer, models=models) as m:
        if source == "a backup of 0.5.0":
            m.start("n1", file=m.file(["n1"], models=m.models[:1]), command=release("0.5.0"))
            m.wait_ready("n1")
            m.completed("n1", 2)
            back_up(m, "n1", command=release("0.5.0"))
            m.stop("n1")
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        if source == "a backup of this release":
            back_up(m, "n1")
        spend_all(m)
        before = sum(bills)
        assert 0.7 * BUDGET < before <= BUDGET
        m.kill("n1")
        if source == "a damaged log":
            flip_bit(min((m.folder("n1") / "worker-0" / "log").glob("*.segment")), 30)
        else:
            restore(m, "n1")
        assert "paid models are suspended" in recover(m, "n1")
        spend_all(m)
        assert sum(bills) <= BUDGET, (
            f"with no `apply` since `recover`, the day's bill must stay within {BUDGET}. It was "
            f"{before:.3f} before the recovery, and is {sum(bills):.3f} now"
        )


@pytest.mark.parametrize("source", ["a backup of 0.5.0", "a damaged log"])
def test_a_recovery_spends_nothing_until_apply(tmp_path, source):
    run(tmp_path, source)


def test_control_from_a_backup_that_holds_the_settings(tmp_path):
    run(tmp_path, "a backup of this release")
