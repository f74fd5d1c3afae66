"""What is committed. Fields are stored by name, so a later release may add some with defaults."""

from collections.abc import Callable, Iterable
from typing import Annotated, get_args

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from keelhaul.config.schema import Doubt, Model, Section, Tenant, Workflow
from keelhaul.jobs.compression import compress, decompress
from keelhaul.jobs.trials import Trial

# The name of their document in the first partition's log.
SETTINGS = "settings"
# Release 0.6.0 refuses the field `vouched_for`, but keeps and ignores an amount with such a name.
_VOUCHED = "vouched for "


class HashedKey(Section, frozen=True):
    digest: Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
    # None for an operator's.
    tenant: str | None = None


class IssuedKey(Section, frozen=True):
    """A key that the API made."""

    id: str
    digest: str
    tenant: str
    # A recovered log may be from before the key's deletion, so it waits for `keelhaul apply`.
    suspended: bool = False


class Entries(Section, frozen=True):
    """The part of a file that belongs to the cluster, with no secret in it."""

    # Weakest first. The other sections are sorted, since their order means nothing.
    models: tuple[Model, ...]
    retention_s: float
    keys: tuple[HashedKey, ...] = ()
    workflows: tuple[Workflow, ...] = ()
    tenants: tuple[Tenant, ...] = ()
    trials: tuple[Trial, ...] = ()


class KnownModel(Section, frozen=True):
    """Enough of a model to know it again."""

    id: int
    name: str
    asked_for: str
    # Some of its `locations`.
    servers: tuple[str, ...]


class Settings(Section, frozen=True):
    version: int
    # The id of the cluster that they were last committed in, which `keelhaul recover` replaces.
    cluster: bytes
    # For all keys, so that a request needs only one hash.
    salt: bytes
    entries: Entries
    # Keys that were removed or given another tenant, which only `keelhaul apply` undoes.
    removed_keys: frozenset[HashedKey] = frozenset()
    # Only release 0.6.0 uses this, and needs it again if the cluster is rolled back.
    last_model_id: int = 0
    # Removed models, and what the others were before each change, to know them in older files.
    former_models: tuple[KnownModel, ...] = ()
    # Oldest first.
    issued_keys: tuple[IssuedKey, ...] = ()
    # A recovered log may lack some of the day's spending, so paid models wait for `keelhaul apply`.
    is_spending_suspended: bool = False
    # Also only for that release: replaced budgets and prices, as a model's id, a field and a value.
    former_amounts: tuple[tuple[int, str, float], ...] = ()
    # Whether no machine can run 0.6.0, which drops fingerprints and cannot read `vouched_for`.
    is_past_0_6: bool = False
    # A model's id, and an address that `keelhaul apply` took from it. Until `is_past_0_6`,
    # these are among the `former_amounts`.
    removed_servers: frozenset[tuple[int, str]] = frozenset()
    # The most context of any model that was removed. Set only once `is_past_0_6`.
    removed_context_tokens: int = 0

    @property
    def awaits_apply(self) -> bool:
        """Whether they come from a recovery, and so may lack changes that were applied."""
        return self.is_spending_suspended


def with_vouching(entries: Entries, doubts: Callable[[Model], Iterable[Doubt]]) -> Entries:
    models = (replace(model, vouched_for=tuple(doubts(model))) for model in entries.models)
    return replace(entries, models=tuple(models))


def _with_vouching_as_amounts(settings: Settings) -> Settings:
    models = settings.entries.models
    # They come last, since that release drops the first of a full list.
    vouched = [(model.id, _VOUCHED + doubt, 0.0) for model in models for doubt in model.vouched_for]
    entries = with_vouching(settings.entries, lambda model: ())
    return replace(settings, entries=entries, former_amounts=(*settings.former_amounts, *vouched))


def _with_vouching_from_amounts(settings: Settings) -> Settings:
    doubts = {_VOUCHED + doubt: doubt for doubt in get_args(Doubt)}
    vouched: dict[int, list[Doubt]] = {}
    for its_id, name, _ in settings.former_amounts:
        if name in doubts:
            vouched.setdefault(its_id, []).append(doubts[name])
    entries = with_vouching(settings.entries, lambda model: vouched.get(model.id, ()))
    others = tuple(each for each in settings.former_amounts if each[1] not in doubts)
    return replace(settings, entries=entries, former_amounts=others)


def pack(value: object) -> bytes:
    if isinstance(value, Settings) and not value.is_past_0_6:
        value = _with_vouching_as_amounts(value)
    # JSON, since a workflow's steps are JSON everywhere else.
    return compress(msgspec.json.encode(value))


def unpack_settings(body: bytes) -> Settings:
    settings = msgspec.json.decode(decompress(body), type=Settings)
    return settings if settings.is_past_0_6 else _with_vouching_from_amounts(settings)


def is_same(first: object, second: object) -> bool:
    """To Python's ==, true is 1 and the order of a schema's properties is nothing."""
    return msgspec.json.encode(first) == msgspec.json.encode(second)
