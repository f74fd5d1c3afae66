"""The model id that each server answers with: one table for the whole cluster.

Every process has a copy, which all its routers use. It tells the dealer what they add. The dealer
commits the table as a document beside the settings, and every process merges that in.
"""

from collections.abc import Collection, Iterator

import msgspec
from msgspec.structs import replace

from keelhaul.config.schema import Model

# Of the servers that have left the pool, this many are remembered, since an address may return.
_MOST_FORMER_SERVERS = 10_000

# The id that is asked for, and the server's URL.
_Key = tuple[str, str]
# In place of a URL. That entry has the new id that the operator last accepted for the model.
_ANY_SERVER = "*"


class _Seen(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """What one server has answered as. Of two versions, the greater stands."""

    # The table's count of reloads at its last change.
    reloads: int
    version: int = 0
    # The id that it must give. These are empty until it has answered, and `accepted` until an
    # answer was accepted.
    first: str = ""
    accepted: str = ""
    latest: str = ""


_UNSEEN = _Seen(0)


class IdTable(msgspec.Struct, frozen=True, array_like=True):
    reloads: int = 0
    servers: list[tuple[_Key, _Seen]] = []


class ModelIds:
    def __init__(self) -> None:
        self._reloads = self._committed_reloads = 0
        # Those whose entries here have not been seen in a committed table.
        self._uncommitted: dict[_Key, None] = {}
        # In the order of their last changes.
        self._servers: dict[_Key, _Seen] = {}

    def note_reload(self, models: Collection[Model]) -> None:
        """The operator accepts the changes that have been seen, and no later ones."""
        self._reloads += 1
        for model in models:
            for url in _sources(*model.servers):
                seen = self._seen(model, url)
                is_anothers = seen.latest != model.asked_for and _is_asked_for(seen.latest, models)
                # One that has only ever answered as another model is in the wrong list.
                if seen.latest != seen.first and (seen.accepted or not is_anothers):
                    self._accept((model.asked_for, url), seen.latest)
                    if not is_anothers:
                        self._accept((model.asked_for, _ANY_SERVER), seen.latest)

    def accepts(
        self,
        model: Model,
        url: str,
        model_id: str,
        models: Collection[Model],
        base_id: str | None = None,
    ) -> bool:
        """Notes the id of a reply. False if anything shows that another model wrote it."""
        if self._lacks_adapter(model, url, model_id, models, base_id):
            return False
        if "changing_ids" in model.vouched_for:
            return True
        key, seen = (model.asked_for, url), self._seen(model, url)
        # Its adapters' replies may have shown what the server ran before this first answer.
        if not seen.accepted and any(other.base == model.name for other in models):
            if base_id is None and self._seen(model, _list_of(url)).accepted:
                # The list no longer shows a base, so only the reply can be compared with it.
                base_id = model_id
            if not self._accepts_list(model, url, base_id, models):
                return False
        if seen.accepted and model_id == seen.first:
            is_its_own = True
        elif seen.accepted:
            is_its_own = self._has_consent(model, model_id)
        else:
            is_its_own = not self._is_anothers(model, model_id, models)
        if is_its_own and not model_id == seen.first == seen.accepted == seen.latest:
            self._accept(key, model_id)
        elif model_id != seen.latest:
            self._update(key, first=seen.first or model.asked_for, latest=model_id)
        if seen.accepted and not is_its_own:
            # If the list has changed too, its return will show that the base has been put back.
            self._accepts_list(model, url, base_id if model.base is None else None, models)
        return is_its_own

    def names_another(self, model: Model, ids: Collection[str], models: Collection[Model]) -> bool:
        """For ids that may only be a gateway's aliases, and so are not noted."""
        is_vouched = "changing_ids" in model.vouched_for
        return not is_vouched and any(self._is_anothers(model, each, models) for each in ids)

    def change(self, model: Model, url: str) -> tuple[str, str] | None:
        """The id that the server gave at first and the one that it gives now, if they differ."""
        for source in _sources(url):
            seen = self._seen(model, source)
            if seen.first != seen.latest and "changing_ids" not in model.vouched_for:
                return seen.first, seen.latest
        return None

    def table(self) -> IdTable:
        return IdTable(self._reloads, list(self._servers.items()))

    def uncommitted(self) -> IdTable | None:
        if not self._uncommitted and self._reloads == self._committed_reloads:
            return None
        return IdTable(self._reloads, [(key, self._servers[key]) for key in self._uncommitted])

    def merge(self, table: IdTable) -> None:
        """From a committed table."""
        self._committed_reloads = table.reloads
        self.add(table)
        for key, seen in table.servers:
            if seen == self._servers[key]:
                self._uncommitted.pop(key, None)

    def add(self, table: IdTable) -> None:
        self._reloads = max(self._reloads, table.reloads)
        for key, seen in table.servers:
            if key not in self._servers or seen > self._servers[key]:
                self._put(key, seen)

    def inherit(self, table: IdTable) -> None:
        """From a file of 0.5.0, where a server's name still had its query."""
        servers = [((asked, url.partition("?")[0]), seen) for (asked, url), seen in table.servers]
        self.add(IdTable(table.reloads, servers))

    def prune(self, models: Collection[Model]) -> None:
        if len(self._servers) > _MOST_FORMER_SERVERS:
            present = {(each.asked_for, url) for each in models for url in _sources(*each.servers)}
            former = [key for key in self._servers if key not in present]
            for key in former[:-_MOST_FORMER_SERVERS]:
                del self._servers[key]
                self._uncommitted.pop(key, None)

    def _has_consent(self, model: Model, model_id: str) -> bool:
        """In a rolling change, consent to one server's new id covers the servers that follow."""
        return self._seen(model, _ANY_SERVER).first == model_id

    def _is_anothers(self, model: Model, model_id: str, models: Collection[Model]) -> bool:
        """An entry with no `model` is known only by the ids that its servers have given."""
        if model_id == model.asked_for or self._has_consent(model, model_id):
            return False
        if _is_asked_for(model_id, models):
            return True
        unnamed = [other for other in models if other.model is None]
        is_taken = any(self._has_given(other, model_id) for other in unnamed)
        return is_taken and not self._has_given(model, model_id)

    def _has_given(self, model: Model, model_id: str) -> bool:
        # An adapter's reply may have its base's id.
        return model.base is None and any(
            self._seen(model, url).accepted == model_id for url in _sources(*model.servers)
        )

    def _lacks_adapter(
        self, model: Model, url: str, model_id: str, models: Collection[Model], base_id: str | None
    ) -> bool:
        """Whether the server answers for an adapter as its base, or has changed its base."""
        base = next((other for other in models if other.name == model.base), None)
        if base is None:
            return False
        # No job may ask for the base itself, so the server's list stands in for its reply.
        if not self._accepts_list(base, url, base_id, models):
            return True
        both = [self._seen(base, source) for source in _sources(url)]
        if any(seen.accepted for seen in both) and self.change(base, url) is not None:
            return True
        return model_id != model.asked_for and any(model_id == seen.latest for seen in both)

    def _accepts_list(
        self, base: Model, url: str, base_id: str | None, models: Collection[Model]
    ) -> bool:
        """Notes the id that the server lists its base by, which its replies need not give."""
        if base_id is None:
            return True
        replied, listed = self._seen(base, url), self._seen(base, _list_of(url))
        if base_id == replied.accepted:
            # Here the two agree, so the list also shows that a swapped base has been put back.
            # A list that never changed says nothing about replies that did.
            has_returned = listed.latest not in ("", base_id)
            for source in _sources(url) if has_returned else [_list_of(url)]:
                seen = self._seen(base, source)
                if not base_id == seen.accepted == seen.latest:
                    self._accept((base.asked_for, source), base_id)
            return True
        if replied.accepted and not listed.accepted and base_id != base.asked_for:
            # With no earlier list, only the earlier replies can show a swap.
            self._accept((base.asked_for, _list_of(url)), replied.accepted)
        return self.accepts(base, _list_of(url), base_id, models)

    def _seen(self, model: Model, url: str) -> _Seen:
        return self._servers.get((model.asked_for, url), _UNSEEN)

    def _accept(self, key: _Key, model_id: str) -> None:
        self._update(key, first=model_id, accepted=model_id, latest=model_id)

    def _update(self, key: _Key, **ids: str) -> None:
        seen = self._servers.get(key, _UNSEEN)
        self._put(key, replace(seen, reloads=self._reloads, version=seen.version + 1, **ids))

    def _put(self, key: _Key, seen: _Seen) -> None:
        self._servers.pop(key, None)
        self._servers[key], self._uncommitted[key] = seen, None


def _list_of(url: str) -> str:
    """In place of a URL. That entry has the ids from the server's list of models."""
    return f"list of {url}"


def _sources(*urls: str) -> Iterator[str]:
    for url in urls:
        yield _list_of(url)
        yield url


def _is_asked_for(model_id: str, models: Collection[Model]) -> bool:
    return any(model_id == model.asked_for for model in models)
