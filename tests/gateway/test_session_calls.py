"""A session's calls and their homes, on a virtual clock."""

import asyncio
import gc
from functools import partial
from types import FunctionType, SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from support.open_bugs import open_bug
from support.virtual_loop import VirtualLoop

from keelhaul.consensus.messages import Unbroken
from keelhaul.eventloop.request_context import in_time
from keelhaul.gateway import session_home, session_recall
from keelhaul.gateway.endings import Ending, ending_of
from keelhaul.gateway.session_calls import submit_call
from keelhaul.gateway.traffic import Traced
from keelhaul.jobs.ledger import Ledger, LedgerImage
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.records import Accepted, Entry, Expired, Failed, Upload
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.saved_sessions import SavedSessions
from keelhaul.jobs.sessions import MAX_CALLS, SessionCall, session_tag
from keelhaul.leader.sessions import IDLE_S
from keelhaul.peers.requests import JoinSession


class Calls:
    """One session's. Their jobs run until `gone`, and no search finds them unless `finds_jobs`."""

    def __init__(self, loop):
        self.loop, self.wall_offset_s = loop, 0
        self.homes, self.shards, self.jobs, self.gone = [], [], {}, set()
        self.took_s, self.search_s, self.commit_s = {}, 0, 0
        self.loses_reports = self.finds_jobs = False
        # For each list that was made: how long ago its jobs may have ended.
        self.lists = []
        self.reports = []
        self.repartition()

    def wall_time(self):
        return self.loop.now + self.wall_offset_s

    def repartition(self):
        async def add():
            home = session_home.SessionHome(SimpleNamespace(shards=[shard]))
            self.homes.append(partial(self._ask, home, shard))
            # The home's term begins with the first call of any session.
            await self.homes[-1](JoinSession("t", "other", None, None))

        shard = SimpleNamespace(term=1, ledger=Ledger(), clock=float, unbroken=Unbroken(1))
        shard.commit, shard.generations = 0, [0]
        shard.memberships = SimpleNamespace(
            at=lambda index: SimpleNamespace(generation=shard.generations[index])
        )
        self.shards.append(shard)
        self.loop.run_until_complete(add())

    def call(self, deadline_s=None, key=None, name="s"):
        return self.loop.run_until_complete(self.send(deadline_s, key, name))

    async def send(self, deadline_s=None, key=None, name="s", *, after_s=0, is_refused=False):
        """Returns the job's deadline. Its submit takes `after_s`."""
        key = key or str(len(self.jobs))

        async def submit(stamped):
            if after_s:
                await asyncio.sleep(after_s)
            if is_refused:
                raise Problem(503, "busy", "No room.")
            if created := key not in self.jobs:
                self.jobs[key] = stamped, self.wall_time()
            return SimpleNamespace(id=key), created

        async def read(job_id, tenant):
            if job_id in self.gone:
                raise Problem(404, "not_found", "No such job.")
            return SimpleNamespace(ended=False)

        session = SessionCall(name, deadline_s, shares_deadline=True)
        request = JobRequest("", (StepRequest(),), session=session)
        recall = session_recall.SessionRecall(self._latest, self._by_id, self._ending, self._of_key)
        await submit_call(request, key.encode(), submit, self.homes, read, recall, in_time())
        return self.jobs[key][0].deadline_s

    async def _ask(self, home, shard, request):
        def apply(saved):
            shard.ledger.sessions.apply(saved, self.loop.now)

        async def commit(saved):
            if not self.commit_s:
                return apply(saved)
            # What was proposed commits, though nobody may wait for it any more.
            self.loop.call_later(self.commit_s, apply, saved)
            return await asyncio.sleep(self.commit_s + 0.001)

        if isinstance(request, JoinSession):
            return msgspec.to_builtins(await home.join(request, partial(asyncio.sleep, 0), commit))
        self.reports.append(request)
        if not self.loses_reports and (saved := home.report(request)):
            await commit(saved)
        return None

    async def _latest(self, tenant, name, most, within_s, ended_within_s):
        self.lists.append(ended_within_s)
        await asyncio.sleep(self.search_s)
        keys = [key for key, (request, _) in self.jobs.items() if request.session.id == name]
        keys = [key for key in reversed(keys) if self.finds_jobs and key not in self.gone]
        return keys[:most]

    async def _ending(self, tenant, job_id):
        if job_id not in self.gone and not self.took_s.get(job_id):
            return Ending()
        ended_at = self.jobs[job_id][1] + self.took_s.get(job_id, 0)
        return Ending(self.loop.now - ended_at, ended_at <= self.shards[0].unbroken.stopped_after_s)

    async def _of_key(self, key_hash):
        key = key_hash.decode()
        return [await self._ending("t", key) if key in self.jobs else Ending(self.loop.now + 60)]

    async def _by_id(self, tenant, job_id):
        request, created_at = self.jobs[job_id]
        call, outcome = request.session, "failed" if self.took_s.get(job_id) else "running"
        trace = SimpleNamespace(created_at=created_at, outcome=outcome, duration_s=None)
        session = call.deadline_s and (call.id, call.deadline_s)
        return [Traced(trace, session, call.has_begun, call.elapsed_s, self.took_s.get(job_id))]


@pytest.fixture
def calls(monkeypatch):
    calls = Calls(loop := VirtualLoop())
    for module in session_home, session_recall:
        clocks = SimpleNamespace(time=calls.wall_time, monotonic=loop.time)
        monkeypatch.setattr(module, "time", clocks)
    yield calls
    loop.close()


def test_a_call_is_freed_without_a_collection(calls):
    def closures():
        functions = [each for each in gc.get_objects() if type(each) is FunctionType]
        return sum(each.__qualname__.startswith("submit_call.") for each in functions)

    gc.disable()
    try:
        before = closures()
        calls.call(600)
        calls.call()
        assert closures() == before
    finally:
        gc.enable()


def unreported(calls, after_s):
    calls.loses_reports = True
    calls.call(600, "first")
    calls.loses_reports = False
    calls.loop.now += after_s


@pytest.mark.parametrize("after_s", [3, 11, 400])
@pytest.mark.parametrize("fail_overs", [0, 1])
def test_the_repeat_of_an_unreported_call_gives_the_session_its_deadline(
    calls, after_s, fail_overs
):
    unreported(calls, after_s)
    calls.shards[0].term += fail_overs
    calls.call(600, "first")
    assert calls.call(9000) == 600 - after_s


def test_an_unreported_call_that_is_never_repeated_is_looked_for(calls):
    unreported(calls, 11)
    calls.finds_jobs = True
    assert calls.call(9000) == 589
    calls.finds_jobs = False
    assert calls.call() == 589


def refused_unheard(calls, deadline_s, after_s):
    calls.loses_reports = True
    with pytest.raises(Problem):
        calls.loop.run_until_complete(calls.send(deadline_s, "refused", is_refused=True))
    calls.loses_reports = False
    calls.loop.now += after_s


@pytest.mark.parametrize("then", ["nothing", "a fail-over", "a repartition"])
@pytest.mark.parametrize("key", ["refused", "another"])
@pytest.mark.parametrize(
    ("offer_s", "after_s"), [(600, 3), (600, 11), (150, 11), (None, 3), (None, 200)]
)
def test_a_refusal_that_the_home_never_heard_of_starts_no_clock(calls, offer_s, after_s, key, then):
    refused_unheard(calls, offer_s, after_s)
    calls.shards[0].term += then == "a fail-over"
    if then == "a repartition":
        calls.loop.now += 10
        calls.repartition()
    assert calls.call(600, key) == 600
    assert not calls.jobs[key][0].session.has_begun
    calls.loop.now += 20
    assert calls.call() == 580


def test_nor_does_it_in_a_session_that_follows_another_of_its_name(calls):
    calls.call(1)
    calls.loop.now += 100
    refused_unheard(calls, 600, 11)
    assert calls.call(600) == 600


@pytest.mark.parametrize("after_s", [3, 11])
@pytest.mark.parametrize("follows_a_refusal", [False, True])
def test_an_unreported_call_starts_the_clock_though_its_job_is_deleted(
    calls, after_s, follows_a_refusal
):
    if follows_a_refusal:
        refused_unheard(calls, 600, 30)
    unreported(calls, after_s)
    calls.gone = {"first"}
    assert [calls.call(600), calls.call()] == [600 - after_s] * 2


def test_a_repeat_gives_another_session_no_deadline(calls):
    calls.call(600, "first")
    calls.call(30, "first", name="next")
    assert calls.call(name="next") is None


def test_a_repeat_does_not_bring_back_a_session_that_has_ended(calls):
    for _ in range(MAX_CALLS):
        calls.call(600)
    calls.call(600, "0")
    assert calls.call(9000) == 9000


def test_a_call_of_five_minutes_spans_a_repartition(calls):
    calls.call(1800)
    calls.repartition()
    calls.loop.now += 305
    assert [calls.call(), calls.call(9000), calls.call(30, name="next")] == [1495, 1495, 30]


def test_a_home_that_lags_in_a_growth_hands_a_session_on_only_once_it_refuses_stale_calls(calls):
    """C177: the growth is in its log, and commits after 2 s."""
    shard, (home,) = calls.shards[0], calls.homes
    shard.generations.append(4)
    calls.loop.call_later(2, setattr, shard, "commit", 1)
    calls.loop.run_until_complete(
        home(JoinSession("t", "s", None, None, generation=4, has_moved=True))
    )
    with pytest.raises(Problem) as refusal:
        calls.loop.run_until_complete(home(JoinSession("t", "s", 900, None, generation=0)))
    assert refusal.value.code == "outgrown"


@pytest.mark.parametrize("before", [1, 200, MAX_CALLS - 1, MAX_CALLS])
def test_calls_at_a_former_home_count_toward_the_last(calls, before):
    given = [calls.call(600) for _ in range(before)]
    calls.repartition()
    calls.finds_jobs = True
    given += [calls.call(9000) for _ in range(MAX_CALLS + 2 - before)]
    assert given == [600] * MAX_CALLS + [9000] * 2


@pytest.mark.parametrize(
    ("clock_term", "left_s"),
    [
        pytest.param(1, 90, id="the clock has always run"),
        pytest.param(2, 90, id="all were off before the session"),
        pytest.param(3, 100, id="all were off until it was over"),
        pytest.param(0, 100, id="nobody can tell"),
    ],
)
def test_wall_clocks_count_only_if_every_machine_was_off(calls, clock_term, left_s):
    calls.loop.now, calls.shards[0].term = 50, 2
    calls.call(100)
    calls.loop.now, calls.wall_offset_s = 60, 180
    calls.shards[0].term, calls.shards[0].unbroken = 3, Unbroken(clock_term)
    assert calls.call(100) == left_s


@pytest.mark.parametrize(("later_calls", "left_s"), [(0, 70), (1, 90)])
def test_an_outage_ages_only_the_records_from_before_it(calls, later_calls, left_s):
    calls.call(100)
    calls.shards[0].term, calls.shards[0].unbroken = 2, Unbroken(2)
    for _ in range(later_calls):
        calls.call()
    calls.loop.now += 10
    calls.shards[0].term, calls.wall_offset_s = 3, 20
    assert calls.call() == left_s


@pytest.mark.parametrize("later_repartitions", [0, 1])
def test_an_unreported_call_at_a_new_home_does_not_hide_the_old_one(calls, later_repartitions):
    calls.call(100)
    calls.repartition()
    unreported(calls, 11)
    for _ in range(later_repartitions):
        calls.repartition()
    assert [calls.call(), calls.call(9000)] == [89, 89]


@pytest.mark.parametrize("later_calls", [0, 3, 200])
@pytest.mark.parametrize("then", ["nothing", "a fail-over", "a repeat", "a call"])
@pytest.mark.parametrize(("still_runs", "left_s"), [(True, 675), (False, None)])
def test_a_session_is_idle_only_if_no_call_runs(calls, later_calls, then, still_runs, left_s):
    calls.call(1000, "long")
    for _ in range(later_calls):
        calls.call()
    if then == "a fail-over":
        calls.shards[0].term += 1
    elif then != "nothing":
        calls.repartition()
        calls.call(key="long" if then == "a repeat" else None)
    calls.gone = {key for key in calls.jobs if key != "long" or not still_runs}
    calls.loop.now += 325
    assert calls.call() == left_s


def overlapping(calls, *sends):
    """Sends one each 0.1 s, and None is a fail-over. Returns the accepted calls' deadlines."""

    async def run():
        tasks = []
        for number, send in enumerate(sends):
            if send is None:
                calls.shards[-1].term += 1
            else:
                tasks.append(asyncio.create_task(calls.send(key=f"at {number}", **send)))
            await asyncio.sleep(0.1)
        await asyncio.gather(*tasks, return_exceptions=True)

    calls.loop.run_until_complete(run())
    return [request.session.deadline_s for request, _ in calls.jobs.values()]


SLOW = {"deadline_s": 1000, "after_s": 2}


@pytest.mark.parametrize("fail_overs", [0, 1, 2])
@pytest.mark.parametrize("second_s", [None, 1000, 2000])
def test_a_first_call_keeps_its_place_across_fail_overs(calls, fail_overs, second_s):
    assert overlapping(calls, SLOW, *[None] * fail_overs, {"deadline_s": second_s}) == [1000] * 2


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_a_refused_offer_is_withdrawn_for_later_leaders_too(calls, order):
    refused = {"deadline_s": 1000, "after_s": 0.15, "is_refused": True}
    overlapping(calls, refused, *[None] * order[0])
    assert not calls.shards[0].ledger.sessions.image()
    calls.shards[0].term += order[1]
    began_at = calls.loop.now
    assert (calls.call(2000), calls.loop.now) == (2000, began_at)


@pytest.mark.parametrize("second_s", [None, 2000])
def test_a_call_need_not_wait_for_a_refusal_to_commit(calls, second_s):
    calls.commit_s = 0.07
    refused = {"deadline_s": 1000, "is_refused": True}
    assert overlapping(calls, refused, {"deadline_s": second_s}) == [second_s]


@pytest.mark.parametrize(
    "offers_s",
    [
        pytest.param([60] * 5, id="one deadline"),
        pytest.param([5, 20, 60, 90, 120], id="five", marks=open_bug("C187", "ran out of time")),
    ],
)
def test_each_overlapping_first_call_gets_its_own_verdict_in_an_overload(calls, offers_s):
    """Each refusal takes 2 s."""

    async def run():
        sends = [
            calls.send(offer_s, f"at {number}", after_s=2, is_refused=True)
            for number, offer_s in enumerate(offers_s)
        ]
        return await asyncio.gather(*sends, return_exceptions=True)

    codes = {refusal.code for refusal in calls.loop.run_until_complete(run())}
    assert codes - {"unavailable"} == {"busy"}
    assert "unavailable" not in codes, "a call ran out of time while it waited for others"


def test_a_call_waits_for_a_first_call_that_is_slow_to_be_accepted(calls):
    assert overlapping(calls, {"deadline_s": 1000, "after_s": 5}, {"deadline_s": 20}) == [1000] * 2


def test_a_repeat_that_waits_for_other_calls_is_never_told_busy(calls):
    """`busy` would say that no job has its key."""
    calls.call(key="accepted")
    first = calls.loop.create_task(calls.send(1000, "slow", after_s=9, is_refused=True))
    calls.loop.run_until_complete(asyncio.sleep(0.1))
    outcomes = asyncio.gather(first, calls.send(20, "accepted"), return_exceptions=True)
    _, repeat = calls.loop.run_until_complete(outcomes)
    assert not isinstance(repeat, Exception) or repeat.code == "unavailable"


def test_refused_calls_that_overlap_do_not_start_the_deadline(calls):
    calls.commit_s = 0.07
    overlapping(calls, *[{"deadline_s": 10, "is_refused": True}] * 2)
    calls.loop.now += 7
    assert calls.call(10) == 10


@pytest.mark.parametrize("second_s", [None, 10, 2000])
def test_the_offer_of_a_join_that_was_given_up_binds_nobody(calls, second_s):
    calls.commit_s = 0.07
    join = calls.homes[0](JoinSession("default", "s", 10, None))
    with pytest.raises(TimeoutError):
        calls.loop.run_until_complete(asyncio.wait_for(join, 0.03))
    calls.loop.run_until_complete(asyncio.sleep(2))
    assert calls.call(second_s) == second_s


def test_one_refusal_does_not_withdraw_another_calls_equal_offer(calls):
    refused = {"deadline_s": 1000, "after_s": 0.15, "is_refused": True}
    assert overlapping(calls, refused, SLOW, {"deadline_s": 2000}) == [1000] * 2


@pytest.mark.parametrize(("is_refused", "deadline_s"), [(True, 1000), (False, 2000)])
def test_only_an_accepted_call_is_a_sessions_last(calls, is_refused, deadline_s):
    """W232."""
    for _ in range(MAX_CALLS - 1):
        calls.call(1000)
    last = {"after_s": 1, "is_refused": is_refused}
    overlapping(calls, last, {"deadline_s": 2000})
    assert calls.jobs["at 1"][0].session.deadline_s == deadline_s


def test_a_crowd_of_refused_calls_does_not_end_a_session(calls):
    async def run():
        crowd = [calls.send(key=f"r{n}", after_s=1, is_refused=True) for n in range(300)]
        await asyncio.gather(*crowd, calls.send(2000, "next"), return_exceptions=True)

    calls.call(1000)
    calls.loop.run_until_complete(run())
    assert calls.jobs["next"][0].session.deadline_s == 1000


def calls_before_the_next_session(calls):
    """Those that are still given the first deadline, which was 1000 s."""
    return next(n for n in range(2 * MAX_CALLS) if calls.call(9000) > 1000)


def after_unheard_calls(calls, then):
    calls.loop.now += 11
    calls.call()
    calls.shards[0].term += then == "a fail-over"
    if then == "a repartition":
        calls.repartition()


@pytest.mark.parametrize("then", ["nothing", "a fail-over", "a repartition"])
@pytest.mark.parametrize("finds_jobs", [True, False])
@pytest.mark.parametrize("refusals", [1, 50])
def test_refusals_that_the_home_never_heard_of_do_not_count(calls, refusals, finds_jobs, then):
    """W232. No job is found if all are deleted."""
    calls.call(1000)
    for _ in range(refusals):
        refused_unheard(calls, 1000, 0)
    after_unheard_calls(calls, then)
    calls.finds_jobs = finds_jobs
    assert calls_before_the_next_session(calls) == MAX_CALLS - 2


@pytest.mark.parametrize("then", ["nothing", "a fail-over", "a repartition"])
@pytest.mark.parametrize("repeats", [0, 2])
def test_an_accepted_call_that_the_home_never_heard_of_counts_once(calls, repeats, then):
    calls.call(1000)
    calls.loses_reports = True
    for _ in range(1 + repeats):
        calls.call(key="unheard")
    calls.loses_reports = False
    after_unheard_calls(calls, then)
    calls.finds_jobs = True
    assert calls_before_the_next_session(calls) == MAX_CALLS - 3


@open_bug("W232", "it went on too long")
def test_an_unheard_call_counts_though_its_job_is_deleted(calls):
    calls.call(1000)
    unreported(calls, 11)
    calls.finds_jobs, calls.gone = True, {"first"}
    assert calls_before_the_next_session(calls) <= MAX_CALLS - 2, "it went on too long"


@open_bug("W232", "it ended early")
def test_an_unheard_refusal_does_not_count_though_the_list_of_jobs_is_slow(calls):
    calls.call(1000)
    refused_unheard(calls, None, 11)
    calls.finds_jobs, calls.search_s = True, 4
    assert calls_before_the_next_session(calls) >= MAX_CALLS - 1, "it ended early"


@pytest.mark.parametrize("fail_overs", [0, pytest.param(1, marks=open_bug("W239", "twice"))])
def test_a_report_counts_once_though_it_comes_again_after_its_job_is_heard_of(calls, fail_overs):
    calls.call(1000, "first")
    first = calls.reports[-1]
    calls.gone = {"first"}
    calls.call()
    calls.shards[0].term += fail_overs
    calls.loop.run_until_complete(calls.homes[0](first))
    calls.finds_jobs = True
    assert calls_before_the_next_session(calls) == MAX_CALLS - 2, "it counted twice"


def test_a_refusal_that_the_home_never_heard_of_keeps_no_session_from_idling(calls):
    """W240."""
    calls.call(1000, "heard")
    calls.took_s = {"heard": 1}
    calls.loop.now += 200
    refused_unheard(calls, 1000, 120)
    assert calls.call(9000) == 9000, "it went on"


@pytest.mark.parametrize("after_s", [3, 11, 290])
@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("then", ["nothing", "a repartition"])
def test_an_unheard_call_that_was_accepted_does(calls, then, is_deleted, after_s):
    calls.call(1000, "heard")
    calls.took_s = {"heard": 1}
    calls.loop.now += 299
    unreported(calls, after_s)
    calls.gone = {"first"} if is_deleted else set()
    if then == "a repartition":
        calls.repartition()
    assert calls.call(9000) == 701 - after_s


@pytest.mark.parametrize(
    "is_deleted", [False, pytest.param(True, marks=open_bug("W241", "began again"))]
)
@pytest.mark.parametrize("gives_the_deadline", [False, True])
def test_so_does_one_that_gave_the_deadline_or_came_before_a_fail_over(
    calls, gives_the_deadline, is_deleted
):
    calls.call(None if gives_the_deadline else 1000, "heard")
    calls.took_s = {"heard": 1}
    calls.loop.now += 200
    unreported(calls, 150)
    calls.finds_jobs, calls.gone = True, {"first"} if is_deleted else set()
    calls.shards[0].term += not gives_the_deadline
    assert calls.call(9000) <= 1000, "the deadline began again"


@pytest.mark.parametrize("later_repartitions", [0, 1])
@pytest.mark.parametrize("repeats", [1, 3])
def test_repeats_at_a_new_home_are_no_further_calls(calls, repeats, later_repartitions):
    """W238. They overlap."""
    calls.call(1000, "0")
    for _ in range(1 + later_repartitions):
        calls.repartition()
        sends = [calls.loop.create_task(calls.send(1000, "0", after_s=1)) for _ in range(repeats)]
        calls.loop.run_until_complete(asyncio.gather(*sends))
    assert calls_before_the_next_session(calls) == MAX_CALLS - 1


@pytest.mark.parametrize("deadline_s", [None, 1000])
def test_a_repeat_at_a_new_home_keeps_no_session_from_idling(calls, deadline_s):
    calls.call(deadline_s, "first")
    calls.took_s = {"first": 1}
    calls.loop.now += 200
    calls.repartition()
    calls.call(deadline_s, "first")
    calls.loop.now += 120
    assert calls.call(9000) == 9000


@pytest.mark.parametrize("after_s", [3, 11])
@pytest.mark.parametrize("fail_overs", [0, 1])
def test_a_repeat_at_a_new_home_still_gives_its_unreported_deadline(calls, after_s, fail_overs):
    calls.call()
    calls.repartition()
    unreported(calls, after_s)
    calls.shards[-1].term += fail_overs
    calls.call(600, "first")
    assert calls.call(9000) == 600 - after_s


def test_a_call_is_served_though_its_sessions_jobs_cannot_be_counted(calls):
    for _ in range(MAX_CALLS - 1):
        calls.call(1000)
    refused_unheard(calls, None, 11)
    calls.search_s = 60
    assert calls.call(1000) == 1000


def test_a_node_that_cannot_count_jobs_is_not_asked_to(calls):
    """Release 0.6.0 would take that for a question about idleness, and ask again for ever."""
    for _ in range(MAX_CALLS - 1):
        calls.call(1000)
    refused_unheard(calls, None, 11)
    serial, *_ = calls.loop.run_until_complete(calls.homes[0](JoinSession("default", "s", 9, None)))
    assert serial


def test_a_later_call_reports_the_deadline_that_it_was_given(calls):
    calls.call(1000)
    calls.shards[0].ledger.sessions = SavedSessions({})
    overlapping(calls, {"deadline_s": 2000, "after_s": 1}, None)
    calls.call()
    assert {request.session.deadline_s for request, _ in calls.jobs.values()} == {1000}


@pytest.mark.parametrize("fail_overs", [0, 1])
def test_every_call_looks_for_an_unreported_offer(calls, fail_overs):
    unreported(calls, 11)
    calls.shards[0].term += fail_overs
    calls.finds_jobs = True
    later = [{"deadline_s": 2000, "after_s": 1}] * 2
    assert overlapping(calls, *later) == [600] * 3


@pytest.mark.parametrize("is_first", [True, False])
@pytest.mark.parametrize(("took_s", "left_s"), [(None, 600), (200, 600), (50, None)])
def test_a_call_that_the_home_never_heard_of_keeps_its_session_from_idling(
    calls, is_first, took_s, left_s
):
    if not is_first:
        calls.call(1000, "heard")
    calls.loses_reports = True
    calls.call(1000, "unheard")
    calls.loses_reports, calls.finds_jobs = False, True
    calls.gone, calls.took_s = {"heard"}, {"unheard": took_s}
    calls.loop.now += 400
    assert calls.call() == left_s


def test_a_session_that_the_log_had_no_room_for_keeps_its_deadline(calls):
    ledger, calls.finds_jobs = calls.shards[0].ledger, True
    ledger.sessions = SavedSessions({}, most=16)
    for number in range(40):
        calls.call(9000, name=str(number))
    assert not ledger.sessions.find("default", "0")
    image = msgspec.msgpack.decode(msgspec.msgpack.encode(ledger.image(0)), type=LedgerImage)
    calls.shards[0].ledger, calls.shards[0].term = Ledger(image), 2
    calls.call(name="begins the term")
    calls.loop.now += 400
    assert (calls.call(name="0"), calls.call(30, name="new")) == (8600, 30)
    calls.shards[0].ledger.sessions.expire(20_000)
    assert not calls.shards[0].ledger.sessions.dropped.size


@open_bug("W141", "the deadline began again")
def test_a_deadline_outlasts_its_jobs_though_the_log_lacks_it(calls):
    shard, calls.finds_jobs = calls.shards[0], True
    shard.ledger.sessions = SavedSessions({}, most=16)
    for number in range(40):
        calls.call(600, name=str(number))
    calls.gone, shard.term = set(calls.jobs), 2
    calls.loop.now += 10
    assert calls.call(600, name="0") == 590, "the deadline began again"


@pytest.mark.parametrize(("took_s", "left_s"), [(200, 680), (10, 1000)])
def test_a_deleted_call_was_not_idle_while_it_ran(calls, took_s, left_s):
    calls.call(1000, "long")
    calls.gone, calls.took_s = {"long"}, {"long": took_s}
    calls.loop.now += 320
    assert calls.call(1000) == left_s


@pytest.mark.parametrize("fail_overs", [0, 1])
@pytest.mark.parametrize("between", ["a repeat", "a refusal"])
def test_only_a_call_that_counts_keeps_a_session_from_idling(calls, between, fail_overs):
    calls.call(1000, "first")
    calls.took_s = {"first": 1}
    calls.loop.now += 200
    if between == "a repeat":
        calls.call(1000, "first")
    else:
        overlapping(calls, {"is_refused": True})
    calls.shards[0].term += fail_overs
    calls.loop.now += 120
    assert calls.call(1000) == 1000


@pytest.mark.parametrize("fails_over", ["before the verdict", "after it"])
def test_a_saved_offer_that_is_refused_keeps_no_session_from_idling(calls, fails_over):
    calls.call(None, "first")
    calls.took_s = {"first": 1}
    calls.loop.now += 200
    refused = {"deadline_s": 60, "after_s": 0.15, "is_refused": True}
    overlapping(calls, refused, *[None] * (fails_over == "before the verdict"))
    calls.shards[0].term += fails_over == "after it"
    calls.loop.now += 120
    assert calls.call(60) == 60


def test_a_saved_offer_with_no_verdict_keeps_its_session_from_idling(calls):
    calls.call(None, "first")
    calls.took_s = {"first": 0.01}
    calls.loop.now += 299.9
    overlapping(calls, SLOW, None, {"deadline_s": 1000})
    assert [round(request.deadline_s or 0) for request, _ in calls.jobs.values()] == [0, 700, 700]


@pytest.mark.parametrize(("stopped_after_s", "left_s"), [(2, 685), (7, 1000)])
def test_an_outage_is_idle_time_only_if_no_call_waited_it_out(calls, stopped_after_s, left_s):
    calls.call(1000, "first")
    calls.took_s, shard = {"first": 6}, calls.shards[0]
    calls.loop.now += 10
    calls.wall_offset_s, shard.term, shard.unbroken = 305, 2, Unbroken(2, stopped_after_s)
    assert calls.call(1000) == left_s


@open_bug("W212", "ended as idle")
def test_an_outage_during_a_call_is_not_idle_time_though_another_follows_it(calls):
    """The first lasts 305 s, and the second 20 s."""
    calls.call(1000, "first")
    calls.took_s, shard = {"first": 6}, calls.shards[0]
    calls.loop.now += 10
    calls.wall_offset_s, shard.term, shard.unbroken = 325, 3, Unbroken(3, 7)
    assert calls.call(1000) == 665, "ended as idle"


def expired_calls(*ended_s):
    """A ledger that keeps jobs for a minute, at second 400. Each key hash repeats its number."""
    ledger = Ledger()
    for number, time_s in enumerate(ended_s):
        key_hash = bytes([number]) * 16
        accepted = Accepted(key_hash, "", "t", 0, b"a body", tags=(session_tag("s"),))
        for record in accepted, Failed(key_hash, "cancelled", ""):
            ledger.apply(number, Entry(1, time_s, record, b"a row", 1))
    ledger.apply(len(ended_s), Entry(1, 400, Expired(340)))
    return ledger


async def ago_s(ledger, number):
    shard = SimpleNamespace(number=0, ledger=ledger, clock=float, unbroken=Unbroken(1))
    shard.lacks_rows = False
    jobs = SimpleNamespace(live=lambda *_: None, row=lambda *_, **__: asyncio.sleep(0))
    ending = await ending_of(bytes([number]) * 16, jobs, SimpleNamespace(shards=[shard]), 400)
    return ending.ago_s


async def test_a_job_that_expired_early_is_known_to_have_ended_long_ago():
    ledger = expired_calls(1, 330)
    assert [await ago_s(ledger, 0), await ago_s(ledger, 1)] == [399, 70]


async def test_a_restart_makes_no_expired_job_seem_older():
    assert await ago_s(Ledger(expired_calls(1, 330).image(2)), 1) == 70


@open_bug("W210", "seems recent")
async def test_an_expired_job_is_known_to_have_ended_long_ago_after_a_restart_too():
    assert await ago_s(Ledger(expired_calls(1, 330).image(2)), 0) > IDLE_S, "seems recent"


@pytest.mark.parametrize(("took_s", "lists", "left_s"), [(1, [IDLE_S], 1000), (200, [], 690)])
def test_a_session_is_found_idle_or_busy_with_no_list_of_old_jobs(calls, took_s, lists, left_s):
    """Those may be in a bucket that is down."""
    calls.call(1000, "first")
    calls.took_s, calls.lists = {"first": took_s}, []
    calls.loop.now += 310
    assert (calls.call(1000), calls.lists) == (left_s, lists)


@pytest.mark.parametrize(("uploaded_s", "is_idle"), [(99, True), (101, False)])
async def test_the_bucket_is_asked_only_for_a_job_that_may_have_ended_lately(uploaded_s, is_idle):
    async def row(shard, key_hash, *, after):
        return None if after >= 7 else SimpleNamespace(counted=None, ended_s=uploaded_s)

    ledger = Ledger()
    ledger.uploads.kept = [Upload((b"", 0, 0), b"", 0, 7, uploaded_s)]
    shard = SimpleNamespace(
        number=0, ledger=ledger, clock=float, unbroken=Unbroken(1), lacks_rows=False
    )
    jobs = SimpleNamespace(live=lambda *_: None, row=AsyncMock(wraps=row))
    ending = await ending_of(bytes(16), jobs, SimpleNamespace(shards=[shard]), 400)
    assert (ending.ago_s > IDLE_S, jobs.row.call_args.kwargs["after"] == 7) == (is_idle, is_idle)
