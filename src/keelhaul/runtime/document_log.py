"""The first partition's side of the committed documents: it tells of them, and amends them."""

import asyncio
import math
import random
import time
from collections.abc import Awaitable, Callable

import msgspec

from keelhaul.consensus.replica import Replica
from keelhaul.consensus.shard import Shard
from keelhaul.gateway.caller import RETRY_S
from keelhaul.gateway.serving.condition import Condition
from keelhaul.jobs.problem import DEPOSED, not_leader
from keelhaul.jobs.records import Document
from keelhaul.peers.requests import Amend, DigestFile
from keelhaul.runtime.partition_peers import PartitionPeers
from keelhaul.settings.copy import News

# The ledger's documents. Only the first partition reads them, and no process is sent them.
MONEY, MINUTE, USAGE_PREFIX = _UNSENT = "money", "minute", "usage/"
# By node: the sections in which its file differs from this node's.
Odd = dict[str, list[str]]


class DocumentLog:
    def __init__(
        self,
        replica: Replica,
        peers: PartitionPeers,
        *,
        condition: Condition,
        confirm: Callable[[int], Awaitable[None]],
        pump: Callable[[], None],
    ) -> None:
        """`confirm` returns once this replica of a shard is current."""
        self._replica = replica
        self._peers = peers
        self._condition = condition
        self._confirm = confirm
        self._pump = pump
        # The log then holds no two proposals for one revision.
        self._turn = asyncio.Lock()

    def news(self, known: dict[str, int]) -> News:
        """Every heartbeat of the leader renews `current_at`, so this costs no message."""
        shard, refusal = self._replica.shards[0], self._condition.unreadable()
        is_sure = self._replica.up and not self._condition.unusable()
        age_s = max(time.monotonic() - shard.current_at, 0.0) if is_sure else math.inf
        return News.of(self._shared(), known, age_s, refusal)

    async def amend(self, request: Amend) -> News:
        """The answer holds all that was committed before the request, and perhaps its document."""
        if not self._replica.serves(0):
            raise not_leader()
        async with self._turn:
            await self._confirm(0)
            if request.document is not None:
                await self._commit(request.document, request.known)
        return News.of(self._shared(), request.known, 0.0)

    def read(self, name: str) -> Document | None:
        """For the leader: a document that only it revises."""
        return self._led().ledger.documents.get(name)

    def clock_s(self) -> float:
        return self._led().clock(asyncio.get_running_loop().time())

    def clock_s_before(self, age_s: float) -> float:
        """What the clock read that long ago. It stands still while every machine is off."""
        shard, reading_s = self._led(), self.clock_s() - age_s
        if shard.reboot is None:
            return reading_s
        resumed_s = shard.clock(shard.reboot.started_at)
        lost_s = shard.reboot.expected_clock_s - resumed_s
        return max(reading_s, min(resumed_s, reading_s + lost_s))

    def _led(self) -> Shard:
        if not self._replica.serves(0):
            raise not_leader()
        return self._replica.shards[0]

    async def current(self, prefix: str) -> dict[str, Document]:
        """Those whose names begin so, with all that was committed before the call."""
        await self._confirm(0)
        documents = self._replica.shards[0].ledger.documents
        return {name: each for name, each in documents.items() if name.startswith(prefix)}

    async def revise(self, name: str, last: Document | None, body: bytes) -> Document | None:
        """Returns the revision that has this body, once it is committed right after `last`.

        Its caller revises one document at a time, and so need not wait for the others' turns.
        """
        revision = last.revision if last else 0
        if body == (last.body if last else b""):
            return last
        document = Document(name, revision + 1, random.getrandbits(63), body)
        await self._commit(document, {name: last.nonce} if last else {})
        if self._replica.shards[0].ledger.documents.get(name) != document:
            raise not_leader(DEPOSED)
        return document

    async def compare_files(self, name: str, own: dict[str, bytes], salt: bytes) -> Odd | None:
        """Empty if a majority's files have these digests, and None if too few nodes answer."""
        answers = await self._peers.ask_all(DigestFile(salt))
        files = dict(msgspec.msgpack.decode(a, type=tuple[str, dict[str, bytes]]) for a in answers)
        files[name], membership = own, self._replica.membership
        heard = {node: m.name for node, m in membership.members.items() if m.name in files}
        if not membership.is_quorum(set(heard)):
            return None
        odd = {each: [s for s in own if files[each].get(s) != own[s]] for each in heard.values()}
        if membership.is_quorum({node for node, each in heard.items() if not odd[each]}):
            return {}
        return {each: sections for each, sections in odd.items() if sections}

    def _shared(self) -> dict[str, Document]:
        documents = self._replica.shards[0].ledger.documents
        return {name: each for name, each in documents.items() if not name.startswith(_UNSENT)}

    async def _commit(self, document: Document, known: dict[str, int]) -> None:
        replica, name = self._replica, document.name
        shard, term = replica.shards[0], replica.shards[0].term
        before = shard.ledger.documents.get(name)
        if known.get(name) != (before and before.nonce):
            return
        if not replica.serves(0):
            raise not_leader()
        replica.propose(asyncio.get_running_loop().time(), 0, document)
        self._pump()
        while shard.ledger.documents.get(name) == before:
            if shard.term != term:
                raise not_leader(DEPOSED)
            await asyncio.sleep(RETRY_S)
