"""One upload's objects: its rows in numbered parts, and an index of them as a segment has.

All of it is encrypted with a key that only the shard's log holds, so an upload that was never
committed is unreadable. An object changes only to have rows erased from it.
"""

import hashlib
import os
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache
from itertools import accumulate, islice
from typing import Any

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
_NONCE_BYTES = 12
# What encryption adds to a piece.
_SEAL_BYTES = 16
_HEAD_BYTES, _FIRST_READ_BYTES = 16 << 10, 256 << 10
# A request takes about as long for this many compressed pages as for one.
_PAGES_A_CHUNK = 32
_CACHED_CHUNKS, _OPEN_INDEXES = 128, 96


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
        self._index = MemoryIndex()

    def part(self, rows: Sequence[Row]) -> tuple[str, bytes]:
        upload, cipher = self.upload, _Cipher(self.upload)
        number, content, columns = upload.parts + 1, bytearray(), list[Any]()
        for row in rows:
            start, encoded = number * FIRST_START + len(content), text.encode_row(row)
            content += cipher.seal(start, encoded)
            columns += index.describe(row, start, len(encoded) + _SEAL_BYTES, encoded, Loss.NONE)
        self._index.add(columns, b"")
        self.rows += len(rows)
        self.upload = replace(
            upload,
            through=rows[-1].index,
            last_ended_s=rows[-1].ended_s,
            parts=number,
            size=upload.size + len(content),
        )
        return f"{name_of(upload)}/{number}", bytes(content)

    def index(self) -> tuple[str, bytes]:
        return f"{name_of(self.upload)}/index", _packed(self.upload, self._index)


def query(bucket: Bucket, upload: Upload, sql: str, *values: Any) -> list[Any]:
    """It may still find rows that have been erased."""
    with suppress(Changed):
        return _query(_opened(bucket, upload), sql, values)
    forget_index(bucket, upload)
    return _query(_opened(bucket, upload), sql, values)


def is_at_hand(bucket: Bucket, upload: Upload) -> bool:
    """Whether all of its index is in memory."""
    return any(is_whole for _, is_whole in _slot(bucket, upload)[:1])


def require_whole(bucket: Bucket, upload: Upload) -> None:
    sizes = dict(bucket.sizes(name := name_of(upload)))
    if not sizes.pop(f"{name}/index", 0) or sum(sizes.values()) != upload.size:
        raise Missing(f"some of {name} is missing")


def forget_index(bucket: Bucket, upload: Upload) -> None:
    _slot(bucket, upload).clear()


def read(bucket: Bucket, upload: Upload, addresses: Iterable[Address]) -> Iterator[Row]:
    """Leaves out those that have been erased."""
    cipher = _Cipher(upload)
    for name, own in _by_part(upload, addresses).items():
        contents = bucket.ranges(name, [(at.start % FIRST_START, at.length) for at in own])
        for at, content in zip(own, contents, strict=True):
            if (encoded := cipher.open(at.start, content)) is not None:
                yield text.decode_row(encoded)
            elif cipher.open(at.start, content[:_SEAL_BYTES]) is None:
                raise Changed(f"{name} is damaged")


def erase(bucket: Bucket, upload: Upload, rows: Collection[int]) -> None:
    """The text goes first, so that a repeat still finds whatever is left to do."""
    cipher, index_name = _Cipher(upload), f"{name_of(upload)}/index"
    whole, index_version = bucket.get(index_name)
    memory = MemoryIndex(_Image(bucket, upload, whole).pages())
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
        bucket.replace(index_name, _packed(upload, memory).ljust(len(whole), b"\0"), index_version)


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


class _Image(PagedDatabase):
    """A head says where the chunks of pages are. Each version of an index draws new places."""

    def __init__(self, bucket: Bucket, upload: Upload, whole: bytes = b"") -> None:
        self._bucket, self._cipher = bucket, _Cipher(upload)
        self._name = f"{name_of(upload)}/index"
        self._held = whole or bucket.ranges(self._name, [(0, _FIRST_READ_BYTES)])[0]
        head = self._held[:_HEAD_BYTES]
        self._place = int.from_bytes(head[:_NONCE_BYTES]) >> 1
        if (plain := self._cipher.open(self._place, head[_NONCE_BYTES:])) is None:
            raise Changed(f"{self._name} is damaged")
        self.page_count, self._bounds = msgspec.json.decode(plain)
        self._last_chunk = -1, b""
        self.is_whole: bool = len(self._held) >= self._bounds[-1]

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
def _slot(bucket: Bucket, upload: Upload) -> list[tuple[Index, bool]]:
    """For its open index, and whether that came whole with the first request."""
    return []


def _opened(bucket: Bucket, upload: Upload) -> Index:
    slot = _slot(bucket, upload)
    if not (found := slot[:1]):
        image = _Image(bucket, upload)
        slot[:] = found = [(Index(image.connect()), image.is_whole)]
    return found[0][0]


def _query(opened: Index, sql: str, values: Sequence[Any]) -> list[Any]:
    # Whoever holds it may be waiting for the bucket, and will then need the turn.
    with waiting():
        opened.lock.acquire()
    try:
        return opened.query(sql, *values)
    finally:
        opened.lock.release()


def _packed(upload: Upload, memory: MemoryIndex) -> bytes:
    cipher, drawn, pages = _Cipher(upload), os.urandom(_NONCE_BYTES), memory.pages()
    place, chunks, count = int.from_bytes(drawn) >> 1, list[bytes](), 0
    while step := list(islice(pages, _PAGES_A_CHUNK)):
        chunks.append(cipher.seal(place + 1 + len(chunks), zstandard.compress(b"".join(step), 1)))
        count += len(step)
    head = msgspec.json.encode((count, list(accumulate(map(len, chunks), initial=_HEAD_BYTES))))
    head = drawn + cipher.seal(place, head.ljust(_HEAD_BYTES - _NONCE_BYTES - _SEAL_BYTES))
    if len(head) > _HEAD_BYTES:
        raise BucketError("an upload's index is too large")
    return b"".join([head, *chunks])


def _by_part(upload: Upload, addresses: Iterable[Address]) -> dict[str, list[Address]]:
    name, parts = name_of(upload), defaultdict(list)
    for address in addresses:
        parts[f"{name}/{address.start // FIRST_START}"].append(address)
    return parts
