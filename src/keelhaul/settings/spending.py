"""Keeps an older file, or a change that is in doubt, from letting the cluster spend more."""

from collections.abc import Sequence

from msgspec.structs import replace

from keelhaul.config.error import ConfigError
from keelhaul.config.schema import Cost, Model
from keelhaul.settings.model_identity import with_model_ids
from keelhaul.settings.schema import Settings

_FORMER_AMOUNTS = 1024
_BUDGET, _INPUT, _OUTPUT = "budget_per_day", "cost.input", "cost.output"


def with_former_amounts(before: Settings, after: Settings) -> Settings:
    old, new = (
        [(model.id, *amount) for model in each.entries.models for amount in _amounts(model).items()]
        for each in (before, after)
    )
    former = [each for each in (*before.former_amounts, *old) if each not in new]
    return replace(after, former_amounts=tuple(former[-_FORMER_AMOUNTS:]))


def check_paid_models_are_known(settings: Settings, wanted: tuple[Model, ...]) -> None:
    """Spending follows a model's id or its name, so a paid model must not lose both at once."""
    before, after = settings.entries.models, _with_ids(settings, wanted)
    gone = _paid_only_in(before, after)
    new = [name for name in _paid_only_in(after, before) if name not in gone]
    if new and gone:
        raise ConfigError(
            f"models: the paid model {new[0]} takes the place of {gone[0]}, so the day's spending "
            "would start again. Make two changes: to keep the spending, `model` and then `name`; "
            f"for a separate budget, remove {gone[0]} and then add {new[0]}"
        )


def without_stale_amounts(
    settings: Settings, last: Sequence[Model], wanted: tuple[Model, ...], left_out: list[str]
) -> tuple[Model, ...]:
    """A higher budget or a lower price must be new to both the cluster and the `last` file."""
    present = settings.entries.models
    models = []
    for model in _with_ids(settings, wanted):
        paid, amounts = _paid_as(model, present), _amounts(model)
        if paid and not amounts:
            left_out.append(f"the removal of {paid.name}'s cost, which needs `keelhaul apply`")
            amounts = _amounts(paid)
        # A model that was removed spends nothing, and one that was made free has no limit.
        is_present = any(each.id == model.id for each in present)
        in_force = _amounts(paid) or ({} if is_present or not amounts else {_BUDGET: 0.0})
        filed = _amounts(_paid_as(model, last))
        for field, held in in_force.items():
            asked = amounts[field]
            is_former = ((paid or model).id, field, asked) in settings.former_amounts
            spends_more = asked > held if field == _BUDGET else asked < held
            if spends_more and (is_former or asked == filed.get(field)):
                left_out.append(f"an earlier {field} of {model.name}, which needs `keelhaul apply`")
                amounts[field] = held
        models.append(_with_amounts(model, amounts) if amounts else model)
    return tuple(models)


def _with_ids(settings: Settings, wanted: tuple[Model, ...]) -> tuple[Model, ...]:
    proposed = replace(settings, entries=replace(settings.entries, models=wanted))
    return with_model_ids(settings, proposed).entries.models


def _paid_only_in(models: Sequence[Model], others: Sequence[Model]) -> list[str]:
    ids = {other.id for other in others}
    return [model.name for model in models if model.cost and model.id not in ids]


def _paid_as(model: Model, others: Sequence[Model]) -> Model | None:
    """Several models may share a provider's address, so that is the weakest sign."""

    def likeness(other: Model) -> tuple[bool, bool, bool]:
        shares_servers = not set(other.servers).isdisjoint(model.servers)
        return other.id == model.id, other.name == model.name, shares_servers and not model.cost

    best = max((each for each in others if each.cost), key=likeness, default=None)
    return best if best and any(likeness(best)) else None


def _amounts(model: Model | None) -> dict[str, float]:
    if model is None or model.cost is None or model.budget_per_day is None:
        return {}
    return {_BUDGET: model.budget_per_day, _INPUT: model.cost.input, _OUTPUT: model.cost.output}


def _with_amounts(model: Model, amounts: dict[str, float]) -> Model:
    cost = Cost(amounts[_INPUT], amounts[_OUTPUT])
    return replace(model, cost=cost, budget_per_day=amounts[_BUDGET])
