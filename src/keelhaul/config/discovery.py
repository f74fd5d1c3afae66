"""Servers that a model gets from a file or a DNS name, beside those that the settings list."""

import logging
import socket
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

from msgspec.structs import replace

from keelhaul.config.error import ConfigError
from keelhaul.config.rules import check_server_url
from keelhaul.config.schema import Config, Model

_log = logging.getLogger(__name__)
_Reader = Callable[[str], list[str]]


class Discovery:
    """Remembers each source's last good answer, so that a fault in it takes no server away."""

    def __init__(self) -> None:
        # By source: why it could not be read the last time.
        self._errors: dict[str, str] = {}
        self._found: dict[str, frozenset[str]] = {}
        self._last_read: dict[str, frozenset[str]] = {}

    def refresh(self, config: Config) -> None:
        """Read every source. This blocks."""
        for source, read in _sources(config).items():
            self._read(source, read)

    def read_new_sources(self, old: Config, new: Config) -> None:
        """Read the sources that only `new` names. This blocks."""
        known = _sources(old)
        for source, read in _sources(new).items():
            if source not in known:
                self._found[source] = self._last_read[source] = frozenset()
                self._read(source, read)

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
        taken = {url for model in config.models for url in model.servers}
        models = []
        for model in config.models:
            found = sorted(self._found_for(model) - taken)
            taken.update(found)
            models.append(replace(model, servers=(*model.servers, *found)) if found else model)
        return replace(config, models=tuple(models))

    def _read(self, source: str, read: _Reader) -> None:
        try:
            urls = frozenset(read(source))
        except (OSError, UnicodeError, ConfigError) as error:
            if source not in self._errors:
                _log.error("servers cannot be read", extra={"source": source, "cause": str(error)})
            self._errors[source] = str(error)
            return
        self._errors.pop(source, None)
        # A server goes only once it is missing twice, as a file may be read half written.
        self._found[source] = urls | self._last_read.get(source, frozenset())
        self._last_read[source] = urls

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
    answers = socket.getaddrinfo(parts.hostname, port, type=socket.SOCK_STREAM)
    # A machine with both kinds of address is one server, and must not get its slots twice.
    hosts = [f"{answer[4][0]}" for answer in answers if answer[0] == socket.AF_INET]
    hosts = hosts or [f"[{answer[4][0]}]" for answer in answers]
    return [parts._replace(netloc=f"{host}:{port}").geturl() for host in hosts]
