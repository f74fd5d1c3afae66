"""The sessions whose home is this partition, in its leader's memory.

A call's job lives wherever its key says, so each call first asks its session's home how the session
stands, and then reports what became of it. The log keeps a session's times and its unread calls
for the next leader, but not the earlier steps, which only guide routing. It also keeps each
deadline that a call has offered, from before that call's job can exist until its verdict.
"""

import itertools
import math
from collections import OrderedDict
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.records import SavedOffer, SessionSaved
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.saved_sessions import key_hash_of
from keelhaul.jobs.sessions import MAX_CALLS, MAX_EARLIER_STEPS, EarlierStep
from keelhaul.jobs.view import CompletedStep

AFTER_DEADLINE_S, IDLE_S = 60.0, 300.0
# For one with no deadline. A call may run for long, and only the next one finds out when it ended.
KEPT_S = 3600.0
MOST_BYTES = 64 << 20
_SESSION_BYTES, _STEP_BYTES, _OUTPUT_BYTES, _CALL_BYTES = 3000, 200, 200, 600
# Of calls that overlap, only the latest few guide routing. Any of them keeps a session from idling.
_LATEST_CALLS = 3
# A call that has not been reported by now never will be.
_REPORT_S = 10.0
LEAST_DEADLINE_S = 0.001
# A serial begins with a digest of its term, since terms can be too large to fit beside a count.
_SERIALS_PER_TERM, _TERM_DIGESTS = 1 << 36, 134_217_689
# The deadline in a report from release 0.6.0, which gives one only when the call joins.
_AS_OFFERED = -1.0


class Unread(msgspec.Struct, frozen=True, array_like=True):
    """An accepted call whose outcome the session has yet to hear."""

    job_id: str
    depth: int
    kind: str
    # Since it was accepted.
    age_s: float


class Unreported(msgspec.Struct, frozen=True, array_like=True):
    """A call that has joined, and may or may not have made a job."""

    # Empty if it is unknown.
    key_hash: bytes
    age_s: float


class Ended(msgspec.Struct, frozen=True, array_like=True):
    duration_s: float
    steps: tuple[EarlierStep, ...]


class Standing(msgspec.Struct, frozen=True, array_like=True):
    # Names the call in its report. If it is 0 the call has not joined, because the session has
    # been quiet for so long that it may be over, or is over only if its `unheard_calls` count.
    serial: int
    unread: tuple[Unread, ...]
    deadline_s: float | None = None
    elapsed_s: float = 0.0
    has_begun: bool = False
    # Whether another call is on its way to being accepted.
    is_contended: bool = False
    earlier: tuple[EarlierStep, ...] = ()
    # Whether its jobs are worth a search, as when it may have begun under an earlier leader.
    may_be_inherited: bool = False
    # Whether the home has no deadline for it, though a job may.
    may_lack_deadline: bool = False
    # Whether an earlier session of its name is known to have ended.
    is_successor: bool = False
    accepted_calls: int = 0
    # Whether it has begun only by calls that were never reported, and so brought nothing along.
    is_presumed: bool = False
    # Whether the home knows that only its jobs can tell: a call that offered a deadline was never
    # reported, or the log may have dropped the session.
    needs_search: bool = False
    # With no serial, and from `AFTER_0_6` on: the time since its last call that the log's clock
    # has lost.
    outage_s: float | None = None
    # While no call has been reported: the earlier ones, from which `elapsed_s` then counts.
    # With no serial: those that keep the session from idling if they made a job.
    unreported: tuple[Unreported, ...] = ()
    # Those of `accepted_calls` that were never reported, and may have made no job.
    unheard_calls: int = 0

    @property
    def latest(self) -> tuple[Unread, ...]:
        return self.unread[-_LATEST_CALLS:]

    def idle_s(self, ended: Mapping[str, Ended]) -> float:
        """`ended` lacks the unread calls that still run."""
        idle = [
            each.age_s - ended[each.job_id].duration_s if each.job_id in ended else 0.0
            for each in self.unread
        ]
        return max(min(idle, default=math.inf), 0.0)

    def stamp(self, request: JobRequest, ended: Mapping[str, Ended]) -> JobRequest:
        """The request as the session's next call."""
        assert request.session is not None
        heard = [ended[each.job_id] for each in self.unread if each.job_id in ended]
        earlier = [*self.earlier, *[step for each in heard for step in each.steps]]
        call = replace(
            request.session,
            deadline_s=self.deadline_s,
            elapsed_s=round(self.elapsed_s, 3),
            has_begun=self.has_begun,
            overlaps=self.is_contended,
            earlier=tuple(earlier[-MAX_EARLIER_STEPS:]),
        )
        if self.unread:
            last = self.unread[-1]
            follows = last.job_id in ended
            call = replace(
                call,
                depth=last.depth + follows,
                follows_kind=last.kind,
                pause_s=round(replace(self, unread=self.latest).idle_s(ended), 3),
                overlaps=call.overlaps or not follows,
            )
        if call.deadline_s is None or not call.shares_deadline:
            return replace(request, session=replace(call, shares_deadline=False))
        left_s = round(call.deadline_s - call.elapsed_s, 3) or LEAST_DEADLINE_S
        if request.open:
            # Its deadline counts afresh from each append, so it can only be its own.
            call, left_s = replace(call, shares_deadline=False), max(left_s, LEAST_DEADLINE_S)
        return replace(request, session=call, deadline_s=left_s)


class CallReport(msgspec.Struct, frozen=True, array_like=True):
    serial: int
    # False if it was refused, or repeated an earlier call.
    counts: bool
    # Empty unless the job is known to have been created.
    job_id: str
    depth: int
    kind: str
    ended: dict[str, Ended]
    # The deadline that the call gave or recalled. Only one that counts gives it to the session.
    deadline_s: float | None = _AS_OFFERED
    elapsed_s: float = 0.0
    # Those that the session made at a former home.
    inherited_calls: int = 0
    inherited_unread: tuple[Unread, ...] = ()
    # Whether `elapsed_s` leaves out unreported calls that proved to have made no job.
    corrects_start: bool = False
    # Those of `inherited_calls` that were never reported.
    inherited_unheard: int = 0

    @classmethod
    def of(
        cls, serial: int, request: JobRequest, ended: dict[str, Ended], job_id: str | None
    ) -> "CallReport":
        """`job_id` is None if no job was created, and empty if that is unknown."""
        assert request.session is not None
        call, kind = request.session, request.steps[-1].kind
        times_s = call.deadline_s, call.elapsed_s
        return cls(serial, job_id is not None, job_id or "", call.depth, kind, ended, *times_s)


class _Join(NamedTuple):
    made_at: float
    key_hash: bytes


class _Offer(NamedTuple):
    deadline_s: float
    made_at: float


@dataclass(slots=True)
class _Session:
    # Its calls have higher serials, and those of an earlier session of its name lower ones.
    serial: int
    began_at: float
    # When its last call that counted came.
    counted_at: float
    deadline_s: float | None = None
    calls: int = 0
    # Those of them that are yet to be reported.
    pending: int = 0
    # Those of them that were not reported in time. They count unless the session's jobs are fewer.
    unheard: int = 0
    # By serial: the calls that were not reported, however long ago they joined.
    joins: dict[int, _Join] = field(default_factory=dict)
    # By serial: the deadlines of the calls that were not reported, however long ago they came.
    offers: dict[int, _Offer] = field(default_factory=dict)
    # Each with when it was accepted, in the place of its age.
    unread: list[Unread] = field(default_factory=list)
    earlier: tuple[EarlierStep, ...] = ()
    size: int = _SESSION_BYTES
    # Whether this leader saw an earlier session of its name end, whose jobs say nothing of it.
    is_successor: bool = False
    has_reported_call: bool = False

    @property
    def called_at(self) -> float:
        """A repeat or a refusal is no call, but one that was not reported may be."""
        return max(self.counted_at, self.joined_at)

    @property
    def joined_at(self) -> float:
        return max([each.made_at for each in self.joins.values()], default=-math.inf)

    def is_over(self, now: float) -> bool:
        return self.has_lapsed(now) or self.calls >= MAX_CALLS

    def has_lapsed(self, now: float) -> bool:
        return now > self.lapses_at

    @property
    def is_empty(self) -> bool:
        return self.calls <= 0 and not (self.offers or self.is_successor)

    @property
    def is_owed_deadline(self) -> bool:
        return self.deadline_s is None and bool(self.offers)

    @property
    def lapses_at(self) -> float:
        if self.deadline_s is None:
            return self.called_at + KEPT_S
        return self.began_at + self.deadline_s + AFTER_DEADLINE_S

    def awaited_deadlines_s(self, now: float) -> list[float]:
        """Those that it may yet be given by a call's report."""
        offers = self.offers.values() if self.deadline_s is None else ()
        return [each.deadline_s for each in offers if now - each.made_at <= _REPORT_S]

    def awaits_last_call(self, now: float) -> bool:
        """Whether it has made all its calls only if those that may yet be reported count."""
        is_in_doubt = self.calls - self.pending < MAX_CALLS <= self.calls
        return is_in_doubt and not self.has_lapsed(now) and now - self.joined_at <= _REPORT_S

    def give_up_on_reports(self, now: float) -> None:
        if now - self.joined_at > _REPORT_S:
            self.unheard, self.pending = self.unheard + self.pending, 0

    def is_over_by_unheard_calls(self, now: float) -> bool:
        is_in_doubt = self.calls - self.unheard < MAX_CALLS <= self.calls
        return is_in_doubt and self.has_reported_call and not self.has_lapsed(now)

    def recount(self, jobs: int) -> None:
        """A list lacks deleted jobs, so the reported calls count whatever it says."""
        self.calls = min(max(jobs, self.calls - self.unheard), self.calls)
        self.unheard = 0

    def has_unreported_offer(self, now: float) -> bool:
        return self.is_owed_deadline and len(self.offers) > len(self.awaited_deadlines_s(now))

    def take_verdict(self, serial: int) -> _Offer | None:
        """Stops waiting for that call, and returns any offer that it made."""
        self.joins.pop(serial, None)
        return self.offers.pop(serial, None)

    def inherit(self, now: float, calls: tuple[Unread, ...]) -> None:
        known = {each.job_id for each in self.unread}
        self.unread[:0] = [
            replace(each, age_s=now - each.age_s) for each in calls if each.job_id not in known
        ]

    def unreported_at(self, now: float) -> tuple[Unreported, ...]:
        joins = () if self.has_reported_call else self.joins.values()
        return tuple([Unreported(each.key_hash, now - each.made_at) for each in joins])

    def doubtful_calls(self, now: float) -> tuple[Unreported, ...]:
        """The unreported calls without which it may be idle, if their keys can settle that."""
        is_quiet = now - self.counted_at > IDLE_S and now - self.joined_at > _REPORT_S
        joins = self.joins.values() if is_quiet and self.has_reported_call else ()
        calls = [Unreported(each.key_hash, now - each.made_at) for each in joins]
        calls = [each for each in calls if each.age_s <= IDLE_S]
        return tuple(calls) if all(each.key_hash for each in calls) else ()

    def saved_offers(self, now: float) -> tuple[SavedOffer, ...]:
        offers = self.offers.items() if self.deadline_s is None else ()
        key_hashes = {serial: each.key_hash for serial, each in self.joins.items()}
        return tuple(
            [
                SavedOffer(serial, each.deadline_s, now - each.made_at, key_hashes.get(serial, b""))
                for serial, each in offers
            ]
        )

    def unread_at(self, now: float) -> tuple[Unread, ...]:
        return tuple([replace(each, age_s=now - each.age_s) for each in self.unread])


class SessionBook:
    def __init__(self, most_bytes: int = MOST_BYTES) -> None:
        self.size = 0
        self._most_bytes = most_bytes
        # Both tenants and their sessions are in the order of their last calls.
        self._tenants: OrderedDict[str, OrderedDict[str, _Session]] = OrderedDict()
        self._count = 0
        self._serials = itertools.count(1)
        self._term, self._term_began_at = 0, -math.inf
        # By serial: when each offer was withdrawn that the committed record may still have.
        self._withdrawn: OrderedDict[int, float] = OrderedDict()

    def begin(self, now: float, term: int) -> None:
        """What it knew in an earlier term is stale, since others may have led in between."""
        if term != self._term:
            self._term, self._term_began_at = term, now
            self._tenants.clear()
            self._count = self.size = 0
            self._serials = itertools.count(term % _TERM_DIGESTS * _SERIALS_PER_TERM + 1)

    def has_begun(self, now: float, tenant: str, name: str) -> bool:
        session = self._find(tenant, name)
        return session is not None and session.calls > session.pending and not session.is_over(now)

    def has_offer(self, tenant: str, name: str, serial: int) -> bool:
        session = self._find(tenant, name)
        return session is not None and session.deadline_s is None and serial in session.offers

    def record(self, now: float, tenant: str, name: str, wall_time: float) -> SessionSaved:
        session = self._find(tenant, name) or _Session(0, now, now)
        return SessionSaved(
            key_hash_of(tenant, name),
            tenant,
            wall_time,
            session.deadline_s,
            now - session.began_at,
            session.lapses_at - now,
            session.calls - session.pending if session.has_reported_call else 0,
            tuple([(each.job_id, each.depth, each.age_s) for each in session.unread_at(now)]),
            self._term,
            offers=session.saved_offers(now),
            is_successor=session.is_successor,
            quiet_s=now - session.counted_at,
            unheard_calls=session.unheard if session.has_reported_call else 0,
        )

    def restore(self, now: float, name: str, saved: SessionSaved, age_s: float) -> None:
        """Does nothing if the session is in memory, where it is at least as new."""
        if self._find(saved.tenant, name) is None:
            then = now - age_s
            began_at, counted_at = then - saved.elapsed_s, then - saved.quiet_s
            session = _Session(next(self._serials), began_at, counted_at, saved.deadline_s)
            session.calls, session.has_reported_call = saved.calls, saved.calls > 0
            session.is_successor, session.unheard = saved.is_successor, saved.unheard_calls
            for offer in saved.offers:
                if offer.serial not in self._withdrawn:
                    session.offers[offer.serial] = _Offer(offer.deadline_s, then - offer.age_s)
                    session.joins[offer.serial] = _Join(then - offer.age_s, offer.key_hash)
            session.unread = [Unread(job, depth, "", then - s) for job, depth, s in saved.latest]
            if not session.is_empty:
                self._add(now, saved.tenant, name, session)

    def is_undecided(
        self, tenant: str, name: str, deadline_s: float | None, now: float = 0.0
    ) -> bool:
        """Whether a call's deadline would now depend on another, which may yet be refused."""
        if (session := self._find(tenant, name)) is None:
            return False
        offers_s = session.awaited_deadlines_s(now)
        return session.awaits_last_call(now) or any(s != deadline_s for s in offers_s)

    def join(
        self,
        now: float,
        tenant: str,
        name: str,
        deadline_s: float | None,
        idle_s: float | None,
        *,
        may_be_dropped: bool = False,
        key_hash: bytes = b"",
        jobs: int | None = MAX_CALLS,
        can_ask_of_keys: bool = False,
    ) -> Standing:
        """`idle_s` and a count of `jobs` are for later tries, after a standing with no serial."""
        if (session := self._find(tenant, name)) is not None:
            session.give_up_on_reports(now)
            if session.is_over_by_unheard_calls(now):
                if jobs is None:
                    elapsed_s = now - session.began_at
                    return Standing(0, (), elapsed_s=elapsed_s, unheard_calls=session.unheard)
                session.recount(jobs)
        is_known, offers = session is not None, {}
        if session is not None and (not (session.calls or session.offers) or session.is_over(now)):
            session = None
        doubtful = session.doubtful_calls(now) if session is not None and can_ask_of_keys else ()
        if session is not None and (doubtful or now - session.called_at > IDLE_S):
            if idle_s is None:
                unread, elapsed_s = session.unread_at(now), now - session.began_at
                return Standing(0, unread, session.deadline_s, elapsed_s, unreported=doubtful)
            if idle_s > IDLE_S:
                # A call that was never reported may still run, and only its job can tell.
                is_known = session.is_successor or not session.is_owed_deadline
                offers, session = {} if is_known else session.offers, None
        if session is None:
            session = _Session(next(self._serials), now, now, offers=offers, is_successor=is_known)
        self._remove(tenant, name)
        awaited_s = session.awaited_deadlines_s(now)
        if not (session.calls or awaited_s):
            session.began_at = now
        has_begun = session.calls > session.pending
        lasts_s = IDLE_S if deadline_s is None else min(deadline_s + AFTER_DEADLINE_S, KEPT_S)
        is_term_young = now - self._term_began_at < max(lasts_s, IDLE_S)
        is_owed_deadline = session.is_owed_deadline
        needs_search = not session.is_successor and (
            session.has_unreported_offer(now) or (may_be_dropped and not session.has_reported_call)
        )
        is_in_doubt = needs_search or (is_term_young and not has_begun)
        standing = Standing(
            next(self._serials),
            session.unread_at(now),
            session.deadline_s or next(iter(awaited_s), deadline_s),
            now - session.began_at,
            has_begun,
            session.pending > 0,
            session.earlier,
            may_be_inherited=is_in_doubt and not session.is_successor,
            may_lack_deadline=is_owed_deadline or not (session.deadline_s or session.is_successor),
            is_successor=session.is_successor,
            accepted_calls=session.calls - session.pending,
            is_presumed=has_begun and not session.has_reported_call,
            needs_search=needs_search,
            unreported=session.unreported_at(now),
            unheard_calls=session.unheard,
        )
        if deadline_s is not None and session.deadline_s is None:
            session.offers[standing.serial] = _Offer(deadline_s, now)
        session.calls, session.pending = session.calls + 1, session.pending + 1
        session.joins[standing.serial] = _Join(now, key_hash)
        self._add(now, tenant, name, session)
        return standing

    def report(self, now: float, tenant: str, name: str, report: CallReport) -> None:
        session = self._find(tenant, name)
        if session is not None and any(each.job_id == report.job_id for each in session.unread):
            return
        join = session.joins.get(report.serial) if session is not None else None
        offer = session.take_verdict(report.serial) if session is not None else None
        if offer is not None and not report.counts:
            self._note_withdrawal(now, report.serial)
        is_of_this_term = report.serial // _SERIALS_PER_TERM == self._term % _TERM_DIGESTS
        if session is None or not is_of_this_term or report.serial < session.serial:
            if not report.counts or (session is not None and is_of_this_term and offer is None):
                if session is not None and session.is_empty:
                    self._remove(tenant, name)
                return
            if report.deadline_s == _AS_OFFERED and offer is None:
                # Its offer is lost, and a session that has begun is not looked for in its jobs.
                return
            # The call was accepted, and the leader that it joined under has gone or forgotten it.
            if session is None or session.is_over(now):
                session = _Session(next(self._serials), now, now)
            session.calls, session.pending = session.calls + 1, session.pending + 1
        elif join is None:
            # It has been heard, and was sent again because the reply was lost.
            return
        self._remove(tenant, name)
        offer_s = offer.deadline_s if offer else None
        deadline_s = offer_s if report.deadline_s == _AS_OFFERED else report.deadline_s
        if report.counts:
            if report.corrects_start and join is not None and not session.has_reported_call:
                session.began_at = join.made_at - report.elapsed_s
            session.has_reported_call, session.counted_at = True, now
            session.began_at = min(session.began_at, now - report.elapsed_s)
            session.deadline_s = session.deadline_s or deadline_s
            session.calls = max(session.calls, report.inherited_calls + session.pending)
            session.unheard = max(session.unheard, report.inherited_unheard)
            session.inherit(now, report.inherited_unread)
        else:
            if session.calls == session.pending:
                session.began_at = now
            session.calls -= 1
        if session.pending:
            session.pending -= 1
        elif session.unheard:
            session.unheard -= 1
        if report.job_id:
            heard = [each.job_id for each in session.unread if each.job_id in report.ended]
            steps = [step for job_id in heard for step in report.ended[job_id].steps]
            session.earlier = (*session.earlier, *steps)[-MAX_EARLIER_STEPS:]
            unread = [each for each in session.unread if each.job_id not in heard]
            unread.append(Unread(report.job_id, report.depth, report.kind, now))
            session.unread = unread
        # A session whose first call was refused has not begun, and nor has its deadline.
        if not session.is_empty:
            self._add(now, tenant, name, session)

    def _note_withdrawal(self, now: float, serial: int) -> None:
        self._withdrawn[serial] = now
        # An older offer holds no call back, even if it is restored.
        while now - next(iter(self._withdrawn.values())) > _REPORT_S:
            self._withdrawn.popitem(last=False)

    def _find(self, tenant: str, name: str) -> _Session | None:
        return self._tenants[tenant].get(name) if tenant in self._tenants else None

    def _add(self, now: float, tenant: str, name: str, session: _Session) -> None:
        own = self._tenants.setdefault(tenant, OrderedDict())
        self._tenants.move_to_end(tenant)
        own[name] = session
        calls_size = _CALL_BYTES * max(len(session.unread) - _LATEST_CALLS, 0)
        session.size = _SESSION_BYTES + calls_size + sum(map(_size, session.earlier))
        self._count, self.size = self._count + 1, self.size + session.size
        for swept in tenant, next(iter(self._tenants)):
            oldest, candidate = next(iter(self._tenants[swept].items()))
            if candidate is not session and candidate.has_lapsed(now):
                self._remove(swept, oldest)
        while self.size > self._most_bytes:
            # A tenant that has less than half of an even share loses nothing to another's flood.
            loser = tenant
            while 2 * len(self._tenants.get(loser, ())) * len(self._tenants) < self._count:
                self._tenants.move_to_end(loser := next(iter(self._tenants)))
            self._remove(loser, next(iter(self._tenants[loser])))

    def _remove(self, tenant: str, name: str) -> None:
        if (session := self._find(tenant, name)) is not None:
            self._count, self.size = self._count - 1, self.size - session.size
            del self._tenants[tenant][name]
            if not self._tenants[tenant]:
                del self._tenants[tenant]


def _size(step: EarlierStep) -> int:
    return _STEP_BYTES + 4 * len(step.kind) + _OUTPUT_BYTES * len(step.outputs)


def earlier_step(kind: str, depth: int, step: StepResult | CompletedStep) -> EarlierStep:
    """Of a step that a model ran."""
    drafts = [each for each in step.routing if each.outcome == "outscored"]
    answer = next((each.answer for each in step.routing if each.outcome == "committed"), 0)
    outputs = [(each.model, each.quality_score, each.answer) for each in drafts]
    outputs.append((step.model or "", step.quality_score, answer))
    return EarlierStep(kind, depth, step.output_tokens, tuple(outputs))
