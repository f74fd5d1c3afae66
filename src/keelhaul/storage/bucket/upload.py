"""One upload's objects: its rows in numbered parts, and an index of them as a segment has.

All of it is encrypted with a key that only the shard's log holds, so an upload that was never
committed is unreadable. An object changes only to have rows erased from it, or when a lost upload
is remade. That gives it new parts, which only its index names.
"""

import hashlib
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
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from keelhaul.jobs.records import Upload
from keelhaul.jobs.row import Row
from keelhaul.storage.archive import index, text
from keelhaul.storage.archive.image import PAGE_BYTES, PagedDatabase
from keelhaul.storage.archive.index import Address, Index, Loss, MemoryIndex
from keelhaul.storage.bucket.cipher import (
    FIRST_START,
    NONCE_BYTES,
    REMADE_PARTS,
    SEAL_BYTES,
    UploadCipher,
    drawn_place,
)
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.bucket.turns import waiting
from keelhaul.storage.errors import BucketError, Changed, Missing

_HEAD_BYTES, _FIRST_READ_BYTES = 16 << 10, 256 << 10
# A request takes about as long for this many compressed pages as for one.
_PAGES_A_CHUNK = 32
_CACHED_CHUNKS, _OPEN_INDEXES = 128, 96
# Nothing tells a node that an upload was remade, so it reads an open index again after this long.
_INDEX_S = 60.0
_IN_PART = f"SELECT id, start, length, checksum FROM rows WHERE start / {FIRST_START} = ?"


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
        draft._base = REMADE_PARTS + secrets.randbelow(REMADE_PARTS // 2)
        return draft

    def part(self, rows: Sequence[Row]) -> tuple[str, bytes]:
        upload, cipher = self.upload, UploadCipher(self.upload)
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
            image = IndexImage(bucket, upload)
            base, many, size = image.parts
            own = sum([sizes.pop(f"{name}/{base + n + 1}", 0) for n in range(many)])
            if own == size and index_bytes >= image.size and not any(sizes.values()):
                return
    raise Missing(f"some of {name} is missing")


def require_sound(bucket: Bucket, upload: Upload) -> None:
    for _ in read_back(bucket, upload, upload.after, upload.through):
        pass


def read_back(bucket: Bucket, upload: Upload, after: int, through: int) -> Iterator[Row]:
    """Its rows in (after, through], from no cache. Raises if they or the index are damaged."""
    forget_index(bucket, upload)
    require_whole(bucket, upload)
    addresses = [Address(*at) for at in _fresh_index(bucket, upload).query(index.ALL_ADDRESSES)]
    return read(bucket, upload, [at for at in addresses if after < at.row <= through])


def keys_of(bucket: Bucket, upload: Upload) -> list[tuple[bytes, int]]:
    """The key hash and the index of each row that has not been erased."""
    return _fresh_index(bucket, upload).query("SELECT key, id FROM rows")


def forget_index(bucket: Bucket, upload: Upload) -> None:
    _slot(bucket, upload).clear()


def read(bucket: Bucket, upload: Upload, addresses: Iterable[Address]) -> Iterator[Row]:
    """Leaves out those that have been erased."""
    cipher = UploadCipher(upload)
    try:
        for name, own in by_part(upload, addresses).items():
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


def open_rows(upload: Upload, part: bytes, addresses: Iterable[Address]) -> dict[int, bytes]:
    """By index: each of the rows that is sound, encoded. One that has been erased is empty."""
    cipher, opened = UploadCipher(upload), {}
    for row, start, length, _ in addresses:
        offset = start % FIRST_START
        if (encoded := cipher.open_row(start, part[offset : offset + length])) is not None:
            opened[row] = encoded
    return opened


def erase(bucket: Bucket, upload: Upload, rows: Collection[int]) -> None:
    """The text goes first, so that a repeat still finds whatever is left to do."""
    index_name = f"{name_of(upload)}/index"
    whole, index_version = bucket.get(index_name)
    memory = MemoryIndex((image := IndexImage(bucket, upload, whole)).pages())
    victims = [Address(*at) for at in memory.query(index.ADDRESSES, index.as_json(rows))]
    for name, own in by_part(upload, victims).items():
        neighbours = {Address(*at) for at in memory.query(_IN_PART, own[0].start // FIRST_START)}
        _erase_from_part(bucket, upload, name, own, neighbours.difference(own))
    if victims:
        memory.drop(rows)
        memory.drop_idle_tags()
        # It never shrinks, so a reader of the last version meets another's bytes, not the end.
        packed = _packed(upload, memory, image.parts).ljust(len(whole), b"\0")
        bucket.replace(index_name, packed, index_version)
    require_whole(bucket, upload)


def _erase_from_part(
    bucket: Bucket, upload: Upload, name: str, victims: list[Address], kept: set[Address]
) -> None:
    """It writes back no row that fails its check, since the fault may be only in the reply."""
    before, version = bucket.get(name)
    is_cut = any(at.start % FIRST_START + at.length > len(before) for at in victims)
    if is_cut or len(open_rows(upload, before, kept)) < len(kept):
        raise Changed(f"{name} is damaged")
    cipher, after = UploadCipher(upload), bytearray(before)
    for _, start, length, _ in victims:
        offset = start % FIRST_START
        after[offset : offset + length] = cipher.seal(start, b"").ljust(length, b"\0")
    bucket.replace(name, bytes(after), version)


def _fresh_index(bucket: Bucket, upload: Upload) -> MemoryIndex:
    whole = bucket.get(f"{name_of(upload)}/index")[0]
    return MemoryIndex(IndexImage(bucket, upload, whole).pages())


class IndexImage(PagedDatabase):
    """A head says where the chunks of pages are. Each version of an index draws new places."""

    def __init__(self, bucket: Bucket, upload: Upload, whole: bytes | None = None) -> None:
        self._bucket, self._cipher = bucket, UploadCipher(upload)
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


_fetched = lru_cache(_CACHED_CHUNKS)(IndexImage.chunk)


@lru_cache(_OPEN_INDEXES)
def _slot(bucket: Bucket, upload: Upload) -> list[tuple[Index, bool, float]]:
    """For its open index, whether that came whole with the first request, and when it was read."""
    return []


def _current(bucket: Bucket, upload: Upload) -> list[tuple[Index, bool, float]]:
    return [each for each in _slot(bucket, upload)[:1] if time.monotonic() - each[2] < _INDEX_S]


def _opened(bucket: Bucket, upload: Upload) -> Index:
    if not (found := _current(bucket, upload)):
        now, image = time.monotonic(), IndexImage(bucket, upload)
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
    cipher, pages = UploadCipher(upload), memory.pages()
    place, chunks, count = drawn_place(), list[bytes](), 0
    while step := list(islice(pages, _PAGES_A_CHUNK)):
        chunks.append(cipher.seal(place + 1 + len(chunks), zstandard.compress(b"".join(step), 1)))
        count += len(step)
    bounds = list(accumulate(map(len, chunks), initial=_HEAD_BYTES))
    head = msgspec.json.encode((count, bounds, parts))
    head = cipher.seal_anywhere(place, head.ljust(_HEAD_BYTES - NONCE_BYTES - SEAL_BYTES))
    if len(head) > _HEAD_BYTES:
        raise BucketError("an upload's index is too large")
    return b"".join([head, *chunks])


def by_part(upload: Upload, addresses: Iterable[Address]) -> dict[str, list[Address]]:
    name, parts = name_of(upload), defaultdict(list)
    for address in addresses:
        parts[f"{name}/{address.start // FIRST_START}"].append(address)
    return parts
