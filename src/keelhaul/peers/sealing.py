"""Authenticated encryption of one direction of one connection."""

from collections.abc import Iterable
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


class Agreement(NamedTuple):
    """What the two ends of one connection have in common, apart from the cluster's secret."""

    # The dialler's first.
    public_keys: bytes
    # It never crosses the wire, so a recording stays unreadable once the cluster's secret is known.
    shared: bytes


class OneTimeKey:
    def __init__(self) -> None:
        self._private = X25519PrivateKey.generate()
        self.public = self._private.public_key().public_bytes_raw()

    def agree(self, theirs: bytes, *, dialled: bool) -> Agreement:
        """Raises `ValueError` for a key of the wrong size, or one that would fix the result."""
        shared = self._private.exchange(X25519PublicKey.from_public_bytes(theirs))
        return Agreement(self.public + theirs if dialled else theirs + self.public, shared)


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
