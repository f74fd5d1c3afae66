"""All that a replica wants done, gathered until its driver collects it."""

from dataclasses import dataclass, field

from keelhaul.consensus.messages import Extend, Message, PackedExtend, Page, Transfer
from keelhaul.jobs.records import Entry

# The `cause` of a `Gained` that follows a planned hand-over.
HANDED_OVER = "its leader handed it over"


@dataclass(slots=True)
class Applied:
    shard: int
    entries: list[Entry]


@dataclass(slots=True)
class Replaced:
    """The shard's ledger was swapped for a newer one, skipping entries."""

    shard: int


@dataclass(slots=True)
class Gained:
    """This node leads the shard, and its ledger holds all that was ever committed."""

    shard: int
    cause: str


@dataclass(slots=True)
class Lost:
    """Nothing more may be proposed. What was proposed may still commit."""

    shard: int
    cause: str


@dataclass(slots=True)
class SendTo:
    node: int
    message: Message


@dataclass(slots=True)
class ReadPage:
    """Send `node` a `Page` of archived rows from just past `after`."""

    node: int
    shard: int
    after: int
    max_bytes: int


@dataclass(slots=True)
class StorePage:
    """Put the rows in the archive, then call `Replica.archived`."""

    page: Page


Event = Applied | Replaced | Gained | Lost | SendTo | ReadPage | StorePage


@dataclass(slots=True)
class Outbox:
    events: list[Event] = field(default_factory=list)
    changes: list[Extend | PackedExtend | Transfer] = field(default_factory=list)
    change_bytes: int = 0
    # A term, an incarnation or the end of recovery needs saving.
    state_changed: bool = False
    # The peers that must be sent a heartbeat now, and those that must once the changes are on disk.
    tell_all: bool = False
    wants_reply: bool = False
    wants_read_index: bool = False
    tell: set[int] = field(default_factory=set)
    tell_after_sync: set[int] = field(default_factory=set)
