"""Finds toy text in a node's files, also where it is compressed."""

import contextlib
import importlib.util
import re
from pathlib import Path

import toy
import zstandard

FRAME = re.compile(re.escape(zstandard.FRAME_HEADER))


def marks_by_file(folder):
    # The dictionary is part of the disk format, as docs/storage.md describes it.
    package = Path(importlib.util.find_spec("keelhaul").origin).parent
    dictionary = zstandard.ZstdCompressionDict(next(package.rglob("*.zstd")).read_bytes())
    decompressor, found = zstandard.ZstdDecompressor(dict_data=dictionary), {}
    for path in Path(folder).rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            if marks := marks_in(path.read_bytes(), decompressor):
                found[str(path.relative_to(folder))] = sorted(marks)
    return found


def marks_in(content, decompressor):
    found = set(toy.marks(content.decode("latin-1")))
    for frame in FRAME.finditer(content):
        reader, text = decompressor.decompressobj(), b""
        with contextlib.suppress(zstandard.ZstdError):
            for start in range(frame.start(), len(content), 1 << 14):
                text += reader.decompress(content[start : start + (1 << 14)])
                if reader.eof:
                    break
        found |= marks_in(text, decompressor)
    return found
