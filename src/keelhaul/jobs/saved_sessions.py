"""The last committed state of each session, from which a new leader carries it on."""

import hashlib
from collections import defaultdict

import msgspec

from keelhaul.jobs.records import SessionSaved
from keelhaul.jobs.time_filter import TimeFilter

MOST_SESSIONS = 32_000
_SESSION_BYTES, _CALL_BYTES, _OFFER_BYTES = 121, 64, 46
# By key hash, in the order of their last calls. The time is the entry's, on the shard's clock.
SessionsImage = dict[bytes, tuple[float, SessionSaved]]


def key_hash_of(tenant: str, name: str) -> bytes:
    return hashlib.blake2b(msgspec.msgpack.encode((tenant, name)), digest_size=16).digest()


class SavedSessions:
    def __init__(
        self, image: SessionsImage, dropped: bytes = b"", most: int = MOST_SESSIONS
    ) -> None:
        self._saved, self._most = dict(image), most
        # For those that were dropped for lack of room: until when their deadlines may bind.
        self.dropped = TimeFilter(dropped)
        # The most that they take in a checkpoint.
        self.size = sum([_size(record) for _, record in image.values()])

    def image(self) -> SessionsImage:
        return dict(self._saved)

    def find(self, tenant: str, name: str) -> tuple[float, SessionSaved] | None:
        return self._saved.get(key_hash_of(tenant, name))

    def apply(self, record: SessionSaved, time_s: float) -> None:
        if record.key_hash in self._saved:
            self._remove(record.key_hash)
        if not (record.calls or record.offers or record.is_successor):
            return
        self.size += _size(record)
        self._saved[record.key_hash] = time_s, record
        # The slack spreads the cost of a pass over many records.
        if len(self._saved) > self._most * 9 // 8:
            self.expire(time_s)
            self._trim()

    def expire(self, time_s: float) -> None:
        over = [key for key, (at, record) in self._saved.items() if time_s - at > record.lasts_s]
        for key_hash in over:
            self._remove(key_hash)
        self.dropped.expire(time_s)

    def _remove(self, key_hash: bytes) -> None:
        self.size -= _size(self._saved.pop(key_hash)[1])

    def _trim(self) -> None:
        """The tenants that have most lose those that were called longest ago."""
        by_tenant = defaultdict[str, list[bytes]](list)
        for key_hash, (_, record) in reversed(self._saved.items()):
            by_tenant[record.tenant].append(key_hash)
        room = self._most
        for place, own in enumerate(sorted(by_tenant.values(), key=len)):
            share = min(len(own), room // (len(by_tenant) - place))
            room -= share
            for key_hash in own[share:]:
                time_s, record = self._saved[key_hash]
                if record.deadline_s is not None or record.offers:
                    self.dropped.add(key_hash, time_s + record.lasts_s)
                self._remove(key_hash)


def _size(record: SessionSaved) -> int:
    calls_size = _CALL_BYTES * len(record.latest) + _OFFER_BYTES * len(record.offers)
    return _SESSION_BYTES + len(record.tenant.encode()) + calls_size
