"""What the settings keep to while a machine may still run release 0.6.0, or go back to it."""

from collections.abc import Iterator

from msgspec.structs import replace

from keelhaul.settings.queries import without_fingerprints
from keelhaul.settings.schema import Entries, Settings

_FORMER_AMOUNTS = 1024
# That release refuses unknown fields, but keeps and ignores an amount with an unknown name.
_SERVER = "server "


def storable(settings: Settings, entries: Entries) -> Entries:
    return entries if settings.is_past_0_6 else without_fingerprints(entries)


def former_amounts(before: Settings, after: Entries) -> tuple[tuple[int, str, float], ...]:
    """That release takes an old file's budgets and prices unless it finds them among these."""
    if before.is_past_0_6:
        return ()
    now = set(_amounts(after))
    former = [a for a in (*before.former_amounts, *_amounts(before.entries)) if a not in now]
    return tuple(former[-_FORMER_AMOUNTS:])


def removed_servers(settings: Settings) -> frozenset[tuple[int, str]]:
    return settings.removed_servers.union(
        (its_id, name.removeprefix(_SERVER))
        for its_id, name, _ in settings.former_amounts
        if name.startswith(_SERVER)
    )


def storing_removed_servers(settings: Settings, removed: frozenset[tuple[int, str]]) -> Settings:
    if settings.is_past_0_6:
        return replace(settings, removed_servers=removed, former_amounts=())
    # They come first, so that a full list drops them and no budget.
    servers = [(its_id, _SERVER + server, 0.0) for its_id, server in sorted(removed)]
    amounts = [each for each in settings.former_amounts if not each[1].startswith(_SERVER)]
    return replace(settings, former_amounts=(*servers, *amounts))


def _amounts(entries: Entries) -> Iterator[tuple[int, str, float]]:
    for model in entries.models:
        if model.cost is not None and model.budget_per_day is not None:
            yield model.id, "budget_per_day", model.budget_per_day
            yield model.id, "cost.input", model.cost.input
            yield model.id, "cost.output", model.cost.output
