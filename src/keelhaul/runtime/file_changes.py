"""Commits what a node's file asks for: the first settings, and then each entry that changes in it.

The node's folder records the file as it was last read, with no secret in it. Backups leave that
out, and it counts only on the disk and in the cluster where it was written. While the disk cannot
take that record, the cluster keeps it, so that a restart does not commit the same edits again.
"""

import asyncio
import logging
import os
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from keelhaul.config.error import ConfigError
from keelhaul.config.schema import Config, Model
from keelhaul.eventloop.threads import on_own_thread
from keelhaul.eventloop.ticks import next_tick
from keelhaul.jobs.compression import decompress
from keelhaul.jobs.problem import Problem
from keelhaul.membership.data_folder import LAST_READ_FILE, LAST_VOUCHED_FILE
from keelhaul.membership.identity import Identity
from keelhaul.runtime.cluster_settings import ClusterSettings
from keelhaul.runtime.document_log import Odd
from keelhaul.settings import changes
from keelhaul.settings.merging import by_name
from keelhaul.settings.model_identity import earlier_names
from keelhaul.settings.queries import with_fingerprints_from
from keelhaul.settings.schema import SETTINGS, Entries, Settings, pack, with_vouching
from keelhaul.settings.secrets import declared, declared_models
from keelhaul.storage import files
from keelhaul.storage.errors import Damaged

_log = logging.getLogger(__name__)
_AGAIN_S, _IDLE_S = 0.05, 1.0
_SALT_BYTES = 16
# A slow disk must not keep a node from becoming ready.
_SAVING_S = 1.0
_STARTING = "This node has yet to commit the changes in its file."


class _LastRead(msgspec.Struct):
    origin: bytes
    entries: Entries
    # Until its upgrade was finalized, 0.7.0 kept fingerprints and `vouched_for` only here.
    models: tuple[Model, ...] = ()

    def whole(self) -> Entries:
        """The entries as they were read."""
        entries, full = with_fingerprints_from(self.models, self.entries), by_name(self.models)
        return with_vouching(entries, lambda model: full.get(model.name, model).vouched_for)


class _Unsaved(msgspec.Struct):
    # It counts only while the folder still has this record.
    in_folder: _LastRead | None
    last: _LastRead


_UNSAVED: msgspec.json.Decoder[_Unsaved | None] = msgspec.json.Decoder(_Unsaved | None)


class FileChanges:
    def __init__(
        self,
        settings: ClusterSettings,
        data: Path,
        identity: Identity,
        compare_files: Callable[[dict[str, bytes], bytes], Awaitable[Odd | None]],
    ) -> None:
        assert identity.layout is not None
        # What the last start or reload asked for in vain.
        self.left_out: list[str] = []
        self._settings = settings
        self._path = data / LAST_READ_FILE
        self._cluster, self._disk = identity.layout.id, identity.disk_id
        self._document = f"unsaved file {self._disk.hex()}"
        self._was_recovered = bool(identity.layout.former_ids)
        self._compare_files = compare_files
        # The last file whose changes are committed, and what the folder has and should have.
        self._handled: Config | None = None
        self._saved: _LastRead | None = None
        self._last: _LastRead | None = None
        self._has_work = asyncio.Event()
        settings.pending = _STARTING

    async def run(self) -> None:
        """Works until cancelled."""
        self._last = self._saved = await asyncio.to_thread(_read_with_vouching, self._path)
        while True:
            self._has_work.clear()
            if self._settings.is_in_touch:
                with suppress(Problem):
                    await self._commit()
            if not self._is_done:
                await next_tick(_AGAIN_S)
                continue
            saving = asyncio.wrap_future(on_own_thread(self._save)) if self._is_unsaved else None
            if saving is not None:
                await asyncio.wait([saving], timeout=_SAVING_S)
            self._settings.pending = ""
            with suppress(Problem):
                await self._commit_unsaved()
            if saving is not None:
                await saving
            with suppress(TimeoutError):
                async with asyncio.timeout(_IDLE_S):
                    await self._has_work.wait()

    async def see_through(self, within_s: float) -> None:
        """Call after a reload. What is not committed in time is committed once it can be."""
        self._has_work.set()
        with suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                while not self._is_done or self._is_unsaved:
                    await asyncio.sleep(_AGAIN_S / 5)

    def note_applied(self, entries: Entries) -> None:
        """The file on disk is the cluster's, so a later start must not commit it over again."""
        if self._is_done and self._last is not None:
            self._last = _LastRead(self._last.origin, entries)
            self.left_out = []

    @property
    def _is_done(self) -> bool:
        return self._handled is self._settings.file and self._settings.committed is not None

    @property
    def _is_unsaved(self) -> bool:
        return self._last != self._saved

    async def _commit(self) -> None:
        settings, file = self._settings, self._settings.file
        try:
            if settings.inherited is not None:
                await self._take_over(file)
            elif settings.committed is None:
                await self._propose_first(file)
        except ConfigError as error:
            await self._wait_for_another_file(f"Mend this node's file, and reload it: {error}.")
        if settings.committed is None:
            return
        await settings.commit_fingerprints()
        if settings.committed is not None and self._handled is not file:
            await self._commit_changes(file, settings.committed)

    async def _propose_first(self, file: Config) -> None:
        settings, salt = self._settings, os.urandom(_SALT_BYTES)
        entries = declared(file, salt)
        odd = await self._compare_files(changes.digests(entries), salt)
        if odd:
            await self._wait_for_another_file(_no_first_settings(odd))
        elif odd is not None:
            first = changes.first_settings(
                self._cluster, salt, entries, was_recovered=self._was_recovered
            )
            await settings.amend(
                SETTINGS, lambda: None if SETTINGS in settings.documents else pack(first)
            )

    async def _take_over(self, file: Config) -> None:
        def body() -> bytes | None:
            if (old := self._settings.inherited) is None:
                return None
            return pack(changes.recovered(old, self._cluster, declared(file, old.salt)))

        await self._settings.amend(SETTINGS, body)

    async def _wait_for_another_file(self, cause: str) -> None:
        """A node that is in a minority gets the others' settings at any moment."""
        for _ in range(round(_IDLE_S / _AGAIN_S)):
            await asyncio.sleep(_AGAIN_S)
            if self._settings.committed is not None:
                return
        self._settings.pending = cause

    async def _commit_changes(self, file: Config, committed: Settings) -> None:
        origin = self._cluster + self._disk + committed.salt
        read = declared(file, committed.salt)
        if self._handled is None and (unsaved := self._committed_unsaved()):
            self._last = unsaved.last if unsaved.in_folder == self._saved else self._saved
        last = read
        if self._last is not None and self._last.origin == origin:
            last = self._last.whole()
        if self._handled is not None:
            last = with_fingerprints_from(declared_models(self._handled, committed.salt), last)
        outcome = None

        def change(settings: Settings) -> Settings:
            nonlocal outcome
            outcome = changes.reloaded(settings, last, read, self._settings.check)
            return outcome.settings

        # A reload that changes nothing still leaves this node with the latest settings.
        if self._handled is not None or changes.differences(last, read):
            await self._settings.change(change)
        self.left_out = outcome.left_out if outcome else []
        for each in self.left_out:
            _log.warning("this file asks for %s, so that is left out", each)
        self._handled = file
        self._last = _LastRead(origin, outcome.read if outcome else read)

    def _committed_unsaved(self) -> _Unsaved | None:
        if (document := self._settings.documents.get(self._document)) is None:
            return None
        return _UNSAVED.decode(decompress(document.body))

    async def _commit_unsaved(self) -> None:
        wanted = _Unsaved(self._saved, self._last) if self._last and self._is_unsaved else None
        if self._settings.is_in_touch and wanted != self._committed_unsaved():
            await self._settings.amend(self._document, lambda: pack(wanted))

    def _save(self) -> None:
        """A full disk is tried again."""
        last = self._last
        with suppress(OSError):
            _copy_of(self._path).unlink(missing_ok=True)
            files.write_atomically(self._path, msgspec.json.encode(last))
            self._saved = last


def _no_first_settings(odd: Odd) -> str:
    others = "; ".join(f"{name}'s in {', '.join(sections)}" for name, sections in odd.items())
    return (
        "The cluster has no settings yet, because no majority of the nodes' files have the same. "
        f"This one differs from {others}. Mend the files, and reload the nodes."
    )


def _copy_of(path: Path) -> Path:
    """Release 0.7.0 kept this copy, since a roll-back to 0.6.0 took `vouched_for` out."""
    return path.with_name(LAST_VOUCHED_FILE)


def _read_with_vouching(path: Path) -> _LastRead | None:
    last = _read(path)
    if last is None or last.models:
        return last
    if (copy := _read(_copy_of(path))) is None or copy.origin != last.origin:
        return last
    before = copy.whole().models
    old, was_called = by_name(before), earlier_names(before, last.entries.models)
    models = (
        replace(model, vouched_for=old[was_called[model.name]].vouched_for)
        for model in last.entries.models
        if model.name in was_called
    )
    return _LastRead(last.origin, last.entries, tuple(models))


def _read(path: Path) -> _LastRead | None:
    try:
        saved = files.read_checked(path)
        return None if saved is None else msgspec.json.decode(saved, type=_LastRead)
    except (Damaged, OSError) as error:
        _log.error("this start commits no change of the file", extra={"cause": str(error)})
        return None
