"""Which models a step's `models`, bounds and `sampling` leave it."""

from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import replace

from keelhaul.config.schema import Model, with_adapters_filled_in
from keelhaul.jobs.request import JobRequest, ModelList, StepRequest
from keelhaul.jobs.sampling import RESERVED_OPTIONS, extra_options
from keelhaul.jobs.steps import Objection


def model_list(models: Sequence[Model]) -> ModelList:
    return tuple((m.name, (m.id if m.is_ordered else -m.id) or m.asked_for) for m in models)


def models_named_by(steps: Sequence[StepRequest], models: Sequence[Model]) -> ModelList:
    """What to store with new steps, so that the names in them keep their meaning."""
    return model_list(models) if any(step.names_models for step in steps) else ()


def accepted_with(request: JobRequest, index: int) -> ModelList:
    """The models at the time of the submit or append that brought this step, if it names any."""
    return next((then for first, then in reversed(request.model_lists) if first <= index), ())


def tried_models(request: JobRequest, names: Iterable[str], models: Sequence[Model]) -> list[str]:
    """What these models of the job's trial are called now, if they are still there."""
    then = accepted_with(request, 0)
    if not then or any(isinstance(its_id, str) for _, its_id in then):
        # Release 0.6.0 stored no ids for a trial, so a name that two models have had means neither.
        ambiguous = {model.name for model in models if model.has_reused_name}
        return [name for name in names if name not in ambiguous]
    return [model.name for name in names for model in models if _is_named(model, (name,), then)]


def permitted_ranks(
    step: StepRequest, models: Sequence[Model], then: ModelList = (), *, tried: Collection[str] = ()
) -> list[int]:
    """Positions in `models`, which are weakest first. The step was accepted with those of `then`.

    A step from before 0.5.0 has none, so its bounds can only mean what they do now. `tried` names
    the models of its trial's split.
    """
    models, then = with_adapters_filled_in(models), then or model_list(models)
    ranks = _within_bounds(step, models, then)
    if step.is_bounded:
        ranks = [rank for rank in ranks if models[rank].is_ordered]
    if step.models is None:
        ranks = [rank for rank in ranks if models[rank].is_ordered or models[rank].name in tried]
    else:
        ranks = [rank for rank in ranks if _is_named(models[rank], step.models, then)]
    # A step of disk format 1 may hold reserved options. They are not sent, as they were not then.
    extras = [option for option in extra_options(step.sampling) if option not in RESERVED_OPTIONS]
    return [
        rank for rank in ranks if all(option in models[rank].extra_sampling for option in extras)
    ]


def leaves_a_choice(models: Sequence[Model], listed: Collection[str] | None) -> bool:
    """Whether a step that rules out no model is sure to have one."""
    return listed is None and any(model.is_ordered for model in models)


def step_objection(
    step: StepRequest, models: Sequence[Model], *, listed: Collection[str] | None = None
) -> Objection | None:
    """Why a new step cannot be accepted with these models. `listed` is its tenant's list."""
    if objection := _objection_to_names(step, models, listed):
        return objection
    has_doubt = step.needs_tools and any(model.tools is False for model in models)
    if has_doubt and not _may_use_tools(step, models, listed):
        return Objection("tools", "cannot be given, since the step's models have `tools = false`")
    return None


def _objection_to_names(
    step: StepRequest, models: Sequence[Model], listed: Collection[str] | None
) -> Objection | None:
    if not step.is_restricted and (step.output is not None or leaves_a_choice(models, listed)):
        return None
    names = [model.name for model in models]
    bounds = [("min_model", step.min_model), ("max_model", step.max_model)]
    named = [(f"models[{place}]", name) for place, name in enumerate(step.models or ())]
    for field, name in bounds + named:
        if name is not None and name not in names:
            return Objection(field, f"is {name[:80]!r}, but the models are: {', '.join(names)}")
    for field, name in bounds:
        if name is not None and not models[names.index(name)].is_ordered:
            return Objection(field, f"is {name!r}, which is listed only, and so not in the order")
    low, high = step.min_model, step.max_model
    if low and high and names.index(high) < names.index(low):
        return Objection("max_model", f"is {high!r}, which is weaker than `min_model`, {low!r}")
    extras = extra_options(step.sampling)
    for option in extras:
        if all(option not in model.extra_sampling for model in models):
            cause = "is not a sampling option, and no model has it in its `extra_sampling`"
            return Objection(f"sampling.{option[:80]}", cause)
    if not permitted_ranks(replace(step, sampling=None), models):
        if step.models is None:
            return Objection("models", "is required, since every model is listed only")
        return Objection("models", "names no model that is within `min_model` and `max_model`")
    if not (ranks := permitted_ranks(step, models)):
        cause = f"uses {', '.join(extras)}, which none of the step's models takes in full"
        return Objection("sampling", cause)
    if listed is not None and all(names[rank] not in listed for rank in ranks):
        cause = f"leaves none of those that the tenant may use: {', '.join(listed) or 'none'}"
        return Objection("models", cause)
    return None


def may_see_images(
    step: StepRequest, models: Sequence[Model], listed: Collection[str] | None
) -> bool:
    """Whether one of the models that a new step may use takes them."""
    models = with_adapters_filled_in(models)
    own = (models[rank] for rank in permitted_ranks(step, models))
    return any(model.takes_images and (listed is None or model.name in listed) for model in own)


def _may_use_tools(
    step: StepRequest, models: Sequence[Model], listed: Collection[str] | None
) -> bool:
    """Whether one of the models that a new step may use is not known to lack them."""
    models = with_adapters_filled_in(models)
    own = (models[rank] for rank in permitted_ranks(step, models))
    return any(each.tools is not False and (listed is None or each.name in listed) for each in own)


def _is_named(model: Model, names: Collection[str], then: ModelList) -> bool:
    if not model.id:
        # Only a cluster gives ids, and a file is checked before that.
        return model.name in names
    return any(name in names and its_id in (model.id, -model.id) for name, its_id in then)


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
