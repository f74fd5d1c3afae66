"""An unfinished job, as its leader tracks it. The text stays packed."""

import enum
import math
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.packing import Turn, expanded_bytes, has_turns, unpack_head
from keelhaul.jobs.records import Accepted, Addition, Appended, Entry, RetrySpent
from keelhaul.jobs.request import DEFAULT_TIMEOUT_S
from keelhaul.jobs.session_table import Session
from keelhaul.jobs.spans import Unsettled
from keelhaul.jobs.step_ids import StepId
from keelhaul.leader.drafts import Subscriptions
from keelhaul.leader.protocol import Offer, Output, Profile
from keelhaul.routing.interface import Refusal, Stem

_NOTHING_HEARD = Unsettled()
# About 10,000 tokens, which is a usual rate for one server.
_PROMPT_BYTES_A_SECOND = 40_000


class JobStage(enum.Enum):
    OFFERED = enum.auto()  # an executor is deciding whether to admit it
    REFUSED = enum.auto()  # nothing was proposed, and nothing will be
    PROPOSED = enum.auto()  # its acceptance is in the log
    ACCEPTED = enum.auto()  # and is committed


# In Python 3.11, each look-up of an enum's member runs a descriptor.
OFFERED, PROPOSED, ACCEPTED = JobStage.OFFERED, JobStage.PROPOSED, JobStage.ACCEPTED


class Handover(msgspec.Struct):
    """The text that an executor has left for the job's next one."""

    stems: dict[StepId, Stem]
    # These are of the executor that left it.
    share_id: int
    started_at: float


class LiveJob(msgspec.Struct, eq=False):
    # It has a `place` only while its leader has yet to read its input.
    record: Accepted
    nonce: str
    shard: int
    # On this process's clock.
    accepted_at: float
    timeout_s: float
    deadline_s: float
    request_bytes: int
    stage: JobStage
    # The tenant whose share it counts toward, unless it is a background job.
    payer: str | None = None
    # Jobs that share this number go to one executor, whose servers have their prompts cached.
    affinity: int = 0
    # If it continues a conversation: about how long a server with no cache would take to read it.
    rereading_s: float = 0.0
    # The process that submitted it, if it is live. Its text costs least if it runs there.
    watcher: Profile | None = None
    # For a call of a session: how that stands elsewhere, if it has a past there.
    former: Session | None = None
    # Until it is proposed: its turns, if it may share their text.
    turns: Sequence[Turn] = ()
    # What an unasked executor is sent, if it was given the turn before.
    short_offer: Offer | None = None
    # Whether it was refused only because its place in its session changed while it was offered.
    is_displaced: bool = False
    # Another call of its session overtook it, so its executor may hold an earlier number for it.
    is_renumbered: bool = False
    # Why it was refused. None if judging it raised an error.
    refusal: Refusal | None = None
    # Its size with its outputs: unpacked, packed, and as last counted in its tenant's share.
    held_bytes: int = 0
    packed_bytes: int = 0
    counted_bytes: int = 0
    # The connection of the executor that has it.
    executor: int | None = None
    handout: int = 0
    # That executor was not asked, and hears of the job only once it is committed.
    is_unasked: bool = False
    # The one that had it last. An open job goes back there, to the servers that have it cached.
    last_executor: int | None = None
    handover: Handover | None = None
    # Those on their way through the log. The ledger says which are committed.
    outputs: dict[StepId, Output] = {}
    # No step with this id or a higher one has had an output, which spares a look at the ledger.
    first_unseen: StepId = 0
    # See `ledger.finished_steps`. The second counts what is only proposed.
    finished_steps: int = 0
    proposed_steps: int = 0
    # The latest that was proposed for each step that has no output yet.
    setbacks: dict[StepId, RetrySpent] | None = None
    # The record that ends the job is on its way, so no other may follow.
    ending: bool = False
    # It gets no executor unless its attendant returns. See `attendance.py`.
    is_suspended: bool = False
    # What its executor last said of it.
    unsettled: Unsettled = _NOTHING_HEARD
    # For a job that was submitted open: how many steps it has, and whether it is open still.
    # Both count appends that are only proposed.
    total_steps: int = 0
    is_open: bool = False
    # It can run nothing until a tool call has its result. This too counts what is only proposed.
    awaits_results: bool = False
    # Appends and posts of results on their way through the log.
    appending: int = 0
    # From its acceptance until its last append. See `lateness.due_from_s`.
    appended_after_s: float = 0.0
    # When it last got further, as far as this leader knows, and how far that can move its time-out.
    progress_at: float = -math.inf
    longest_s: float | None = None
    # Set once somebody has watched its provisional text.
    watchers: Subscriptions | None = None
    # For whoever observes its commits to keep what they need.
    trace: object = None

    @property
    def due_at(self) -> float:
        return self.accepted_at + self.appended_after_s + self.deadline_s

    @property
    def is_waiting(self) -> bool:
        """Whether it waits for its client, for the results of tools or for more steps."""
        return self.awaits_results or (self.is_open and self.proposed_steps == self.total_steps)

    def times_out_at(self, now: float) -> float:
        """Or else a time to ask again, since the request is not unpacked before that matters."""
        soonest = self.accepted_at + self.timeout_s
        if now <= soonest or self.progress_at <= self.accepted_at:
            return soonest
        if self.longest_s is None:
            # The record shows any time-out of the caller's, unless that equals the default.
            self.longest_s = self.timeout_s
            if self.timeout_s == DEFAULT_TIMEOUT_S:
                self.longest_s = unpack_head(self.record.body).longest_s
        return min(self.progress_at + self.timeout_s, self.accepted_at + self.longest_s)

    def with_input(self, history: list[Entry]) -> list[Entry]:
        """A copy of the ledger's history, in which the request may be only a head."""
        return [replace(history[0], record=self.record), *history[1:]]

    def note_progress(self, at: float) -> None:
        self.progress_at = max(self.progress_at, at)

    def overdue_s(self, now: float) -> float:
        """How long it has been late. A job that waits for its client is not."""
        is_timed = self.stage is ACCEPTED and not (self.is_waiting or self.record.is_background)
        return max(now - self.due_at, 0.0) if is_timed else 0.0

    def note_append(self, record: Addition, after_s: float) -> None:
        self.awaits_results = False
        if isinstance(record, Appended):
            self.total_steps, self.is_open = record.after + record.count, not record.close
        if isinstance(record, Appended) or record.restarts_deadline:
            self.appended_after_s = after_s

    @classmethod
    def of(cls, record: Accepted, shard: int, accepted_at: float, stage: JobStage) -> "LiveJob":
        timeout_s, deadline_s = record.timeout_s, record.deadline_s
        if not timeout_s:
            timeout_s, deadline_s = unpack_head(record.body).time_limits_s
        size = expanded_bytes(record.body)
        job = cls(record, record.nonce, shard, accepted_at, timeout_s, deadline_s, size, stage)
        job.total_steps, job.is_open = record.open_steps, record.open_steps > 0
        job.counted_bytes = job.held_bytes = size + record.object_bytes
        job.payer = None if record.is_background else record.tenant
        job.packed_bytes = len(record.body)
        if has_turns(record.body):
            job.rereading_s = size / _PROMPT_BYTES_A_SECOND
        return job
