"""Which models a step's `min_model`, `max_model` and `sampling` leave it."""

from collections.abc import Sequence

from keelhaul.config.schema import Model
from keelhaul.jobs.request import ModelList, StepRequest
from keelhaul.jobs.sampling import RESERVED_OPTIONS, extra_options
from keelhaul.jobs.steps import Objection


def model_list(models: Sequence[Model]) -> ModelList:
    return tuple((model.name, model.model or model.name) for model in models)


def models_named_by(steps: Sequence[StepRequest], models: Sequence[Model]) -> ModelList:
    """What to store with new steps, so that their bounds keep their meaning."""
    return model_list(models) if any(step.is_bounded for step in steps) else ()


def permitted_ranks(step: StepRequest, models: Sequence[Model]) -> list[int]:
    """Positions in `models`, which are weakest first.

    These may not be the models that the step was accepted with, after a reload or on a machine that
    missed one. A bound that they lack leaves none, since nothing says where it lies among them.
    """
    ranks = {model.name: rank for rank, model in enumerate(models)}
    lowest = 0 if step.min_model is None else ranks.get(step.min_model, len(models))
    highest = len(models) - 1 if step.max_model is None else ranks.get(step.max_model, -1)
    # A step of disk format 1 may hold reserved options. They are not sent, as they were not then.
    extras = [option for option in extra_options(step.sampling) if option not in RESERVED_OPTIONS]
    return [
        rank
        for rank in range(lowest, highest + 1)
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
