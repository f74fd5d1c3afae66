"""Which models a step's `min_model`, `max_model` and `sampling` leave it."""

from collections.abc import Sequence

from keelhaul.config.schema import Model
from keelhaul.jobs.request import JobRequest, ModelList, StepRequest
from keelhaul.jobs.sampling import RESERVED_OPTIONS, extra_options
from keelhaul.jobs.steps import Objection


def model_list(models: Sequence[Model]) -> ModelList:
    return tuple((model.name, model.id or model.asked_for) for model in models)


def models_named_by(steps: Sequence[StepRequest], models: Sequence[Model]) -> ModelList:
    """What to store with new steps, so that their bounds keep their meaning."""
    return model_list(models) if any(step.is_bounded for step in steps) else ()


def accepted_with(request: JobRequest, index: int) -> ModelList:
    """The models at the time of the submit or append that brought this step, if it has bounds."""
    return next((then for first, then in reversed(request.model_lists) if first <= index), ())


def permitted_ranks(step: StepRequest, models: Sequence[Model], then: ModelList = ()) -> list[int]:
    """Positions in `models`, which are weakest first. The step was accepted with those of `then`.

    A step from before 0.5.0 has none, so its bounds can only mean what they do now.
    """
    ranks = _within_bounds(step, models, then or model_list(models))
    # A step of disk format 1 may hold reserved options. They are not sent, as they were not then.
    extras = [option for option in extra_options(step.sampling) if option not in RESERVED_OPTIONS]
    return [
        rank for rank in ranks if all(option in models[rank].extra_sampling for option in extras)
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


def may_see_images(step: StepRequest, models: Sequence[Model]) -> bool:
    """Whether one of the models that a new step may use takes them."""
    return any(models[rank].takes_images for rank in permitted_ranks(step, models))


def _within_bounds(step: StepRequest, models: Sequence[Model], then: ModelList) -> Sequence[int]:
    if not step.is_bounded:
        return range(len(models))
    places = {name: place for place, (name, _) in enumerate(then)}
    lowest = 0 if step.min_model is None else places.get(step.min_model, len(then))
    highest = len(then) if step.max_model is None else places.get(step.max_model, -1)
    allowed = dict(then[lowest : highest + 1])
    if any(isinstance(its_id, int) for its_id in allowed.values()):
        return [rank for rank, model in enumerate(models) if model.id in allowed.values()]
    others = {name: asked_for for name, asked_for in then if name not in allowed}
    asked_now = {model.asked_for for model in models}

    def was_allowed(model: Model) -> bool:
        """0.5.0 stored no permanent ids, so neither the name nor the id may be another's."""
        if allowed.get(model.name) == model.asked_for:
            return True
        if model.name in others or model.asked_for in others.values():
            return False
        is_upgrade = model.name in allowed and allowed[model.name] not in asked_now
        return is_upgrade or model.asked_for in allowed.values()

    return [rank for rank, model in enumerate(models) if was_allowed(model)]
