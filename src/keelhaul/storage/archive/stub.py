"""A stub is a segment whose jobs are in the bucket.

It holds only the rows that its uploads lack, such as deletions, and what the directory and reports
need. So nothing but a read of its jobs takes the bucket: not a deletion, a backfill or a backup.
Each node cuts its own segments, so a stub has a part of each of its uploads.
"""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from contextvars import ContextVar, copy_context
from functools import partial
from typing import Any, NamedTuple

import msgspec
import numpy as np
import zstandard

from keelhaul.jobs.records import Upload
from keelhaul.jobs.row import Row
from keelhaul.storage.archive import index
from keelhaul.storage.archive.directory import NUMBER_MASK
from keelhaul.storage.archive.index import Address
from keelhaul.storage.bucket import upload
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.bucket.turns import in_turn, on_idle_thread, waiting
from keelhaul.storage.errors import InBucket

_access: ContextVar[tuple[Bucket, Mapping[int, float]] | None] = ContextVar("bucket", default=None)


class Stub(msgspec.Struct, frozen=True, array_like=True):
    """What it keeps of the segment that it replaced."""

    after: int
    last_index: int
    uploads: tuple[Upload, ...]
    # The first and the last.
    ended_s: tuple[float, float]
    created_at: tuple[float, float]
    # Either is None if it must be made again from the bucket, as when a peer copies part of a stub.
    tally: bytes | None
    terms: bytes | None


class Listed(NamedTuple):
    """Of the jobs in a stub that pass some filters, and come before `before`."""

    # A time of creation, and a job's id.
    before: tuple[float, str]
    # When the newest was created.
    newest: float
    # Whether any of them is in its uploads.
    needs_bucket: bool


encode_stub = msgspec.msgpack.Encoder().encode
decode_stub = msgspec.msgpack.Decoder(Stub).decode


def pack_terms(terms: np.ndarray) -> bytes:
    """As much of them as the directory uses. Their differences compress, a byte at a time."""
    steps = np.diff(np.unique(terms & ~np.uint64(NUMBER_MASK)), prepend=np.uint64(0))
    return zstandard.compress(steps.astype("<u8").view("u1").reshape(-1, 8).T.tobytes())


def unpack_terms(packed: bytes) -> np.ndarray:
    """In order."""
    planes = np.frombuffer(zstandard.decompress(packed), "u1").reshape(8, -1)
    return np.cumsum(np.frombuffer(planes.T.tobytes(), "<u8"))


@contextmanager
def reading(bucket: Bucket, expired_through_s: Mapping[int, float]) -> Iterator[None]:
    """Lets this thread's reads wait for the bucket. Any other read that needs it raises `InBucket`.

    The times are by shard, and must be the ledgers' own, since uploads go as soon as they expire.
    """
    token = _access.set((bucket, expired_through_s))
    try:
        yield
    finally:
        _access.reset(token)


def may_wait() -> bool:
    return _access.get() is not None


def together(calls: Sequence[tuple[Callable[[], list[Any]], bool]]) -> list[list[Any]]:
    """Has them wait for the bucket at the same time. Each comes with whether it needs no wait."""
    slow = [call for call, is_at_hand in calls if not is_at_hand]
    others = {call: on_idle_thread(partial(copy_context().run, in_turn, call)) for call in slow[1:]}
    own = {call: call() for call, _ in calls if call not in others}
    with waiting():
        return [own[call] if call in own else others[call].result() for call, _ in calls]


class UploadedRows:
    """Those of some uploads that are in (after, through]. Some may have been deleted since."""

    def __init__(self, shard: int, uploads: Sequence[Upload], after: int, through: int) -> None:
        if (access := _access.get()) is None:
            raise InBucket({})
        self._bucket, self.expired_s = access[0], access[1].get(shard, -math.inf)
        self._uploads = [each for each in uploads if each.last_ended_s > self.expired_s]
        self._after, self._through = after, through
        self._range = index.as_json((after, through))

    @property
    def is_at_hand(self) -> bool:
        """Whether a query needs no request."""
        return all(upload.is_at_hand(self._bucket, each) for each in self._uploads)

    def read_back(self) -> Iterator[Row]:
        """Each row as the bucket holds it now. Raises if any is missing or damaged."""
        for each in self._uploads:
            yield from upload.read_back(self._bucket, each, self._after, self._through)

    def query(self, sql: str, *values: Any) -> list[Any]:
        """Each upload's answer, end to end."""
        asked = index.within_range(sql), self._range, *values
        calls = [
            (
                partial(upload.query, self._bucket, each, *asked),
                upload.is_at_hand(self._bucket, each),
            )
            for each in self._uploads
        ]
        return [row for answer in together(calls) for row in answer]

    def read(self, addresses: Sequence[Address]) -> list[Row]:
        rows: list[Row] = []
        for each in self._uploads:
            own = [at for at in addresses if each.after < at.row <= each.through]
            rows += upload.read(self._bucket, each, own)
        return [row for row in rows if row.ended_s > self.expired_s]
