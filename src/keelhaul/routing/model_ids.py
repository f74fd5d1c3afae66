"""The model id that each server answers with: one table for the whole cluster.

Every process has a copy, which all its routers use. It commits what they add, as a document beside
the settings, and merges in what the others have committed.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from keelhaul.config.schema import Model

# Of the servers that have left the pool, this many are remembered, since an address may return.
_MOST_FORMER_SERVERS = 10_000

# The id that is asked for, and the server's URL.
_Key = tuple[str, str]


class _Seen(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """What one server has answered as. Of two versions, the greater stands."""

    # The table's count of reloads when `first` was taken.
    reloads: int
    version: int = 0
    # These are empty until it has answered, and `accepted` until an answer was accepted.
    first: str = ""
    accepted: str = ""
    latest: str = ""
    is_down: bool = False


class IdTable(msgspec.Struct, frozen=True, array_like=True):
    reloads: int = 0
    servers: list[tuple[_Key, _Seen]] = []


class ModelIds:
    def __init__(self) -> None:
        # How many changes were made here, as opposed to merged in.
        self.own_changes = 0
        self._reloads = 0
        # In the order of their last changes.
        self._servers: dict[_Key, _Seen] = {}

    def note_reload(self) -> None:
        """The operator says that servers may have changed, so each one's next id is its name."""
        self._reloads += 1
        self.own_changes += 1

    def accepts(self, model: Model, url: str, model_id: str, models: Iterable[Model]) -> bool:
        """Notes the id of a reply. False if the server gave another before.

        One that has only ever given the id of another of `models` is in the wrong list, which no
        reload changes.
        """
        seen = self._seen(model, url)
        if not seen.first:
            known = self._servers.get((model.asked_for, url))
            is_new = known is None or not known.accepted
            if (
                is_new
                and model_id != model.asked_for
                and any(model_id == m.asked_for for m in models)
            ):
                self._update(model, url, first=model.asked_for, latest=model_id)
                return False
            self._update(model, url, first=model_id, accepted=model_id, latest=model_id)
            return True
        if model_id == seen.first and not seen.accepted:
            self._update(model, url, accepted=model_id)
        if seen.latest != model_id or seen.is_down:
            self._update(model, url, latest=model_id)
        return model_id in (seen.first, seen.accepted)

    def accept_if_unanimous(
        self, model: Model, url: str, others: Sequence[Model], is_down: Mapping[str, bool]
    ) -> bool:
        """Accepts the server's latest id if all the model's live servers give it.

        `is_down` is for the servers that the caller watches. The rest are as their routers said.
        """
        for each, down in is_down.items():
            if self._seen(model, each).is_down != down:
                self._update(model, each, is_down=down)
        model_id = self._seen(model, url).latest
        serving = set(model.servers) - set(model.draining)
        live = {url, *[each for each in serving if not self._seen(model, each).is_down]}
        if model_id in [other.asked_for for other in others]:
            return False
        if any(self._seen(model, each).latest != model_id for each in live):
            return False
        for each in sorted(live):
            self._update(model, each, accepted=model_id)
        return True

    def change(self, model: Model, url: str) -> tuple[str, str] | None:
        """The id that the server gave at first and the one that it gives now, if they differ."""
        seen = self._seen(model, url)
        return None if seen.first == seen.latest else (seen.first, seen.latest)

    def table(self) -> IdTable:
        return IdTable(self._reloads, list(self._servers.items()))

    def merge(self, table: IdTable) -> None:
        self._reloads = max(self._reloads, table.reloads)
        for key, seen in table.servers:
            if key not in self._servers or seen > self._servers[key]:
                self._put(key, seen)

    def inherit(self, table: IdTable) -> None:
        """From a file of 0.5.0, where a server's name still had its query."""
        servers = [((asked, url.partition("?")[0]), seen) for (asked, url), seen in table.servers]
        self.merge(IdTable(table.reloads, servers))
        self.own_changes += len(servers)

    def prune(self, models: Collection[Model]) -> None:
        if len(self._servers) > _MOST_FORMER_SERVERS:
            present = {(model.asked_for, url) for model in models for url in model.servers}
            former = [key for key in self._servers if key not in present]
            for key in former[:-_MOST_FORMER_SERVERS]:
                del self._servers[key]

    def _seen(self, model: Model, url: str) -> _Seen:
        known = self._servers.get((model.asked_for, url))
        return known if known and known.reloads == self._reloads else _Seen(self._reloads)

    def _update(self, model: Model, url: str, *, is_down: bool = False, **ids: str) -> None:
        seen = self._seen(model, url)
        seen = replace(seen, version=seen.version + 1, is_down=is_down, **ids)
        self._put((model.asked_for, url), seen)
        self.own_changes += 1

    def _put(self, key: _Key, seen: _Seen) -> None:
        self._servers.pop(key, None)
        self._servers[key] = seen
