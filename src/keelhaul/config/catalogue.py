"""The configured models, indexed so that a step which names one does not pay for the others."""

from collections.abc import Sequence

from keelhaul.config.schema import Model, with_adapters_filled_in

# A process uses one list of models at a time, and another for a moment while its settings change.
_KEPT = 8


class Catalogue:
    """A model's rank is its place in `models`, whose adapters have their bases' settings."""

    def __init__(self, models: Sequence[Model]) -> None:
        self.models = with_adapters_filled_in(models)
        self.rank_by_name = {model.name: rank for rank, model in enumerate(models)}
        # Only a cluster gives ids, and a file is checked before that.
        self.rank_by_id = {model.id: rank for rank, model in enumerate(models) if model.id}
        self.ordered_ranks = [rank for rank, model in enumerate(models) if model.is_ordered]
        self.extra_sampling = frozenset(name for model in models for name in model.extra_sampling)
        self.has_toolless = any(model.tools is False for model in models)


# Hashing the models would cost as much as indexing them, so they are known by identity.
_known: dict[int, tuple[Sequence[Model], Catalogue]] = {}


def catalogue_of(models: Sequence[Model]) -> Catalogue:
    if not isinstance(models, tuple):
        return Catalogue(models)
    if (known := _known.get(id(models))) is None:
        if len(_known) >= _KEPT:
            _known.clear()
        known = _known[id(models)] = models, Catalogue(models)
    return known[1]
