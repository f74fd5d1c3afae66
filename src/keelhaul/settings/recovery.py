"""A recovered log may be from before a limit was set, so the limits of the file are added to it."""

from collections.abc import Iterator

from msgspec.structs import replace

from keelhaul.config.schema import Model, Workflow
from keelhaul.settings.limits import names_in, with_limits_of, with_limits_of_models
from keelhaul.settings.merging import by_name, with_references
from keelhaul.settings.model_identity import ids_of_entries
from keelhaul.settings.queries import still_listed
from keelhaul.settings.schema import Entries, Settings, is_same
from keelhaul.settings.workflow_limits import ModelNames, narrowed, ranks_of


def with_all_limits_of(file: Entries, settings: Settings) -> Entries:
    entries = with_limits_of(file, _with_model_limits_of(file, settings), settings)
    return replace(entries, workflows=tuple(_workflows(file, entries, settings)))


def _with_model_limits_of(file: Entries, settings: Settings) -> Entries:
    """The settings' entries, in which no model sees or costs more than the file lets it.

    One that the file lacks may have been removed, so it gets only the steps that name it. A server
    that the file drains or does not list for a model gets none.
    """
    entries = settings.entries
    ids = ids_of_entries(file.models, entries.models, settings.former_models)
    filed = {ids[model.name]: model for model in file.models if model.name in ids}
    models = []
    for model in entries.models:
        limit = filed.get(model.id, Model(model.name, listed_only=True))
        if model.base is not None:
            models.append(model)
            continue
        drained = {*model.draining, *still_listed(limit.draining, limit, model)}
        draining = tuple(
            url for url in model.servers if url in drained or not still_listed([url], model, limit)
        )
        limited = replace(with_limits_of_models(model, [limit], []), draining=draining)
        if model.quality_url not in (None, limit.quality_url):
            limited = replace(limited, quality="none", quality_url=None)
        models.append(limited)
    closed = {model.name for model in models if not model.is_ordered}
    trials = [
        trial
        for trial in entries.trials
        if closed.isdisjoint(trial.split) or any(is_same(trial, own) for own in file.trials)
    ]
    return replace(entries, models=tuple(models), trials=tuple(trials))


def _workflows(file: Entries, entries: Entries, settings: Settings) -> Iterator[Workflow]:
    """One that the file lacks stays as it is, since the log may have its only copy."""
    # A model that the log lacks must not be taken for a namesake there.
    names = {model.name: f"new {model.name}" for model in file.models}
    names |= names_in(entries, file, settings)
    limits = by_name(with_references(file, names).workflows)
    meant = {names[name]: rank for name, rank in ranks_of(file.models).items()}
    listed_only = {model.name for model in entries.models if not model.is_ordered}
    ranks = ranks_of(entries.models)
    # The file's steps and the log's are each read with their own `listed_only`.
    closed_in_file = ranks.keys() - {names[m.name] for m in file.models if m.is_ordered}
    ordered_in_log = {model.name for model in settings.entries.models if model.is_ordered}
    tried = {name for trial in entries.trials for name in trial.split}
    models = ModelNames(ranks, meant, listed_only, closed_in_file, tried)
    for each in entries.workflows:
        if each.name not in limits:
            yield each
        elif kept := narrowed(each, limits[each.name], models, ordered_in_log):
            yield kept
