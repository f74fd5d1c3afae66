"""Only `keelhaul apply` may loosen a limit that the cluster has.

Nobody can tell a file that was edited from an old one that was put back. So whatever a reload, a
start or a recovery would commit passes `within_limits`, which compares it with the settings in
force. It never looks at what was edited. See journal/only-apply-loosens.md.
"""

from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from keelhaul.config.schema import Cost, Model, Tenant, Workflow
from keelhaul.jobs.trials import Trial
from keelhaul.settings.former_servers import has_former_servers
from keelhaul.settings.keys import has_operator, locks_out, sorted_keys
from keelhaul.settings.merging import SERVER_FIELDS, by_name, with_references
from keelhaul.settings.model_identity import ids_of_entries, locations, returning_models, with_ids
from keelhaul.settings.queries import base_of, renamed, still_listed
from keelhaul.settings.schema import Entries, HashedKey, Settings
from keelhaul.settings.trial_limits import tried_by, within_shares
from keelhaul.settings.workflow_limits import (
    ModelNames,
    is_wider,
    let_in_by,
    out_of_bounds,
    ranks_of,
)


class Allowed(NamedTuple):
    # The models have their ids.
    entries: Entries
    # What was asked for in vain, in words.
    left_out: list[str]


def within_limits(settings: Settings, wanted: Entries, file: Entries) -> Allowed:
    """As much of `wanted` as loosens nothing. `file` is the one that its new keys come from."""
    before, left_out = settings.entries, list[str]()
    if wanted.retention_s < before.retention_s:
        left_out.append("a lower retention_s, which needs `keelhaul apply --shorten-retention`")
        wanted = replace(wanted, retention_s=before.retention_s)
    wanted = replace(wanted, models=tuple(_models(settings, wanted.models, left_out)))
    wanted = replace(wanted, models=_in_safe_order(before, wanted, left_out))
    wanted = replace(wanted, workflows=tuple(_workflows(before, wanted, left_out)))
    wanted = _within_files_bounds(before, wanted, file, left_out)
    wanted = replace(wanted, tenants=tuple(_tenants(before, wanted, left_out)))
    wanted = replace(wanted, trials=tuple(_trials(before, wanted, left_out)))
    return Allowed(replace(wanted, keys=_keys(settings, wanted, file, left_out)), left_out)


def with_limits_of(file: Entries, entries: Entries, settings: Settings) -> Entries:
    """`entries`, in which no tenant may do more than the file lets it."""
    new_names = names_in(entries, file, settings)
    tenants = by_name(entries.tenants)
    for limit in file.tenants:
        held = tenants.get(limit.name, Tenant(limit.name))
        if (narrowed := _narrowed(held, limit, new_names)) != held:
            tenants[limit.name] = narrowed
    return replace(entries, tenants=tuple(tenants.values()))


def names_in(entries: Entries, file: Entries, settings: Settings) -> dict[str, str]:
    """What `entries` call each of the file's models that they have."""
    ids = ids_of_entries(file.models, entries.models, settings.former_models)
    names = {model.id: model.name for model in entries.models}
    return {name: names[its_id] for name, its_id in ids.items() if its_id in names}


def _needs_apply(change: str) -> str:
    return f"{change}, which needs `keelhaul apply`"


def _models(settings: Settings, wanted: Sequence[Model], left_out: list[str]) -> list[Model]:
    wanted = with_ids(settings, wanted)
    present = {model.id: model for model in settings.entries.models}
    successors = {model.id: model for model in wanted}
    gone = [model for model in present.values() if model.id not in successors]
    returning = returning_models(settings, wanted) | {
        model.name
        for model in wanted
        if model.id not in present and any(has_former_servers(settings, m, model) for m in gone)
    }
    names = {model.name for model in wanted} - returning
    givers = {
        model.id: [m for m in present.values() if _gives_servers(m, successors.get(m.id), model)]
        for model in wanted
    }
    # A giver keeps its servers too, or the next node's reload would find them with no owner.
    unmoved = set[int]()
    for model in [each for each in wanted if each.id in present]:
        if owners := _stricter_owners(settings, present[model.id], model, givers[model.id]):
            whose = " and ".join(owners.values())
            left_out.append(_needs_apply(f"servers of {whose} in the model {model.name}"))
            unmoved |= {model.id, *owners}
        elif has_former_servers(settings, present[model.id], model):
            left_out.append(_needs_apply(f"the return of servers that {model.name} has left"))
            unmoved |= {model.id, *(each.id for each in givers[model.id])}
    taken, staying = list[Model](), set(unmoved)
    # A giver whose entry has moved elsewhere under a new id stays as it is, and keeps its name.
    held_back = {model.name for model in gone if model.id in unmoved}
    for model in [each for each in wanted if each.id in present or each.name not in held_back]:
        # A new id must be no way round the limits of the model that had the name or the servers.
        replaced = [m for m in gone if m.name == model.name or m in givers[model.id]]
        if model.name in returning:
            left_out.append(_needs_apply(f"the return of the removed model {model.name}"))
            replaced += [m for m in gone if has_former_servers(settings, m, model)]
            staying.update(each.id for each in replaced)
            names.update(each.name for each in replaced)
        elif model.base in returning - names:
            left_out.append(_needs_apply(f"the adapter {model.name} of a removed model"))
        elif model.id not in present:
            taken.append(with_limits_of_models(model, [*replaced, *givers[model.id]], left_out))
        else:
            limited = with_limits_of_models(model, [present[model.id]], left_out)
            if model.id in unmoved:
                limited = _with_servers_of(present[model.id], limited)
            taken.append(limited)
    for model in gone:
        if model.id in staying and model.name not in by_name(taken):
            taken.insert(_former_place(model, settings.entries.models, taken), model)
    return taken


def _with_servers_of(held: Model, model: Model) -> Model:
    """They are still asked for what they run, and not for what the other servers would."""
    if model.asked_for != held.asked_for:
        model = replace(model, model=held.model if model.name == held.name else held.asked_for)
    kept, fields = renamed(held, model.name), (*SERVER_FIELDS, "draining", "api_key")
    listed = still_listed(model.servers, model, kept)
    draining = {*still_listed(model.draining, model, kept), *(set(kept.draining) - set(listed))}
    # The last server is not drained in favor of one that is left out.
    if draining not in (set(kept.draining), set(kept.servers)):
        kept = replace(kept, draining=tuple(url for url in kept.servers if url in draining))
    return replace(model, **{field: getattr(kept, field) for field in fields})


def _former_place(model: Model, before: Sequence[Model], now: Sequence[Model]) -> int:
    """The order is that of strength, so a model that stays goes after those that were weaker."""
    weaker, known = before[: before.index(model)], {each.id for each in before}
    ids, names = {each.id for each in weaker}, by_name(weaker)
    places = [
        place
        for place, each in enumerate(now, 1)
        if each.id in ids or (each.id not in known and each.name in names)
    ]
    return max(places, default=0)


def _gives_servers(giver: Model, its_successor: Model | None, taker: Model) -> bool:
    if giver.id == taker.id:
        return False
    # An older file may write the query otherwise, so the address of a server that it loses counts.
    kept = () if its_successor is None else its_successor.servers
    lost = Counter(map(base_of, giver.servers)) - Counter(map(base_of, kept))
    return bool(locations(giver) & locations(taker) or lost.keys() & map(base_of, taker.servers))


def _stricter_owners(
    settings: Settings, held: Model, model: Model, givers: Sequence[Model]
) -> dict[int, str]:
    """By id: the names of other models whose limits their servers would shed by joining this."""
    if not (gained := locations(model) - locations(held)):
        return {}
    lists = [names for names in _lists_of_models(settings.entries) if held.name in names]
    owners = {}
    for other in givers:
        is_opened = model.is_ordered and not other.is_ordered
        if other.cost or is_opened or any(other.name not in names for names in lists):
            owners[other.id] = other.name
    ids = {m.id for m in settings.entries.models}
    for former in settings.former_models:
        is_alike = former.asked_for == model.asked_for and not gained.isdisjoint(former.servers)
        if is_alike and former.id not in ids:
            owners[former.id] = former.name
    return owners


def _lists_of_models(entries: Entries) -> Iterator[Collection[str]]:
    """The models that each tenant, and each step of a workflow, is confined to."""
    yield from (tenant.models for tenant in entries.tenants if tenant.models)
    ranks = ranks_of(entries.models)
    for workflow in entries.workflows:
        for step in workflow.steps:
            yield set(step.models or ranks) - out_of_bounds(step, ranks)


def with_limits_of_models(model: Model, limits: Sequence[Model], left_out: list[str]) -> Model:
    for limit in limits:
        if model.is_ordered and not limit.is_ordered:
            left_out.append(_needs_apply(f"the end of {limit.name}'s listed_only"))
            model = replace(model, listed_only=True)
        if model.shared_cache and not limit.shared_cache and limit.base is None:
            left_out.append(_needs_apply(f"the shared_cache of {model.name}"))
            model = replace(model, shared_cache=False)
        if limit.cost is None or limit.budget_per_day is None:
            continue
        if model.cost is None or model.budget_per_day is None:
            left_out.append(_needs_apply(f"the removal of {limit.name}'s cost"))
            model = replace(model, cost=limit.cost, budget_per_day=limit.budget_per_day)
            continue
        asked, held = model.cost, limit.cost
        cost = Cost(max(asked.input, held.input), max(asked.output, held.output))
        budget = min(model.budget_per_day, limit.budget_per_day)
        if cost != asked:
            left_out.append(_needs_apply(f"a lower cost of {model.name}"))
        if budget != model.budget_per_day:
            left_out.append(_needs_apply(f"a higher budget_per_day of {model.name}"))
        model = replace(model, cost=cost, budget_per_day=budget)
    return model


def _tenants(before: Entries, wanted: Entries, left_out: list[str]) -> Iterator[Tenant]:
    limits, asked_for = by_name(before.tenants), by_name(wanted.tenants)
    new_names, models = _new_names(before.models, wanted.models), by_name(wanted.models)
    for name in sorted(limits.keys() | asked_for.keys()):
        unlimited = Tenant(name)
        asked = asked_for.get(name, unlimited)
        tenant = _narrowed(asked, limits.get(name, unlimited), new_names)
        if tenant.models != asked.models:
            left_out.append(_needs_apply(f"more models for tenant {name}"))
        if tenant.tokens_per_minute != asked.tokens_per_minute:
            left_out.append(_needs_apply(f"more tokens_per_minute for tenant {name}"))
        if tenant.models is not None:
            # It may name a model that was removed, or whose return was left out.
            tenant = replace(tenant, models=tuple(m for m in tenant.models if m in models))
        if name in asked_for or tenant != unlimited:
            yield tenant


def _workflows(before: Entries, wanted: Entries, left_out: list[str]) -> Iterator[Workflow]:
    held, models = _in_new_names(before, wanted.models)
    for workflow in wanted.workflows:
        if workflow.name in held and is_wider(held[workflow.name], workflow, models):
            left_out.append(_needs_apply(f"more models for a step of workflow {workflow.name}"))
            yield held[workflow.name]
        else:
            yield workflow


def _in_safe_order(before: Entries, wanted: Entries, left_out: list[str]) -> tuple[Model, ...]:
    """The order gives a step's bounds their meaning, so it can widen a step that nobody edited."""
    held, models = _in_new_names(before, wanted.models)
    for each in _workflows(before, wanted, []):
        if each.name in held and is_wider(held[each.name], each, models):
            left_out.append(_needs_apply(f"an order of models that widens workflow {each.name}"))
            known = [model for model in wanted.models if model.name in models.before]
            in_turn = iter(sorted(known, key=lambda model: models.before[model.name]))
            return tuple(next(in_turn) if model in known else model for model in wanted.models)
    return wanted.models


def _in_new_names(
    before: Entries, after: Sequence[Model]
) -> tuple[dict[str, Workflow], ModelNames]:
    new_names, ids = _new_names(before.models, after), {model.id for model in before.models}
    listed_only = {new_names.get(m.name, m.name) for m in before.models if not m.is_ordered}
    # A new id and name are no way round a bound either.
    ranks = {
        new.name: rank
        for rank, old in enumerate(before.models)
        for new in after
        if new.id not in ids and new.asked_for == old.asked_for and locations(new) & locations(old)
    }
    ranks |= {new_names.get(name, name): rank for name, rank in ranks_of(before.models).items()}
    held = by_name(with_references(before, new_names).workflows)
    tried = {new_names.get(name, name) for trial in before.trials for name in tried_by(trial)}
    return held, ModelNames(ranks_of(after), ranks, listed_only, listed_only, tried)


def _within_files_bounds(
    before: Entries, wanted: Entries, file: Entries, left_out: list[str]
) -> Entries:
    """What a file adds gets no more than its own order gives it, if the cluster keeps another."""
    ranks = ranks_of([model for model in wanted.models if model.is_ordered])
    meant, held, workflows = ranks_of(file.models), by_name(before.workflows), []
    for each in wanted.workflows:
        if each.name in held or not let_in_by(ranks, [each], meant):
            workflows.append(each)
        else:
            left_out.append(_needs_apply(f"workflow {each.name} with another order of models"))
    exposed, models = let_in_by(ranks, workflows, meant), list(wanted.models)
    for rank, model in enumerate(models):
        if model.name in exposed and all(model.id != old.id for old in before.models):
            left_out.append(_needs_apply(f"the place of {model.name} in another order of models"))
            models[rank] = replace(model, listed_only=True)
    return replace(wanted, models=tuple(models), workflows=tuple(workflows))


def _trials(before: Entries, wanted: Entries, left_out: list[str]) -> Iterator[Trial]:
    new_names = _new_names(before.models, wanted.models)
    closed = {new_names[m.name] for m in before.models if not m.is_ordered and m.name in new_names}
    kept = within_shares(wanted.trials, with_references(before, new_names).trials, closed)
    for trial in wanted.trials:
        if kept.get(trial.name) != trial:
            left_out.append(_needs_apply(f"the trial {trial.name} of a listed_only model"))
        if trial.name in kept:
            yield kept[trial.name]


def _new_names(before: Sequence[Model], after: Sequence[Model]) -> dict[str, str]:
    """What each model that is still there is now called."""
    names, namesakes, found = {model.id: model.name for model in after}, by_name(after), {}
    for model in before:
        if model.id in names:
            found[model.name] = names[model.id]
        elif (other := namesakes.get(model.name)) and _has_same_servers(model, other):
            # It was upgraded to weights that another pool has had, which gives it a new id.
            found[model.name] = model.name
    return found


def _has_same_servers(first: Model, second: Model) -> bool:
    return first.base is None and locations(first) == locations(second)


def _narrowed(tenant: Tenant, limit: Tenant, new_names: Mapping[str, str]) -> Tenant:
    """`new_names` leads from the models' names in `limit` to those in `tenant`."""
    if limit.models is not None:
        allowed = [new_names[name] for name in limit.models if name in new_names]
        asked = allowed if tenant.models is None else tenant.models
        tenant = replace(tenant, models=tuple(name for name in asked if name in allowed))
    quotas = [t.tokens_per_minute for t in (tenant, limit) if t.tokens_per_minute is not None]
    return replace(tenant, tokens_per_minute=min(quotas, default=None))


def _keys(
    settings: Settings, wanted: Entries, file: Entries, left_out: list[str]
) -> tuple[HashedKey, ...]:
    before = settings.entries.keys
    present = {key.digest: key for key in before}
    gone = {key.digest for key in settings.removed_keys} - present.keys()
    stricter = set(with_limits_of(file, wanted, settings).tenants) - set(wanted.tenants)
    lacking_limits = {tenant.name for tenant in stricter}
    keys = {}
    for key in wanted.keys:
        if key in settings.removed_keys or key.digest in gone:
            refused = "a key that was removed or changed"
        elif key.tenant in lacking_limits and key != present.get(key.digest):
            refused = f"a key of tenant {key.tenant} while the cluster lacks that tenant's limits"
        else:
            keys[key.digest] = key
            continue
        if _needs_apply(refused) not in left_out:
            left_out.append(_needs_apply(refused))
        if key.digest in present:
            keys[key.digest] = present[key.digest]
    if locks_out(before, list(keys.values())):
        left_out.append("the removal of the last operator's key")
        # A file with no keys at all is far more likely the wrong file than meant.
        keeps_all = not (file.keys and has_operator(before))
        keys |= {key.digest: key for key in before if keeps_all or key.tenant is None}
    return sorted_keys(keys.values())
