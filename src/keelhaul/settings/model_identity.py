"""Gives each model a permanent id, by which accepted steps know it whatever it is called.

A model is what its servers are asked for. Where that does not tell, its name and servers do, and
what is still in doubt gets a new id: a step would rather wait than run on a model it ruled out.
"""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from keelhaul.config.schema import Model
from keelhaul.settings.schema import KnownModel, Settings

_FORMER_MODELS = 256
_FORMER_SERVERS = 32


def with_model_ids(before: Settings, after: Settings) -> Settings:
    present = [_known(model) for model in before.entries.models]
    known, wanted = [*present, *before.former_models], after.entries.models
    ids: dict[str, int] = {}
    for is_it in _Tests(known, present, wanted).surest_first():
        for model in wanted:
            for each in known:
                if model.name not in ids and each.id not in ids.values() and is_it(model, each):
                    ids[model.name] = each.id
    last_id = before.last_model_id
    for model in wanted:
        if model.name not in ids:
            ids[model.name] = last_id = last_id + 1
    models = tuple(replace(model, id=ids[model.name]) for model in wanted)
    kept = {(model.id, model.asked_for) for model in models}
    former = [
        replace(each, servers=each.servers[:_FORMER_SERVERS])
        for each in known
        if (each.id, each.asked_for) not in kept
    ]
    return replace(
        after,
        entries=replace(after.entries, models=models),
        last_model_id=last_id,
        former_models=tuple(former[:_FORMER_MODELS]),
    )


class _Tests:
    """Each says whether a model of the new settings is a known one."""

    def __init__(
        self, known: Sequence[KnownModel], present: Sequence[KnownModel], wanted: Sequence[Model]
    ) -> None:
        self._known, self._present, self._wanted = known, present, wanted

    def surest_first(self) -> list[Callable[[Model, KnownModel], bool]]:
        return [self._is_unchanged, self._has_moved, self._is_renamed, self._is_upgraded]

    def _is_unchanged(self, model: Model, known: KnownModel) -> bool:
        is_alike = (model.name, model.asked_for) == (known.name, known.asked_for)
        return is_alike and _shares_servers(model, known)

    def _has_moved(self, model: Model, known: KnownModel) -> bool:
        is_alike = (model.name, model.asked_for) == (known.name, known.asked_for)
        return is_alike and self._do_servers_agree(model, known)

    def _is_renamed(self, model: Model, known: KnownModel) -> bool:
        if model.asked_for != known.asked_for:
            return False
        holders = {each.id for each in self._known if each.asked_for == known.asked_for}
        if len(holders) == sum(each.asked_for == known.asked_for for each in self._wanted) == 1:
            return self._do_servers_agree(model, known)
        is_new_name = all(each.name != model.name for each in self._present)
        return is_new_name and _shares_servers(model, known)

    def _is_upgraded(self, model: Model, known: KnownModel) -> bool:
        """It keeps its name, and is asked for by an id that no other model has had."""
        others = [each for each in self._known if each.id != known.id]
        return (
            model.name == known.name
            and all(each.asked_for != model.asked_for for each in others)
            and self._do_servers_agree(model, known)
        )

    def _do_servers_agree(self, model: Model, known: KnownModel) -> bool:
        """Some engines answer to any id, so servers that change hands may keep their model."""
        return _shares_servers(model, known) or not (
            any(_shares_servers(model, other) for other in self._present)
            or any(_shares_servers(other, known) for other in self._wanted)
        )


def _known(model: Model) -> KnownModel:
    return KnownModel(model.id, model.name, model.asked_for, model.servers)


def _shares_servers(model: Model, known: KnownModel) -> bool:
    return not set(known.servers).isdisjoint(model.servers)
