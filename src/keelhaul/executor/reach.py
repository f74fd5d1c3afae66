"""Which of its leader's servers an executor cannot use, though another could."""

import math
from collections.abc import Iterable, Sequence

from keelhaul.config.schema import Model
from keelhaul.leader.protocol import Access, Pool

# Machines are reloaded, and notice that a server is back, at moments that differ by less.
_LASTING_S = 6.0
# An executor that cannot use more than this part of a model's servers leaves the work to others.
_MOST_LACKED = 0.2
# The server may have died meanwhile, so being cut off from it is then taken to be over.
_CUT_OFF_S = 600.0


class Reach:
    def __init__(self) -> None:
        # Since when each has been missing from that model in this machine's file.
        self.unlisted: dict[str, float] = {}
        # Since when each has been down here, though another executor reached it.
        self.cut_off: dict[str, float] = {}
        self._pool = Pool({})
        self._access: dict[str, Access] = {}
        # By model: since when this machine's file has lacked one of its options, and since when its
        # servers have only denied this machine.
        self._short_of_options: dict[str, float] = {}
        self._denied: dict[str, float] = {}

    def compare(self, now: float, models: Sequence[Model], pool: Pool | None = None) -> None:
        """`pool` is the leader's, if it has changed."""
        # What differs from the start is no reload that has yet to reach this machine.
        since = now if self._pool.servers else -math.inf
        self._pool = self._pool if pool is None else pool
        own = {model.name: set(model.servers) for model in models}
        self.unlisted = {
            url: self.unlisted.get(url, since)
            for name, urls in self._pool.servers.items()
            for url in urls
            if url not in own.get(name, ())
        }
        before, self._access = self._access, {model.name: Access.of(model) for model in models}
        self._denied = {
            n: at for n, at in self._denied.items() if self._access.get(n) == before.get(n)
        }
        self._short_of_options = {
            name: self._short_of_options.get(name, since)
            for name, leaders in self._pool.access.items()
            if not set(leaders.extra_sampling)
            <= set(self._access.get(name, leaders).extra_sampling)
        }

    def note_denied(self, now: float, model: str) -> None:
        self._denied.setdefault(model, now)

    def note_served(self, model: str) -> None:
        self._denied.pop(model, None)

    def note_cut_off(self, now: float, urls: Iterable[str]) -> None:
        self.cut_off = dict.fromkeys(urls, now) | self.cut_off

    def lasting(self, now: float) -> set[str]:
        self.cut_off = {url: at for url, at in self.cut_off.items() if now - at < _CUT_OFF_S}
        lacked = self.unlisted | self.cut_off
        return {url for url, since in lacked.items() if now - since > _LASTING_S}

    def lacked_models(self, now: float) -> int:
        lasting = self.lasting(now)
        self._denied = {name: at for name, at in self._denied.items() if now - at < _CUT_OFF_S}
        # Servers that deny what the leader would send too are no better for another executor.
        denied = {name: at for name, at in self._denied.items() if self._asks_otherwise(name)}
        outdated = denied | self._short_of_options
        return sum(
            len(lasting.intersection(urls)) > _MOST_LACKED * len(urls)
            or now - outdated.get(name, now) > _LASTING_S
            for name, urls in self._pool.servers.items()
        )

    def _asks_otherwise(self, model: str) -> bool:
        own, leaders = self._access.get(model), self._pool.access.get(model)
        return own is not None and leaders is not None and own.digest != leaders.digest
