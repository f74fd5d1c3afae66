"""One upload's objects: its rows in numbered parts, and an index of them as a segment has.

All of it is encrypted with a key that only the shard's log holds, so an upload that was never
committed is unreadable. An object changes only to have rows erased from it, or when a lost upload
is remade. That gives it new parts, which only its index names.
"""

import hashlib
import os
import secrets
import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache
from itertools import accumulate, islice
from typing import Any, NamedTuple

import msgspec
import zstandard
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from keelhaul.jobs.records import Upload
from keelhaul.jobs.row import Row
from keelhaul.storage.archive import index, text
from keelhaul.storage.archive.image import PAGE_BYTES, PagedDatabase
from keelhaul.storage.archive.index import Address, Index, Loss, MemoryIndex
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.bucket.turns import waiting
from keelhaul.storage.errors import BucketError, Changed, Missing

# A row's `start` has its part's number above its offset. No file of text is as long as this.
FIRST_START = 1 << 40
# A remade upload's parts are numbered from a random place between this and half as much again.
_REMADE_PARTS = 1 << 22
_NONCE_BYTES = 12
# What encryption adds to a piece.
_SEAL_BYTES = 16
_HEAD_BYTES, _FIRST_READ_BYTES = 16 << 10, 256 << 10
# A request takes about as long for this many compressed pages as for one.
_PAGES_A_CHUNK = 32
_CACHED_CHUNKS, _OPEN_INDEXES = 128, 96
# Nothing tells a node that an upload was remade, so it reads an open index again after this long.
_INDEX_S = 60.0


class _Parts(NamedTuple):
    # Their numbers follow this one.
    base: int
    many: int
    size: int


def folder_of(cluster: bytes, partition: int, shard: int) -> str:
    return f"{cluster.hex()}/{partition}-{shard}"


def name_of(upload: Upload) -> str:
    folder, unique = folder_of(*upload.origin), hashlib.sha256(upload.key).hexdigest()[:16]
    return f"{folder}/uploads/{upload.after:020}-{unique}"


class Draft:
    """An upload in the making. Each method gives an object's name and content, to be created."""

    def __init__(self, origin: tuple[bytes, int, int], after: int) -> None:
        self.upload = Upload(origin, AESGCM.generate_key(256), after, after)
        self.rows = 0
        self._index, self._base = MemoryIndex(), 0

    @classmethod
    def in_place_of(cls, lost: Upload) -> "Draft":
        draft = cls(lost.origin, lost.after)
        draft.upload = replace(draft.upload, key=lost.key)
        draft._base = _REMADE_PARTS + secrets.randbelow(_REMADE_PARTS // 2)
        return draft

    def part(self, rows: Sequence[Row]) -> tuple[str, bytes]:
        upload, cipher = self.upload, _Cipher(self.upload)
        number, content, columns = self._base + upload.parts + 1, bytearray(), list[Any]()
        for row in rows:
            start, encoded = number * FIRST_START + len(content), text.encode_row(row)
            content += (sealed := cipher.seal_row(start, encoded))
            columns += index.describe(row, start, len(sealed), encoded, Loss.NONE)
        self._index.add(columns, b"")
        self.rows += len(rows)
        self.upload = replace(
            upload,
            through=rows[-1].index,
            last_ended_s=rows[-1].ended_s,
            parts=upload.parts + 1,
            size=upload.size + len(content),
        )
        return f"{name_of(upload)}/{number}", bytes(content)

    def index(self) -> tuple[str, bytes]:
        parts = _Parts(self._base, self.upload.parts, self.upload.size)
        return f"{name_of(self.upload)}/index", _packed(self.upload, self._index, parts)


class Remnant:
    """The index of an upload that is to be remade, as it was at one moment."""

    def __init__(self, bucket: Bucket, upload: Upload) -> None:
        # The rows of each. None if the index is missing or damaged.
        self.parts: list[list[Address]] | None = None
        self._bucket, self._upload, self._name = bucket, upload, f"{name_of(upload)}/index"
        self._size, self._version = 0, None
        with suppress(Missing, Changed):
            whole, self._version = bucket.get(self._name)
            self._size = len(whole)
            self._index = MemoryIndex(_Image(bucket, upload, whole).pages())
            addresses = [Address(*at) for at in self._index.query(index.ALL_ADDRESSES)]
            self.parts = list(_by_part(upload, addresses).values())

    def unexpired(self, rows: Collection[int], expired_s: float) -> list[Any]:
        """The key hash and the index of each."""
        sql, span = index.within_range(index.KEYS_AT), index.as_json((0, self._upload.through))
        return self._index.query(sql, span, index.as_json(list(rows)), expired_s)

    def replace(self, content: bytes, old_parts: Collection[str]) -> None:
        """Raises if the index has changed since."""
        if self._version is None:
            self._bucket.create(self._name, content)
        else:
            self._bucket.replace(self._name, content.ljust(self._size, b"\0"), self._version)
        forget_index(self._bucket, self._upload)
        self._bucket.delete(sorted(old_parts))


def query(bucket: Bucket, upload: Upload, sql: str, *values: Any) -> list[Any]:
    """It may still find rows that have been erased."""
    with suppress(Changed):
        return _query(_opened(bucket, upload), sql, values)
    forget_index(bucket, upload)
    return _query(_opened(bucket, upload), sql, values)


def is_at_hand(bucket: Bucket, upload: Upload) -> bool:
    """Whether all of its index is in memory."""
    return any(is_whole for _, is_whole, _ in _current(bucket, upload))


def require_whole(bucket: Bucket, upload: Upload) -> None:
    """It must have no other parts either, since no erasure would reach those."""
    sizes = dict(bucket.sizes(name := name_of(upload)))
    with suppress(Changed):
        if index_bytes := sizes.pop(f"{name}/index", 0):
            image = _Image(bucket, upload)
            base, many, size = image.parts
            own = sum([sizes.pop(f"{name}/{base + n + 1}", 0) for n in range(many)])
            if own == size and index_bytes >= image.size and not any(sizes.values()):
                return
    raise Missing(f"some of {name} is missing")


def forget_index(bucket: Bucket, upload: Upload) -> None:
    _slot(bucket, upload).clear()


def read(bucket: Bucket, upload: Upload, addresses: Iterable[Address]) -> Iterator[Row]:
    """Leaves out those that have been erased."""
    cipher = _Cipher(upload)
    try:
        for name, own in _by_part(upload, addresses).items():
            contents = bucket.ranges(name, [(at.start % FIRST_START, at.length) for at in own])
            for at, content in zip(own, contents, strict=True):
                if (encoded := cipher.open_row(at.start, content)) is None:
                    raise Changed(f"{name} is damaged")
                if encoded:
                    yield text.decode_row(encoded)
    except (Missing, Changed):
        # It may have been remade.
        forget_index(bucket, upload)
        raise


def salvage(bucket: Bucket, upload: Upload, own: list[Address]) -> tuple[list[Row], set[int]]:
    """Of one part: the rows that can be read, and the indexes of those that are lost."""
    cipher, content, rows, lacking = _Cipher(upload), b"", [], set()
    (name,) = _by_part(upload, own)
    with suppress(Missing):
        content = bucket.get(name)[0]
    for row, start, length, _ in own:
        offset = start % FIRST_START
        if (encoded := cipher.open_row(start, content[offset : offset + length])) is None:
            lacking.add(row)
        elif encoded:
            rows.append(text.decode_row(encoded))
    return rows, lacking


def erase(bucket: Bucket, upload: Upload, rows: Collection[int]) -> None:
    """The text goes first, so that a repeat still finds whatever is left to do."""
    cipher, index_name = _Cipher(upload), f"{name_of(upload)}/index"
    whole, index_version = bucket.get(index_name)
    memory = MemoryIndex((image := _Image(bucket, upload, whole)).pages())
    victims = [Address(*at) for at in memory.query(index.ADDRESSES, index.as_json(rows))]
    for name, own in _by_part(upload, victims).items():
        before, version = bucket.get(name)
        after = bytearray(before)
        for _, start, length, _ in own:
            offset = start % FIRST_START
            after[offset : offset + length] = cipher.seal(start, b"").ljust(length, b"\0")
        bucket.replace(name, bytes(after), version)
    if victims:
        memory.drop(rows)
        memory.drop_idle_tags()
        # It never shrinks, so a reader of the last version meets another's bytes, not the end.
        packed = _packed(upload, memory, image.parts).ljust(len(whole), b"\0")
        bucket.replace(index_name, packed, index_version)
    require_whole(bucket, upload)


class _Cipher:
    """A piece's nonce is its place, which has one content and after that only the empty one."""

    def __init__(self, upload: Upload) -> None:
        self._aes = AESGCM(upload.key)

    def seal(self, place: int, plain: bytes) -> bytes:
        return self._aes.encrypt((2 * place + (not plain)).to_bytes(_NONCE_BYTES), plain, None)

    def open(self, place: int, sealed: bytes) -> bytes | None:
        nonce = (2 * place + (len(sealed) == _SEAL_BYTES)).to_bytes(_NONCE_BYTES)
        try:
            return self._aes.decrypt(nonce, sealed, None)
        except InvalidTag:
            return None

    def seal_anywhere(self, place: int, plain: bytes) -> bytes:
        """For a place that was drawn at random, and so must be stored with the piece."""
        return (2 * place).to_bytes(_NONCE_BYTES) + self.seal(place, plain)

    def open_anywhere(self, sealed: bytes) -> tuple[int, bytes | None]:
        place = int.from_bytes(sealed[:_NONCE_BYTES]) >> 1
        return place, self.open(place, sealed[_NONCE_BYTES:])

    def seal_row(self, start: int, plain: bytes) -> bytes:
        """Two tries at remaking an upload may put different rows at one `start`."""
        if start // FIRST_START > _REMADE_PARTS:
            return self.seal_anywhere(_drawn_place(), start.to_bytes(8) + plain)
        return self.seal(start, plain)

    def open_row(self, start: int, sealed: bytes) -> bytes | None:
        """Empty if it has been erased."""
        if start // FIRST_START > _REMADE_PARTS:
            both = self.open_anywhere(sealed)[1] or b""
            plain = both[8:] if both[:8] == start.to_bytes(8) else None
        else:
            plain = self.open(start, sealed)
        return plain or self.open(start, sealed[:_SEAL_BYTES])


def _drawn_place() -> int:
    return int.from_bytes(os.urandom(_NONCE_BYTES)) >> 1


class _Image(PagedDatabase):
    """A head says where the chunks of pages are. Each version of an index draws new places."""

    def __init__(self, bucket: Bucket, upload: Upload, whole: bytes | None = None) -> None:
        self._bucket, self._cipher = bucket, _Cipher(upload)
        self._name = f"{name_of(upload)}/index"
        first_read = [(0, _FIRST_READ_BYTES)]
        self._held = bucket.ranges(self._name, first_read)[0] if whole is None else whole
        self._place, plain = self._cipher.open_anywhere(self._held[:_HEAD_BYTES])
        if plain is None:
            raise Changed(f"{self._name} is damaged")
        self.page_count, self._bounds, parts = msgspec.json.decode(plain)
        self.parts, self.size = _Parts(*parts), self._bounds[-1]
        self._last_chunk = -1, b""
        self.is_whole: bool = len(self._held) >= self.size
        if whole is not None and not self.is_whole:
            raise Changed(f"{self._name} is damaged")

    def page(self, number: int) -> bytes:
        chunk, within = divmod(number, _PAGES_A_CHUNK)
        if self._last_chunk[0] != chunk:
            self._last_chunk = chunk, zstandard.decompress(_fetched(self, chunk))
        return self._last_chunk[1][within * PAGE_BYTES : (within + 1) * PAGE_BYTES]

    def pages(self) -> Iterator[bytes]:
        for chunk in range(len(self._bounds) - 1):
            pages = zstandard.decompress(self.chunk(chunk))
            yield from (pages[at : at + PAGE_BYTES] for at in range(0, len(pages), PAGE_BYTES))

    def chunk(self, number: int) -> bytes:
        start, end = self._bounds[number : number + 2]
        if len(sealed := self._held[start:end]) < end - start:
            (sealed,) = self._bucket.ranges(self._name, [(start, end - start)])
        if (plain := self._cipher.open(self._place + 1 + number, sealed)) is None:
            raise Changed(f"{self._name} is damaged, or was changed meanwhile")
        return plain


_fetched = lru_cache(_CACHED_CHUNKS)(_Image.chunk)


@lru_cache(_OPEN_INDEXES)
def _slot(bucket: Bucket, upload: Upload) -> list[tuple[Index, bool, float]]:
    """For its open index, whether that came whole with the first request, and when it was read."""
    return []


def _current(bucket: Bucket, upload: Upload) -> list[tuple[Index, bool, float]]:
    return [each for each in _slot(bucket, upload)[:1] if time.monotonic() - each[2] < _INDEX_S]


def _opened(bucket: Bucket, upload: Upload) -> Index:
    if not (found := _current(bucket, upload)):
        now, image = time.monotonic(), _Image(bucket, upload)
        _slot(bucket, upload)[:] = found = [(Index(image.connect()), image.is_whole, now)]
    return found[0][0]


def _query(opened: Index, sql: str, values: Sequence[Any]) -> list[Any]:
    # Whoever holds it may be waiting for the bucket, and will then need the turn.
    with waiting():
        opened.lock.acquire()
    try:
        return opened.query(sql, *values)
    finally:
        opened.lock.release()


def _packed(upload: Upload, memory: MemoryIndex, parts: _Parts) -> bytes:
    cipher, pages = _Cipher(upload), memory.pages()
    place, chunks, count = _drawn_place(), list[bytes](), 0
    while step := list(islice(pages, _PAGES_A_CHUNK)):
        chunks.append(cipher.seal(place + 1 + len(chunks), zstandard.compress(b"".join(step), 1)))
        count += len(step)
    bounds = list(accumulate(map(len, chunks), initial=_HEAD_BYTES))
    head = msgspec.json.encode((count, bounds, parts))
    head = cipher.seal_anywhere(place, head.ljust(_HEAD_BYTES - _NONCE_BYTES - _SEAL_BYTES))
    if len(head) > _HEAD_BYTES:
        raise BucketError("an upload's index is too large")
    return b"".join([head, *chunks])


def _by_part(upload: Upload, addresses: Iterable[Address]) -> dict[str, list[Address]]:
    name, parts = name_of(upload), defaultdict(list)
    for address in addresses:
        parts[f"{name}/{address.start // FIRST_START}"].append(address)
    return parts
