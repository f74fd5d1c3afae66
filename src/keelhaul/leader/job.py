"""An unfinished job, as its leader tracks it. The text stays packed."""

import enum
from dataclasses import dataclass

from keelhaul.jobs.history import unpacked_bytes
from keelhaul.jobs.packing import unpack_request
from keelhaul.jobs.records import Accepted
from keelhaul.jobs.request import DEFAULT_DEADLINE_S, DEFAULT_TIMEOUT_S
from keelhaul.leader.protocol import Output
from keelhaul.routing.interface import Refusal


class Stage(enum.Enum):
    OFFERED = enum.auto()  # an executor is deciding whether to admit it
    REFUSED = enum.auto()  # nothing was proposed, and nothing will be
    PROPOSED = enum.auto()  # its acceptance is in the log
    ACCEPTED = enum.auto()  # and is committed


@dataclass(slots=True, eq=False)
class LiveJob:
    record: Accepted
    nonce: str
    shard: int
    # On this process's clock.
    accepted_at: float
    timeout_s: float
    deadline_s: float
    request_bytes: int
    stage: Stage
    # Jobs that share this number go to one executor, whose servers have their prompts cached.
    affinity: int = 0
    # Why it was refused. None if judging it raised an error.
    refusal: Refusal | None = None
    # The connection of the executor that has it.
    executor: int | None = None
    # That executor was not asked, and hears of the job only once it is committed.
    is_unasked: bool = False
    steps: int = 0
    # Failed attempts at the next step, as far as they have been proposed.
    failures: int = 0
    # The next step's output, while that is on its way through the log.
    output: Output | None = None
    # The record that ends the job is on its way, so no other may follow.
    ending: bool = False
    obstacle: str = ""

    @classmethod
    def of(cls, record: Accepted, shard: int, accepted_at: float, stage: Stage) -> "LiveJob":
        timeout_s, deadline_s = record.timeout_s, record.deadline_s
        if not timeout_s:
            request = unpack_request(record.body)
            timeout_s = request.timeout_s or DEFAULT_TIMEOUT_S
            deadline_s = request.deadline_s or DEFAULT_DEADLINE_S
        size = unpacked_bytes(record)
        return cls(record, record.nonce, shard, accepted_at, timeout_s, deadline_s, size, stage)
