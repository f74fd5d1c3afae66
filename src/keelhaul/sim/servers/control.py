"""Telling a running pool's servers how to behave, and reading their counters."""

from collections.abc import Iterable

import msgspec

from keelhaul.local.fetch import fetch
from keelhaul.sim.servers.condition import Condition
from keelhaul.sim.servers.counters import Counters


class Order(msgspec.Struct, forbid_unknown_fields=True):
    servers: list[str]
    condition: Condition = Condition()


class ControlError(Exception):
    pass


class PoolControl:
    def __init__(self, url: str) -> None:
        self.url = url

    def set(self, servers: str | Iterable[str], condition: Condition) -> None:
        """Replace the servers' condition; `Condition()` heals. It holds once this returns."""
        urls = [servers] if isinstance(servers, str) else list(servers)
        self._call("/condition", msgspec.json.encode(Order(urls, condition)))

    def counters(self) -> dict[str, Counters]:
        return msgspec.json.decode(self._call("/counters"), type=dict[str, Counters])

    def answers(self) -> bool:
        return fetch(f"{self.url}/counters", timeout_s=1.0)[0] == 200

    def _call(self, path: str, body: bytes | None = None) -> bytes:
        status, reply = fetch(self.url + path, body, timeout_s=30.0)
        if status != 200:
            raise ControlError(f"{self.url}{path}: {reply.decode(errors='replace')}")
        return reply
