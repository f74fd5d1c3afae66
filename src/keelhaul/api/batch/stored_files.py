"""A file is a job for each of its pieces, and a last job, its head, that lists them."""

import time
from collections.abc import AsyncIterator, Sequence
from typing import Literal

import msgspec

from keelhaul.api.batch.store import Note, Store, each, missing, note, place_of, public_id
from keelhaul.jobs.problem import Problem

PREFIX = "file-"
# Heads have this tag, and the workflow of their purpose.
TAG = "\0file"
PIECE_BYTES = 512 << 10
_ERASED_AT_ONCE = 32
# A job's text is Unicode, and this maps every byte to a character.
_BYTES_AS_TEXT = "latin-1"

Purpose = Literal["batch", "batch_output"]


class Heading(msgspec.Struct):
    filename: str
    purpose: Purpose
    bytes: int
    lines: int
    # Retention counts for each piece by itself, so the file is whole only as long as its first.
    begun_at: float


Head = Note[Heading]


def workflow_of(purpose: str) -> str:
    return f"files/{purpose}"


class FileWriter:
    """It uses its numbered keys in order, so whoever takes the next one stops it for good."""

    def __init__(self, store: Store, key: str, tags: Sequence[str]) -> None:
        self.size, self._store, self._tags = 0, store, tags
        self._buffer, self._pieces = bytearray(), list[str]()
        self._key, self._begun_at = key, time.time()

    async def write(self, data: bytes) -> None:
        self.size += len(data)
        self._buffer += data
        while len(self._buffer) >= PIECE_BYTES:
            await self._store_piece()

    async def flush(self) -> None:
        if self._buffer:
            await self._store_piece()

    async def close(self, filename: str, purpose: Purpose, lines: int) -> Head:
        await self.flush()
        heading = Heading(filename, purpose, self.size, lines, self._begun_at)
        tags, listed = (TAG, *self._tags), " ".join(self._pieces)
        head = note(workflow_of(purpose), tags, listed, metadata=msgspec.to_builtins(heading))
        job_id = await self._store.put(f"{self._key} {len(self._pieces)}", head)
        await each(map(self._store.cancel, [*self._pieces[-1:], job_id]))
        return await self._store.get(job_id, Heading, with_request=False)

    async def discard(self) -> None:
        await _erase_pieces(self._store, self._pieces)

    async def _store_piece(self) -> None:
        text = self._buffer[:PIECE_BYTES].decode(_BYTES_AS_TEXT)
        del self._buffer[:PIECE_BYTES]
        piece = note(workflow_of("piece"), self._tags, text)

        async def put() -> None:
            self._pieces.append(await self._store.put(f"{self._key} {len(self._pieces)}", piece))

        # A piece that waited for an executor would stay in memory behind every background job.
        await each([*map(self._store.cancel, self._pieces[-1:]), put()])


async def find_file(store: Store, name: str, *, with_pieces: bool = False) -> Head:
    try:
        head = await store.get(place_of(name)[1], Heading, with_request=with_pieces)
    except Problem as problem:
        raise missing("file", name) if problem.code == "not_found" else problem from None
    if public_id(PREFIX, head) != name or TAG not in head.tags:
        raise missing("file", name)
    return head


async def read_file(store: Store, head: Head) -> AsyncIterator[bytes]:
    for job_id in head.request.input.split():
        try:
            piece = await store.of(head).get(job_id, msgspec.Raw, with_request=True)
        except Problem as problem:
            if problem.code != "not_found":
                raise
            detail = f"Part of the file {public_id(PREFIX, head)} has expired or was erased."
            raise Problem(404, "not_found", detail) from None
        yield piece.request.input.encode(_BYTES_AS_TEXT, "replace")


async def erase_file(store: Store, name: str) -> None:
    """The head goes last, so that a repeat finds whatever is left."""
    head = await find_file(store, name, with_pieces=True)
    await _erase_pieces(store.of(head), head.request.input.split())
    await store.erase(head.id)


async def _erase_pieces(store: Store, pieces: list[str]) -> None:
    for start in range(0, len(pieces), _ERASED_AT_ONCE):
        await each(map(store.erase, pieces[start : start + _ERASED_AT_ONCE]))
