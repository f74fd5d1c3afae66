"""The last committed state of each session, from which a new leader carries it on."""

import hashlib
from collections import defaultdict

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.records import SessionSaved

MOST_SESSIONS = 32_000
_SESSION_BYTES, _CALL_BYTES = 100, 64
# By key hash, in the order of their last calls. The time is the entry's, on the shard's clock.
SessionsImage = dict[bytes, tuple[float, SessionSaved]]


def key_hash_of(tenant: str, name: str) -> bytes:
    return hashlib.blake2b(msgspec.msgpack.encode((tenant, name)), digest_size=16).digest()


class SavedSessions:
    def __init__(self, image: SessionsImage, most: int = MOST_SESSIONS) -> None:
        self._saved, self._most = dict(image), most
        # The most that they take in a checkpoint.
        self.size = sum([_size(record) for _, record in image.values()])

    def image(self) -> SessionsImage:
        return dict(self._saved)

    def find(self, tenant: str, name: str) -> tuple[float, SessionSaved] | None:
        return self._saved.get(key_hash_of(tenant, name))

    def apply(self, record: SessionSaved, time_s: float) -> None:
        if record.spans_outage:
            found = self._saved.get(record.key_hash)
            # A later call may have been saved while the copy was on its way.
            if found is not None and replace(found[1], spans_outage=True) == record:
                self._saved[record.key_hash] = found[0], record
            return
        if record.key_hash in self._saved:
            self._remove(record.key_hash)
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
                self._remove(key_hash)


def _size(record: SessionSaved) -> int:
    return _SESSION_BYTES + len(record.tenant.encode()) + _CALL_BYTES * len(record.latest)
