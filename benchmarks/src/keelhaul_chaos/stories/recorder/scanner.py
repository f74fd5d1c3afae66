"""Prints which jobs' text is in a node's folder, in a process of its own.

storage.md says that text is compressed with Zstandard and a fixed dictionary. So every frame that
still decodes is searched, whether or not anything points to it.
"""

import contextlib
import hashlib
import re
import sys
from collections.abc import Sequence
from importlib import resources
from pathlib import Path
from time import monotonic
from urllib.parse import quote

import msgspec
import zstandard

from keelhaul.jobs.records import Upload
from keelhaul.storage.archive.index import ADDRESSES, INDEXES, Address
from keelhaul.storage.bucket import upload
from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.stories.record import Scan

MARK = re.compile(rb"\[\[(J\d+) s")
KEY = re.compile(rb"(?=\xc4\x20(.{32}))", re.DOTALL)  # Any 32 bytes, in MessagePack.
DICTIONARY = resources.files("keelhaul.jobs").joinpath("dictionary_1.zstd").read_bytes()
DECOMPRESSOR = zstandard.ZstdDecompressor(dict_data=zstandard.ZstdCompressionDict(DICTIONARY))


def marks_in(data: bytes) -> set[str]:
    texts = [data]
    for frame in re.finditer(re.escape(zstandard.FRAME_HEADER), data):
        with contextlib.suppress(zstandard.ZstdError):
            piece = data[frame.start() : frame.start() + 140_000]
            texts.append(DECOMPRESSOR.decompressobj().decompress(piece))
    return {mark.decode() for text in texts for mark in MARK.findall(text)}


class Objects(Bucket):
    """The mock bucket's files. Each index is its first version, which leads to every row."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def ranges(self, name: str, extents: Sequence[tuple[int, int]]) -> list[bytes]:
        version = "first" if name.endswith("/index") else "now"
        content = (self.folder / version / quote(name, safe="")).read_bytes()
        return [content[start : start + length] for start, length in extents]


def marks_in_upload(objects: Objects, which: Upload) -> set[str]:
    ((indexes,),) = upload.query(objects, which, INDEXES, "[]")
    addresses = [Address(*at) for at in upload.query(objects, which, ADDRESSES, indexes)]
    return marks_in(msgspec.msgpack.encode(list(upload.read(objects, which, addresses))))


def uploaded_marks(folder: Path, objects: Objects) -> set[str]:
    """An upload's name has a hash of its key, and the manifests have the keys."""
    manifests = b""
    for path in folder.glob("*/archive/manifest"):
        with contextlib.suppress(OSError):
            manifests += path.read_bytes()
    keys = {hashlib.sha256(key).hexdigest()[:16]: key for key in KEY.findall(manifests)}
    marks: set[str] = set()
    for path in objects.folder.glob("now/*index"):
        cluster, place, _, name, _ = path.name.split("%2F")
        (partition, shard), (after, unique) = map(int, place.split("-")), name.split("-")
        if key := keys.get(unique):
            which = Upload((bytes.fromhex(cluster), partition, shard), key, int(after), 0)
            with contextlib.suppress(FileNotFoundError):
                marks |= marks_in_upload(objects, which)
    return marks


def scan(folder: Path, objects: Path) -> Scan:
    start, exposed = monotonic(), []
    archive: set[str] = set()
    log: set[str] = set()
    for path in [folder, *folder.rglob("*")]:
        with contextlib.suppress(OSError):
            if path.stat().st_mode & 0o077:
                exposed.append(str(path.relative_to(folder.parent)))
            if path.is_file():
                (log if path.suffix == ".segment" else archive).update(marks_in(path.read_bytes()))
    bucket = sorted(uploaded_marks(folder, Objects(objects)))
    return Scan(folder.name, start, monotonic(), sorted(archive), sorted(log), exposed, bucket)


if __name__ == "__main__":
    sys.stdout.buffer.write(msgspec.json.encode(scan(*map(Path, sys.argv[1:]))))
