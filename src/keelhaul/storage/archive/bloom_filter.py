"""A Bloom filter of the archive's key hashes, which rules most others out without a disk read.

All of a key hash's bits are in one word. Key hashes are random, so their own bytes serve as the
filter's hashes. It cannot forget or grow, so a new one is filled from the catalog once it is full.
"""

import numpy as np

_KEYS_A_WORD = 5
_LEAST_WORDS = (256 << 10) // 8
_MOST_WORDS = (32 << 20) // 8
# The first half of a key hash is not used, since it has already chosen the partition and shard.
_KEY_HASH = np.dtype([("placement", "V8"), ("word", "<u4"), ("bits", "u1", 4)])


class BloomFilter:
    def __init__(self, expected_keys: int) -> None:
        self._added = 0
        self._room = max(expected_keys * 5 // 4, _LEAST_WORDS * _KEYS_A_WORD)
        self._words = np.zeros(min(self._room // _KEYS_A_WORD, _MOST_WORDS), np.uint64)
        self._view = self._words.data

    @property
    def is_full(self) -> bool:
        return self._added > self._room

    def note_filled(self) -> None:
        """Leaves room for more, so that a filter sized too small is not rebuilt at once."""
        self._room = max(self._room, self._added * 5 // 4)

    def add(self, key_hashes: bytes) -> None:
        """`key_hashes` are concatenated."""
        parts = np.frombuffer(key_hashes, _KEY_HASH)
        masks = np.bitwise_or.reduce(np.uint64(1) << (parts["bits"] & 63).astype(np.uint64), axis=1)
        np.bitwise_or.at(self._words, parts["word"] % len(self._words), masks)
        self._added += len(parts)

    def may_hold(self, key_hash: bytes) -> bool:
        word = self._view[int.from_bytes(key_hash[8:12], "little") % len(self._view)]
        return all(word >> (bit & 63) & 1 for bit in key_hash[12:])
