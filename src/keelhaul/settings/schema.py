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
_VOUCHED, _SERVER = "vouched for ", "server "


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
    # Removed models, and what the others were before each change, to know them in older files.
    former_models: tuple[KnownModel, ...] = ()
    # Oldest first.
    issued_keys: tuple[IssuedKey, ...] = ()
    # A recovered log may lack some of the day's spending, so paid models wait for `keelhaul apply`.
    is_spending_suspended: bool = False
    # False if they date from 0.6.0, until a node has filled the fingerprints in from its file.
    has_fingerprints: bool = msgspec.field(default=False, name="is_past_0_6")
    # A model's id, and an address that `keelhaul apply` took from it.
    removed_servers: frozenset[tuple[int, str]] = frozenset()
    # The most context of any model that was removed.
    removed_context_tokens: int = 0

    @property
    def awaits_apply(self) -> bool:
        """Whether they come from a recovery, and so may lack changes that were applied."""
        return self.is_spending_suspended


class _Stored(Settings, frozen=True):
    """With the fields that only 0.6.0 and 0.7.0 wrote."""

    last_model_id: int = 0
    # A model's id, a name and a value. Until its upgrade was finalized, 0.7.0 kept `vouched_for`
    # and `removed_servers` among these.
    former_amounts: tuple[tuple[int, str, float], ...] = ()


def with_vouching(entries: Entries, doubts: Callable[[Model], Iterable[Doubt]]) -> Entries:
    models = (replace(model, vouched_for=tuple(doubts(model))) for model in entries.models)
    return replace(entries, models=tuple(models))


def pack(value: object) -> bytes:
    # JSON, since a workflow's steps are JSON everywhere else.
    return compress(msgspec.json.encode(value))


def unpack_settings(body: bytes) -> Settings:
    stored = msgspec.json.decode(decompress(body), type=_Stored)
    settings = Settings(**{name: getattr(stored, name) for name in Settings.__struct_fields__})
    return _with_amounts(settings, stored.former_amounts) if stored.former_amounts else settings


def _with_amounts(settings: Settings, amounts: Iterable[tuple[int, str, float]]) -> Settings:
    doubts = {_VOUCHED + doubt: doubt for doubt in get_args(Doubt)}
    vouched: dict[int, list[Doubt]] = {}
    removed = set(settings.removed_servers)
    for its_id, name, _ in amounts:
        if name in doubts:
            vouched.setdefault(its_id, []).append(doubts[name])
        elif name.startswith(_SERVER):
            removed.add((its_id, name.removeprefix(_SERVER)))
    entries = with_vouching(settings.entries, lambda model: vouched.get(model.id, ()))
    return replace(settings, entries=entries, removed_servers=frozenset(removed))


def is_same(first: object, second: object) -> bool:
    """To Python's ==, true is 1 and the order of a schema's properties is nothing."""
    return msgspec.json.encode(first) == msgspec.json.encode(second)
