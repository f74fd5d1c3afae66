"""Which servers a model has left for good, so that an old file cannot send its text there again.

Those are the ones that `keelhaul apply` took from it, and the ones that it moved away from
altogether. A pool that a reload shrank may grow again by a reload, since that is plain scaling.
"""

from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from keelhaul.config.schema import Model
from keelhaul.settings.model_identity import locations
from keelhaul.settings.queries import base_of, has_server, servers_lost_by_query
from keelhaul.settings.schema import Settings


def with_removed_servers(
    applied: Settings, before: Sequence[Model], after: Sequence[Model]
) -> Settings:
    """Notes the servers that an `apply` takes from its models, which have ids and fingerprints."""
    earlier = {model.id: model for model in before}

    def removed() -> Iterator[tuple[int, str]]:
        for model in after:
            old = earlier.get(model.id, model)
            known = {*_removed_from(applied, model), *_addresses(locations(old))}
            known.update(servers_lost_by_query(old, model))
            yield from ((model.id, each) for each in known - _listed(model, known))

    return replace(applied, removed_servers=frozenset(removed()))


def has_former_servers(settings: Settings, held: Model, wanted: Model) -> bool:
    """Whether `wanted` has a server that the cluster's model `held` has left."""
    present, left = _addresses(locations(held)), _removed_from(settings, held)
    # A machine that starts with the file from before a move has no secret for the new servers.
    # That price is paid only for servers that `apply` is known to have removed.
    if not _needs_secrets(held):
        for former in settings.former_models:
            if former.id == held.id and present.isdisjoint(then := _addresses(former.servers)):
                left |= then
    return bool(_listed(wanted, left) - _listed(held, left))


def _removed_from(settings: Settings, model: Model) -> set[str]:
    return {server for its_id, server in settings.removed_servers if its_id == model.id}


def _listed(model: Model, servers: set[str]) -> set[str]:
    by_query = {each for each in servers if "?" in each and has_server(model, each)}
    return by_query | servers & _addresses(locations(model))


def _needs_secrets(model: Model) -> bool:
    has_dns_query = model.servers_dns is not None and model.servers_dns.endswith("?")
    return model.api_key is not None or bool(model.queries) or has_dns_query


def _addresses(found: Iterable[str]) -> set[str]:
    """Locations without their queries and paths, which are each machine's own."""
    return {
        each.partition(":")[0] if each.startswith(("file:", "dns:")) else base_of(each)
        for each in found
    }
