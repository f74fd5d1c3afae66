"""Whether a new version of a workflow lets a step use a model that was ruled out for it."""

from collections.abc import Sequence, Set
from typing import NamedTuple

from keelhaul.config.schema import Workflow
from keelhaul.jobs.bodies import StepBody


class ModelNames(NamedTuple):
    # Both lists are weakest first, and use the names from after the change.
    after: Sequence[str]
    before: Sequence[str]
    listed_only: Set[str]


def is_wider(held: Workflow, wanted: Workflow, models: ModelNames) -> bool:
    """Both use the same names for models. A step with no `models` rules out the `listed_only`."""
    for place, step in enumerate(wanted.steps):
        earlier = _earlier_versions(step, place, held, wanted)
        named = {name for each in earlier for name in each.models or ()}
        had_lists = all(each.models is not None for each in earlier)
        if had_lists and (step.models is None or not named.issuperset(step.models)):
            return True
        if _permitted(step, models).difference(*(_permitted(each, models) for each in earlier)):
            return True
    return False


def _permitted(step: StepBody, models: ModelNames) -> set[str]:
    names = set(models.after) - models.listed_only if step.models is None else set(step.models)
    # A bound whose model is being removed still rules out the models that it did.
    order = models.after if step.min_model in models.after else models.before
    if step.min_model in order:
        names.difference_update(order[: order.index(step.min_model)])
    order = models.after if step.max_model in models.after else models.before
    if step.max_model in order:
        names.difference_update(order[order.index(step.max_model) + 1 :])
    # An unknown name is for the rules of a file to refuse.
    return names.intersection([*models.after, *models.before])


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
