"""Keeps two clusters that share uploads, such as a live one and its clone, from destroying them.

A shard's leader keeps a claim in each folder of the bucket that it may change. That is an empty
object, named after an entry that it has committed. Every later leader of the same history has that
entry, so any other claim is a rival's. While there is one, nothing is overwritten or removed.

A copy may have every entry that the live leader has claimed. So a claim also names the hosts of its
cluster, and is a rival's if it has none in common with this one. For a copy that runs under the
same host names, a new leader waits before its first change, and a leader that sees a rival claims
an entry that it has committed since. See `spec/claims.pml`.
"""

import asyncio
import hashlib
import re
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from operator import methodcaller
from typing import NamedTuple, TypeVar

from keelhaul.consensus.shard import Shard
from keelhaul.disk.bucket_link import BucketLink
from keelhaul.membership.identity import Hosts
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.errors import BucketError

# How often a leader looks for rivals.
LOOK_S = 2.0
# A copy that is older than this meets a rival's claim even if the live cluster is down.
_RENEW_S = 60.0
_NAME = re.compile(r"(.*)/claims/([0-9a-f]+)-(\d+)-(\d+)((?:-[0-9a-f]+)*)")
# A list that takes longer is made again, so that one lost request does not outlast a copy's wait.
_FIRST_LIST_S = 3.0

_T = TypeVar("_T")


class Contested(BucketError):
    """Another cluster may need what this one would overwrite or remove."""


class _Claim(NamedTuple):
    folder: str
    cluster: str
    term: int
    entry: int
    # A short hash of each.
    hosts: frozenset[str]

    @property
    def name(self) -> str:
        # A renewal sorts after the claim that it replaces, so no list misses both.
        words = self.cluster, f"{self.term:020}", f"{self.entry:020}", *sorted(self.hosts)
        return f"{self.folder}/claims/{'-'.join(words)}"


class BucketClaim:
    def __init__(
        self,
        shard: Shard,
        cluster: bytes,
        link: BucketLink,
        folders: Callable[[], Sequence[str]],
        hosts: Callable[[], Hosts],
        prepare: Callable[[], Awaitable[None]],
        grace_s: float,
    ) -> None:
        """`prepare` commits an entry, or raises if this node may not write to the bucket.

        A live rival has `grace_s` to show itself.
        """
        self._shard, self._cluster, self._link = shard, cluster.hex(), link
        self._folders, self._prepare, self._grace_s = folders, prepare, grace_s
        self._hosts = hosts
        self._now = asyncio.get_running_loop().time
        self._lock = asyncio.Lock()
        self._own: set[_Claim] = set()
        # The terms of the rivals that were seen before the own claims were made.
        self._answered: set[int] = set()
        self._renewed_at = self._alone_since = self._looked_at = self._now()

    async def change(self, work: Callable[[Bucket], _T]) -> _T:
        """Whatever overwrites or removes a committed upload must go through here."""
        await self.require_alone()
        return await self._link.call(work)

    async def require_alone(self) -> None:
        """Only a list that was asked for after the wait counts, however late its answer came."""
        await self.require_no_rival()
        while self._looked_at < (due_at := self._alone_since + self._grace_s):
            await asyncio.sleep(due_at - self._now())
            await self.require_no_rival()

    async def require_no_rival(self) -> None:
        if rivals := await self.keep():
            raise Contested(
                f"another cluster has claimed {rivals[0]}, so neither erases or removes anything. "
                "Stop the one that is a copy, and run `keelhaul adopt-bucket` on the other"
            )

    async def keep(self) -> list[str]:
        """Makes or renews the claims if that is due. Returns the folders that have rivals."""
        async with self._lock:
            asked_at = self._now()
            found = await self._listed(folders := self._folders())
            rivals = set(filter(self._is_rival, found))
            is_standing = {each.term for each in self._own} == {self._shard.committed[0]}
            is_standing = is_standing and self._own <= found
            is_answered = {each.term for each in rivals} <= self._answered
            if not (is_standing and is_answered and self._is_current(folders)):
                await self._claim(folders, found - rivals)
                self._answered = {each.term for each in rivals}
            if rivals or not is_standing:
                self._alone_since = self._now()
            self._looked_at = asked_at
            return sorted({each.folder for each in rivals})

    async def look(self) -> None:
        """Changes nothing, and raises if this node cannot list the claims."""
        await self._listed(self._folders())

    async def dismiss_rivals(self, folders: Sequence[str]) -> None:
        """Removes their claims. Raises if one still runs, which it shows by claiming again."""
        await self.keep()
        async with self._lock:
            rivals = filter(self._is_rival, await self._listed(folders))
            await self._link.call(methodcaller("delete", [each.name for each in rivals]))
            self._alone_since = self._now()
        await asyncio.sleep(self._grace_s)
        if rival := next(filter(self._is_rival, await self._listed(folders)), None):
            raise Contested(f"A cluster with the id {rival.cluster} still uses the same uploads")

    def _is_current(self, folders: Sequence[str]) -> bool:
        is_behind = any(each.entry < self._shard.commit for each in self._own)
        if is_behind and self._now() - self._renewed_at > _RENEW_S:
            return False
        hosts = _hashed(self._hosts().members)
        return {(each.folder, each.hosts) for each in self._own} == {(f, hosts) for f in folders}

    async def _claim(self, folders: Sequence[str], earlier: set[_Claim]) -> None:
        await self._prepare()
        position, hosts = self._shard.committed, _hashed(self._hosts().members)
        own = {_Claim(folder, self._cluster, *position, hosts) for folder in folders}
        for each in own:
            await self._link.call(methodcaller("create", each.name, b""))
        await self._link.call(methodcaller("delete", [each.name for each in earlier - own]))
        self._own, self._renewed_at = own, self._now()

    async def _listed(self, folders: Sequence[str]) -> set[_Claim]:
        def claims(bucket: Bucket) -> set[_Claim]:
            names = [name for each in folders for name in bucket.names(f"{each}/claims")]
            return {
                _Claim(m[1], m[2], int(m[3]), int(m[4]), frozenset(m[5].split("-")[1:]))
                for m in filter(None, map(_NAME.fullmatch, names))
            }

        with suppress(TimeoutError):
            async with asyncio.timeout(_FIRST_LIST_S):
                return await self._link.call(claims)
        return await self._link.call(claims)

    def _is_rival(self, claim: _Claim) -> bool:
        position, committed = (claim.term, claim.entry), self._shard.committed
        if claim.cluster != self._cluster or position > committed:
            return True
        if claim.term == committed[0]:
            return False
        # The nodes that made it may all have been removed during an outage of the bucket.
        known = _hashed(self._hosts().members | self._hosts().listed)
        is_elsewhere = bool(claim.hosts) and claim.hosts.isdisjoint(known)
        return is_elsewhere or self._shard.contradicts(position)


def _hashed(hosts: Iterable[str]) -> frozenset[str]:
    return frozenset(hashlib.sha256(host.encode()).hexdigest()[:8] for host in hosts)
