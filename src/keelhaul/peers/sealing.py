"""Authenticated encryption of one direction of one connection."""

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
        """The two ends' `nonces` and the `direction` give each stream a key of its own."""
        self._cipher = AESGCM(HKDF(SHA256(), _KEY_BYTES, nonces, direction).derive(secret))
        self._frames = 0

    def close(self, text: bytes | memoryview) -> bytes:
        self._frames += 1
        return self._cipher.encrypt(self._frames.to_bytes(_COUNTER_BYTES), text, None)

    def open(self, frame: memoryview) -> bytes | None:
        """None unless this is the very frame that the other end sealed next."""
        self._frames += 1
        try:
            return self._cipher.decrypt(self._frames.to_bytes(_COUNTER_BYTES), frame, None)
        except InvalidTag:
            return None
