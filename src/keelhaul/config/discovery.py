"""Servers that a model gets from a file or a DNS name, beside those that the settings list."""

import asyncio
import logging
import socket
from collections.abc import Callable, Mapping
from concurrent import futures
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from msgspec.structs import replace

from keelhaul.config.error import ConfigError
from keelhaul.config.rules import check_server_url
from keelhaul.config.schema import Config, Model
from keelhaul.eventloop.lookups import resolve
from keelhaul.eventloop.threads import on_own_thread

_log = logging.getLogger(__name__)
_Reader = Callable[[str], list[str]]


class _NoServers(Exception):
    """The name server says that the name has no address, as when a model is scaled to zero."""


class Discovery:
    """Remembers each source's last good answer, so that a fault in it takes no server away."""

    def __init__(self) -> None:
        # By source: why it could not be read the last time.
        self._errors: dict[str, str] = {}
        self._found: dict[str, frozenset[str]] = {}
        self._last_read: dict[str, frozenset[str]] = {}
        # Each source is read on a thread of its own, so that one which hangs holds up no other.
        self._reads: dict[str, futures.Future[list[str]]] = {}

    def refresh(self, config: Config, within_s: float | None = None) -> None:
        """Read every source. This blocks, and what takes longer is left to a later call."""
        futures.wait(self._start(_sources(config)), within_s)
        self._collect()

    async def read_again(self, config: Config, within_s: float) -> None:
        """As `refresh`, on an event loop."""
        await self._read(_sources(config), within_s)

    async def read_new_sources(self, old: Config, new: Config, within_s: float) -> None:
        """Read the sources that only `new` names."""
        known = _sources(old)
        added = {source: read for source, read in _sources(new).items() if source not in known}
        for source in added:
            self._found[source] = self._last_read[source] = frozenset()
        await self._read(added, within_s)

    def errors(self, config: Config) -> dict[str, str]:
        """By model: why one of its sources could not be read the last time."""
        return {
            model.name: f"The servers of model {model.name} cannot be read: {cause}"
            for model in config.models
            for source in (model.servers_file, model.servers_dns)
            if source and (cause := self._errors.get(source))
        }

    def apply(self, config: Config) -> Config:
        """`config` with the servers that were found. Each goes to the first model that has it."""
        taken = {m.address(url).rstrip("/") for m in config.models for url in m.servers}
        models = []
        for model in config.models:
            found = []
            for url in sorted(self._found_for(model)):
                if url.rstrip("/") not in taken:
                    taken.add(url.rstrip("/"))
                    found.append(url)
            models.append(replace(model, servers=(*model.servers, *found)) if found else model)
        return replace(config, models=tuple(models))

    async def _read(self, sources: Mapping[str, _Reader], within_s: float) -> None:
        if started := self._start(sources):
            await asyncio.wrap_future(on_own_thread(lambda: futures.wait(started, within_s)))
        self._collect()

    def _start(self, sources: Mapping[str, _Reader]) -> list[futures.Future[list[str]]]:
        self._collect()
        idle = [source for source in sources if source not in self._reads]
        self._reads |= {source: on_own_thread(partial(sources[source], source)) for source in idle}
        return [self._reads[source] for source in idle]

    def _collect(self) -> None:
        for source in [source for source, read in self._reads.items() if read.done()]:
            try:
                self._take(source, self._reads.pop(source).result())
                self._errors.pop(source, None)
            except _NoServers as error:
                self._take(source, [])
                self._note_error(source, str(error))
            except (OSError, ValueError, ConfigError) as error:
                self._note_error(source, str(error))

    def _take(self, source: str, urls: list[str]) -> None:
        # A server goes only once it is missing twice, as a file may be read half written.
        self._found[source] = self._last_read.get(source, frozenset()).union(urls)
        self._last_read[source] = frozenset(urls)

    def _note_error(self, source: str, cause: str) -> None:
        if source not in self._errors:
            _log.error("servers cannot be read", extra={"source": source, "cause": cause})
        self._errors[source] = cause

    def _found_for(self, model: Model) -> set[str]:
        sources = filter(None, (model.servers_file, model.servers_dns))
        return {url for source in sources for url in self._found.get(source, ())}


def _sources(config: Config) -> dict[str, _Reader]:
    files = {model.servers_file: _read_file for model in config.models if model.servers_file}
    return {
        **files,
        **{model.servers_dns: _resolve for model in config.models if model.servers_dns},
    }


def _read_file(path: str) -> list[str]:
    urls = []
    for number, line in enumerate(Path(path).read_text("utf-8-sig").splitlines(), 1):
        if url := line.partition("#")[0].strip():
            check_server_url(url, f"{path}, line {number}")
            urls.append(url)
    return urls


def _resolve(url: str) -> list[str]:
    parts = urlsplit(url)
    port = parts.port or 80
    try:
        addresses = resolve(parts.hostname or "")
    except socket.gaierror as error:
        if error.errno in (socket.EAI_NONAME, socket.EAI_NODATA):
            raise _NoServers(f"{parts.hostname} has no address") from None
        raise
    # A machine with both kinds of address is one server, and must not get its slots twice.
    hosts = [each for each in addresses if ":" not in each] or [f"[{each}]" for each in addresses]
    return [parts._replace(netloc=f"{host}:{port}").geturl() for host in hosts]
