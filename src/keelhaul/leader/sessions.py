"""Gives each new call its place in its session, from the state at the end of the leader's log.

That is the committed state, or what the leader's last proposal for the session leaves. If a record
is committed, so is every one before it, so a call's place never rests on one that was lost.
"""

from collections import OrderedDict
from collections.abc import Container
from typing import Protocol

import msgspec
from msgspec.structs import replace

from keelhaul.admission.fair_share import is_within_share
from keelhaul.admission.refusal import Refusal
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.records import Accepted, Call
from keelhaul.jobs.session_table import Session
from keelhaul.jobs.sessions import IDLE_S, MAX_EARLIER_STEPS, join_steps

# In one partition. A tenant alone may have four fifths of them.
MOST_SESSIONS = 400_000
LEAST_DEADLINE_S = 0.001
_FULL = "The scheduler has no room for more sessions until some are over."
_FULL_RETRY_S = 5.0
# Of all hints, of each one besides its steps, and of one session's steps.
_HINTS_BYTES, _HINT_BYTES, _STEPS_BYTES = 96 << 20, 300, 4096
_BYTES_OVERHEAD = 41


class _Log(Protocol):
    ledger: Ledger
    commit: int


class _Hint(msgspec.Struct, gc=False):
    """What only guides routing, and so may be lost."""

    # Which of the sessions with its id it is about.
    began_s: float
    # That of the latest call's last step.
    kind: str = ""
    # The key hash of the latest call that was offered.
    offered: bytes = b""
    # Packed, oldest first.
    steps: tuple[bytes, ...] = ()

    @property
    def size(self) -> int:
        steps = sum(map(len, self.steps)) + _BYTES_OVERHEAD * len(self.steps)
        return _HINT_BYTES + len(self.kind) + steps


class Sessions:
    """Use one for each term. Times are on the log's clock."""

    def __init__(self, log: _Log, unfinished: Container[bytes]) -> None:
        """`unfinished` has the key hashes of the leader's jobs, from their offers on."""
        self._log, self._unfinished = log, unfinished
        # By key, in the log's order: an uncommitted call's index, and the session as it leaves it.
        self._proposed = OrderedDict[bytes, tuple[int, Session]]()
        # By key, in the order of their last use.
        self._hints = OrderedDict[bytes, _Hint]()
        self._hints_bytes = 0

    def has_begun(self, time_s: float, call: Call, former: Session | None) -> bool:
        return self._going_on(time_s, call.key, former) is not None

    def refusal_to_begin(self, tenant: str) -> Refusal | None:
        """No session is ever dropped to make room."""
        table = self._log.ledger.sessions
        free = MOST_SESSIONS - len(table)
        if free > 0 and is_within_share(table.by_tenant[tenant], free):
            return None
        return Refusal(_FULL, _FULL_RETRY_S, over_share=free > 0)

    def place(self, time_s: float, job: Accepted, former: Session | None) -> Accepted:
        """The job as its session's next call. `former` is the session as it stands elsewhere."""
        asked = job.call
        assert asked is not None
        own = self._log.ledger.sessions.find(asked.key, time_s)
        hides_another = bool(own and own.hides_another) or bool(
            former and not former.is_over(time_s)
        )
        if (session := self._going_on(time_s, asked.key, former)) is None:
            call = replace(asked, began_s=time_s, hides_another=hides_another)
        else:
            hint = self._hint(asked.key, session.began_s)
            is_contended = hint.offered in self._unfinished and hint.offered != job.key_hash
            is_next, hint.offered = session.is_between_calls, job.key_hash
            call = replace(
                asked,
                deadline_s=session.deadline_s or asked.deadline_s,
                began_s=session.began_s,
                elapsed_s=round(max(time_s - session.began_s, 0.0), 3),
                number=session.calls,
                depth=session.depth + is_next,
                follows_kind=hint.kind,
                pause_s=round(max(time_s - session.active_s, 0.0), 3),
                overlaps=is_contended or not is_next,
                hides_another=hides_another,
                earlier=join_steps(hint.steps),
            )
        if call.deadline_s is None or not call.shares_deadline:
            return replace(job, call=call)
        left_s = round(call.deadline_s - call.elapsed_s, 3) or LEAST_DEADLINE_S
        if job.open_steps:
            # Its deadline counts afresh from each append, so it cannot begin late.
            left_s = max(left_s, LEAST_DEADLINE_S)
        return replace(job, call=call, deadline_s=left_s)

    def propose(
        self, time_s: float, index: int, job: Accepted, former: Session | None
    ) -> Accepted | None:
        """The record to propose at this index, for a job that was placed and then admitted.

        None if its session has since begun, ended or been given a deadline. The job's executor
        knows it by its earlier place, so it must come again as another job.
        """
        call = job.call
        assert call is not None
        session = self._going_on(time_s, call.key, former)
        if (session is None) != (call.number == 0):
            return None
        if session is not None:
            if session.began_s != call.began_s or session.deadline_s not in (None, call.deadline_s):
                return None
            call = replace(call, number=session.calls)
        proposed = self._proposed
        while proposed and next(iter(proposed.values()))[0] <= self._log.commit:
            proposed.popitem(last=False)
        proposed[call.key] = index, Session.after(job, call, time_s)
        proposed.move_to_end(call.key)
        hint = self._hint(call.key, call.began_s)
        self._hints_bytes += len(call.kind) - len(hint.kind)
        hint.kind = call.kind
        return replace(job, call=call)

    def note_step(self, call: Call, step: bytes) -> None:
        """One of the call's steps is committed. `step` is from `jobs.sessions.pack_step`."""
        hint = self._hints.get(call.key)
        if hint is not None and hint.began_s > call.began_s:
            return
        hint = self._hint(call.key, call.began_s)
        steps = (*hint.steps, step)[-MAX_EARLIER_STEPS:]
        while sum(map(len, steps)) > _STEPS_BYTES:
            steps = steps[1:]
        self._hints_bytes -= hint.size
        hint.steps = steps
        self._hints_bytes += hint.size

    def _going_on(self, time_s: float, key: bytes, former: Session | None) -> Session | None:
        index, session = self._proposed.get(key, (0, None))
        if session is not None and index > self._log.commit:
            session = replace(session, active_s=time_s)
        else:
            session = self._log.ledger.sessions.find(key, time_s)
        if session is None:
            session = former
        elif former is not None and time_s - session.active_s > IDLE_S:
            # A call may have run on at the former partition.
            session = replace(session, active_s=max(session.active_s, former.active_s))
        return None if session is None or session.is_over(time_s) else session

    def _hint(self, key: bytes, began_s: float) -> _Hint:
        hints, table = self._hints, self._log.ledger.sessions
        if (hint := hints.pop(key, None)) is not None:
            self._hints_bytes -= hint.size
        while hints:
            oldest = next(iter(hints))
            if self._hints_bytes <= _HINTS_BYTES and (oldest in table or oldest in self._proposed):
                break
            self._hints_bytes -= hints.pop(oldest).size
        if hint is None or hint.began_s != began_s:
            hint = _Hint(began_s)
        hints[key] = hint
        self._hints_bytes += hint.size
        return hint
