"""Finds the rows of a part whose index is lost.

A part does not say where its rows end. But GCM encrypts as counter mode does, so the start of a row
can be decrypted alone, and its MessagePack gives its length. That is only a guess at where to look:
a row counts once its tag has been checked.
"""

import re
from typing import NamedTuple

import msgspec
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from keelhaul.jobs.records import Upload
from keelhaul.storage.archive import text
from keelhaul.storage.archive.index import Address, checksum
from keelhaul.storage.bucket.cipher import (
    FIRST_START,
    NONCE_BYTES,
    REMADE_PARTS,
    SEAL_BYTES,
    UploadCipher,
)

_BLOCK_BYTES = 16
# GCM keeps the first value of its counter for the tag.
_FIRST_COUNT = (2).to_bytes(4)
# An array that begins with an integer and 16 bytes, which are a row's index and its key hash.
_ROW = re.compile(rb"[\x93-\x9f](?:[\0-\x7f]|\xcc.|\xcd..|\xce.{4}|\xcf.{8})\xc4\x10", re.DOTALL)
_ZEROS = re.compile(rb"\0*")
# msgspec tells where a value ends only in this error.
_TRAILING = re.compile(r"trailing characters \(byte (\d+)\)")


class Scanned(NamedTuple):
    addresses: list[Address]
    # Whether every byte belongs to one of those rows, or to an erased one.
    is_whole: bool


def scan(upload: Upload, number: int, content: bytes) -> Scanned:
    part, addresses = _Part(upload, number, content), []
    offset, explained, is_whole = 0, 0, True
    while offset < len(content):
        if (address := part.row_at(offset)) is not None:
            addresses.append(address)
            is_whole = is_whole and offset <= explained
            offset = explained = offset + address.length
        elif offset <= explained and part.is_erased_at(offset):
            offset += SEAL_BYTES
            explained = part.end_of_zeros(offset)
        else:
            # A row may begin with a few zeros by chance.
            offset = max(offset + 1, part.end_of_zeros(offset) - _BLOCK_BYTES)
    return Scanned(addresses, is_whole and explained == len(content))


class _Part:
    def __init__(self, upload: Upload, number: int, content: bytes) -> None:
        self._content, self._first_start = content, number * FIRST_START
        self._is_remade = number > REMADE_PARTS
        self._cipher, self._aes = UploadCipher(upload), algorithms.AES(upload.key)
        # Gives one block of the key stream, far more cheaply than a new decryptor would.
        self._key_block = Cipher(self._aes, modes.ECB()).encryptor().update

    def end_of_zeros(self, offset: int) -> int:
        zeros = _ZEROS.match(self._content, offset)
        assert zeros is not None
        return zeros.end()

    def is_erased_at(self, offset: int) -> bool:
        tag = self._content[offset : offset + SEAL_BYTES]
        return self._cipher.open(self._first_start + offset, tag) is not None

    def row_at(self, offset: int) -> Address | None:
        content, start = self._content, self._first_start + offset
        if len(content) - offset < NONCE_BYTES + _BLOCK_BYTES:
            return None
        if self._is_remade:
            body, prefix = offset + NONCE_BYTES, start.to_bytes(8)
            counter = content[offset:body] + _FIRST_COUNT
            is_likely = self._first_block(counter, body).startswith(prefix)
        else:
            body, prefix = offset, b""
            counter = (2 * start).to_bytes(NONCE_BYTES) + _FIRST_COUNT
            is_likely = _ROW.match(self._first_block(counter, body)) is not None
        if not is_likely or (size := self._encoded_size(counter, body, len(prefix))) is None:
            return None
        end = body + len(prefix) + size + SEAL_BYTES
        if not (encoded := self._cipher.open_row(start, content[offset:end])):
            return None
        return Address(text.decode_row(encoded).index, start, end - offset, checksum(encoded))

    def _first_block(self, counter: bytes, body: int) -> bytes:
        sealed = int.from_bytes(self._content[body : body + _BLOCK_BYTES])
        return (sealed ^ int.from_bytes(self._key_block(counter))).to_bytes(_BLOCK_BYTES)

    def _encoded_size(self, counter: bytes, body: int, skipped: int) -> int | None:
        """Decrypts ever more, until a whole value is followed by something, as by its tag."""
        decrypt, plain = Cipher(self._aes, modes.CTR(counter)).decryptor().update, b""
        while more := self._content[body + len(plain) : body + 2 * len(plain) + 4096]:
            plain += decrypt(more)
            try:
                msgspec.msgpack.decode(plain[skipped:], type=msgspec.Raw)
            except msgspec.DecodeError as error:
                if end := _TRAILING.search(str(error)):
                    return int(end[1])
        return None
