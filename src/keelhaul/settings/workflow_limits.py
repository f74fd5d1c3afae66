"""Whether a new version of a workflow, or a new order of models, gives a step more models."""

import math
from collections.abc import Iterable, Mapping, Sequence, Set
from typing import NamedTuple

from msgspec.structs import replace

from keelhaul.config.schema import Model, Workflow
from keelhaul.jobs.bodies import StepBody

# By a model's name: its place in the order, weakest first.
Ranks = Mapping[str, int]


class ModelNames(NamedTuple):
    # Both use the names from after the change.
    after: Ranks
    before: Ranks
    listed_only: Set[str]


def ranks_of(models: Sequence[Model]) -> Ranks:
    return {model.name: rank for rank, model in enumerate(models)}


def is_wider(held: Workflow, wanted: Workflow, models: ModelNames) -> bool:
    """Both use the same names for models. A step with no `models` rules out the `listed_only`."""
    for place, step in enumerate(wanted.steps):
        earlier = _earlier_versions(step, place, held, wanted)
        named = {name for each in earlier for name in each.models or ()}
        had_lists = all(each.models is not None for each in earlier)
        if had_lists and (step.models is None or not named.issuperset(step.models)):
            return True
        # A bound that names no model is for the rules of a file to refuse.
        if {step.min_model, step.max_model} <= {None, *models.after}:
            permitted = _candidates(step, models) - out_of_bounds(step, models.after)
            if permitted.difference(*(_permitted_before(each, models) for each in earlier)):
                return True
    return False


def narrowed(workflow: Workflow, limit: Workflow, models: ModelNames) -> Workflow | None:
    """Gives no step a model that it lacks in `limit`. None if that would leave one with none."""
    steps = []
    for place, step in enumerate(workflow.steps):
        earlier = _earlier_versions(step, place, limit, workflow)
        allowed = {name for each in earlier for name in _permitted_before(each, models)}
        permitted = _candidates(step, models) - out_of_bounds(step, models.after)
        kept = tuple(name for name in step.models or models.after if name in permitted & allowed)
        if step.output is not None or permitted <= allowed:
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


def _candidates(step: StepBody, models: ModelNames) -> set[str]:
    if step.models is None:
        return models.after.keys() - models.listed_only
    return models.after.keys() & step.models


def _permitted_before(step: StepBody, models: ModelNames) -> set[str]:
    """A reload may add a model within the bounds."""
    new = out_of_bounds(step, models.after) - models.before.keys()
    return _candidates(step, models) - out_of_bounds(step, models.before) - new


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
    same = [each for each in held.steps if each.instruction == step.instruction]
    if len(held.steps) == len(wanted.steps) and (not same or held.steps[place] in same):
        return [held.steps[place]]
    return same or held.steps
