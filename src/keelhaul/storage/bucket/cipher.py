"""The encryption of an upload's rows and index, with AES-GCM."""

import os

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from keelhaul.jobs.records import Upload

# A row's `start` has its part's number above its offset. No file of text is as long as this.
FIRST_START = 1 << 40
# A remade upload's parts are numbered from a random place between this and half as much again.
REMADE_PARTS = 1 << 22
NONCE_BYTES = 12
# What encryption adds to a piece.
SEAL_BYTES = 16


class UploadCipher:
    """A piece's nonce is its place, which has one content and after that only the empty one."""

    def __init__(self, upload: Upload) -> None:
        self._aes = AESGCM(upload.key)

    def seal(self, place: int, plain: bytes) -> bytes:
        return self._aes.encrypt((2 * place + (not plain)).to_bytes(NONCE_BYTES), plain, None)

    def open(self, place: int, sealed: bytes) -> bytes | None:
        nonce = (2 * place + (len(sealed) == SEAL_BYTES)).to_bytes(NONCE_BYTES)
        try:
            return self._aes.decrypt(nonce, sealed, None)
        except InvalidTag:
            return None

    def seal_anywhere(self, place: int, plain: bytes) -> bytes:
        """For a place that was drawn at random, and so must be stored with the piece."""
        return (2 * place).to_bytes(NONCE_BYTES) + self.seal(place, plain)

    def open_anywhere(self, sealed: bytes) -> tuple[int, bytes | None]:
        place = int.from_bytes(sealed[:NONCE_BYTES]) >> 1
        return place, self.open(place, sealed[NONCE_BYTES:])

    def seal_row(self, start: int, plain: bytes) -> bytes:
        """Two tries at remaking an upload may put different rows at one `start`."""
        if start // FIRST_START > REMADE_PARTS:
            return self.seal_anywhere(drawn_place(), start.to_bytes(8) + plain)
        return self.seal(start, plain)

    def open_row(self, start: int, sealed: bytes) -> bytes | None:
        """Empty if it has been erased."""
        if start // FIRST_START > REMADE_PARTS:
            both = self.open_anywhere(sealed)[1] or b""
            plain = both[8:] if both[:8] == start.to_bytes(8) else None
        else:
            plain = self.open(start, sealed)
        return plain or self.open(start, sealed[:SEAL_BYTES])


def drawn_place() -> int:
    return int.from_bytes(os.urandom(NONCE_BYTES)) >> 1
