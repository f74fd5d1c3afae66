"""Finds what a session's own partition cannot know: its past elsewhere, and its keys' pasts.

After a `repartition`, a session may have begun in another partition. After an upgrade from 0.7.0 or
before, its calls may be in any partition, under keys that are not scoped to it. A cluster with
neither past is asked nothing.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple, Protocol

from msgspec.structs import replace

from keelhaul.eventloop.request_context import RequestContext
from keelhaul.gateway.caller import Caller
from keelhaul.gateway.naming import Named
from keelhaul.gateway.serving.read_barrier import all_of
from keelhaul.gateway.serving.session_answers import Found
from keelhaul.jobs.session_table import Session
from keelhaul.jobs.sessions import session_key, session_tag
from keelhaul.membership.generations import Generations
from keelhaul.membership.identity import ClusterLayout
from keelhaul.peers.requests import FindEarlierCalls, FindSession, FindUnscoped

# That of 0.8.0, the first release to keep a session's calls in one log.
_FIRST_PROTOCOL = 6
_JOB: Any = Named | int | None
_CALLS: Any = list[Session] | None


class Partitions(Protocol):
    layout: ClusterLayout
    generations: Generations

    def caller(self, number: int) -> Caller:
        """The way to that partition."""


class Exhausted:
    """The partitions that have told this process that nothing is left of earlier releases.

    They never get any more, so they are not asked again.
    """

    def __init__(self) -> None:
        self.of_calls, self.of_keys = set[int](), set[int]()


class SessionPast(NamedTuple):
    """The searches for one call. Its key hash names the same partitions as its session."""

    partitions: Partitions
    exhausted: Exhausted
    context: RequestContext
    tenant: str
    name: str
    key_hash: bytes
    # The hash under which an earlier release would have stored the client's key, if it gave one.
    unscoped_hash: bytes | None

    async def elsewhere(self, known: Generations) -> Session | None:
        """The session as it stands outside its partition's table, on a clock that reads 0 now."""
        *former, present = known.homes(self.key_hash)
        others = self._not_exhausted(range(known.partitions), self.exhausted.of_calls)
        found = await self._find(present) if others else Found(None)
        if found.session is not None and not found.is_saved:
            # The table has taken over whatever an earlier release left, unless it is idle there.
            others, found = others if found.session.is_over(0.0) else [], Found(None)
        while found.session is None and former:
            found = await self._find(former.pop(), known.newest)
        session = found.session
        if session is not None and not session.is_over(0.0):
            return session
        calls = await self._earlier_calls(others, is_saved=found.is_saved)
        if (latest := max(calls, key=lambda each: each.active_s, default=None)) is None:
            return session
        return replace(session, active_s=latest.active_s) if session else latest

    async def has_begun(self) -> bool:
        """Whether the call would go on with a session. A no is as good as the leader's own."""
        known = self.partitions.generations
        found = await self._find(known.home(self.key_hash, known.newest), is_current=True)
        session = (None if found.is_saved else found.session) or await self.elsewhere(known)
        return session is not None and not session.is_over(0.0)

    async def unscoped_job(self, known: Generations) -> Named | int:
        """An earlier release's job with the client's key, or else its last deletion's name."""
        if (key_hash := self.unscoped_hash) is None:
            return 0
        for home in self._not_exhausted(known.homes(key_hash)[::-1], self.exhausted.of_keys):
            caller = self.partitions.caller(home)
            found: Named | int | None = await caller.call(
                FindUnscoped(key_hash), _JOB, self.context
            )
            if found is None:
                self.exhausted.of_keys.add(home)
            elif found:
                return found
        return 0

    def _not_exhausted(self, partitions: Iterable[int], exhausted: set[int]) -> list[int]:
        layout = self.partitions.layout
        if layout.protocol >= _FIRST_PROTOCOL and not layout.former_ids:
            return []
        return [each for each in partitions if each not in exhausted]

    async def _find(self, home: int, generation: int = 0, *, is_current: bool = False) -> Found:
        question = FindSession(session_key(self.tenant, self.name), generation, is_current)
        return await self.partitions.caller(home).call(question, Found, self.context)

    async def _earlier_calls(self, partitions: list[int], *, is_saved: bool) -> list[Session]:
        async def ask(partition: int) -> list[Session]:
            question = FindEarlierCalls(self.tenant, session_tag(self.name), is_saved)
            caller = self.partitions.caller(partition)
            calls: list[Session] | None = await caller.call(question, _CALLS, self.context)
            if calls is None:
                self.exhausted.of_calls.add(partition)
            return calls or []

        answers = await all_of([*map(ask, partitions)]) if partitions else []
        return [call for calls in answers for call in calls]
