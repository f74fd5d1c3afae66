"""Random numbers that follow from a key alone, so that separate processes agree on them."""

import struct
from functools import lru_cache
from hashlib import blake2b
from statistics import NormalDist

_LEVELS = 4096
_NORMALS = [NormalDist().inv_cdf((level + 0.5) / _LEVELS) for level in range(_LEVELS)]
_KEY = struct.Struct("<4Q")
_WORDS = struct.Struct("<6H")

normal_cdf = NormalDist().cdf


@lru_cache(maxsize=64)  # one attempt asks for the same few keys several times
def normals(a: int, b: int = 0, c: int = 0, d: int = 0) -> tuple[float, ...]:
    """Six independent standard normals for a key of up to four unsigned 64-bit numbers."""
    digest = blake2b(_KEY.pack(a, b, c, d), digest_size=_WORDS.size).digest()
    return tuple([_NORMALS[word % _LEVELS] for word in _WORDS.unpack(digest)])
