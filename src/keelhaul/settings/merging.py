"""A three-way merge: makes in the cluster's entries the edits between two versions of a file.

It does not judge them. `limits` does that, on the result.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, TypeVar

from msgspec.structs import asdict, replace

from keelhaul.config.schema import Model, Tenant, Workflow
from keelhaul.jobs.bodies import StepBody
from keelhaul.jobs.trials import Trial
from keelhaul.settings.keys import sorted_keys
from keelhaul.settings.model_identity import earlier_names, ids_of_entries, locations
from keelhaul.settings.queries import have_other_queries, renamed, still_listed
from keelhaul.settings.schema import Entries, Settings, is_same

_T = TypeVar("_T")
_Named = TypeVar("_Named", Model, Tenant, Trial, Workflow)
# These make sense only together.
SERVER_FIELDS = {"servers", "queries", "servers_file", "servers_dns"}


def merged(settings: Settings, last: Entries, read: Entries) -> Entries:
    was_called = earlier_names(last.models, read.models)
    models, new_names = _merged_models(settings, last.models, read.models, was_called)
    held = with_references(settings.entries, new_names)
    last = with_references(last, {old: new for new, old in was_called.items()})
    versions = held, last, read
    keys = _patched(*({key.digest: key for key in each.keys} for each in versions))
    return Entries(
        models,
        held.retention_s if read.retention_s == last.retention_s else read.retention_s,
        sorted_keys(keys.values()),
        tuple(_patched(*(by_name(each.workflows) for each in versions)).values()),
        _merged_tenants(*(by_name(each.tenants) for each in versions)),
        tuple(_patched(*(by_name(each.trials) for each in versions)).values()),
    )


def by_name(entries: Iterable[_Named]) -> dict[str, _Named]:
    return {entry.name: entry for entry in entries}


def comparable(model: Model) -> Model:
    """Without the values that are each machine's own business."""
    file, dns = model.servers_file and "", model.servers_dns and ""
    queries = dict.fromkeys(model.queries, "")
    return replace(model, id=0, servers_file=file, servers_dns=dns, queries=queries)


def _patched(
    held: Mapping[str, _T], last: Mapping[str, _T], read: Mapping[str, _T]
) -> dict[str, _T]:
    kept = {name: entry for name, entry in held.items() if name in read or name not in last}
    return kept | {name: each for name, each in read.items() if not is_same(each, last.get(name))}


def _edited_fields(last: _Named, read: _Named) -> set[str]:
    old, new = asdict(last), asdict(read)
    return {field for field in new if not is_same(old[field], new[field])}


def _with_fields(held: _Named, read: _Named, fields: Iterable[str]) -> _Named:
    return replace(held, **{field: getattr(read, field) for field in fields})


def _merged_tenants(
    held: Mapping[str, Tenant], last: Mapping[str, Tenant], read: Mapping[str, Tenant]
) -> tuple[Tenant, ...]:
    tenants = _patched(held, last, read)
    for name in held.keys() & read.keys():
        edited = _edited_fields(last.get(name, Tenant(name)), read[name])
        tenants[name] = _with_fields(held[name], read[name], edited)
    return tuple(tenants.values())


def _merged_models(
    settings: Settings, last: Sequence[Model], read: Sequence[Model], was_called: Mapping[str, str]
) -> tuple[tuple[Model, ...], dict[str, str]]:
    """Also returns the new name of each of the cluster's models that the file renames."""
    present, earlier = settings.entries.models, by_name(last)
    last_ids = ids_of_entries(last, present, settings.former_models)
    targets = _targets(settings, read, {new: last_ids.get(old) for new, old in was_called.items()})
    new_names = {
        targets[new].name: new for new, old in was_called.items() if new != old and new in targets
    }
    deleted = set(last_ids.values()) - {model.id for model in targets.values()}
    held = {m.id: _with_model_references(m, new_names) for m in present if m.id not in deleted}
    filed = []
    for entry in read:
        old = earlier[was_called[entry.name]] if entry.name in was_called else Model(entry.name)
        edited = _edited_model_fields(old, entry)
        if entry.name in targets:
            its_id = targets[entry.name].id
            held[its_id] = _with_model_edits(held[its_id], entry, edited)
            filed.append(held[its_id])
        elif edited:
            filed.append(entry)
    order = [was_called[entry.name] for entry in read if entry.name in was_called]
    is_reordered = order != [name for name in earlier if name in order]
    return _in_order(list(held.values()), filed, is_reordered=is_reordered), new_names


def _targets(
    settings: Settings, read: Sequence[Model], earlier_ids: Mapping[str, int | None]
) -> dict[str, Model]:
    """By an entry's name: the cluster's model in which its edits are made."""
    present = settings.entries.models
    ids = ids_of_entries(read, present, settings.former_models)
    # An entry that stands for a removed model has nothing to do with the next one of its name.
    known = ids.keys() | {name for name, its_id in earlier_ids.items() if its_id is not None}
    namesakes = {model.name: model.id for model in present if model.name not in known}
    # The cluster may have an edit already, from `apply` or from another node.
    up_to_date = {
        entry.name: model.id
        for entry in read
        for model in present
        if entry.name == model.name and locations(entry) == locations(model)
    }
    free, targets = {model.id: model for model in present}, dict[str, Model]()
    for found in up_to_date, earlier_ids, ids, namesakes:
        for entry in read:
            its_id = found.get(entry.name)
            if entry.name not in targets and its_id is not None and its_id in free:
                targets[entry.name] = free.pop(its_id)
    return targets


def _edited_model_fields(last: Model, read: Model) -> set[str]:
    old = renamed(last, read.name)
    edited = _edited_fields(comparable(old), comparable(read))
    if last.name != read.name:
        edited.add("name")
    # A new path or query alone is the machine's own. With a new `model`, it may be another pool.
    is_replaced = "model" in edited and locations(old) != locations(read)
    if edited & SERVER_FIELDS or have_other_queries(old, read) or is_replaced:
        edited |= {*SERVER_FIELDS, "api_key"}
    if last.asked_for != read.asked_for and read.cost is not None:
        # The cluster's prices are those of what it asks for now.
        edited.add("cost")
    return edited


def _with_model_edits(held: Model, read: Model, edited: set[str]) -> Model:
    if "name" in edited:
        held = renamed(held, read.name)
    read = renamed(read, held.name)
    if "servers" in edited:
        held = replace(held, draining=still_listed(held.draining, held, read))
    if "cost" in edited and held.cost is None:
        edited = edited | {"budget_per_day"}
    merged = _with_fields(held, read, edited)
    if _is_drained(merged) and not _is_drained(read):
        # The file counts on a server that the cluster lacks.
        return replace(merged, draining=held.draining)
    return merged


def _is_drained(model: Model) -> bool:
    return set(model.servers) <= set(model.draining)


def _in_order(held: list[Model], filed: list[Model], *, is_reordered: bool) -> tuple[Model, ...]:
    """The cluster's order, unless the file's has changed. A new model follows its predecessor."""
    if is_reordered:
        in_turn = iter([model for model in filed if model in held])
        held = [next(in_turn) if model in filed else model for model in held]
    for place, model in enumerate(filed):
        if model not in held:
            held.insert(held.index(filed[place - 1]) + 1 if place else 0, model)
    return tuple(held)


def _following(entry: Any, fields: Iterable[str], new_names: Mapping[str, str]) -> dict[str, str]:
    """The new values of those of these fields that name a renamed model."""
    named = {field: getattr(entry, field) for field in fields}
    return {field: new_names[name] for field, name in named.items() if name in new_names}


def _with_model_references(model: Model, new_names: Mapping[str, str]) -> Model:
    return replace(model, **_following(model, ("base", "quality_model"), new_names))


def with_references(entries: Entries, new_names: Mapping[str, str]) -> Entries:
    """Tenants, trials and workflows follow a model, and not a name that another may take."""

    def follow(names: tuple[str, ...] | None) -> tuple[str, ...] | None:
        return None if names is None else tuple(new_names.get(name, name) for name in names)

    def step(old: StepBody) -> StepBody:
        bounds = _following(old, ("min_model", "max_model"), new_names)
        return replace(old, models=follow(old.models), **bounds)

    def split(trial: Trial) -> dict[str, float]:
        return dict(sorted((new_names.get(name, name), w) for name, w in trial.split.items()))

    return replace(
        entries,
        tenants=tuple(replace(each, models=follow(each.models)) for each in entries.tenants),
        trials=tuple(replace(each, split=split(each)) for each in entries.trials),
        workflows=tuple(replace(w, steps=tuple(map(step, w.steps))) for w in entries.workflows),
    )
