"""How a session stands from one call to the next, and when it is over."""

import itertools

import msgspec
import pytest

from keelhaul.consensus.encoding import pieces_of
from keelhaul.jobs.ledger import Ledger, LedgerImage
from keelhaul.jobs.records import Entry, SessionSaved
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.saved_sessions import SavedSessions
from keelhaul.jobs.sessions import MAX_CALLS, MAX_EARLIER_STEPS, EarlierStep, SessionCall
from keelhaul.leader.sessions import CallReport, Ended, SessionBook

IDS = map(str, itertools.count())


def call(book, now, name="s", deadline_s=None, *, tenant="t", took_s=1.0, refused=False):
    """The stamped request. Each earlier call took `took_s`, or still runs if that is None."""

    def outcomes(standing):
        calls = () if took_s is None else standing.unread
        step = lambda each: EarlierStep(each.kind, each.depth, 9, (("small", 0.5, 0),))  # noqa: E731
        return {each.job_id: Ended(took_s, (step(each),)) for each in calls}

    standing = book.join(now, tenant, name, deadline_s, None)
    if not standing.serial:
        standing = book.join(now, tenant, name, deadline_s, standing.idle_s(outcomes(standing)))
    session = SessionCall(name, deadline_s, shares_deadline=True)
    request = standing.stamp(JobRequest("", (StepRequest(),), session=session), outcomes(standing))
    report = CallReport.of(
        standing.serial, request, outcomes(standing), None if refused else next(IDS)
    )
    book.report(now, tenant, name, report)
    return request


def test_the_first_deadline_holds_and_counts_from_the_first_call():
    book = SessionBook()
    assert call(book, 100).deadline_s is None
    assert call(book, 103, deadline_s=10).deadline_s == 7
    assert call(book, 104, deadline_s=500).deadline_s == 6
    assert call(book, 115).deadline_s == -5


def test_each_tenant_has_its_own_ids():
    book = SessionBook()
    call(book, 0, deadline_s=10)
    other = call(book, 5, deadline_s=30, tenant="other")
    assert (other.deadline_s, other.continues_a_session) == (30, False)


def test_a_refused_first_call_begins_nothing():
    book = SessionBook()
    call(book, 0, deadline_s=10, refused=True)
    assert book.size == 0
    again = call(book, 5, deadline_s=10)
    assert (again.deadline_s, again.continues_a_session) == (10, False)
    call(book, 6, refused=True)
    assert call(book, 7).continues_a_session


def test_first_calls_that_come_together_share_a_deadline_but_have_not_begun():
    book = SessionBook()
    book.join(0, "t", "s", 10, None)
    second = book.join(0.5, "t", "s", 99, None)
    assert (second.deadline_s, second.has_begun, second.is_contended) == (10, False, True)


def test_a_call_waits_for_the_verdict_on_one_that_offers_another_deadline():
    book = SessionBook()
    first = book.join(0, "t", "s", 10, None)
    assert [book.is_undecided("t", "s", each) for each in (10, 99, None)] == [False, True, True]
    book.report(1, "t", "s", CallReport(first.serial, False, "", 0, "", {}, 10))
    assert not book.is_undecided("t", "s", 99)
    assert call(book, 1, deadline_s=99).deadline_s == 99


def test_a_refused_call_gives_a_begun_session_no_deadline():
    book = SessionBook()
    call(book, 0)
    call(book, 1, deadline_s=1, refused=True)
    assert call(book, 2).deadline_s is None


def test_a_new_term_forgets_sessions_and_says_for_a_while_that_they_may_have_begun():
    book = SessionBook()
    call(book, 0, deadline_s=10)
    book.begin(1, term=2)
    standing = book.join(2, "t", "s", None, None)
    assert (standing.deadline_s, standing.may_be_inherited) == (None, True)
    assert book.join(400, "t", "long", 900, None).may_be_inherited
    assert not book.join(400, "t", "short", 10, None).may_be_inherited


def test_a_call_knows_those_before_it():
    book = SessionBook()
    for number in range(40):
        session = call(book, 3 * number).session
    assert (session.depth, session.pause_s, session.overlaps) == (39, 2, False)
    assert [step.depth for step in session.earlier] == list(range(39 - MAX_EARLIER_STEPS, 39))


def test_calls_that_overlap_are_one_deep():
    book = SessionBook()
    sessions = [call(book, 0, took_s=None).session for _ in range(5)]
    assert [(each.depth, each.overlaps) for each in sessions] == [(0, False), *[(0, True)] * 4]
    assert call(book, 5).session.depth == 1


@pytest.mark.parametrize(
    ("deadline_s", "took_s", "at", "goes_on"),
    [
        (10, 1, 69, True),
        (10, 1, 71, False),
        (None, 1, 300, True),
        (None, 1, 302, False),
        # The time that a call runs is not idle.
        (None, 200, 499, True),
        (None, 200, 501, False),
        (None, None, 800, True),
        (9000, 5000, 5001, True),
    ],
)
def test_the_end_of_a_session(deadline_s, took_s, at, goes_on):
    book = SessionBook()
    call(book, 0, deadline_s=deadline_s)
    request = call(book, at, deadline_s=deadline_s, took_s=took_s)
    assert request.continues_a_session == goes_on
    assert request.session.elapsed_s == at * goes_on


def test_a_session_is_over_after_its_last_call():
    book = SessionBook()
    begun = [call(book, 0).continues_a_session for _ in range(MAX_CALLS + 2)]
    assert begun == [False, *[True] * (MAX_CALLS - 1), False, True]


def test_memory_is_bounded_and_a_flood_costs_only_its_own_tenant():
    book = SessionBook(most_bytes=300_000)
    call(book, 0, tenant="quiet")
    for number in range(2000):
        call(book, 1, str(number))
        call(book, 1, str(number))
        assert book.size <= 300_000
    assert call(book, 2, tenant="quiet").continues_a_session
    assert call(book, 2, "1999").continues_a_session
    assert not call(book, 2, "0").continues_a_session
    for number in range(2000):
        call(book, 3, tenant=str(number))
    assert book.size <= 300_000


@pytest.mark.parametrize(
    ("age_s", "took_s", "left_s"), [(20, 1, 875), (400, 1, 7), (400, 399, 495)]
)
def test_the_next_leader_carries_a_session_on_from_a_checkpoint(age_s, took_s, left_s):
    book, ledger = SessionBook(), Ledger()
    call(book, 0, deadline_s=900)
    call(book, 5)
    ledger.apply(1, Entry(1, 5.0, book.record(5, "t", "s", 0.0)))
    ledger = Ledger(msgspec.msgpack.decode(b"".join(pieces_of(ledger.image(0))), type=LedgerImage))
    book.begin(1000, term=2)
    book.restore(1000, "s", ledger.sessions.find("t", "s")[1], age_s)
    assert call(book, 1000, deadline_s=7, took_s=took_s).deadline_s == left_s


def test_a_call_that_joined_under_the_last_leader_counts_once():
    book = SessionBook()
    report = CallReport(book.join(0, "t", "s", 60, None).serial, True, "job", 0, "", {}, 60)
    book.begin(1, term=2)
    for _ in range(2):
        book.report(1, "t", "s", report)
    assert book.record(1, "t", "s", 0.0).calls == 1
    assert call(book, 11, deadline_s=500).deadline_s == 50


def test_a_flood_pushes_only_its_own_tenants_sessions_out_of_the_log():
    book, saved = SessionBook(), SavedSessions({}, most=16)
    for tenant, name in [("quiet", "s"), *[("t", str(number)) for number in range(200)]]:
        call(book, 0, name, tenant=tenant)
        saved.apply(book.record(0, tenant, name, 0.0), 0.0)
        assert len(saved.image()) <= 18
    assert saved.find("quiet", "s")
    assert saved.find("t", "199")
    saved.expire(3601)
    assert not saved.image()


def test_a_report_from_release_0_6_0_gives_the_deadline_that_its_own_call_offered():
    def report(standing, counts):
        sent = [standing.serial, counts, next(IDS) if counts else "", 0, "", {}]
        book.report(0, "t", "s", msgspec.convert(sent, CallReport))

    book = SessionBook()
    plain, refused = [book.join(0, "t", "s", each, None) for each in (None, 1)]
    report(plain, counts=True)
    report(refused, counts=False)
    refused, accepted = [book.join(0, "t", "s", 600, None) for _ in range(2)]
    report(refused, counts=False)
    report(accepted, counts=True)
    assert call(book, 5, deadline_s=9000).deadline_s == 595


def test_saved_sessions_know_what_they_take_in_a_checkpoint():
    saved = SavedSessions({}, most=16)
    for number in range(200):
        latest = ((f"job_{number:040}", 255, 0.5),) * (number % 4)
        record = SessionSaved(bytes([number // 2] * 16), "é" * 64, 1.5, 1.5, 1.5, 9.5, 256, latest)
        saved.apply(record, 0.0)
        size = len(msgspec.msgpack.encode(saved.image()))
        assert size <= saved.size == SavedSessions(saved.image()).size < 1.2 * size
    saved.expire(10)
    assert saved.size == 0


@pytest.mark.parametrize("job_id", ["job", "", None], ids=["accepted", "in doubt", "refused"])
def test_a_report_that_is_sent_again_changes_nothing(job_id):
    """Its reply may be lost, and other calls may come before its second try."""

    def standing_after(tries):
        book = SessionBook()
        call(book, 0, deadline_s=100)
        standing = book.join(2, "t", "s", None, None)
        request = JobRequest("", (StepRequest(),), session=SessionCall("s", None))
        report = CallReport.of(standing.serial, standing.stamp(request, {}), {}, job_id)
        book.report(2, "t", "s", report)
        call(book, 4)
        book.join(5, "t", "s", None, None)
        for _ in range(tries - 1):
            book.report(5, "t", "s", report)
        found = book.join(6, "t", "s", None, None)
        return msgspec.structs.replace(found, unread=len(found.unread))

    assert standing_after(tries=2) == standing_after(tries=1)


def test_a_refusal_that_is_reported_late_is_not_taken_off_the_count_twice():
    """W232. All the session's jobs are deleted, so a count of them would find none."""
    book = SessionBook()
    request = call(book, 0)
    slow = book.join(1, "t", "s", None, None)
    call(book, 20)
    book.report(21, "t", "s", CallReport.of(slow.serial, request, {}, None))
    for _ in range(MAX_CALLS - 2):
        assert call(book, 22).continues_a_session
    assert not book.join(23, "t", "s", None, None, jobs=0).has_begun
