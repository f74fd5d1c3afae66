"""Zstandard for job records, from any thread."""

from collections.abc import Callable
from importlib import resources

from zstandard import ZstdCompressionDict, ZstdCompressor, ZstdDecompressor

# Stored jobs cannot be read without it, so it never changes. A better one would get another id.
_DICTIONARY = resources.files("keelhaul.jobs").joinpath("dictionary_1.zstd").read_bytes()


class _Contexts:
    """A context works without the GIL, so two threads in one would corrupt its memory.

    Each call therefore takes one that is idle, or makes another.
    """

    def __init__(self, make: Callable[[], Callable[[bytes], bytes]]) -> None:
        self._make = make
        self._idle: list[Callable[[bytes], bytes]] = []

    def run(self, content: bytes) -> bytes:
        try:
            work = self._idle.pop()
        except IndexError:
            work = self._make()
        try:
            return work(content)
        finally:
            self._idle.append(work)


def _dictionary() -> ZstdCompressionDict:
    return ZstdCompressionDict(_DICTIONARY)


def _compressor(level: int) -> Callable[[bytes], bytes]:
    run = ZstdCompressor(level=level, dict_data=_dictionary()).compress
    # Its result keeps a buffer as large as the input, so a frame that is kept must be a copy.
    return lambda content: bytes(memoryview(run(content)))


compress = _Contexts(lambda: _compressor(1)).run
compress_harder = _Contexts(lambda: _compressor(3)).run
_with_dictionary = _Contexts(lambda: ZstdDecompressor(dict_data=_dictionary()).decompress).run
_plain = _Contexts(lambda: ZstdDecompressor().decompress).run


def decompress(frame: bytes) -> bytes:
    # No frame of disk format 1 names a dictionary (RFC 8878, 3.1.1.1.1.6).
    names_a_dictionary = frame[4:5] > b"" and frame[4] & 0b11 != 0
    return (_with_dictionary if names_a_dictionary else _plain)(frame)
