"""Whether a new version of a workflow, or a new order of models, gives a step more models."""

import math
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from keelhaul.config.permitted import permitted_ranks
from keelhaul.config.schema import Model, Workflow
from keelhaul.jobs.bodies import StepBody

# By a model's name: its place in the order, weakest first.
Ranks = Mapping[str, int]
# What a step with no name is known by, the most telling first.
_WORDS = (
    attrgetter("instruction", "prompt", "system"),
    attrgetter("instruction", "prompt"),
    attrgetter("instruction"),
)


class ModelNames(NamedTuple):
    # Both use the names from after the change.
    after: Ranks
    before: Ranks
    listed_only: Set[str]
    listed_only_before: Set[str]
    # Those in the split of a trial.
    tried: Set[str]


def ranks_of(models: Sequence[Model]) -> Ranks:
    return {model.name: rank for rank, model in enumerate(models)}


def is_wider(held: Workflow, wanted: Workflow, models: ModelNames) -> bool:
    """Both use the same names for models."""
    for place, step in enumerate(wanted.steps):
        earlier = _earlier_versions(step, place, held, wanted)
        named = {name for each in earlier for name in each.models or ()}
        had_lists = all(each.models is not None for each in earlier)
        if had_lists and (step.models is None or not named.issuperset(step.models)):
            return True
        # A bound that names no model is for the rules of a file to refuse.
        is_valid = {step.min_model, step.max_model} <= {None, *models.after}
        if is_valid and _gains_a_model(step, earlier, models):
            return True
    return False


def narrowed(
    workflow: Workflow, limit: Workflow, models: ModelNames, ordered: Set[str]
) -> Workflow | None:
    """Gives no step a model that it lacks in `limit`. None if that would leave one with none.

    `ordered` are the models that were in the order for which `workflow` was written.
    """
    steps = []
    for place, step in enumerate(workflow.steps):
        earlier = _earlier_versions(step, place, limit, workflow)
        allowed = {name for each in earlier for name in _permitted_before(each, models)}
        both = allowed & (_permitted(step, models) if step.names_models else ordered)
        kept = tuple(name for name in step.models or models.after if name in both)
        # It would get any model that a reload adds.
        lacks_limit = not step.names_models and all(each.names_models for each in earlier)
        if step.output is not None or not (lacks_limit or _gains_a_model(step, earlier, models)):
            steps.append(step)
        elif kept:
            steps.append(replace(step, models=kept))
        else:
            return None
    return replace(workflow, steps=tuple(steps))


def let_in_by(ranks: Ranks, workflows: Iterable[Workflow], meant: Ranks) -> set[str]:
    """The models that a step's bounds rule out in the order that was `meant`, but not in this."""
    steps = [step for workflow in workflows for step in workflow.steps]
    return {
        name
        for step in steps
        for name in out_of_bounds(step, meant) - out_of_bounds(step, ranks)
        if name in ranks and (step.models is None or name in step.models)
    }


def _gains_a_model(step: StepBody, earlier: Sequence[StepBody], models: ModelNames) -> bool:
    """In a job that no trial draws, or in one that a trial does."""
    return any(
        _permitted(step, models, tried).difference(
            *(_permitted_before(each, models, tried) for each in earlier)
        )
        for tried in {frozenset[str](), frozenset(models.tried)}
    )


def _candidates(
    step: StepBody, names: Iterable[str], listed_only: Set[str], tried: Collection[str]
) -> set[str]:
    """What a router would permit, if the step's bounds took in the whole order."""
    models = [Model(name, listed_only=name in listed_only) for name in names]
    if step.is_bounded and models:
        step = replace(step, min_model=models[0].name, max_model=None)
    ranks = permitted_ranks(replace(step, sampling=None), models, tried=tried)
    return {models[rank].name for rank in ranks}


def _permitted(step: StepBody, models: ModelNames, tried: Collection[str] = ()) -> set[str]:
    candidates = _candidates(step, models.after, models.listed_only, tried)
    return candidates - out_of_bounds(step, models.after)


def _permitted_before(step: StepBody, models: ModelNames, tried: Collection[str] = ()) -> set[str]:
    """A reload may add a model within the bounds."""
    new = out_of_bounds(step, models.after) - models.before.keys()
    candidates = _candidates(step, models.after, models.listed_only_before, tried)
    return candidates - out_of_bounds(step, models.before) - new


def out_of_bounds(step: StepBody, ranks: Ranks) -> set[str]:
    lowest = ranks.get(step.min_model or "", 0)
    highest = ranks.get(step.max_model or "", math.inf)
    return {name for name, rank in ranks.items() if not lowest <= rank <= highest}


def _earlier_versions(
    step: StepBody, place: int, held: Workflow, wanted: Workflow
) -> Sequence[StepBody]:
    """Steps have no ids. One that cannot be traced may use whatever any step could."""
    if step.name is not None and (same := [s for s in held.steps if s.name == step.name]):
        return same
    for words in _WORDS:
        if same := [each for each in held.steps if words(each) == words(step)]:
            break
    if len(held.steps) == len(wanted.steps) and (not same or held.steps[place] in same):
        return [held.steps[place]]
    return same or held.steps
