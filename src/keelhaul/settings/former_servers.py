"""Which servers a model has left for good, so that an old file cannot send its text there again.

Those are the ones that `keelhaul apply` took from it, and the ones that it moved away from
altogether. A pool that a reload shrank may grow again by a reload, since that is plain scaling.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from keelhaul.config.schema import Model
from keelhaul.settings.model_identity import locations
from keelhaul.settings.queries import base_of
from keelhaul.settings.schema import Settings


def with_removed_servers(before: Settings, applied: Settings) -> Settings:
    """Notes the servers that an `apply` takes from its models."""
    if applied is before or not applied.is_past_0_6:
        return applied
    ids = {model.id for model in applied.entries.models}
    removed = (before.removed_servers | _servers(before)) - _servers(applied)
    return replace(applied, removed_servers=frozenset(each for each in removed if each[0] in ids))


def has_former_servers(settings: Settings, held: Model, wanted: Model) -> bool:
    """Whether `wanted` has a server that the cluster's model `held` has left."""
    present = _addresses(locations(held))
    left = {address for its_id, address in settings.removed_servers if its_id == held.id}
    # The file from before a move has no secret for the new servers, so keeping those would stop
    # the model. That price is paid only for servers that `apply` is known to have removed.
    if not _needs_secrets(held):
        for former in settings.former_models:
            if former.id == held.id and present.isdisjoint(then := _addresses(former.servers)):
                left |= then
    return not (left - present).isdisjoint(_addresses(locations(wanted)))


def _needs_secrets(model: Model) -> bool:
    has_dns_query = model.servers_dns is not None and model.servers_dns.endswith("?")
    return model.api_key is not None or bool(model.queries) or has_dns_query


def _servers(settings: Settings) -> set[tuple[int, str]]:
    return {(m.id, each) for m in settings.entries.models for each in _addresses(locations(m))}


def _addresses(found: Iterable[str]) -> set[str]:
    """Locations without their queries and paths, which are each machine's own."""
    return {
        each.partition(":")[0] if each.startswith(("file:", "dns:")) else base_of(each)
        for each in found
    }
