"""Takes a request to the process that can serve it, and tries again until one has.

A request is for its partition's leader, or for any copy. Each copy's answer is linearizable by
itself, so reads cannot go backward when they move from one node to another.

A try that got no answer may still reach the leader, however late. So once one is in doubt, no later
refusal speaks for it.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from keelhaul.eventloop.request_context import RequestContext
from keelhaul.eventloop.ticks import next_tick
from keelhaul.jobs.problem import DEPOSED, NOT_LEADER, Lag, Problem, not_leader, unavailable
from keelhaul.peers import requests
from keelhaul.peers.calls import Calls, Interrupted
from keelhaul.peers.link import Link
from keelhaul.peers.requests import ForLeader, Forward, Request

_T = TypeVar("_T")

RETRY_S = 0.02
# A node that could not answer is asked last for this long.
_SHUNNED_S = 1.0
# Long enough to redial a process that has just started.
_CONNECTING_S = 1.0
# Chats and streams end when no node has been heard for this long, as at a node that is cut off.
_HOPELESS_S = 8.7
# A sound link carries a keep-alive sooner than this.
_SILENT_S = 1.5
# A node is asked last while its health comes this much later than the quickest node's.
_LATE_S = 0.5
_PROBE_EVERY_S, _PROBE_S = 2.0, 5.0


class Lead(msgspec.Struct, frozen=True, array_like=True, tag=34):
    """What a node says of its partition's leader, whenever that changes."""

    # 0 while it follows none.
    term: int = 0
    leader: str = ""
    # Why that node must refuse every request, if so.
    trouble: str | None = None


class Caller:
    def __init__(
        self,
        calls: Calls,
        copies: Callable[[], Mapping[str, Link]],
        link_to: Callable[[str], Link | None],
        absent: str,
    ) -> None:
        """`copies` gives the nodes that may be asked. `absent` is the cause when there are none."""
        # While this process keeps the partition: its node's name, and what serves a request there.
        self.own: tuple[str, Callable[[Any], Awaitable[Any]]] | None = None
        # If set, requests keep to one follower while it is quick, so that other links can stand by.
        # It ranks the nodes, differently in each process.
        self.preference: Callable[[str], float] | None = None
        self._calls = calls
        self._copies = copies
        self._link_to = link_to
        self._absent = absent
        self._now = asyncio.get_running_loop().time
        self._lead, self._term = Lead(), 0
        # The calls that the leader of `_term` has yet to answer.
        self._pending: set[asyncio.Future[msgspec.Raw]] = set()
        # By node. Waits are not counted, since they say nothing of its speed.
        self._outstanding = Counter[str]()
        self._asked_at: dict[str, float] = {}
        # This one includes the requests that went straight to the leader.
        self._used_at: dict[str, float] = {}
        self._failed_at: dict[str, float] = {}
        self._unwell: set[str] = set()
        self._hopeless_at = -math.inf

    def follow(self, lead: Lead) -> None:
        """Stops waiting on a leader that has been replaced, as a paused one never answers."""
        self._lead = lead
        # A leader that was only unheard for a moment still answers.
        if lead.term and lead.term != self._term:
            self._term = lead.term
            for reply in self._pending:
                if not reply.done():
                    reply.set_exception(Interrupted())

    async def call(
        self,
        tries: Request | Callable[[], Request],
        result: type[_T],
        context: RequestContext,
        *,
        once: bool = False,
    ) -> _T:
        """`tries` is the request, or makes one for each try. `context` must have been entered.

        With `once` it is another process's request, and that process does the retrying.
        """
        began_at, tried = self._now(), set[str]()
        request = tries() if callable(tries) else tries
        is_for_leader = isinstance(request, ForLeader)
        wait_s = request.wait_s if isinstance(request, requests.Read) else 0.0
        refusal: Problem | None = None
        failed_at = began_at
        while True:
            if is_for_leader:
                way = self._way_to_leader(tried)
            else:
                way = self._way_to_copy(tried) if self.own is None else (self.own[0], None)
            if way is None:
                if once:
                    raise not_leader()
                if not (refusal or self._copies()):
                    # A process that was paused loses all its links, and soon has new ones.
                    tried.clear()
                is_alone = self.own is None and not self._copies()
                if is_alone and 0 <= self._now() - self._hopeless_at < _CONNECTING_S:
                    raise unavailable(self._absent, Lag.HOPELESS)
                is_stranded = self.own is None and self._copies().keys() <= tried
                if is_stranded and (tried or self._now() - failed_at > _CONNECTING_S):
                    raise refusal or unavailable(self._absent)
                await asyncio.sleep(RETRY_S)
                continue
            (node, link), asked_at, doubted = way, self._now(), context.doubtful_tries
            self._hopeless_at = -math.inf
            is_direct = is_for_leader and node == self._lead.leader
            # This is set before the call, since a time-out may cut the call short.
            context.doubtful_tries += isinstance(request, requests.Change)
            try:
                if link is not None:
                    answer = await self._send(node, link, request, is_direct=is_direct)
                    return msgspec.msgpack.decode(answer, type=result)
                assert self.own is not None
                served: _T = await self.own[1](request)
                return served
            except Interrupted:
                if once:
                    raise not_leader(DEPOSED) from None
                if link is not None and link.closed:
                    heard_at = self._now() - link.silent_s
                    self._hopeless_at = max(self._hopeless_at, heard_at + _HOPELESS_S)
                has_moved = is_direct or (is_for_leader and not (link and link.closed))
            except Problem as problem:
                context.doubtful_tries = doubted + problem.may_have_acted
                has_moved = problem.code in (NOT_LEADER, DEPOSED)
                is_the_nodes_own = problem.code in ("unavailable", "outcome_unknown")
                has_other_ways = link is not None and not is_direct
                if once or not (has_moved or (is_the_nodes_own and has_other_ways)):
                    raise
                refusal = refusal if has_moved else problem.with_traceback(None)
                if problem.code == "unavailable":
                    context.cause = problem.detail
            self._failed_at[node] = failed_at = self._now()
            if has_moved:
                await asyncio.sleep(RETRY_S)
            elif asked_at + _SHUNNED_S < self._now() < began_at + wait_s:
                # A rolling restart reaches every node, and those that it has left are back.
                tried = {node}
            else:
                tried.add(node)
            request = tries() if callable(tries) else tries
            if wait_s and isinstance(request, requests.Read):
                request = replace(request, wait_s=max(began_at + wait_s - self._now(), 0.0))

    @property
    def term(self) -> int:
        """That of the last leader that it knew of."""
        return self._term

    def spare_node(self, choice: int) -> str:
        """A sound node other than the leader if there is one, and for one `choice` the same."""
        nodes = sorted(
            node
            for node, link in self._copies().items()
            if link.silent_s < _SILENT_S and node not in self._unwell and node != self._lead.leader
        )
        if not nodes:
            return self._lead.leader
        node = min(nodes, key=self.preference) if self.preference else nodes[choice % len(nodes)]
        self._used_at[node] = self._now()
        return node

    def relies_on(self, node: str, within_s: float) -> bool:
        """Whether that node has lately been chosen for a request."""
        return self._now() - self._used_at.get(node, -math.inf) < within_s

    @property
    def knows_leader(self) -> bool:
        return bool(self._lead.term)

    def _way_to_leader(self, tried: set[str]) -> tuple[str, Link | None] | None:
        """Straight there if the link is sound, or else through a node that may have a better."""
        lead = self._lead
        if lead.trouble is not None:
            raise unavailable(lead.trouble)
        if not lead.term:
            return None
        if self.own is not None and self.own[0] == lead.leader:
            return lead.leader, None
        if (link := self._link_to(lead.leader)) is None or link.closed:
            return self._way_to_copy(tried)
        if link.silent_s > _SILENT_S or lead.leader in self._unwell:
            return self._way_to_copy(tried | self._unwell | {lead.leader}) or (lead.leader, link)
        return lead.leader, link

    def _way_to_copy(self, tried: set[str]) -> tuple[str, Link] | None:
        """Picks the node with the fewest open requests, so that a paused one soon gets none."""
        now, links = self._now(), self._copies()
        # The leader's CPU limits the partition, and many followers hardly notice its share.
        spared = self._lead.leader if len(links) > 3 else None

        def rank(node: str) -> tuple[bool, bool, bool, int, float]:
            is_shunned = now - self._failed_at.get(node, -math.inf) < _SHUNNED_S
            turn = self.preference(node) if self.preference else self._asked_at.get(node, 0.0)
            return (
                is_shunned,
                node in self._unwell,
                node == spared,
                self._outstanding[node],
                turn,
            )

        open_nodes = [node for node, link in links.items() if not (link.closed or node in tried)]
        if (node := min(open_nodes, key=rank, default=None)) is None:
            return None
        self._asked_at[node] = now
        return node, links[node]

    async def _send(
        self, node: str, link: Link, request: Request, *, is_direct: bool
    ) -> msgspec.Raw:
        if isinstance(request, ForLeader):
            reply = self._calls.call(link, request if is_direct else Forward(request))
            self._pending.add(reply)
        else:
            reply = self._calls.call(link, request)
        is_brief = not (isinstance(request, requests.Read) and request.wait_s)
        self._outstanding[node] += is_brief
        self._used_at[node] = self._now()
        try:
            return await reply
        finally:
            self._outstanding[node] -= is_brief
            self._pending.discard(reply)
            # A refusal's traceback holds this frame, and that cycle would keep the request.
            del reply

    async def keep_probing(self) -> None:
        """Find the nodes that are slow or not ready, so that no client's request has to."""
        while True:
            await next_tick(_PROBE_EVERY_S)
            links = self._copies()
            if self.preference:
                links = {node: link for node, link in links.items() if not link.is_on_standby}
            if not links:
                self._unwell = set()
                continue
            well: set[str] = set()
            with suppress(TimeoutError):
                async with asyncio.timeout(_PROBE_S) as limit:
                    await asyncio.gather(
                        *(self._probe(*each, well, limit) for each in links.items())
                    )
            self._unwell = links.keys() - well

    async def _probe(self, node: str, link: Link, well: set[str], limit: asyncio.Timeout) -> None:
        if link.closed:
            return
        with suppress(Problem, Interrupted):
            answer = await self._calls.call(link, requests.Health(is_brief=True))
            if msgspec.msgpack.decode(answer)[0] is None:
                if not well and not limit.expired():
                    limit.reschedule(self._now() + _LATE_S)
                well.add(node)
