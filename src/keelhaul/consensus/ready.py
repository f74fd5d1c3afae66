"""What a replica wants done, as `Replica.ready` hands it to the driver."""

from dataclasses import dataclass

from keelhaul.consensus.messages import Heartbeat
from keelhaul.consensus.outbox import Event
from keelhaul.consensus.writes import Write


@dataclass(slots=True)
class Beat:
    heartbeat: Heartbeat
    nodes: list[int]


@dataclass(slots=True)
class Ready:
    """Nothing here waits for anything else, since a heartbeat vouches only for synced writes."""

    # Send it. If it is lost, a later one makes up for it.
    beat: Beat | None
    # Append it to the log, and call `Replica.synced` once it is durable. It must never be dropped.
    write: Write | None
    # Handle them in order.
    events: list[Event]
