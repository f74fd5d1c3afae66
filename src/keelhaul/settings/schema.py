"""What is committed. Fields are stored by name, so a later release may add some with defaults."""

from typing import Annotated

import msgspec
from msgspec import Meta

from keelhaul.config.schema import Model, Section, Tenant, Workflow
from keelhaul.jobs.compression import compress, decompress
from keelhaul.jobs.trials import Trial

# The name of their document in the first partition's log.
SETTINGS = "settings"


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

    @property
    def awaits_apply(self) -> bool:
        """Whether they come from a recovery, and so may lack changes that were applied."""
        return self.is_spending_suspended


def pack(value: object) -> bytes:
    # JSON, since a workflow's steps are JSON everywhere else.
    return compress(msgspec.json.encode(value))


def unpack_settings(body: bytes) -> Settings:
    return msgspec.json.decode(decompress(body), type=Settings)


def is_same(first: object, second: object) -> bool:
    """To Python's ==, true is 1 and the order of a schema's properties is nothing."""
    return msgspec.json.encode(first) == msgspec.json.encode(second)
