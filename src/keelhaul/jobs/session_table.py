"""The sessions of one log, which every replica derives from the committed records of their calls.

A call that was refused has no record, so it cannot count. All times are on the log's clock.
"""

import math
import sys
from collections import Counter
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.records import Accepted, Call
from keelhaul.jobs.sessions import AFTER_DEADLINE_S, IDLE_S, MAX_CALLS

# See `Session.hides_another`.
_HIDING_S = 3600.0
# Sessions are dropped in groups that end within this long, and only this many for one entry.
_TICK_S, _DROPPED_AT_ONCE = 5.0, 2000
# A checkpoint is encoded this many sessions at a time, so that it never holds up its process.
_CHUNK = 1024
# The most that one takes in a checkpoint, without its tenant's name.
_SESSION_BYTES = 64


class Session(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """It never changes, so a checkpoint can be encoded while the log goes on."""

    key: bytes
    tenant: str
    began_s: float
    # Counted from `began_s`.
    deadline_s: float | None
    calls: int
    # When one of its calls last came or ended.
    active_s: float
    # How many calls ran one after another before the latest, and whether one at that depth ended.
    depth: int = 0
    is_between_calls: bool = False
    # Whether a session with its id was going on in a former partition, or under an earlier release.
    # It is then kept for longer, or that one could come back in its place.
    hides_another: bool = False

    @classmethod
    def after(cls, job: Accepted, call: Call, time_s: float) -> "Session":
        """As the acceptance of this call leaves it."""
        times = call.began_s, call.deadline_s, call.number + 1, time_s
        return cls(call.key, sys.intern(job.tenant), *times, call.depth, False, call.hides_another)

    @property
    def expires_s(self) -> float:
        """When it is over, however busy it is."""
        if self.deadline_s is None:
            return math.inf
        return self.began_s + self.deadline_s + AFTER_DEADLINE_S

    def is_over(self, time_s: float) -> bool:
        """Call it on what `SessionTable.find` gave for that time."""
        return self.calls >= MAX_CALLS or time_s > min(self.expires_s, self.active_s + IDLE_S)

    def shifted(self, by_s: float) -> "Session":
        """On a clock that reads this much more."""
        return replace(self, began_s=self.began_s + by_s, active_s=self.active_s + by_s)


SessionsImage = list[tuple[Session, ...]]


class SessionTable:
    def __init__(self, image: SessionsImage, live: Iterable[Accepted] = ()) -> None:
        # The most that the sessions, and the running calls' earlier steps, take in a checkpoint.
        self.size = 0
        self.by_tenant = Counter[str]()
        self._sessions: dict[bytes, Session] = {}
        # By key: the calls that have not ended. They may be those of an earlier session of its id.
        self._running: dict[bytes, int] = {}
        # By tick: the keys to look at then. Each session is listed once, and is listed again for
        # a later tick if it has gone on.
        self._due: dict[int, list[bytes]] = {}
        self._first_due_s = math.inf
        for chunk in image:
            for session in chunk:
                self._add(replace(session, tenant=sys.intern(session.tenant)))
        for job in live:
            if job.call is not None:
                self._count_running(job.call, 1)

    def __len__(self) -> int:
        return len(self._sessions)

    def __contains__(self, key: bytes) -> bool:
        return key in self._sessions

    def image(self) -> SessionsImage:
        sessions = tuple(self._sessions.values())
        return [sessions[at : at + _CHUNK] for at in range(0, len(sessions), _CHUNK)]

    def find(self, key: bytes, time_s: float) -> Session | None:
        """It may be over. While one of its calls runs, it is active at every moment."""
        session = self._sessions.get(key)
        if session is not None and key in self._running:
            return replace(session, active_s=time_s)
        return session

    def note_call(self, job: Accepted, call: Call, time_s: float) -> None:
        self._count_running(call, 1)
        session = Session.after(job, call, time_s)
        if call.key in self._sessions:
            self._sessions[call.key] = session
        else:
            self._add(session)
        self.drop_ended(time_s)

    def note_end(self, call: Call, time_s: float) -> None:
        self._count_running(call, -1)
        if (session := self._sessions.get(call.key)) is not None:
            is_latest = (call.began_s, call.depth) == (session.began_s, session.depth)
            self._sessions[call.key] = replace(
                session, active_s=time_s, is_between_calls=session.is_between_calls or is_latest
            )

    def drop_ended(self, time_s: float) -> None:
        """This only frees memory, since a session that is over stays so."""
        left = _DROPPED_AT_ONCE
        while left and self._first_due_s < time_s:
            keys = self._due[tick := min(self._due)]
            while left and keys:
                left -= 1
                session = self.find(keys.pop(), time_s)
                assert session is not None
                if _kept_until_s(session) < time_s:
                    self._remove(session)
                else:
                    self._list(session)
            if not keys:
                del self._due[tick]
                self._first_due_s = _TICK_S * min(self._due, default=math.inf)

    def _add(self, session: Session) -> None:
        self._sessions[session.key] = session
        self.by_tenant[session.tenant] += 1
        self.size += _size(session)
        self._list(session)

    def _remove(self, session: Session) -> None:
        del self._sessions[session.key]
        self.size -= _size(session)
        self.by_tenant[session.tenant] -= 1
        if not self.by_tenant[session.tenant]:
            del self.by_tenant[session.tenant]

    def _list(self, session: Session) -> None:
        tick = math.floor(_kept_until_s(session) / _TICK_S) + 1
        self._due.setdefault(tick, []).append(session.key)
        self._first_due_s = min(self._first_due_s, tick * _TICK_S)

    def _count_running(self, call: Call, change: int) -> None:
        self.size += change * len(call.earlier)
        if count := self._running.pop(call.key, 0) + change:
            self._running[call.key] = count


def _kept_until_s(session: Session) -> float:
    if session.hides_another:
        return session.active_s + _HIDING_S
    return min(session.expires_s, session.active_s + IDLE_S)


def _size(session: Session) -> int:
    return _SESSION_BYTES + len(session.tenant.encode())
