"""What is left of an upload that is to be remade."""

from collections.abc import Collection
from contextlib import suppress
from itertools import groupby
from typing import Any

from keelhaul.jobs.records import Upload
from keelhaul.jobs.row import Row
from keelhaul.storage.archive import index, text
from keelhaul.storage.archive.index import Address, MemoryIndex
from keelhaul.storage.bucket.cipher import FIRST_START
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.bucket.scanning import scan
from keelhaul.storage.bucket.upload import IndexImage, by_part, forget_index, name_of, open_rows
from keelhaul.storage.errors import BucketError, Changed, Missing


class Remnant:
    def __init__(self, bucket: Bucket, upload: Upload) -> None:
        self._bucket, self._upload, self._name = bucket, upload, f"{name_of(upload)}/index"
        self._listed = bucket.listing(name_of(upload))
        # By name: why an object that may well be sound could not be read. No job is given up while
        # there is any, since a server that is merely down gives the same errors.
        self.doubts: dict[str, str] = {}
        self._index = self._read_index()
        # Whether `parts` is known to name all the rows of the upload.
        self.names_all = True
        if self._index is None:
            addresses = self._scan_parts()
        else:
            addresses = [Address(*at) for at in self._index.query(index.ALL_ADDRESSES)]
        # The rows in order, in runs that share a part.
        self.parts = [list(run) for _, run in groupby(addresses, lambda a: a.start // FIRST_START)]

    @property
    def has_index(self) -> bool:
        return self._index is not None

    def unexpired(self, rows: Collection[int], expired_s: float) -> list[Any]:
        """The key hash and the index of each."""
        assert self._index is not None
        sql, span = index.within_range(index.KEYS_AT), index.as_json((0, self._upload.through))
        return self._index.query(sql, span, index.as_json(list(rows)), expired_s)

    def salvage(self, own: list[Address]) -> tuple[list[Row], set[int]]:
        """Of one of `parts`: the rows that can be read, and the indexes of those that cannot."""
        (name,) = by_part(self._upload, own)
        opened = open_rows(self._upload, content := self._content(name), own)
        if lacking := {at.row for at in own} - opened.keys():
            self._confirm_damage(name, content)
        return [text.decode_row(encoded) for encoded in opened.values() if encoded], lacking

    def replace(self, content: bytes, old_parts: Collection[str]) -> None:
        """Raises if the index has changed since."""
        if (old := self._listed.get(self._name)) is None:
            self._bucket.create(self._name, content)
        else:
            self._bucket.replace(self._name, content.ljust(old.size, b"\0"), old.version)
        forget_index(self._bucket, self._upload)
        self._bucket.delete(sorted(old_parts))

    def _read_index(self) -> MemoryIndex | None:
        with suppress(Changed):
            image = IndexImage(self._bucket, self._upload, self._content(self._name))
            return MemoryIndex(image.pages())
        return None

    def _scan_parts(self) -> list[Address]:
        """Only the log's record can show that no part is missing, and it knows no remade ones."""
        found, sound_bytes = dict[int, Address](), 0
        for name in self._listed:
            if (number := name.rpartition("/")[2]).isdecimal():
                scanned = scan(self._upload, int(number), content := self._content(name))
                found |= {at.row: at for at in scanned.addresses}
                if not scanned.is_whole:
                    self._confirm_damage(name, content)
                elif int(number) <= self._upload.parts:
                    sound_bytes += len(content)
        self.names_all = sound_bytes == self._upload.size
        return sorted(found.values())

    def _content(self, name: str) -> bytes:
        """Empty if it cannot be read. It is gone only if the list and a read both say so."""
        try:
            return self._bucket.get(name)[0]
        except BucketError as error:
            if name in self._listed or not isinstance(error, Missing):
                self.doubts[name] = str(error)
            return b""

    def _confirm_damage(self, name: str, content: bytes) -> None:
        if name not in self.doubts and self._content(name) != content:
            self.doubts[name] = "two reads of it differ"
