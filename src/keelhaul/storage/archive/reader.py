"""Every read of an archive."""

import math
import random
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from itertools import islice, takewhile
from pathlib import Path
from typing import TypeVar

import msgspec

from keelhaul.jobs.aggregates import LAST_TICK, TICK_S, Dimension, Sums
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.outlasting import Outlasting
from keelhaul.jobs.records import Upload
from keelhaul.jobs.row import Mark, Row
from keelhaul.storage.archive import index, rollups, tally, text
from keelhaul.storage.archive.contents import Contents
from keelhaul.storage.archive.index import Address, RowKind
from keelhaul.storage.archive.listing import Filters, Listing, Search
from keelhaul.storage.archive.remains import Stray
from keelhaul.storage.archive.segment import Segment
from keelhaul.storage.archive.stub import encode_stub, may_wait
from keelhaul.storage.archive.view import Version, job_of, last_deletions, versions_in
from keelhaul.storage.bucket.cipher import FIRST_START
from keelhaul.storage.errors import Damaged, DamagedRow, InBucket

MAX_PAGE_ROWS = 2048
# A page is read again for each damaged row that is found in it, so it ends after this many.
MOST_STAND_INS = 256
_FEED_BYTES = 4 << 20
_DELETIONS_A_CALL = 256
_SEGMENTS_A_CALL = 32
_COUNTS_A_PAGE = 16_384
# Of uploads. Each costs a request.
_PARTS_A_CALL = 8

# By shard and index: rows for a read to use in place of damaged ones.
StandIns = Mapping[tuple[int, int], Row]
NO_STAND_INS: StandIns = {}
_T = TypeVar("_T")
_decode_addresses = msgspec.json.Decoder(list[Address]).decode


class ShardSums(msgspec.Struct, frozen=True, array_like=True):
    # They cover the rows through this index.
    through: int
    by_name: dict[str, Sums]


class Wanted(msgspec.Struct, frozen=True):
    """Which rows a page is to have, and how many at most."""

    sql: str
    limit: int
    max_bytes: int
    tenant: str | None = None
    ends_at_a_stub: bool = False


class Reader:
    """It changes no file, so by itself it suits a folder that no process writes."""

    def __init__(self, folder: Path) -> None:
        self._contents = Contents(folder)
        self._expired_s: dict[int, float] = {}

    def archived(self) -> dict[int, Coverage]:
        """For each shard, the rows that are durable."""
        return dict(self._contents.archived)

    def expired(self, shard: int) -> int:
        """The index through which the shard's rows have expired."""
        return self._contents.expired.get(shard, 0)

    def outlasting(self, shard: int) -> Outlasting | None:
        return self._contents.outlasting.get(shard)

    def leave_out_damaged(self) -> None:
        """Makes a stray of each segment whose index is damaged."""
        damaged = {each for each in self._contents.view.segments if each.index_damage()}
        self._contents.abandon(damaged)

    def strays(self) -> list[Stray]:
        return [Stray(self._contents.folder.path, info) for info in self._contents.strays]

    def tails(self) -> list[Stray]:
        """What follows a damaged batch that no journal names. Sealing cuts it off."""
        folder, segments = self._contents.folder.path, self._contents.view.segments
        return [Stray(folder, s.info, s.info.end) for s in segments if s.memory and s.has_tail]

    def unread_manifests(self) -> list[Path]:
        return self._contents.unread_manifests()

    def cut_short(self) -> list[RowRange]:
        """The ranges whose files of text are missing or too short."""
        infos = [each.info for each in self._contents.view.segments if each.is_cut_short]
        return [RowRange(info.shard, [], info.through, info.after) for info in infos]

    def stand_in(self, shard: int, row: int) -> Row | None:
        """The row as far as the index knows it, marked as lost. None if there is no such row."""
        segment = self._contents.view.holding(shard, row)
        found = segment.describe(row) if segment else None
        return found[2] if found else None

    def job_id_at(self, shard: int, row: int) -> str:
        """That of the row, or of its job if it is a verdict. Empty if the archive has none."""
        if (found := self.stand_in(shard, row)) is not None and not found.job_id:
            place = job_of(self._contents.view.after(shard, 0), found.key_hash, row)
            found = self.stand_in(shard, place[1]) if place else None
        return found.job_id if found else ""

    def some_lost(self, most: int) -> list[tuple[int, int]]:
        """The shard and index of kept rows that were stored as lost."""
        segments = [each for each in self._contents.view.segments if each.info.has_losses]
        lost: list[tuple[int, int]] = []
        for segment in random.sample(segments, len(segments)):
            if (room := most - len(lost)) > 0:
                shard = segment.info.shard
                found = segment.query(index.SOME_LOST, self.expired(shard), room)
                lost += [(shard, row) for (row,) in found]
        return lost

    def last_jobs(self) -> dict[int, Row]:
        """By shard, as far as the index describes them."""
        jobs = {}
        for shard, segments in self._contents.view.by_shard.items():
            found = (each.query(index.LAST_JOB, self.expired(shard)) for each in segments[::-1])
            last = next(filter(None, found), None)
            if last and (row := self.stand_in(shard, last[0][0])):
                jobs[shard] = row
        return jobs

    def uploads(self, shard: int) -> set[Upload]:
        return {each for s in self._contents.view.after(shard, 0) for each in s.info.uploads}

    def uploads_with(self, key_hashes: Collection[bytes]) -> set[Upload]:
        """Those that may hold some of them."""
        return {each for s in self._contents.view.uploaded(key_hashes) for each in s.info.uploads}

    def stub_ranges(self, shard: int) -> list[tuple[int, int]]:
        infos = [each.info for each in self._contents.view.after(shard, 0)]
        return [(info.after, info.through) for info in infos if info.uploads]

    def text_after(self, shard: int) -> int | None:
        """Where the first segment begins that a stub could yet replace."""
        expired = self.expired(shard)
        for segment in self._contents.view.after(shard, expired):
            if not segment.info.uploads and segment.query(index.HAS_TEXT_AFTER, expired):
                return segment.info.after
        return None

    def key_hashes(self) -> Iterator[list[bytes]]:
        """Of the rows on this disk, a segment at a time."""
        for segment in self._contents.view.segments:
            ((found,),) = segment.query(index.ALL_KEYS)
            yield list(map(bytes.fromhex, msgspec.json.decode(found)))

    def last_ended_s(self, shard: int) -> float:
        """When the shard's last row ended, or -1 if it has none."""
        return max([-1.0, *(s.info.last_ended_s for s in self._contents.view.after(shard, 0))])

    def may_hold(self, key_hash: bytes) -> bool:
        """False only if `find` has no row for it. This never blocks."""
        return self._contents.view.may_hold(key_hash)

    def find(self, key_hash: bytes, stand_ins: StandIns = NO_STAND_INS) -> Row | None:
        """The key hash's newest row, which may be a deletion."""
        return self.find_all([key_hash], 0, stand_ins)[0].get(key_hash)

    def find_all(
        self, key_hashes: Collection[bytes], max_bytes: int, stand_ins: StandIns = NO_STAND_INS
    ) -> tuple[dict[bytes, Row], bool]:
        """The same for many key hashes at once, and whether `max_bytes` left none out."""

        def read() -> tuple[dict[bytes, Row], int, int]:
            newest = self._newest(key_hashes).values()
            kept = [v for v in newest if v.address.row > self.expired(v.segment.info.shard)]
            taken = kept[: fitting([each.address.length for each in kept], max_bytes)]
            by_segment = defaultdict(list)
            for version in taken:
                by_segment[version.segment].append(version.address)
            rows = {
                row.key_hash: row
                for segment, addresses in by_segment.items()
                for row in self._read(segment, sorted(addresses), stand_ins)
            }
            return rows, len(taken), len(kept)

        rows, taken, kept = despite_removals(read)
        if len(rows) < taken:
            # One has been erased meanwhile, so its deletion can be found by now.
            rows, taken, kept = despite_removals(read)
        return rows, taken == kept

    def newest_indexes(self, key_hashes: Collection[bytes]) -> dict[bytes, int]:
        """The index of each key hash's newest row, even one that is damaged or has just expired."""
        return {key: version.address.row for key, version in self._newest(key_hashes).items()}

    def likely_indexes(self, key_hashes: Collection[bytes]) -> dict[bytes, int]:
        """The same without the bucket. If only a stub's terms show one, it gets the stub's last."""
        view = self._contents.view
        found = dict(
            sorted((each.key_hash, each.address.row) for each in view.versions(key_hashes))
        )
        for segment, own in view.uploaded(key_hashes).items():
            for key_hash in () if segment.lacks_terms else own:
                if found.get(key_hash, 0) <= segment.info.after:
                    found[key_hash] = segment.info.last_index
        return found

    def undeleted(self, rows: Sequence[tuple[bytes, int]]) -> set[int]:
        """Takes the key hashes and indexes of rows, which may be of another archive."""
        keys = {key_hash for key_hash, _ in rows}
        deleted = last_deletions(despite_removals(lambda: self._contents.view.versions(keys)))
        return {row for key_hash, row in rows if row > deleted.get(key_hash, 0)}

    def copy_page(
        self, shard: int, after: int, max_bytes: int, stand_ins: StandIns = NO_STAND_INS
    ) -> RowRange:
        """As `page`, for another archive. A stub comes as it is, so this takes no bucket."""

        def read() -> RowRange:
            segment = self._contents.view.holding(shard, after + 1)
            if segment is not None and segment.info.uploads:
                return self._copy_stub(segment, after)
            # Damage is crossed a row at a time, and one more shows whether the page ends there.
            most = MAX_PAGE_ROWS if max_bytes > 0 else 2
            wanted = Wanted(index.ROWS_AFTER, most, max_bytes, ends_at_a_stub=True)
            return RowRange(shard, *self._page(shard, after, wanted, stand_ins), after)

        return self._with_counts(despite_removals(read))

    def page(
        self, shard: int, after: int, max_bytes: int, stand_ins: StandIns = NO_STAND_INS
    ) -> tuple[list[Row], int]:
        """Rows past index `after`, and the index through which none is left out.

        A first row that is larger than `max_bytes` is returned all the same.
        """
        wanted = Wanted(index.ROWS_AFTER, MAX_PAGE_ROWS, max_bytes)
        return despite_removals(lambda: self._page(shard, after, wanted, stand_ins))

    def page_with_losses(self, shard: int, after: int) -> tuple[list[Row], int]:
        """As `page`, but a row that cannot be read comes as lost."""
        stand_ins: dict[tuple[int, int], Row] = {}
        while True:
            try:
                return self.page(shard, after, _FEED_BYTES, stand_ins)
            except DamagedRow as damage:
                if (lost := self.stand_in(shard, damage.index)) is None:
                    raise
                stand_ins[shard, damage.index] = lost

    def jobs_after(
        self,
        shard: int,
        after: int,
        limit: int,
        tenant: str | None,
        stand_ins: StandIns = NO_STAND_INS,
    ) -> tuple[list[Row], int]:
        """As `page`, but only jobs, and only a tenant's if one is given. The work is bounded."""
        wanted = Wanted(index.JOBS_AFTER, limit, _FEED_BYTES, tenant)
        return despite_removals(lambda: self._page(shard, after, wanted, stand_ins))

    def deletions_after(
        self, shard: int, after: int, stand_ins: StandIns = NO_STAND_INS
    ) -> tuple[list[Row], int]:
        """As `page`, but only deletions. The work is bounded."""
        wanted = Wanted(index.DELETIONS_AFTER, _DELETIONS_A_CALL, _FEED_BYTES)
        return despite_removals(lambda: self._page(shard, after, wanted, stand_ins))

    def sums(
        self,
        shard: int,
        first_tick: int,
        by: Dimension,
        tenant: str | None,
        last_tick: int = LAST_TICK,
    ) -> ShardSums:
        def read() -> ShardSums:
            # Sums from before this may be gone, though the caller has yet to hear of that expiry.
            first = max(first_tick, int(self._expired_s.get(shard, 0) // TICK_S))
            through, view = self._contents.held(shard).through, self._contents.view
            last_gone, *tallies = self._contents.gone_sums.get(shard, (0, b""))
            segments = [s for s in view.after(shard, 0) if not 0 < s.info.last_index <= last_gone]
            if segments:
                last_through, newest = segments.pop().tallies()
                tallies += newest
                through = max(through, last_through)
                tallies += rollups.tallies(self._contents.derived, segments, first, last_tick)
            return ShardSums(through, tally.totals(tallies, first, by, tenant, last_tick))

        return despite_removals(read)

    def summaries(
        self,
        tenant: str | None,
        failed: bool | None,
        before: tuple[float, str] | None,
        limit: int,
        expired_through_s: Mapping[int, float],
        tag: str | Mark | None = None,
        workflow: str | None = None,
    ) -> Listing:
        """Kept jobs in falling order of (created_at, id). None leaves a filter out.

        The work is bounded, so it may stop short of `limit`.
        """
        key = None if tag is None else index.tag_key(tag, tenant)
        filters = Filters(tenant, workflow, key, failed, isinstance(tag, Mark))
        start = before or (math.inf, "")

        def read() -> Listing:
            view = self._contents.view
            shards = {each.info.shard for each in view.unlisted}.union(view.by_shard)
            expired = {n: (self.expired(n), expired_through_s.get(n, -math.inf)) for n in shards}
            return Search(view, filters, start, limit, expired).run()

        return despite_removals(read)

    def close(self) -> None:
        self._contents.close()

    def _newest(self, key_hashes: Collection[bytes]) -> dict[bytes, Version]:
        while True:
            view, hidden = self._contents.view, self._contents.hidings
            candidates = view.candidates(key_hashes)
            versions = [v for s, own in candidates.items() for v in versions_in(s, own, s.query)]
            # Otherwise this may have missed both a deletion and the row that it erased.
            if hidden == self._contents.hidings and view is self._contents.view:
                break
        newest, stubs = _by_key(versions), dict[Segment, list[bytes]]()
        for segment in sorted(candidates, key=lambda each: each.info.after):
            if segment.info.uploads and (last := segment.info.last_index):
                later = {key for key, version in newest.items() if version.address.row >= last}
                if (own := candidates[segment] - later) and last > self.expired(segment.info.shard):
                    stubs[segment] = list(own)
        if stubs and not may_wait():
            raise InBucket({key: s.info.last_index for s, own in stubs.items() for key in own})
        for segment, wanted in stubs.items():
            uploaded = segment.uploaded()
            known = {
                k for k in wanted if self._is_last_in(segment, newest.get(k), uploaded.expired_s)
            }
            if unknown := set(wanted) - known:
                versions += versions_in(segment, unknown, uploaded.query)
        return _by_key(versions) if stubs else newest

    def _is_last_in(self, stub: Segment, here: Version | None, expired_s: float) -> bool:
        """Whether a row on this disk accounts for its key's term in what is left of a stub.

        A key gets another row only once the last is deleted or has expired. Deletions stay on disk.
        """
        if here is None or here.kind == RowKind.DELETION:
            return False
        if here.address.row <= self.expired(stub.info.shard):
            return False
        found = here.segment.describe(here.address.row)
        return found is not None and expired_s < found[2].ended_s >= stub.info.first_ended_s

    def _read(self, segment: Segment, addresses: list[Address], stand_ins: StandIns) -> list[Row]:
        if not segment.info.uploads or not (
            far := [a for a in addresses if a.start >= FIRST_START]
        ):
            return self._read_here(segment, addresses, stand_ins)
        rows = segment.uploaded().read(far)
        deleted = self._contents.view.deleted_among(segment, [(r.key_hash, r.index) for r in rows])
        near = [at for at in addresses if at.start < FIRST_START]
        rows += self._read_here(segment, near, stand_ins)
        return sorted([row for row in rows if row.index not in deleted], key=lambda row: row.index)

    def _read_here(
        self,
        segment: Segment,
        addresses: list[Address],
        stand_ins: StandIns,
        *,
        may_lose: bool = False,
    ) -> list[Row]:
        shard = segment.info.shard
        known = {a.row: stand_ins[shard, a.row] for a in addresses if (shard, a.row) in stand_ins}
        while True:
            wanted = [at for at in addresses if at.row not in known]
            try:
                rows = segment.read(wanted)
                if len(rows) < len(wanted):
                    self._require_deleted(
                        segment, {a.row for a in wanted} - {r.index for r in rows}
                    )
                return sorted([*rows, *known.values()], key=lambda r: r.index) if known else rows
            except DamagedRow as damage:
                if (found := segment.describe(damage.index)) is None:
                    raise
                row = found[2]
                # A crash may have torn its erasure, which only an `Archive` does again.
                if self._contents.view.deleted_among(segment, [(row.key_hash, row.index)]):
                    addresses = [at for at in addresses if at.row != row.index]
                    continue
                if row.is_lost and not may_lose:
                    damage.args = (f"{damage}, in {row.job_id or 'the feedback on a job'}",)
                    raise
                known[row.index] = row

    def _require_deleted(self, segment: Segment, blank: set[int]) -> None:
        """An unmarked blank is no proof of that, since a row that was moved leaves one too."""
        listed = [
            row
            for address, _, row in filter(None, map(segment.describe, blank))
            if not text.is_marked_deleted(segment.path("rows"), segment.info.mark, address)
        ]
        keys = [(row.key_hash, row.index) for row in listed]
        if kept := {row.index for row in listed} - self._contents.view.deleted_among(segment, keys):
            message = f"{segment.path('rows')} has a blank in place of row {min(kept)}"
            raise DamagedRow(message, segment.info.shard, min(kept))

    def _with_counts(self, run: RowRange) -> RowRange:
        """They are read after the rows, since each is written before its row goes."""
        start = max(run.after, self.expired(run.shard))
        found = self._contents.deleted.between(run.shard, start, run.through)
        if not (counts := list(found if run.stub else islice(found, _COUNTS_A_PAGE))):
            return run
        through = counts[-1].index if next(found, None) else run.through
        rows = [row for row in run.rows if row.index <= through]
        return run._replace(rows=rows, through=through, counted=counts)

    def _copy_stub(self, segment: Segment, after: int) -> RowRange:
        info, start = segment.info, max(after, self.expired(segment.info.shard))
        if info.last_index <= start:
            return RowRange(info.shard, [], info.through, after)
        ((found,),) = segment.query(index.ROWS_AFTER, start, info.through, -1)
        # It cannot be cut before a damaged row. The other node goes on asking for a lost one.
        rows = self._read_here(segment, _decode_addresses(found), NO_STAND_INS, may_lose=True)
        stub = encode_stub(segment.as_stub(info.uploads, segment.packed_terms()))
        return RowRange(info.shard, rows, info.through, after, stub=stub)

    def _page(
        self, shard: int, after: int, wanted: Wanted, stand_ins: StandIns
    ) -> tuple[list[Row], int]:
        through, view = self._contents.held(shard).end_of_run(after), self._contents.view
        if len(stand_ins) >= MOST_STAND_INS:
            through = min(through, max(row for _, row in stand_ins))
        start = max(after, self.expired(shard))
        segments = view.after(shard, start)
        if wanted.tenant is not None:
            segments = list(filter(Filters(wanted.tenant).segments(view).__contains__, segments))
        values = [wanted.tenant] * (wanted.sql == index.JOBS_AFTER)
        rows: list[Row] = []
        room = wanted.max_bytes
        for asked, segment in enumerate(segments):
            if segment.info.after >= through:
                break
            most = wanted.limit - len(rows)
            answers = segment.query(wanted.sql, start, through, most, *values)
            if is_far := bool(segment.info.uploads) and wanted.sql != index.DELETIONS_AFTER:
                if asked or wanted.ends_at_a_stub:
                    return rows, max(after, segment.info.after)
                answers += segment.uploaded().query(wanted.sql, start, through, most, *values)
            addresses = sorted([at for (found,) in answers for at in _decode_addresses(found)])
            if is_far:
                # A remade upload may have gained a row that the stub had to keep.
                addresses = list({at.row: at for at in addresses}.values())
            sizes = [address.length for address in addresses]
            if asked == _SEGMENTS_A_CALL or (rows and sizes and sizes[0] > room):
                return rows, segment.info.after
            taken = addresses[: min(most, fitting(sizes, room))]
            if is_far:
                taken = _in_few_parts(taken)
            rows += self._read(segment, taken, stand_ins)
            if len(taken) < len(addresses) or len(taken) == most:
                return rows, taken[-1].row if taken else after
            room -= sum(sizes)
        return rows, through


def fitting(sizes: Sequence[int], room: int) -> int:
    """How many of them fit. The first does, however large it is."""
    for count, size in enumerate(sizes):
        if (room := room - size) < 0:
            return max(1, count)
    return len(sizes)


def despite_removals(read: Callable[[], _T]) -> _T:
    """Retries a read, since a row removed in mid-read looks damaged but is not found again."""
    last_failure = None
    while True:
        try:
            return read()
        except Damaged as failure:
            if failure.args == last_failure:
                raise
            last_failure = failure.args


def _by_key(versions: list[Version]) -> dict[bytes, Version]:
    return {each.key_hash: each for each in sorted(versions, key=lambda each: each.address.row)}


def _in_few_parts(addresses: list[Address]) -> list[Address]:
    parts = list(dict.fromkeys(at.start // FIRST_START for at in addresses))[:_PARTS_A_CALL]
    return list(takewhile(lambda at: at.start // FIRST_START in parts, addresses))
