"""Keeps a node's copy of the tenants' token counts through a restart.

It comes back like the copy of a process that was paused, so a leader that began with less goes on
from it. A file that cannot be read or written costs at most a minute's count.
"""

import time
from pathlib import Path

import msgspec

from keelhaul.disk.note_file import NoteFile
from keelhaul.telemetry.token_window import WINDOW_S, TokenWindow, UsageNews


class _Saved(msgspec.Struct, frozen=True):
    # By the wall clock, since no other outlasts a boot.
    saved_at: float
    news: UsageNews


class SavedTokens:
    def __init__(self, path: Path, copy: TokenWindow) -> None:
        self._file, self._copy = NoteFile(path, _Saved), copy

    async def load(self) -> None:
        """Call before the copy hears from any leader."""
        saved = await self._file.read()
        # An older one has nothing left, but could pass for fuller than a leader's window.
        if saved is not None and 0 <= (age_s := time.time() - saved.saved_at) < WINDOW_S:
            self._copy.take(time.monotonic() - age_s, saved.news)

    def note_change(self) -> None:
        self._file.note_change()

    async def keep_saved(self) -> None:
        await self._file.follow(lambda: _Saved(time.time(), self._copy.news(time.monotonic())))
