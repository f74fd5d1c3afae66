"""The promises hold through any "faults of the network".

The leader of five nodes loses its links to three of the others. The fourth takes the lead, and
leaves every slot with the old leader, which it still reaches. But that node has no majority, so it
refuses to send the new leader its own reports of money and tokens. While the fault lasts:

- No job of a paid model runs, beside a connected majority and an idle server.
- No tenant's quota is enforced.

Each control cuts the node off altogether, which is the larger fault.
"""

import time
from collections import Counter
from contextlib import contextmanager

import pytest
from support.machines import machines_in
from support.scripted_server import DONE, delta, finish, streamed, usage
from support.waiting import within

from keelhaul.config.schema import Cost, Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


@contextmanager
def with_a_cut(tmp_path, *, whole, **options):
    """Yields the machines, and a node of the majority."""
    with machines_in(tmp_path, 5, relays=True, **options) as m:
        m.completed("n1", 1, tenant="another")
        time.sleep(3)
        leader = m.leader()
        others = [node for node in m.founders if node != leader]
        m.cut(*[(leader, node) for node in (others if whole else others[1:])])
        time.sleep(12)
        m.wait_ready(*others)
        yield m, others[-1]


def paid_jobs(tmp_path, whole):
    paid = {"slots": 64, "cost": Cost(1.0, 1.0), "budget_per_day": 1000.0}
    with with_a_cut(tmp_path, whole=whole, models={"paid": paid}) as (m, node):
        replies = [m.post(node) for _ in range(30)]
        refused = Counter(f"{status} {r['detail']}" for status, r in replies if status != 202)

        def states():
            ids = [reply["id"] for status, reply in replies if status == 202]
            return Counter(m.call(node, f"/v1/jobs/{each}")[1]["status"] for each in ids)

        within(30, lambda: set(states()) == {"completed"})
        return dict(states() + refused)


def test_jobs_of_a_paid_model_run_beside_a_half_cut_node(tmp_path):
    outcomes = paid_jobs(tmp_path, whole=False)
    assert outcomes == {"completed": 30}, f"expected 30 completed jobs after 30 s, got {outcomes}"


def test_control_jobs_of_a_paid_model_run_beside_a_node_that_is_cut_off(tmp_path):
    assert paid_jobs(tmp_path, whole=True) == {"completed": 30}


def past_the_quota(tmp_path, whole):
    options = {
        "tenants": (Tenant("default", tokens_per_minute=1000),),
        "answer": lambda _: streamed(delta("An answer."), finish(), usage(2000, 2000), DONE),
    }
    with with_a_cut(tmp_path, whole=whole, **options) as (m, node):
        m.completed(node, 1)
        time.sleep(10)
        return Counter(m.post(node)[0] for _ in range(40))


def test_a_quota_holds_beside_a_half_cut_node(tmp_path):
    statuses = past_the_quota(tmp_path, whole=False)
    assert statuses == {429: 40}, (
        f"10 s after using 4 times the quota, expected 429, got {statuses}"
    )


def test_control_a_quota_holds_beside_a_node_that_is_cut_off(tmp_path):
    assert past_the_quota(tmp_path, whole=True) == {429: 40}
