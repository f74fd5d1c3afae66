"""The cluster's settings as one process has them: it keeps asking for them, and changes them.

A process that has not heard for `LEASE_S` that they are current honours no key, since any may have
been removed meanwhile.
"""

import asyncio
import logging
import math
import random
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Protocol

from keelhaul.api.service import WantedSettings
from keelhaul.config.error import ConfigError
from keelhaul.config.rules import check_rules
from keelhaul.config.schema import Config, Model
from keelhaul.eventloop.ticks import next_tick
from keelhaul.jobs.problem import Lag, Problem, conflict, in_doubt, invalid, unavailable
from keelhaul.jobs.records import Document
from keelhaul.leader.protocol import Profile
from keelhaul.peers.requests import Amend, ReadDocuments, Request
from keelhaul.settings.changes import applied, with_fingerprints_of
from keelhaul.settings.copy import Copy, News, Refusal, known
from keelhaul.settings.keys import Keyring, hashed_keys
from keelhaul.settings.schema import SETTINGS, Entries, Settings, pack, unpack_settings
from keelhaul.settings.secrets import (
    as_config,
    declared,
    declared_models,
    in_force,
    normalized,
    own_entries,
)

_log = logging.getLogger(__name__)
_ASK_S, _ASK_AT_FIRST_S = 0.25, 0.05
# A node's process turns to the other nodes once its own has had no news for this long.
_OWN_NODE_S = 1.5
# Questions go out on time, whether or not a paused node has answered the last ones.
_MOST_OPEN_QUESTIONS = 8
# How long a request waits for the settings to be confirmed, as after a pause or in a fail-over.
_PATIENCE_S = 2.0
_LAGGING_S = 1.0
# Long enough for several elections in a row on starved nodes.
_LONGEST_DOUBT_S = 60.0
_UNCONFIRMED = "This machine cannot confirm its keys and settings with a majority of the nodes."


class Sources(Protocol):
    """The ways to the first partition."""

    def news_at_hand(self, known: dict[str, int]) -> News | None:
        """From this very process, if it keeps that partition."""

    async def ask_first_partition(self, request: Request) -> News:
        """At this process's own node, or for a runner at any."""

    async def ask_other_nodes(self, request: Request) -> News: ...


class ClusterSettings:
    def __init__(
        self, file: Config, profile: Profile, *, is_exposed: bool, on_change: Callable[[], None]
    ) -> None:
        """`is_exposed` says that the API listens beyond loopback."""
        # The last that this process heard of, and None until they are this cluster's.
        self.committed: Settings | None = None
        # Those of the cluster that this one was recovered from, until they are committed again.
        self.inherited: Settings | None = None
        # What this node must still do before it is ready, if anything.
        self.pending = ""
        # What the process waits for while it has nobody to ask.
        self.starting: Callable[[], str] = str
        # Called when any document has changed.
        self.on_documents: Callable[[], None] = lambda: None
        # Called after `apply` and a node's reload, even if those change nothing.
        self.on_operators_word: Callable[[], None] = lambda: None
        self._profile, self._is_exposed, self._on_change = profile, is_exposed, on_change
        self._copy = Copy()
        self._own_entries: dict[int, Model] = {}
        self._nonce: int | None = None
        self._cluster = b""
        self._sources: Sources | None = None
        self._refusal: Refusal | None = None
        self._failing_since = math.inf
        self._stale_since: float | None = time.monotonic()
        self._heard = asyncio.Event()
        self._changing = asyncio.Lock()
        self.take_file(file)

    def take_file(self, file: Config) -> None:
        self.file = file
        self._combine()

    @property
    def version(self) -> int:
        return 0 if self.committed is None else self.committed.version

    @property
    def documents(self) -> dict[str, Document]:
        return self._copy.documents

    @property
    def current_at(self) -> float:
        """They hold every change that was committed before this time."""
        return self._copy.current_at

    @property
    def are_usable(self) -> bool:
        """Whether steps may run by them, for which they must once have been current."""
        return self.committed is not None and self._copy.current_at > -math.inf

    @property
    def is_in_touch(self) -> bool:
        """Whether the documents are known to be current."""
        if not self._copy.is_current(time.monotonic()):
            self.look_at_hand()
        return self._copy.is_current(time.monotonic())

    @property
    def is_current(self) -> bool:
        return self.is_in_touch and self._are_keys_committed

    @property
    def retention_s(self) -> float:
        """It may have been raised, so nothing expires while the settings are in doubt."""
        if self.committed is None or self.committed.awaits_apply:
            return math.inf
        is_sure = self._copy.is_current(time.monotonic())
        return self.committed.entries.retention_s if is_sure else math.inf

    @property
    def _stale_s(self) -> float:
        return 0.0 if self._stale_since is None else time.monotonic() - self._stale_since

    def trouble(self) -> str:
        """Why this process is not ready, if so."""
        if self._sources is None:
            return self.starting()
        if not self.is_in_touch:
            return self._refusal[0] if self._refusal else _UNCONFIRMED
        if self.committed is None:
            return self.pending or "The cluster has yet to commit its settings."
        if not self._are_keys_committed:
            return "The cluster has no keys, but this API is beyond loopback. Use `keelhaul apply`."
        return self.pending

    async def confirm(self) -> None:
        """Returns once the settings are current, or raises 503."""
        # A further worker is about to join, and its machine may already be ready.
        is_worth_waiting = self._sources is not None or self._profile.worker > 0
        # News that has been late for this long will stay so. The caller may have spent 9 of its
        # 10 s on a slow read, so it neither waits long nor tries again.
        lag = Lag.HOPELESS if self.are_usable and self._stale_s > _LAGGING_S else None
        with suppress(TimeoutError):
            async with asyncio.timeout(2 * _ASK_S if lag else _PATIENCE_S):
                while is_worth_waiting and not (self.is_current or self._refusal):
                    await self._heard.wait()
        if not self.is_current:
            raise unavailable(self.trouble(), self._refusal[1] if self._refusal else lag)

    async def outwait_doubt(self) -> None:
        """Returns once the settings are current, or raises 503 once they have long been in doubt.

        A call that is under way loses more by a refusal than a new one does. It should first
        make sure that this machine is not the one that lags.
        """
        with suppress(TimeoutError):
            async with asyncio.timeout(_LONGEST_DOUBT_S - self._stale_s):
                while not self.is_current:
                    await self._heard.wait()
        if not self.is_current:
            raise unavailable(self.trouble(), Lag.HOPELESS)

    async def catch_up(self) -> None:
        """Waits for the usual news, so that callers with no key can cause no messages."""
        began = time.monotonic()
        while self._copy.current_at < began:
            if time.monotonic() - began > _PATIENCE_S:
                raise unavailable(_UNCONFIRMED)
            await next_tick(_ASK_AT_FIRST_S)

    async def seek_majority(self) -> None:
        """Returns once the settings are current, or no majority has been in reach for a while."""
        with suppress(TimeoutError):
            async with asyncio.timeout(_PATIENCE_S - self._stale_s):
                while not self.is_in_touch:
                    await self._heard.wait()

    async def follow(self, cluster: bytes, sources: Sources) -> None:
        """Works until cancelled."""
        self._cluster, self._sources, self._stale_since = cluster, sources, time.monotonic()
        asks = sources.ask_first_partition, sources.ask_other_nodes
        questions: list[set[asyncio.Task[None]]] = [set() for _ in asks]
        async with asyncio.TaskGroup() as tasks:
            while True:
                is_node = not self._profile.is_runner
                wanted = not self.look_at_hand(), is_node and self.needs_others()
                for ask, is_wanted, unanswered in zip(asks, wanted, questions, strict=True):
                    if is_wanted and len(unanswered) < _MOST_OPEN_QUESTIONS:
                        unanswered.add(task := tasks.create_task(self._ask(ask, ask is asks[0])))
                        task.add_done_callback(unanswered.discard)
                now = time.monotonic()
                self._stale_since = None if self.is_in_touch else self._stale_since or now
                await next_tick(_ASK_S if self.are_usable else _ASK_AT_FIRST_S)

    async def amend(self, name: str, change: Callable[[], bytes | None]) -> None:
        """Commits the body that `change` makes of this process's copy, unless that is None.

        It is called again if the copy proves out of date. Raises a `Problem`.
        """
        assert self._sources is not None
        while True:
            held, body, document = self.documents, change(), None
            if body is not None:
                revision = held[name].revision + 1 if name in held else 1
                document = Document(name, revision, random.getrandbits(63), body)
            asked_at = time.monotonic()
            news = await self._sources.ask_first_partition(Amend(known(held), document))
            self._take(news, held, asked_at)
            latest = news.documents.get(name) or held.get(name)
            if latest == (document or held.get(name)):
                return

    async def change(self, change: Callable[[Settings], Settings]) -> None:
        """As `amend`, for the settings, which must have been committed."""

        def body() -> bytes | None:
            if self.committed is None:
                raise unavailable(self.trouble())
            changed = change(self.committed)
            return None if changed is self.committed else pack(changed)

        # Changes made at once would all be built on one version, and all but one be made again.
        async with self._changing:
            await self.amend(SETTINGS, body)

    async def commit_fingerprints(self) -> None:
        """Does so once, if the settings date from 0.6.0."""
        if self.committed is not None and not self.committed.has_fingerprints:
            own = declared(self.file, self.committed.salt)
            await self.change(lambda old: with_fingerprints_of(old, own))

    async def apply(self, wanted: WantedSettings) -> None:
        entries, version = normalized(wanted.entries), wanted.version

        def change(settings: Settings) -> Settings:
            # An older copy is put right by the attempt to commit nothing.
            if settings.version < version:
                return settings
            if wanted.salt != settings.salt.hex():
                raise conflict("The keys were hashed for another cluster.")
            own, shorten = declared_models(self.file, settings.salt), wanted.shorten_retention
            changed = applied(settings, entries, shorten_retention=shorten, own=own)
            if changed is not settings and settings.version != version:
                raise conflict("The settings have changed meanwhile.")
            return changed

        try:
            self.check(entries)
            await self.commit_fingerprints()
            await self.change(change)
        except ConfigError as error:
            raise invalid(f"{error}. Nothing was applied.") from None
        except Problem as problem:
            raise in_doubt(problem) if problem.status >= 500 else problem from None
        if self.version < version:
            raise conflict("The settings never had this version.")
        self.on_operators_word()

    def check(self, entries: Entries) -> None:
        """With this machine's addresses and secret, since keys may need those or be needed."""
        check_rules(as_config(entries, self.file))

    def needs_others(self) -> bool:
        """A node whose disk is full or still opening has no news itself, nor has a removed one."""
        return time.monotonic() - self._copy.current_at > _OWN_NODE_S

    def look_at_hand(self) -> bool:
        held, asked_at = self.documents, time.monotonic()
        news = None if self._sources is None else self._sources.news_at_hand(known(held))
        if news is not None:
            self._take(news, held, asked_at)
            self._note_refusal(news.refusal)
        return news is not None

    async def _ask(self, ask: Callable[[Request], Awaitable[News]], is_usual: bool) -> None:
        held, asked_at = self.documents, time.monotonic()
        try:
            self._take(news := await ask(ReadDocuments(known(held))), held, asked_at)
            refusal, self._failing_since = news.refusal, math.inf
        except Problem:
            # After a pause the first question fails, though the nodes are back in reach at once.
            self._failing_since = min(self._failing_since, time.monotonic())
            if asked_at < self._failing_since:
                return
            refusal = self.starting(), None
        if is_usual:
            self._note_refusal(refusal)

    def _note_refusal(self, refusal: Refusal | None) -> None:
        refusal = None if self._copy.is_current(time.monotonic()) else refusal
        if refusal != self._refusal:
            self._refusal = refusal
            self._wake()

    def _take(self, news: News, held: dict[str, Document], asked_at: float) -> None:
        copy, now = self._copy, time.monotonic()
        was_current, was_confirmed = copy.is_current(now), copy.current_at > -math.inf
        has_changed = copy.take(news, held, asked_at, now)
        document = copy.documents.get(SETTINGS)
        if is_news := self._nonce != (document and document.nonce):
            self._adopt(document)
        if is_news or was_confirmed != (copy.current_at > -math.inf):
            self._on_change()
        if has_changed:
            self.on_documents()
        if has_changed or was_current != copy.is_current(now):
            self._wake()

    def _adopt(self, document: Document | None) -> None:
        self._nonce = None if document is None else document.nonce
        settings = None if document is None else unpack_settings(document.body)
        is_ours = settings is not None and settings.cluster == self._cluster
        self.committed, self.inherited = (settings, None) if is_ours else (None, settings)
        self._combine()
        if is_ours:
            _log.info("took the cluster's settings", extra={"settings_version": self.version})

    def _combine(self) -> None:
        """Until there are settings, the file sizes the process, and its keys read the status."""
        settings = self.committed
        if settings is None:
            self.config = self.file
        else:
            self._own_entries = own_entries(settings, self.file, self._own_entries)
            self.config = in_force(settings, self.file, self._own_entries)
        if settings is not None and (settings.entries.keys or not self._is_exposed):
            self.keyring = Keyring((*settings.issued_keys, *settings.entries.keys), settings.salt)
            self._are_keys_committed = True
        else:
            self.keyring = Keyring(hashed_keys(self.file.keys, b""), b"")
            self._are_keys_committed = False

    def _wake(self) -> None:
        self._heard.set()
        self._heard = asyncio.Event()
