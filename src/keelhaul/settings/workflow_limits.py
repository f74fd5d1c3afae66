"""Whether a new version of a workflow lets a step use a model that its `models` ruled out."""

from collections.abc import Sequence, Set

from keelhaul.config.schema import Workflow
from keelhaul.jobs.bodies import StepBody


def is_wider(held: Workflow, wanted: Workflow, listed_only: Set[str]) -> bool:
    """Both use the same names for models. A step with no `models` rules out the `listed_only`."""
    for place, step in enumerate(wanted.steps):
        earlier = _earlier_versions(step, place, held, wanted)
        named = {name for each in earlier for name in each.models or ()}
        gained = set(step.models or ()) - named
        if any(each.models is None for each in earlier):
            if gained & listed_only:
                return True
        elif step.models is None or gained:
            return True
    return False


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
