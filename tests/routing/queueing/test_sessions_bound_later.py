"""C192: a session's first call may use any model, and its seven later calls only `small`."""

from collections import Counter
from dataclasses import dataclass
from itertools import count

import pytest
from support.open_bugs import open_bug
from support.scripted_pool import ScriptedPool

from keelhaul.backends.billing import most_prompt_tokens
from keelhaul.config.schema import Cost, Model
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.sessions import SessionCall
from keelhaul.money.amounts import UNITS, Balance
from keelhaul.money.funds import Funds

CALLS, DEADLINE_S, TURN_S = 8, 10, 0.1
# A call takes about 0.6 s, so `small` has room for about 3.5 such sessions a second.
POOL = [Model("small", ("small-0",), slots=16), Model("large", ("large-0",), slots=16)]


@dataclass
class Agent:
    tenant: str
    is_bound: bool
    began_at: float
    depth: int = 0


class Agents:
    calls, deadline_s = CALLS, DEADLINE_S

    def __init__(self, pool=POOL):
        self.pool = ScriptedPool(pool)
        self.pool.length = lambda attempt: 50
        self.calling, self.ends, self.owed, self.numbers = {}, [], Counter(), count()
        # How many plain jobs for `small` tenant "a" offers in each turn.
        self.jam = 0

    def fields(self, agent):
        bound = "small" if agent.depth and agent.is_bound else None
        return {"step": StepRequest(kind="solve" if agent.depth else "plan", max_model=bound)}

    def call(self, agent):
        depth, elapsed_s, fields = agent.depth, self.pool.now - agent.began_at, self.fields(agent)
        follows, shares = ["", "plan", "solve"][min(depth, 2)], "deadline_s" not in fields
        session = SessionCall("s", self.deadline_s, elapsed_s, shares, depth > 0, depth, follows)
        fields = {"deadline_s": self.deadline_s - elapsed_s} | fields
        task = self.pool.submit(tenant=agent.tenant, session=session, **fields)
        if task is None:
            assert not depth
            self.ends.append((agent, "refused"))
        else:
            self.calling[task] = agent

    def run(self, seconds, *flows):
        """Each flow is a tenant, whether its later calls are bound, and its sessions a second."""
        for _ in range(round(seconds / TURN_S)):
            for tenant, is_bound, per_s in flows:
                self.owed[tenant, is_bound] += per_s * TURN_S
                while self.owed[tenant, is_bound] >= 1:
                    self.owed[tenant, is_bound] -= 1
                    self.call(Agent(tenant, is_bound, self.pool.now))
            for _ in range(self.jam):
                self.pool.submit(step=StepRequest(max_model="small"), tenant="a", deadline_s=8)
            self.pool.run(TURN_S)
            for task in [task for task in self.calling if task in self.pool.ended_at]:
                agent = self.calling.pop(task)
                agent.depth += 1
                if agent.depth < self.calls:
                    self.call(agent)
                else:
                    is_late = self.pool.now - task.accepted_at > task.request.time_limits_s[1]
                    self.ends.append((agent, "late" if is_late else "on time"))

    def measure(self, *flows):
        """For each flow: how the sessions that began between 20 and 40 s stand at 55 s."""
        start = self.pool.now
        self.run(55, *flows)
        found = {flow[:2]: Counter() for flow in flows}
        for agent, end in [*self.ends, *[(agent, "late") for agent in self.calling.values()]]:
            if 20 <= agent.began_at - start < 40:
                found[agent.tenant, agent.is_bound][end] += 1
        print(found)
        return list(found.values())


class Reviewers(Agents):
    """Two calls on any model, and then a review that takes `large` 10 s."""

    calls = 3

    def __init__(self, session_s, slots=16, **review):
        large = Model("large", ("large-0",), slots=slots)
        super().__init__([Model("small", ("small-0",), slots=32), large])
        self.pool.servers["large-0"].tokens_per_s = 5
        self.deadline_s, self.review = session_s, review

    def fields(self, agent):
        if agent.depth < 2:
            return {"step": StepRequest(kind=["plan", "solve"][agent.depth])}
        return {"step": StepRequest(kind="review", min_model="large"), **self.review}

    def add_batch(self, jobs):
        for _ in range(jobs):
            step = StepRequest(min_model="large")
            assert self.pool.submit(step=step, tenant="a", workflow="batch", deadline_s=600)


def test_an_overload_of_them_is_refused_and_the_rest_are_on_time():
    (ends,) = Agents().measure(("a", True, 13))
    assert ends["on time"] > max(50, ends["late"]), ends


def test_a_paid_model_lets_no_session_in_that_cannot_go_on_there():
    paid = Model("paid", ("paid-0",), slots=32, cost=Cost(3.0, 15.0), budget_per_day=1000.0)
    agents, funds = Agents([*POOL, paid]), Funds(most_prompt_tokens)
    funds.is_in_reach, funds.balances["paid"] = True, Balance(1000 * UNITS, 0, 0, 0.0)
    agents.pool.router.use_funds(funds)
    (ends,) = agents.measure(("a", True, 13))
    assert ends["on time"] > max(50, ends["late"]), ends


def test_none_is_refused_while_there_is_room():
    (ends,) = Agents().measure(("a", True, 3))
    assert set(ends) == {"on time"}


@pytest.mark.parametrize("is_bound", [False, True])
def test_an_overload_of_them_gets_no_other_tenants_session_refused(is_bound):
    _, light = Agents().measure(("a", True, 13), ("b", is_bound, 1))
    assert set(light) == {"on time"}


def test_a_few_bound_sessions_get_no_free_one_of_their_workflow_refused():
    _, free, _ = Agents().measure(("a", True, 0.4), ("a", False, 1.6), ("b", True, 13))
    assert set(free) == {"on time"}


def test_bounds_that_a_workflow_has_dropped_lapse_though_its_sessions_are_refused():
    agents = Agents()
    agents.run(20, ("a", True, 2))
    agents.jam = 6
    (bound,) = agents.measure(("a", True, 2))
    assert bound["refused"] > bound["late"]
    agents.run(40, ("a", False, 2))
    (free,) = agents.measure(("a", False, 2))
    assert set(free) == {"on time"}


@pytest.mark.parametrize(
    ("session_s", "review"),
    [
        pytest.param(8, {"deadline_s": 600}, id="its own deadline"),
        pytest.param(8, {"priority": "background", "deadline_s": 600}, id="in the background"),
        pytest.param(14, {}, id="little to spare"),
        pytest.param(20, {}, id="the session's deadline"),
    ],
)
def test_sessions_whose_slow_review_goes_ahead_of_a_batch_are_not_refused(session_s, review):
    agents = Reviewers(session_s, **review)
    agents.run(25, ("a", True, 1))
    agents.add_batch(48)
    since = agents.pool.now
    agents.run(45, ("a", True, 1))
    agents.run(60)
    assert Counter(end for agent, end in agents.ends if agent.began_at >= since) == {"on time": 45}


@pytest.mark.parametrize(
    "most_refused", [4, pytest.param(0, marks=open_bug("C192", "some are refused", always=False))]
)
def test_slots_that_a_batch_fills_count_as_room_for_later_calls(most_refused):
    """The 54 sessions need 60% of `large`, and would all be on time."""
    agents = Reviewers(6, slots=4)
    agents.pool.servers["large-0"].tokens_per_s = 25
    agents.run(30, ("a", True, 1.2))
    agents.add_batch(120)
    since = agents.pool.now
    agents.run(45, ("a", True, 1.2))
    agents.run(20)
    ends = Counter(end for agent, end in agents.ends if agent.began_at >= since)
    assert ends["on time"] + ends["refused"] == 54, ends
    assert ends["refused"] <= most_refused, f"some are refused: {ends}"


def test_an_overload_beside_a_batch_is_still_refused():
    agents = Reviewers(20)
    agents.run(25, ("a", True, 1))
    agents.add_batch(48)
    (ends,) = agents.measure(("a", True, 4))
    assert ends["on time"] > max(20, ends["late"]), ends


def test_an_overload_of_slow_reviews_is_refused_and_the_rest_are_on_time():
    (ends,) = Reviewers(20).measure(("a", True, 4))
    assert ends["on time"] > 25 and not ends["late"], ends


@open_bug("C192", "they starve")
def test_an_overload_of_them_is_refused_among_many_free_sessions():
    bound, _ = Agents().measure(("a", True, 5), ("a", False, 3))
    assert bound["on time"] > bound["late"], "they starve"
