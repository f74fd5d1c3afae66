"""Which models a step's `models`, bounds and `sampling` leave it."""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from keelhaul.config.catalogue import Catalogue, catalogue_of
from keelhaul.config.schema import Model
from keelhaul.jobs.request import JobRequest, ModelList, StepRequest
from keelhaul.jobs.sampling import RESERVED_OPTIONS, extra_options
from keelhaul.jobs.steps import Objection


def model_list(models: Sequence[Model]) -> ModelList:
    return tuple((m.name, (m.id if m.is_ordered else -m.id) or m.asked_for) for m in models)


def models_named_by(
    steps: Sequence[StepRequest], models: Sequence[Model], tried: Collection[str] = ()
) -> ModelList:
    """What to store with new steps and their trial, so that the names keep their meaning."""
    if not (tried or any(step.names_models for step in steps)):
        return ()
    known = catalogue_of(models)
    names = set(tried)
    for step in steps:
        names.update(filter(None, (step.min_model, step.max_model, *(step.models or ()))))
    ranks = {known.rank_by_name[name] for name in names if name in known.rank_by_name}
    if any(step.is_bounded for step in steps):
        # A bound stands for the models that were on each side of it.
        ranks.update(known.ordered_ranks)
    # A model that has just been removed gets no id, so that no later one can take its place.
    gone = [(name, 0) for name in sorted(names) if name not in known.rank_by_name]
    return (*model_list([models[rank] for rank in sorted(ranks)]), *gone)


def accepted_with(request: JobRequest, index: int) -> ModelList:
    """The models at the time of the submit or append that brought this step, if it names any."""
    return next((then for first, then in reversed(request.model_lists) if first <= index), ())


def tried_models(request: JobRequest, names: Sequence[str], models: Sequence[Model]) -> list[str]:
    """What these models of the job's trial are called now, if they are still there."""
    if not names:
        return []
    then = accepted_with(request, 0)
    if not then or any(isinstance(its_id, str) for _, its_id in then):
        # Release 0.6.0 stored no ids for a trial, so a name that two models have had means neither.
        ambiguous = {model.name for model in models if model.has_reused_name}
        return [name for name in names if name not in ambiguous]
    known = catalogue_of(models)
    return [models[rank].name for name in names for rank in _named(known, (name,), then)]


def permitted_ranks(
    step: StepRequest, models: Sequence[Model], then: ModelList = (), *, tried: Collection[str] = ()
) -> list[int]:
    """Positions in `models`, which are weakest first. The step was accepted with those of `then`.

    A step from before 0.5.0 has none, so its bounds can only mean what they do now. `tried` names
    the models of its trial's split.
    """
    known = catalogue_of(models)
    if step.models is not None:
        ranks = _named(known, step.models, then)
    elif tried:
        ranks = sorted({*known.ordered_ranks, *_named(known, tried, ())})
    else:
        ranks = known.ordered_ranks
    if step.is_bounded:
        within = set(_within_bounds(step, known.models, then or model_list(models)))
        ranks = [rank for rank in ranks if rank in within and models[rank].is_ordered]
    # A step of disk format 1 may hold reserved options. They are not sent, as they were not then.
    extras = [option for option in extra_options(step.sampling) if option not in RESERVED_OPTIONS]
    for option in extras:
        ranks = [rank for rank in ranks if option in known.models[rank].extra_sampling]
    return list(ranks)


def leaves_a_choice(models: Sequence[Model], listed: Collection[str] | None) -> bool:
    """Whether a step that rules out no model is sure to have one."""
    return listed is None and bool(catalogue_of(models).ordered_ranks)


def step_objection(
    step: StepRequest, models: Sequence[Model], *, listed: Collection[str] | None = None
) -> Objection | None:
    """Why a new step cannot be accepted with these models. `listed` is its tenant's list."""
    if objection := _objection_to_names(step, models, listed):
        return objection
    has_doubt = step.needs_tools and catalogue_of(models).has_toolless
    if has_doubt and not _may_use_tools(step, models, listed):
        return Objection("tools", "cannot be given, since the step's models have `tools = false`")
    return None


def _objection_to_names(
    step: StepRequest, models: Sequence[Model], listed: Collection[str] | None
) -> Objection | None:
    if not step.is_restricted and (step.output is not None or leaves_a_choice(models, listed)):
        return None
    known = catalogue_of(models)
    names = known.rank_by_name
    bounds = [("min_model", step.min_model), ("max_model", step.max_model)]
    named = [(f"models[{place}]", name) for place, name in enumerate(step.models or ())]
    for field, name in bounds + named:
        if name is not None and name not in names:
            return Objection(field, f"is {name[:80]!r}, but the models are: {', '.join(names)}")
    for field, name in bounds:
        if name is not None and not models[names[name]].is_ordered:
            return Objection(field, f"is {name!r}, which is listed only, and so not in the order")
    low, high = step.min_model, step.max_model
    if low and high and names[high] < names[low]:
        return Objection("max_model", f"is {high!r}, which is weaker than `min_model`, {low!r}")
    extras = extra_options(step.sampling)
    for option in extras:
        if option not in known.extra_sampling:
            cause = "is not a sampling option, and no model has it in its `extra_sampling`"
            return Objection(f"sampling.{option[:80]}", cause)
    if not permitted_ranks(replace(step, sampling=None), models):
        if step.models is None:
            return Objection("models", "is required, since every model is listed only")
        return Objection("models", "names no model that is within `min_model` and `max_model`")
    if not (ranks := permitted_ranks(step, models)):
        cause = f"uses {', '.join(extras)}, which none of the step's models takes in full"
        return Objection("sampling", cause)
    if listed is not None and all(models[rank].name not in listed for rank in ranks):
        cause = f"leaves none of those that the tenant may use: {', '.join(listed) or 'none'}"
        return Objection("models", cause)
    return None


def may_see_images(
    step: StepRequest, models: Sequence[Model], listed: Collection[str] | None
) -> bool:
    """Whether one of the models that a new step may use takes them."""
    own = (catalogue_of(models).models[rank] for rank in permitted_ranks(step, models))
    return any(model.takes_images and (listed is None or model.name in listed) for model in own)


def _may_use_tools(
    step: StepRequest, models: Sequence[Model], listed: Collection[str] | None
) -> bool:
    """Whether one of the models that a new step may use is not known to lack them."""
    own = (catalogue_of(models).models[rank] for rank in permitted_ranks(step, models))
    return any(each.tools is not False and (listed is None or each.name in listed) for each in own)


def _named(known: Catalogue, names: Collection[str], then: ModelList) -> list[int]:
    """The ranks of the models that had these names then, in order."""
    by_name = {known.rank_by_name[name] for name in names if name in known.rank_by_name}
    if not then:
        return sorted(by_name)
    wanted = set(names)
    ids = [abs(its_id) for name, its_id in then if name in wanted and isinstance(its_id, int)]
    by_id = {known.rank_by_id[its_id] for its_id in ids if its_id in known.rank_by_id}
    return sorted(by_id | {rank for rank in by_name if not known.models[rank].id})


def _within_bounds(step: StepRequest, models: Sequence[Model], then: ModelList) -> Sequence[int]:
    places = {name: place for place, (name, _) in enumerate(then)}
    lowest = 0 if step.min_model is None else places.get(step.min_model, len(then))
    highest = len(then) if step.max_model is None else places.get(step.max_model, -1)
    allowed = dict(then[lowest : highest + 1])
    if any(isinstance(its_id, int) for its_id in allowed.values()):
        ids = set(allowed.values())
        return [rank for rank, model in enumerate(models) if model.id in ids]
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
