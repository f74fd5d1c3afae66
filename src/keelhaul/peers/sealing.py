"""Authenticated encryption of one direction of one connection."""

from collections.abc import Iterable

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

TAG_BYTES = 16
_KEY_BYTES = 32
_COUNTER_BYTES = 12


class Seal:
    """AES-256-GCM over numbered frames, so none can be changed, dropped, repeated or moved."""

    def __init__(self, secret: bytes, nonces: bytes, direction: bytes) -> None:
        """The two ends' `nonces` and the `direction` give each stream keys of its own."""
        self._nonces, self._direction = nonces, direction
        self._frames = 0
        self.use(secret)

    def use(self, secret: bytes) -> None:
        """The count of frames goes on, so that no key meets one number twice."""
        self.secret = secret
        key = HKDF(SHA256(), _KEY_BYTES, self._nonces, self._direction).derive(secret)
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
