"""Reading such an archive. Its catalog is never written again.

Most reads return one row of JSON, because each row that SQLite hands over takes the GIL.
"""

import math
import threading
from bisect import bisect_right
from collections.abc import Collection, Mapping, Sequence
from contextlib import ExitStack
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.facts import with_facts
from keelhaul.jobs.records import Facts
from keelhaul.jobs.row import LOST, Row
from keelhaul.storage.archive.index import as_json
from keelhaul.storage.archive.reader import MAX_PAGE_ROWS, NO_STAND_INS, StandIns, fitting
from keelhaul.storage.errors import Damaged, DamagedRow
from keelhaul.storage.old_formats import database, row_files
from keelhaul.storage.old_formats.row_files import LAST_INDEX, ROWS_FOLDER, Address, Extent, row_id

# The table of keys lacks up to this many of the newest rows.
_UNINDEXED_ROWS = 256 * 512
_PLACES = """
SELECT json_group_array(
    json_array(hex(slot), json_array(file, start, length, checksum, id)) ORDER BY id
) FROM ({})
"""


class State(msgspec.Struct, frozen=True):
    # How many rows were ever stored. A row's `serial` is this count once it was added.
    stored: int = 0
    # Where the next row was to go.
    file: int = 1
    end: int = 0
    # Text that is no longer in the catalog, but may still be in a file.
    to_erase: tuple[Extent, ...] = ()
    # Both are by shard.
    gaps: dict[int, tuple[tuple[int, int], ...]] = {}
    terms: dict[int, int] = {}


class Place(NamedTuple):
    key_hash: bytes
    address: Address

    @property
    def row(self) -> int:
        return self.address[-1] & LAST_INDEX


def is_old(folder: Path) -> bool:
    names = database.MAIN_FILE, database.PROGRESS_FILE, ROWS_FOLDER
    return any((folder / name).exists() for name in names)


def unconverted(folder: Path) -> Path:
    """Where such an archive is while `folder` takes its rows in."""
    return folder.with_name(f"{folder.name}.old")


class Catalog:
    """Any thread may call any method."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        # The last query that met damage.
        self.failed: tuple[Any, ...] = ()
        self._lock = threading.Lock()
        self._is_closed = False
        with ExitStack() as opened, database.translated_errors(folder):
            self._pages, self._connection = opened.enter_context(database.opened(folder))
            ((content,),) = self.query("SELECT content FROM state")
            self.state = msgspec.msgpack.decode(content, type=State)
            self._shards = self.query("SELECT shard, archived, expired FROM shards")
            self.tables = {name for (name,) in self.query("SELECT name FROM sqlite_schema")}
            self._opened = opened.pop_all()
        # By shard: the index through which its rows have expired.
        self.expired = {shard: expired for shard, _, expired in self._shards}

    def check(self) -> str:
        """Raises `Damaged` for what could change an answer, and describes any other damage."""
        with database.translated_errors(self.folder):
            return database.check(self.folder, self._connection, self._pages)

    def require_sound(self) -> None:
        if damage := self.check():
            raise Damaged(damage)

    def query(self, sql: str, *values: Any) -> list[Any]:
        try:
            with self._lock, database.translated_errors(self.folder):
                if self._is_closed:
                    raise Damaged(f"{self.folder} has been converted meanwhile")
                return self._connection.execute(sql, values).fetchall()
        except Damaged:
            self.failed = sql, *values
            raise

    def archived(self) -> dict[int, Coverage]:
        gaps, terms = self.state.gaps, self.state.terms
        return {n: Coverage(end, gaps.get(n, ()), terms.get(n, 0)) for n, end, _ in self._shards}

    def places(self, sql: str, *values: Any) -> list[Place]:
        """Those of the rows that a query selects."""
        ((found,),) = self.query(_PLACES.format(sql), *values)
        pairs = msgspec.json.decode(found, type=list[tuple[str, Address]])
        return [Place(bytes.fromhex(in_hex), address) for in_hex, address in pairs]

    def places_after(self, shard: int, after: int, through: int, most: int) -> list[Place]:
        sql = "SELECT * FROM rows WHERE id > ? AND id <= ? ORDER BY id LIMIT ?"
        return self.places(sql, row_id(shard, after), row_id(shard, through), most)

    def places_of(self, key_hashes: Collection[bytes]) -> list[Place]:
        sql = """
        SELECT * FROM rows WHERE id IN (
            SELECT id FROM slots WHERE slot IN (SELECT unhex(value) FROM json_each(?1))
            UNION SELECT id FROM unindexed WHERE slot IN (SELECT unhex(value) FROM json_each(?1))
        )
        """
        return self.places(sql, as_json([key.hex() for key in key_hashes])) if key_hashes else []

    def deletions(self, key_hashes: Collection[bytes]) -> dict[bytes, int]:
        """The index of the last, for each key hash that has one."""
        return {at.key_hash: at.row for at in self.places_of(key_hashes) if self.deletion(at)}

    def deletion(self, place: Place) -> Row | None:
        """The row, if it is a deletion. The catalog holds all that there is to one."""
        ((ended_s,),) = self.query("SELECT ended_s FROM rows WHERE id = ?", place.address[-1])
        row = Row(place.row, place.key_hash, ended_s)
        return row if row_files.is_at(place.address, row) else None

    def index_newest_rows(self) -> None:
        """`places_of` needs this first."""
        self.query("CREATE TEMP TABLE unindexed (slot, id, PRIMARY KEY (slot, id)) WITHOUT ROWID")
        sql = """
        INSERT INTO unindexed SELECT slot, id FROM rows WHERE id > ? AND id <= ?
        ORDER BY id DESC LIMIT ?
        """
        for shard, held in self.archived().items():
            for after, through in held.ranges():
                self.query(sql, row_id(shard, after), row_id(shard, through), _UNINDEXED_ROWS)

    def ended_s(self, shard: int, through: int) -> float:
        """When the last row through that index ended."""
        sql = "SELECT ended_s FROM rows WHERE id BETWEEN ? AND ? ORDER BY id DESC LIMIT 1"
        found = self.query(sql, row_id(shard, 0), row_id(shard, through))
        return float(found[0][0]) if found else -math.inf

    def last_expired(self, shard: int, through_s: float) -> int:
        indexes = range(self.archived().get(shard, Coverage()).through + 1)
        stop = bisect_right(indexes, through_s, key=lambda each: self.ended_s(shard, each))
        sql = "SELECT coalesce(max(id), 0) FROM rows WHERE id >= ? AND id < ?"
        return int(self.query(sql, row_id(shard, 0), row_id(shard, stop))[0][0] & LAST_INDEX)

    @cached_property
    def spans(self) -> list[tuple[int, int, int]]:
        """Each file's number, with the ids of each shard's first and last row there."""
        return self.query(
            f"SELECT file, min(id), max(id) FROM rows GROUP BY file, id | {LAST_INDEX}"
        )

    def last_jobs(self) -> dict[int, Row]:
        """By shard, as far as the catalog describes them."""
        sql = (
            "SELECT id FROM rows WHERE id > ? AND id <= ? AND +failed >= 0 ORDER BY id DESC LIMIT 1"
        )
        return {
            shard: row
            for shard, expired in self.expired.items()
            for (last,) in self.query(sql, row_id(shard, expired), row_id(shard, LAST_INDEX))
            if (row := self.stand_in(shard, last & LAST_INDEX))
        }

    def copy_page(self, shard: int, after: int, max_bytes: int) -> RowRange:
        through = self.archived().get(shard, Coverage()).end_of_run(after)
        # Few, if few are wanted, since the next page of the catalog may be damaged.
        most = min(MAX_PAGE_ROWS, 1 + max_bytes // 256)
        places = self.places_after(shard, max(after, self.expired.get(shard, 0)), through, most)
        taken, through = first_part(places, most, max_bytes, through)
        return RowRange(shard, list(map(with_facts, self.read(taken))), through, after)

    def read(self, places: Sequence[Place], stand_ins: StandIns = NO_STAND_INS) -> list[Row]:
        """As they were stored, so a job of format 1 has no facts."""
        known = {row_id(*place): row for place, row in stand_ins.items()}
        while True:
            wanted = [address for _, address in places if address[-1] not in known]
            try:
                found = iter(row_files.read_rows(self.folder / ROWS_FOLDER, wanted))
                return [known.get(address[-1]) or next(found) for _, address in places]
            except DamagedRow as damage:
                number = row_id(damage.shard, damage.index)
                deletion = self.deletion(next(at for at in places if at.address[-1] == number))
                if deletion is None:
                    lost = self.stand_in(damage.shard, damage.index)
                    name = (lost and lost.job_id) or "the feedback on a job"
                    damage.args = (f"{damage}, in {name}",)
                    raise
                known[number] = deletion

    def stand_in(self, shard: int, row: int) -> Row | None:
        """The row as far as the catalog knows it, marked as lost. None if there is no such row."""
        if not (found := self.query("SELECT * FROM rows WHERE id = ?", row_id(shard, row))):
            return None
        # A catalog of format 1 has no column for the workflow, and no tags.
        _, key_hash, _, ended_s, _, _, _, _, failed, job_id, tenant, created_at, *named = found[0]
        listed = job_id or "", tenant or "", bool(failed), created_at or 0.0
        facts = Facts("".join(filter(None, named)), 0, False, {}, is_reported=False)
        sql = "SELECT hex(key) FROM tags WHERE id = ? AND key != x'' ORDER BY key"
        tags = self.query(sql, row_id(shard, row)) if named else []
        return Row(row, key_hash, ended_s, LOST, *listed, facts, tuple(key for (key,) in tags))

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            self._opened.close()


def first_part(
    places: list[Place], most: int, max_bytes: int, through: int
) -> tuple[list[Place], int]:
    """Those that fit, of up to `most` that were asked for, and how far they are complete."""
    taken = places[: fitting([address[2] for _, address in places], max_bytes)]
    return taken, through if len(taken) == len(places) < most else taken[-1].row


def is_past(number: int, indexes: Mapping[int, int]) -> bool:
    """Whether the row with this id is past its shard's index."""
    return number & LAST_INDEX > indexes.get(number >> row_files.INDEX_BITS, 0)
