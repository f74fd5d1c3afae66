"""A log's table of sessions and its leader's decisions, on a clock that the test sets.

`simulation/sessions.py` has the random calls and faults.
"""

import asyncio
from itertools import count
from types import SimpleNamespace

import msgspec
import pytest

from keelhaul.consensus.encoding import pieces_of
from keelhaul.gateway.sending.earlier_sessions import Exhausted, SessionPast
from keelhaul.gateway.serving.front import Front
from keelhaul.gateway.serving.session_answers import SessionAnswers, look_up
from keelhaul.jobs.ledger import Ledger, LedgerImage
from keelhaul.jobs.records import Accepted, Call, Entry, Expired, Failed, SessionSaved
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.session_table import Session
from keelhaul.jobs.sessions import pack_step, session_key, unpack_earlier
from keelhaul.leader import sessions
from keelhaul.membership.generations import Generations
from keelhaul.peers.requests import FindSession

_NUMBERS = count(1)


class Log:
    """Each record is committed at once."""

    def __init__(self):
        self.ledger, self.commit, self.now = Ledger(), 0, 1000.0
        self.sessions = sessions.Sessions(self, ())

    def add(self, record):
        self.commit += 1
        self.ledger.apply(self.commit, Entry(1, self.now, record))

    def wait(self, seconds):
        self.now += seconds
        self.add(None)

    def place(self, name="s", deadline_s=None, tenant="t", former=None):
        key_hash = next(_NUMBERS).to_bytes(16)
        call = Call(session_key(tenant, name), deadline_s, True, "chat")
        job = Accepted(key_hash, "job_0123abcd", tenant, 0.0, b"", 900.0, 60.0, call=call)
        return self.sessions.place(self.now, job, former)

    def accept(self, job, former=None):
        if job := self.sessions.propose(self.now, self.commit + 1, job, former):
            self.add(job)
        return job

    def end(self, job):
        self.add(Failed(job.key_hash, "cancelled", "", job.nonce))

    def run(self, name="s", deadline_s=None, tenant="t", former=None):
        self.end(job := self.accept(self.place(name, deadline_s, tenant, former), former))
        return job

    def restart(self):
        encoded = b"".join(pieces_of(self.ledger.image(self.commit)))
        self.ledger = Ledger(msgspec.msgpack.decode(encoded, type=LedgerImage))
        self.sessions = sessions.Sessions(self, ())

    def as_former(self, other, name="s"):
        found = look_up(self.ledger, session_key("t", name), self.now).session
        return found and found.shifted(other.now)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    ("deadline_s", "runs_s", "idles_s", "goes_on"),
    [
        (None, 0, 299, True),
        (None, 0, 301, False),
        (None, 7200, 299, True),
        (None, 7200, 301, False),
        (30, 0, 89, True),
        (30, 0, 91, False),
        (30, 91, 0, False),
        (9000, 400, 299, True),
        (9000, 400, 301, False),
    ],
)
def test_a_session_ends_when_the_manual_says(deadline_s, runs_s, idles_s, goes_on, restarts):
    log = Log()
    first = log.accept(log.place(deadline_s=deadline_s))
    for step in lambda: log.wait(runs_s), lambda: log.end(first), lambda: log.wait(idles_s):
        step()
        if restarts:
            log.restart()
    job = log.run(deadline_s=5000)
    assert job.call.number == goes_on
    assert job.deadline_s == ((deadline_s or 5000) - runs_s - idles_s if goes_on else 5000)


def test_the_call_after_the_256th_begins_a_new_session():
    log = Log()
    assert [log.run().call.number for _ in range(258)] == [*range(256), 0, 1]


def test_each_tenant_has_its_own_ids():
    log = Log()
    log.run(deadline_s=5)
    job = log.run(deadline_s=50, tenant="another")
    assert (job.call.number, job.deadline_s) == (0, 50)


def test_a_refused_call_leaves_nothing():
    log = Log()
    log.place(deadline_s=5)
    log.wait(3)
    assert not log.ledger.sessions
    assert log.run(deadline_s=50).deadline_s == 50
    log.wait(299)
    log.place()
    log.wait(2)
    assert log.run().call.number == 0


def test_of_overlapping_first_calls_the_one_that_is_admitted_first_gives_the_deadline():
    log = Log()
    slow, quick = log.place(deadline_s=5), log.place(deadline_s=50)
    assert log.accept(quick)
    assert log.accept(slow) is None
    assert log.run(deadline_s=5).deadline_s == 50


def test_a_call_is_told_of_the_latest_steps_before_it():
    log = Log()
    for tokens in range(40):
        call = log.run().call
        log.sessions.note_step(call, pack_step("chat", call.depth, result(tokens)))
        log.wait(2)
    call = log.run().call
    assert (call.depth, call.follows_kind, call.pause_s, call.overlaps) == (40, "chat", 2, False)
    assert [step.output_tokens for step in unpack_earlier(call.earlier)] == [*range(8, 40)]
    running = [log.accept(log.place()).call for _ in range(2)]
    assert [(each.depth, each.overlaps) for each in running] == [(41, False), (41, True)]


def result(tokens):
    return StepResult("", "small", None, tokens, "stop", 1)


def test_a_partition_holds_300_000_sessions_of_one_tenant_and_has_room_for_another(monkeypatch):
    """At a twentieth of the size."""
    monkeypatch.setattr(sessions, "MOST_SESSIONS", sessions.MOST_SESSIONS // 20)
    log, table = Log(), None
    job = log.place()
    for number in count():
        if log.sessions.refusal_to_begin("t") is not None:
            break
        call = Call(number.to_bytes(16), None, True, "", log.now)
        (table := log.ledger.sessions).note_call(job, call, log.now)
        table.note_end(call, log.now)
    assert len(table) > 300_000 // 20
    assert log.sessions.refusal_to_begin("t").over_share
    assert log.sessions.refusal_to_begin("another") is None
    assert len(msgspec.msgpack.encode(table.image())) <= table.size
    log.now += 306
    while table:
        log.wait(0)
    assert (table.size, table.by_tenant) == (0, {})


def test_a_session_moves_with_its_deadline_count_and_running_call():
    old, new = Log(), Log()
    new.now = 7.0
    old.run(deadline_s=9000)
    long = old.accept(old.place())
    for number in 2, 3:
        old.wait(400), new.wait(400)
        job = new.run(deadline_s=5, former=old.as_former(new))
        assert (job.call.number, job.deadline_s) == (number, 9000 - 400 * (number - 1))
    old.end(long)
    old.wait(301), new.wait(301)
    assert new.run(former=old.as_former(new)).call.number == 0


async def test_a_former_home_answers_only_once_it_has_committed_the_repartition():
    """C177. Until then it may still accept a call, which the new home would never hear of."""

    async def commit_the_next_entry(_):
        await asyncio.sleep(0)
        old.run(deadline_s=600)
        membership.generation = 1

    async def wait(*_):
        pass

    old, membership = Log(), SimpleNamespace(generation=0)
    shard = SimpleNamespace(ledger=old.ledger, commit=0, current_at=0.0, clock=lambda _: old.now)
    shard.memberships = SimpleNamespace(at=lambda _: membership)
    replica = SimpleNamespace(shards=[shard], up=True)
    jobs = SimpleNamespace(progressed=SimpleNamespace(wait=wait))
    barrier = SimpleNamespace(catch_up=commit_the_next_entry)
    front = Front(replica, jobs, None, None, barrier)
    front.is_fresh = lambda _: True
    answers = SessionAnswers(replica, jobs, front, barrier, None)
    found = await answers.session(FindSession(session_key("t", "s"), generation=1))
    assert found.session and found.session.deadline_s == 600


def test_a_session_that_ended_at_its_new_home_does_not_come_back_from_the_old_one():
    old, new = Log(), Log()
    old.run()
    new.run(deadline_s=1, former=old.as_former(new))
    old.wait(100), new.wait(100)
    assert new.run(deadline_s=50, former=old.as_former(new)).deadline_s == 50


@pytest.mark.parametrize(("ended_s", "goes_on"), [([0], True), ([-299, -350], True), ([], False)])
async def test_a_session_of_0_7_is_idle_from_the_end_of_its_last_call(ended_s, goes_on):
    async def call(request, result, context):
        if isinstance(request, FindSession):
            return look_up(log.ledger, request.key, log.now)
        return [Session(key, "t", -400.0, None, 1, each) for each in ended_s]

    log, key, known = Log(), session_key("t", "s"), Generations((1,), 1)
    log.add(SessionSaved(key, "t", 0.0, 9000.0, 10.0, 9050.0, 3, ()))
    log.wait(400)
    log.restart()
    layout = SimpleNamespace(protocol=5)
    way = SimpleNamespace(layout=layout, caller=lambda _: SimpleNamespace(call=call))
    former = await SessionPast(way, Exhausted(), None, "t", "s", bytes(16), None).elsewhere(known)
    job = log.run(deadline_s=5, former=former.shifted(log.now))
    assert (job.call.number, job.deadline_s) == ((3, 8590) if goes_on else (0, 5))


def test_unscoped_keys_are_looked_for_until_the_last_has_expired():
    def has_keys():
        log.restart()
        return log.ledger.earlier_releases.has_jobs_after(log.ledger.expired_through_s)

    log = Log()
    log.run()
    assert not has_keys()
    log.add(job := Accepted(bytes(16), "job_0123abcd", "t", 0.0, b"", 900.0, 60.0))
    assert has_keys()
    log.wait(10)
    log.end(job)
    log.wait(10)
    log.run()
    log.add(Expired(log.now - 11))
    assert has_keys()
    log.add(Expired(log.now - 10))
    assert not has_keys()
