"""Which models a step's `min_model`, `max_model` and `sampling` leave it."""

from collections.abc import Sequence

from keelhaul.config.schema import Model
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.sampling import extra_options
from keelhaul.jobs.steps import Objection


def permitted_ranks(step: StepRequest, models: Sequence[Model]) -> list[int]:
    """Positions in `models`, which are weakest first.

    A reload may have changed the models since the step was accepted. If its `min_model` is gone,
    only the strongest is sure to be as good; if its `max_model` is gone, only the weakest is sure
    to be as modest. Where the two then cross, `min_model` wins. An option that no model takes any
    more leaves no model at all.
    """
    ranks = {model.name: rank for rank, model in enumerate(models)}
    last = len(models) - 1
    lowest = 0 if step.min_model is None else ranks.get(step.min_model, last)
    highest = last if step.max_model is None else ranks.get(step.max_model, 0)
    extras = extra_options(step.sampling)
    return [
        rank
        for rank in range(lowest, max(lowest, highest) + 1)
        if all(option in models[rank].extra_sampling for option in extras)
    ]


def step_objection(step: StepRequest, models: Sequence[Model]) -> Objection | None:
    """Why a new step cannot be accepted with these models."""
    if not step.is_restricted:
        return None
    names = [model.name for model in models]
    for field, name in (("min_model", step.min_model), ("max_model", step.max_model)):
        if name is not None and name not in names:
            return Objection(field, f"is {name[:80]!r}, but the models are: {', '.join(names)}")
    low, high = step.min_model, step.max_model
    if low and high and names.index(high) < names.index(low):
        return Objection("max_model", f"is {high!r}, which is weaker than `min_model`, {low!r}")
    extras = extra_options(step.sampling)
    for option in extras:
        if all(option not in model.extra_sampling for model in models):
            cause = "is not a sampling option, and no model has it in its `extra_sampling`"
            return Objection(f"sampling.{option[:80]}", cause)
    if not permitted_ranks(step, models):
        cause = f"uses {', '.join(extras)}, which none of the step's models takes in full"
        return Objection("sampling", cause)
    return None
