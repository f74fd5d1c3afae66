"""Keeps a single node's waiting cancels through a restart.

A proxy's repeat spares the job, and leaves no record. So a saved cancel holds only if nobody can
have served since it was saved. A node with peers cannot know that, and saves none.
"""

from collections.abc import Callable
from pathlib import Path

import msgspec

from keelhaul.disk.note_file import NoteFile
from keelhaul.gateway.job_path import JobPath
from keelhaul.peers.requests import Stop


class _Saved(msgspec.Struct, frozen=True):
    # Every start that serves takes a later one, also that of a release which ignores this file.
    term: int | None
    cancels: list[Stop]


async def keep_hang_ups(path: Path, jobs: JobPath, sole_term: Callable[[], int | None]) -> None:
    """Begin it before any election. `sole_term` gives None if the node has peers."""

    def note_change() -> None:
        if sole_term() is not None:
            file.note_change()

    file, loaded_term = NoteFile(path, _Saved), sole_term()
    jobs.on_late_cancels = note_change
    if loaded_term is not None and (saved := await file.read()) and saved.term == loaded_term:
        for stop in saved.cancels:
            jobs.cancel_later(stop)
    await file.follow(lambda: _Saved(sole_term(), jobs.late_cancels()))
