"""Which of its leader's servers an executor cannot use, though another could."""

import hashlib
import math
from collections.abc import Iterable, Sequence

from keelhaul.config.schema import Model
from keelhaul.leader.protocol import Listing, Pool, digest_of, listing_of

# Machines are reloaded, and notice that a server is back, at moments that differ by less.
_LASTING_S = 6.0
# An executor that cannot use more than this part of a model's servers leaves the work to others.
_MOST_LACKED = 0.2
# The server may have died meanwhile, so being cut off from it is then taken to be over.
_CUT_OFF_S = 600.0
# A step that is denied may have spent its attempts in 4.5 s, and must move before that.
_DENIED_S = 3.0
# Long enough for a job that may itself be what is denied to be tried elsewhere.
_ONE_JOB_S = 30.0


class Reach:
    def __init__(self) -> None:
        # Since when each has been missing from that model here: it was not discovered, or its
        # secret is not in this machine's file.
        self.unlisted: dict[str, float] = {}
        # Since when each has been down here, though another executor reached it.
        self.cut_off: dict[str, float] = {}
        # The dealer's servers, and this process's own.
        self._dealt: Listing = {}
        self._own: Listing = {}
        self.own_digest = digest_of({})
        # A digest of what servers judge this machine by: its keys and queries.
        self.access = b""
        # By model: since when its servers have only denied this machine.
        self._denied: dict[str, float] = {}
        # By model: the one job that may account for all of those denials.
        self._denied_job: dict[str, bytes | None] = {}
        self._served_at = -math.inf

    def configure(self, now: float, models: Sequence[Model]) -> None:
        self._own = listing_of(models)
        self.own_digest = digest_of(self._own)
        self._compare(now, self._dealt)
        named = repr([(model.api_key, model.queries) for model in models]).encode()
        if self.access != (access := hashlib.sha256(named).digest()[:8]):
            self.access, self._denied = access, {}

    def hear_pool(self, now: float, pool: Pool) -> None:
        if pool.servers is not None:
            self._compare(now, pool.servers)
        elif pool.digest == self.own_digest:
            # Otherwise its own have changed since, and the dealer sends its list on hearing that.
            self._compare(now, self._own)

    def _compare(self, now: float, dealt: Listing) -> None:
        # What differs from the start is no reload that has yet to reach this machine.
        since = now if self._dealt else -math.inf
        self._dealt = dealt
        self.unlisted = {
            url: self.unlisted.get(url, since)
            for name, urls in dealt.items()
            if urls != (own := self._own.get(name, []))
            for url in sorted(set(urls).difference(own))
        }

    def note_denied(self, now: float, model: str, job: bytes | None) -> None:
        """`job` is given if it may be the cause."""
        if model not in self._denied:
            self._denied[model], self._denied_job[model] = now, job
        elif job != self._denied_job[model]:
            self._denied_job[model] = None

    def note_served(self, now: float, model: str) -> None:
        self._served_at = now
        self._denied.pop(model, None)

    def denied_models(self, now: float) -> int:
        self._denied = {name: at for name, at in self._denied.items() if now - at < _CUT_OFF_S}
        since = [
            at
            for name, at in self._denied.items()
            if _DENIED_S < now - at < (_ONE_JOB_S if self._denied_job[name] else _CUT_OFF_S)
        ]
        # If nothing has been served since, it says little which models jobs happened to ask for.
        is_shut_out = since and self._served_at < min(since)
        return max(len(since), len(self._dealt)) if is_shut_out else len(since)

    def note_cut_off(self, now: float, urls: Iterable[str]) -> None:
        self.cut_off = dict.fromkeys(urls, now) | self.cut_off

    def lasting(self, now: float) -> set[str]:
        self.cut_off = {url: at for url, at in self.cut_off.items() if now - at < _CUT_OFF_S}
        lacked = self.unlisted | self.cut_off
        return {url for url, since in lacked.items() if now - since > _LASTING_S}

    def lacked_models(self, now: float) -> int:
        if not (lasting := self.lasting(now)):
            return 0
        return sum(
            len(lasting.intersection(urls)) > _MOST_LACKED * len(urls)
            for urls in self._dealt.values()
        )
