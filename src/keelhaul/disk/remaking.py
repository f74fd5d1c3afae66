"""Writes a lost upload again, from what is left of it and from the nodes' disks.

It keeps its name and key, so no stub or log changes. The rows go into new parts, and count once the
index is replaced. That write is conditional, so it fails if a row was erased meanwhile.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from functools import partial
from operator import methodcaller
from typing import NamedTuple

from keelhaul.consensus.shard import Shard
from keelhaul.disk.archiver import Archiver
from keelhaul.disk.bucket_claim import BucketClaim
from keelhaul.jobs.records import Upload
from keelhaul.jobs.row import Row
from keelhaul.storage.archive.index import Address
from keelhaul.storage.bucket.remnant import Remnant
from keelhaul.storage.bucket.upload import Draft, name_of
from keelhaul.storage.errors import BucketError, NoCopy


class _Copies(NamedTuple):
    # By index.
    rows: dict[int, Row]
    through: int
    # Whether those are all the rows of their range.
    is_whole: bool


class Remake:
    def __init__(self, shard: Shard, archiver: Archiver, which: Upload, *, gives_up: bool) -> None:
        """If it `gives_up`, it leaves out the rows of which there is no copy."""
        self._shard, self._archiver, self._call = shard, archiver, archiver.bucket.call
        self._upload, self._name, self._gives_up = which, name_of(which), gives_up

    async def run(self, claim: BucketClaim, catch_up: Callable[[], Awaitable[None]]) -> None:
        """`catch_up` returns once the archive has every deletion so far, if this node leads."""
        settings = self._archiver.bucket.settings
        remnant = await self._call(partial(Remnant, upload=self._upload))
        await catch_up()
        draft, created = Draft.in_place_of(self._upload), list[str]()
        try:
            async for rows in self._kept(remnant):
                name, content = await asyncio.to_thread(draft.part, rows)
                await self._call(methodcaller("create", name, content))
                created.append(name)
            # Whoever wrote these has read the same index or an earlier one, and so cannot finish.
            others = await self._call(lambda bucket: set(bucket.names(self._name)))
            name, content = await asyncio.to_thread(draft.index)
            await claim.require_alone()
            await catch_up()
            if self._upload not in self._shard.ledger.uploads.kept:
                raise BucketError(f"{self._name} expired meanwhile")
            if self._archiver.bucket.settings != settings:
                raise BucketError("[archive] changed meanwhile")
        except Exception:
            with suppress(BucketError):
                await self._call(methodcaller("delete", created))
            raise
        await claim.change(lambda _: remnant.replace(content, others - {name, *created}))

    async def _kept(self, remnant: Remnant) -> AsyncIterator[list[Row]]:
        """A peer, or the upload itself, may still have a row that was deleted."""
        async for rows in self._listed(remnant) if remnant.has_index else self._unlisted(remnant):
            kept = await self._archiver.undeleted([(row.key_hash, row.index) for row in rows])
            if rows := [row for row in rows if row.index in kept]:
                yield rows

    async def _listed(self, remnant: Remnant) -> AsyncIterator[list[Row]]:
        """Only those that the index names, since erasing any other would not change it."""
        for part in remnant.parts:
            rows, lacking = await self._salvage(remnant, part)
            if lacking:
                async for copies in self._on_disks(min(lacking) - 1, max(lacking)):
                    rows += [row for row in copies.rows.values() if row.index in lacking]
                lacking.difference_update(row.index for row in rows)
                keys = remnant.unexpired(lacking, self._shard.ledger.removable_through_s)
                if await self._archiver.undeleted(keys):
                    self._do_without(remnant)
            yield sorted(rows, key=lambda row: row.index)

    async def _unlisted(self, remnant: Remnant) -> AsyncIterator[list[Row]]:
        """With no index, every row that a part or a disk has."""
        after = self._upload.after
        stretches = [(part, part[-1].row) for part in remnant.parts]
        for part, end in [*stretches, ([], self._upload.through)]:
            salvaged, lacking = await self._salvage(remnant, part) if part else ([], set())
            async for copies in self._on_disks(after, end):
                if not copies.is_whole and (lacking or not remnant.names_all):
                    self._do_without(remnant)
                rows = {row.index: row for row in salvaged if after < row.index <= copies.through}
                yield [row for _, row in sorted((rows | copies.rows).items())]
                after = copies.through

    async def _salvage(self, remnant: Remnant, part: list[Address]) -> tuple[list[Row], set[int]]:
        return await self._call(lambda _: remnant.salvage(part))

    async def _on_disks(self, after: int, end: int) -> AsyncIterator[_Copies]:
        """The rows in (after, end] that any node has."""
        while after < end:
            pages, has_asked_all = await self._archiver.copies(self._shard.number, after)
            reached = [page for page in pages if page.through > after]
            whole = [page for page in reached if page.is_whole]
            is_all_there_is = whole or (has_asked_all and reached == pages)
            if not reached or (self._gives_up and not is_all_there_is):
                raise BucketError(f"a node that is away or behind may have {self._name}")
            through = min(end, *(page.through for page in whole or reached))
            rows = {
                row.index: row
                for page in whole[:1] or reached
                for row in page.rows
                if row.index <= through and row.may_be_uploaded
            }
            yield _Copies(rows, through, bool(whole))
            after = through

    def _do_without(self, remnant: Remnant) -> None:
        """No row is left out unless this returns."""
        if remnant.doubts:
            name, cause = min(remnant.doubts.items())
            raise BucketError(
                f"{name} cannot be read ({cause}), and no node in reach has all of its jobs. If "
                "the server has lost that object for good, delete it"
            )
        if not self._gives_up:
            raise NoCopy(f"no node in reach has a copy of {self._name}")
