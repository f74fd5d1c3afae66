"""Changes of models that are refused, since either way of reading them could do harm."""

from collections.abc import Sequence
from itertools import product

from keelhaul.config.error import ConfigError
from keelhaul.config.schema import Model


def check_is_plain(before: Sequence[Model], after: Sequence[Model]) -> None:
    """Raises ConfigError, which says how to make the change plain. The models have their ids."""
    gone, new = _only_in(before, after), _only_in(after, before)
    paid_names = {model.name for model in gone if model.cost}
    for old, model in product(gone, new):
        # Spending follows a model's id or its name, so a paid model must not lose both at once.
        if old.cost and model.cost and model.name not in paid_names:
            raise ConfigError(
                f"models: the paid model {model.name} takes the place of {old.name}, so the day's "
                "spending would start again. Make two changes: to keep the spending, `model` and "
                f"then `name`; for a separate budget, remove {old.name} and then add {model.name}"
            )
        if _may_be_in_another_folder(old, model):
            raise ConfigError(
                f"models: {model.name} may be {old.name} or another pool, since their "
                f'servers_file differs only in its folder. If they are one, write "'
                f'{old.servers_file}". If not, remove the one and add the other in two changes'
            )


def _only_in(models: Sequence[Model], others: Sequence[Model]) -> list[Model]:
    ids = {other.id for other in others}
    return [model for model in models if model.id not in ids]


def _may_be_in_another_folder(old: Model, new: Model) -> bool:
    """A relative path leads elsewhere on each machine that a file is applied from."""
    if old.servers_file is None or new.servers_file is None:
        return False
    first, second = old.servers_file.split("/"), new.servers_file.split("/")
    is_alike = old.name == new.name or old.asked_for == new.asked_for
    return is_alike and first != second and first[-1] == second[-1]
