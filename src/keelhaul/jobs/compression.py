"""Zstandard for job records, from any thread."""

import threading
from importlib import resources

import zstandard

# Stored jobs cannot be read without it, so it never changes. A better one would get another id.
_DICTIONARY = resources.files("keelhaul.jobs").joinpath("dictionary_1.zstd").read_bytes()


class _Contexts(threading.local):
    """A context works without the GIL, so two threads in one would corrupt its memory."""

    def __init__(self) -> None:
        dictionary = zstandard.ZstdCompressionDict(_DICTIONARY)
        self.fast = zstandard.ZstdCompressor(level=1, dict_data=dictionary)
        self.harder = zstandard.ZstdCompressor(level=3, dict_data=dictionary)
        self.with_dictionary = zstandard.ZstdDecompressor(dict_data=dictionary)
        self.plain = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def compress(content: bytes) -> bytes:
    return _contexts.fast.compress(content)


def compress_harder(content: bytes) -> bytes:
    return _contexts.harder.compress(content)


def decompress(frame: bytes) -> bytes:
    # No frame of disk format 1 names a dictionary (RFC 8878, 3.1.1.1.1.6).
    names_a_dictionary = frame[4:5] > b"" and frame[4] & 0b11 != 0
    return (_contexts.with_dictionary if names_a_dictionary else _contexts.plain).decompress(frame)
