"""Prints which jobs' text is in a node's folder, in a process of its own.

storage.md says that text is compressed with Zstandard and a fixed dictionary. So every frame that
still decodes is searched, whether or not anything points to it.
"""

import contextlib
import re
import sys
from importlib import resources
from pathlib import Path
from time import monotonic

import msgspec
import zstandard

from keelhaul_chaos.stories.record import Scan

MARK = re.compile(rb"\[\[(J\d+) s")
DICTIONARY = resources.files("keelhaul.jobs").joinpath("dictionary_1.zstd").read_bytes()
DECOMPRESSOR = zstandard.ZstdDecompressor(dict_data=zstandard.ZstdCompressionDict(DICTIONARY))


def marks_in(data: bytes) -> set[str]:
    texts = [data]
    for frame in re.finditer(re.escape(zstandard.FRAME_HEADER), data):
        with contextlib.suppress(zstandard.ZstdError):
            piece = data[frame.start() : frame.start() + 140_000]
            texts.append(DECOMPRESSOR.decompressobj().decompress(piece))
    return {mark.decode() for text in texts for mark in MARK.findall(text)}


def scan(folder: Path) -> Scan:
    start, exposed = monotonic(), []
    archive: set[str] = set()
    log: set[str] = set()
    for path in [folder, *folder.rglob("*")]:
        with contextlib.suppress(OSError):
            if path.stat().st_mode & 0o077:
                exposed.append(str(path.relative_to(folder.parent)))
            if path.is_file():
                (log if path.suffix == ".segment" else archive).update(marks_in(path.read_bytes()))
    return Scan(folder.name, start, monotonic(), sorted(archive), sorted(log), exposed)


if __name__ == "__main__":
    sys.stdout.buffer.write(msgspec.json.encode(scan(Path(sys.argv[1]))))
