"""Which of its leader's servers an executor cannot use, though another could."""

import math
from collections.abc import Iterable, Mapping, Sequence

from keelhaul.config.schema import Model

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
        self._pool: Mapping[str, Sequence[str]] = {}

    def compare(
        self, now: float, models: Sequence[Model], pool: Mapping[str, Sequence[str]] | None = None
    ) -> None:
        """`pool` has the leader's servers by model, if they have changed."""
        # What differs from the start is no reload that has yet to reach this machine.
        since = now if self._pool else -math.inf
        self._pool = self._pool if pool is None else pool
        own = {model.name: set(model.servers) for model in models}
        self.unlisted = {
            url: self.unlisted.get(url, since)
            for name, urls in self._pool.items()
            for url in urls
            if url not in own.get(name, ())
        }

    def note_cut_off(self, now: float, urls: Iterable[str]) -> None:
        self.cut_off = dict.fromkeys(urls, now) | self.cut_off

    def lasting(self, now: float) -> set[str]:
        self.cut_off = {url: at for url, at in self.cut_off.items() if now - at < _CUT_OFF_S}
        lacked = self.unlisted | self.cut_off
        return {url for url, since in lacked.items() if now - since > _LASTING_S}

    def lacked_models(self, now: float) -> int:
        lasting = self.lasting(now)
        return sum(
            len(lasting.intersection(urls)) > _MOST_LACKED * len(urls)
            for urls in self._pool.values()
        )
