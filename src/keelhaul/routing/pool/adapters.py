"""Which adapters one model's servers probably have loaded."""

from __future__ import annotations

from collections import Counter, OrderedDict, defaultdict
from itertools import islice
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from keelhaul.routing.pool.server import Server

# What is assumed of a server that does not say how many it holds, and of the time to load one.
USUAL_SLOTS, LOAD_S = 8, 0.5
HOLDERS_COMPARED = 4
# As `prompts.HOT_REQUESTS`, for the requests of one adapter on each server that has it.
HOT_REQUESTS = 8.0


class Adapters:
    """Servers keep the adapters that they have used most recently."""

    def __init__(self) -> None:
        self._loaded: dict[Server, OrderedDict[str, None]] = {}
        self._holders = defaultdict[str, dict["Server", None]](dict)
        self._running = Counter[str]()

    def holders(self, adapter: str) -> list[Server]:
        """A few healthy servers that have it, those that used it longest ago first."""
        servers = (server for server in self._holders.get(adapter, ()) if server.counted_slots)
        return list(islice(servers, HOLDERS_COMPARED))

    def load_s(self, adapter: str, server: Server) -> float:
        """The time lost to loading it there, and to loading again the one that it may push out."""
        if adapter in (loaded := self._loaded.get(server, ())):
            return 0.0
        heat = self._running[adapter] / max(len(self._holders.get(adapter, ())), 1) / HOT_REQUESTS
        return LOAD_S * (1 + 2 * len(loaded) / _slots(server)) / (1 + heat**4)

    def note_start(self, adapter: str, server: Server) -> None:
        loaded, holders = self._loaded.setdefault(server, OrderedDict()), self._holders[adapter]
        loaded[adapter] = holders.pop(server, None)
        loaded.move_to_end(adapter)
        holders[server] = None
        self._running[adapter] += 1
        while len(loaded) > _slots(server):
            self._unload(loaded.popitem(last=False)[0], server)

    def note_end(self, adapter: str) -> None:
        self._running[adapter] -= 1
        if not self._running[adapter]:
            del self._running[adapter]

    def forget(self, server: Server) -> None:
        for adapter in self._loaded.pop(server, ()):
            self._unload(adapter, server)

    def _unload(self, adapter: str, server: Server) -> None:
        del self._holders[adapter][server]
        if not self._holders[adapter]:
            del self._holders[adapter]


def _slots(server: Server) -> int:
    return server.gauges.latest.adapter_slots or USUAL_SLOTS
