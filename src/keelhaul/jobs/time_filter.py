"""A time for each key hash in 2 MiB, however many there are. It may be too late, but not early."""

import math

import numpy as np

_SLOTS, _LAST_SECOND = 1 << 19, (1 << 32) - 1


class TimeFilter:
    """Each slot has the latest second on the shard's clock of all that hash to it, or else 0."""

    def __init__(self, image: bytes = b"") -> None:
        self._until_s = np.frombuffer(image, "<u4").copy()

    @property
    def size(self) -> int:
        return self._until_s.nbytes

    def image(self) -> bytes:
        return self._until_s.tobytes()

    def add(self, key_hash: bytes, until_s: float) -> None:
        if not self.size:
            self._until_s = np.zeros(_SLOTS, "<u4")
        slot, second = _slot(key_hash), math.ceil(min(max(until_s, 1), _LAST_SECOND))
        self._until_s[slot] = max(int(self._until_s[slot]), second)

    def latest_s(self, key_hash: bytes) -> float:
        second = int(self._until_s[_slot(key_hash)]) if self.size else 0
        return second or -math.inf

    def expire(self, time_s: float) -> None:
        if self.size and self._until_s.max() <= time_s:
            self._until_s = np.zeros(0, "<u4")


def _slot(key_hash: bytes) -> int:
    return int.from_bytes(key_hash[:4]) % _SLOTS
