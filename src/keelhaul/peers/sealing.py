"""The key exchange of one connection, and the authenticated encryption of each direction.

The exchange is X25519 on a base point that is derived from the cluster's secret, as in CPace. An
end that lacks the secret must stake its key on one guess, and can test no other afterwards.
"""

import hashlib
from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

TAG_BYTES = 16
PUBLIC_KEY_BYTES = 32
_KEY_BYTES = 32
_COUNTER_BYTES = 12
# Curve25519 is y² = x³ + Ax² + x, modulo this prime.
_PRIME, _A = 2**255 - 19, 486662


class Agreement(NamedTuple):
    """What the two ends of one connection have in common, apart from the cluster's secret."""

    # The dialler's first.
    public_keys: bytes
    # It never crosses the wire, so a recording stays unreadable once the cluster's secret is known.
    shared: bytes


class OneTimeKey:
    def __init__(self, secret: bytes | None) -> None:
        """With None it is a plain X25519 key, which lets the other end test guesses offline."""
        self._private = X25519PrivateKey.generate()
        if secret is None:
            self.public = self._private.public_key().public_bytes_raw()
        else:
            self.public = self._private.exchange(_base_point(secret))

    def agree(self, theirs: bytes, *, dialled: bool) -> Agreement:
        """Raises `ValueError` for a key of the wrong size, or one that would fix the result."""
        shared = self._private.exchange(X25519PublicKey.from_public_bytes(theirs))
        return Agreement(self.public + theirs if dialled else theirs + self.public, shared)


@lru_cache(maxsize=32)
def _base_point(secret: bytes) -> X25519PublicKey:
    """Its time depends on the secret. That shows no peer anything, since it is worked out once."""
    number = int.from_bytes(hashlib.sha512(b"keelhaul base point\n" + secret).digest())
    return X25519PublicKey.from_public_bytes(point_for(number).to_bytes(PUBLIC_KEY_BYTES, "little"))


def point_for(number: int) -> int:
    """Elligator 2, as in RFC 9380: the x of a point on the curve, whose logarithm nobody knows."""
    x = -_A * pow(1 + 2 * number * number, -1, _PRIME) % _PRIME
    is_on_curve = pow(x * (x * x + _A * x + 1), (_PRIME - 1) // 2, _PRIME) == 1
    return x if is_on_curve else (-x - _A) % _PRIME


class Seal:
    """AES-256-GCM over numbered frames, so none can be changed, dropped, repeated or moved."""

    def __init__(self, secret: bytes, agreement: Agreement, direction: bytes) -> None:
        """The `agreement` and the `direction` give each stream keys of its own."""
        self._agreement, self._direction = agreement, direction
        self._frames = 0
        self.use(secret)

    def use(self, secret: bytes) -> None:
        """The count of frames goes on, so that no key meets one number twice."""
        self.secret = secret
        public_keys, shared = self._agreement
        key = HKDF(SHA256(), _KEY_BYTES, public_keys, self._direction).derive(shared + secret)
        self._cipher = AESGCM(key)

    def close(self, text: bytes | memoryview) -> bytes:
        self._frames += 1
        return self._cipher.encrypt(self._frames.to_bytes(_COUNTER_BYTES), text, None)

    def open(self, frame: memoryview, accepted: Iterable[bytes]) -> bytes | None:
        """None unless this is the very frame that the other end sealed next.

        That end may have moved on to another secret, which must be one of the `accepted`.
        """
        self._frames += 1
        others = iter(accepted)
        while True:
            try:
                return self._cipher.decrypt(self._frames.to_bytes(_COUNTER_BYTES), frame, None)
            except InvalidTag:
                if (secret := next(others, None)) is None:
                    return None
                self.use(secret)
