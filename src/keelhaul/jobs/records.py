"""What a shard's log holds. Replicas read the headers and leave each `body` packed.

A record that changes a job names that job, so one that comes late cannot change a newer job that
reused the key. The key hash is the first part of a job's id and `nonce` is the rest. Fields with a
default are absent from disk format 1, whose records mean the job that holds their key hash.
"""

import math
from typing import Any

import msgspec

from keelhaul.jobs.request import ModelList
from keelhaul.jobs.spans import Span
from keelhaul.jobs.step_ids import StepId

_KEY_HASH_END, _NONCE_CHARS = len("job_") + 32, 8


class _Record(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    pass


class Call(_Record, frozen=True):
    """A job's place in its session. The first four fields are the client's, until a leader has it.

    It says all that the session's state follows from, so it needs no earlier record.
    """

    # See `sessions.session_key`.
    key: bytes
    # For the whole session. A leader puts an earlier call's in its place, if one gave any.
    deadline_s: float | None
    # Whether the job's own deadline is what is left of that.
    shares_deadline: bool
    # That of the job's last step.
    kind: str
    # When the session began, on the shard's clock, and how long before this call that was.
    began_s: float = 0.0
    elapsed_s: float = 0.0
    # How many calls the session had before this one.
    number: int = 0
    # See `SessionCall` for these four.
    depth: int = 0
    follows_kind: str = ""
    pause_s: float = 0.0
    overlaps: bool = False
    # See `Session.hides_another`.
    hides_another: bool = False
    # See `sessions.join_steps`.
    earlier: bytes = b""


class Place(_Record, frozen=True):
    """Where a part is in a tree of shared text. See `shared_text.py`."""

    tree: bytes
    # From the root, the number of each part among its parent's children.
    path: bytes
    # On the shard's clock. No part of the tree is older.
    began_s: float


class Accepted(_Record, frozen=True, tag=1):
    key_hash: bytes
    job_id: str
    tenant: str
    created_at: float
    body: bytes
    # Copied from the request, so that a new leader need not unpack every job. 0 in format 1.
    timeout_s: float = 0.0
    deadline_s: float = 0.0
    # The number of its steps if it is open, and otherwise 0.
    open_steps: int = 0
    tags: tuple[str, ...] = ()
    is_background: bool = False
    workflow: str | None = None
    # See `sizes.object_bytes`. 0 before format 3.
    object_bytes: int = 0
    # Whether it may fill more than one slot at a time.
    may_be_wide: bool = False
    # See `JobRequest.attended`.
    is_attended: bool = False
    # False before format 5, when a key's job answered a repeat in any session.
    has_scoped_key: bool = False
    call: Call | None = None
    # See `JobRequest.is_unstored`.
    is_unstored: bool = False
    # If set, `body` is only a head. The rest is in the parts from the root to this place.
    place: Place | None = None

    @property
    def nonce(self) -> str:
        return self.job_id[-_NONCE_CHARS:]

    @property
    def session_left_s(self) -> float | None:
        """Its deadline, if that is what its session had left. It is negative for a late call."""
        call = self.call
        is_due_with_it = call is not None and call.shares_deadline and call.deadline_s is not None
        return self.deadline_s if is_due_with_it else None


class Part(_Record, frozen=True, tag=50):
    """What is new in a turn's input. It becomes a row at once, and the job's acceptance follows."""

    key_hash: bytes
    place: Place
    body: bytes
    # Those of the job.
    job_id: str
    created_at: float
    is_unstored: bool
    tenant: str = ""
    # Of all the text through it, by which a later leader finds it. No row has this.
    digest: bytes = b""


class Unshared(_Record, frozen=True, tag=51):
    """A live job's whole request, with which it needs no part any more."""

    key_hash: bytes
    nonce: str
    body: bytes


class Checked(_Record, frozen=True, tag=52):
    """The parts that became needless when these places were let go of have been deleted."""

    places: tuple[Place, ...]


def generation_of_id(job_id: str) -> int:
    """That in which the job was created. An id names any but the first, before its nonce."""
    return int(job_id[_KEY_HASH_END:-_NONCE_CHARS] or "0", 16)


class StepDone(_Record, frozen=True, tag=2):
    key_hash: bytes
    step: StepId
    last: bool
    body: bytes
    nonce: str = ""
    # The executor draws this at random, and tells by it whether the committed output is its own.
    attempt: int = 0
    # See `finished_steps`. None if that is this step and all before it.
    finished: int | None = None

    @classmethod
    def of(
        cls,
        key_hash: bytes,
        nonce: str,
        step: StepId,
        body: bytes,
        attempt: int,
        finished: int,
        *,
        last: bool,
    ) -> "StepDone":
        return cls(
            key_hash, step, last, body, nonce, attempt, None if finished == step + 1 else finished
        )

    @property
    def finished_steps(self) -> int:
        """This many steps from the first on are finished with it, if not more."""
        return self.step + 1 if self.finished is None else self.finished


# A server's crash under a step's request: the request's age in seconds, its characters so far, and
# whether no other suspect was there.
Crash = tuple[float, int, bool]


class RetrySpent(_Record, frozen=True, tag=3):
    """This step has had these failed attempts and crashes, which its next executor must count."""

    key_hash: bytes
    nonce: str = ""
    step: StepId = 0
    failures: int = 0
    crashes: tuple[Crash, ...] = ()
    # What the failures have shown. Only a router reads it.
    memo: bytes = b""

    def is_more_than(self, known: "RetrySpent | None") -> bool:
        known = known or RetrySpent(self.key_hash)
        if (self.failures, len(self.crashes)) == (known.failures, len(known.crashes)):
            return self.memo != known.memo
        return self.failures > known.failures or len(self.crashes) > len(known.crashes)


class Unattended(_Record, frozen=True, tag=30):
    """A job that `is_attended` goes on without its request, whose caller was told the job's id."""

    key_hash: bytes
    nonce: str


class Failed(_Record, frozen=True, tag=4):
    key_hash: bytes
    code: str
    message: str
    nonce: str = ""
    # What its steps that were never committed had spent their time on.
    spans: tuple[Span, ...] = ()


class Appended(_Record, frozen=True, tag=7):
    """`count` more steps for an open job that had `after`."""

    key_hash: bytes
    nonce: str
    after: int
    count: int
    close: bool
    body: bytes
    # Set by the leader if it closes a job that has nothing left to do, which ends the job.
    last: bool = False
    object_bytes: int = 0
    # See `JobRequest.model_lists`.
    models: ModelList = ()


class Answered(_Record, frozen=True, tag=40):
    """Results of tool calls, for a job to which `after` such posts had been made."""

    key_hash: bytes
    nonce: str
    after: int
    body: bytes
    # False for a session's call, which is due when its session is.
    restarts_deadline: bool = True


class Waiting(_Record, frozen=True, tag=41):
    """Nothing of the job can run until results are posted. It holds until the job's next record.

    Readers work that out from the job's text. This tells those who leave the text packed.
    """

    key_hash: bytes
    nonce: str


# What a client adds to a job that has begun.
Addition = Appended | Answered


class Deleted(_Record, frozen=True, tag=5):
    key_hash: bytes
    # The index of the row that it deletes. 0 before format 4.
    row: int = 0
    # None before peer protocol 5.
    counted: "Counted | None" = None
    # That of the job's text, if it shared any.
    place: Place | None = None


class Facts(_Record, frozen=True, tag=1):
    """What reports count of an ended job."""

    workflow: str
    milliseconds: int
    on_time: bool
    tokens: dict[str, int]
    trial: str = ""
    # False for a background job, of which lists still need the workflow. Its `milliseconds` say how
    # late it was.
    is_reported: bool = True


class Summary(_Record, frozen=True):
    """The parts of an ended job's row that its executor can make, to save the leader that work."""

    # Empty if the job is too large to repack.
    repacked: bytes
    facts: Facts


class Verdict(_Record, frozen=True, tag=2):
    """A job's first feedback."""

    correct: bool
    # These are copied from the job. `ended_s` is None if reports leave the job out.
    ended_s: float | None = None
    workflow: str = ""
    trial: str = ""
    # For lists of right and wrong jobs. Releases up to 0.7.0 left them out.
    job_id: str = ""
    created_at: float = 0.0


class Claim(_Record, frozen=True, tag=3):
    """The use of an idempotency key by a request that went on with another request's job."""

    body_digest: bytes
    job_id: str


class Score(_Record, frozen=True, tag=4):
    """That of a sampled job's answer. It names no job, so it need not be erased with one."""

    score: float
    workflow: str
    trial: str


class Counted(_Record, frozen=True):
    """What reports go on counting of a deleted job's or verdict's row."""

    index: int
    ended_s: float
    tenant: str
    facts: Facts | Verdict | Claim | Score | None


class Labelled(_Record, frozen=True, tag=8):
    """A row never changes, so a job's verdict or score gets a row and a key hash of its own."""

    key_hash: bytes
    tenant: str
    verdict: Verdict | Score


class Claimed(_Record, frozen=True, tag=42):
    """The claim gets a row under the key's hash, where the key's job would be."""

    key_hash: bytes
    tenant: str
    claim: Claim


class SessionSaved(_Record, frozen=True, tag=9):
    """How a session stood after a call. Only release 0.7.0 wrote these."""

    # See `sessions.session_key`.
    key_hash: bytes
    tenant: str
    unused_time: float
    deadline_s: float | None
    elapsed_s: float
    # With no further call, it is over in this long at the latest.
    lasts_s: float
    calls: int
    # The calls that are not known to have ended: each one's job, depth and age in seconds.
    latest: tuple[tuple[str, int, float], ...]
    unused_term: int = 0
    unused_offers: tuple[Any, ...] = ()
    unused_flag: bool = False
    # The time since its last call.
    quiet_s: float = 0.0


class Expired(_Record, frozen=True, tag=6):
    """Jobs that ended at or before this time on the shard's clock are gone."""

    through_s: float
    # Every entry stamped before this was committed when this record was made.
    settled_s: float = math.inf
    # Pairs of times: jobs stamped from the first on may have ended as late as the second.
    holds: tuple[tuple[float, float], ...] = ()


class Reconfigured(_Record, frozen=True, tag=15):
    """A new membership of the cluster. Only replication reads it."""

    body: bytes


class Document(_Record, frozen=True, tag=14):
    """A new revision of something that the whole cluster shares, such as its settings.

    It counts only if it is the next one. Only the first partition's documents are read.
    """

    name: str
    revision: int
    # Drawn at random, so that a writer can tell its own revision from a rival's.
    nonce: int
    body: bytes


class Uploading(_Record, frozen=True, tag=20):
    """The rows through this index are about to be read for the bucket."""

    through: int


class Upload(_Record, frozen=True, tag=21):
    """The bucket holds the jobs and verdicts in (after, through], and they have been read back."""

    # The cluster's id at the time, the partition and the shard.
    origin: tuple[bytes, int, int]
    key: bytes
    after: int
    through: int
    last_ended_s: float = 0.0
    parts: int = 0
    size: int = 0


class Erased(_Record, frozen=True, tag=22):
    """These deleted rows have left the bucket."""

    rows: tuple[int, ...]


class Adopted(_Record, frozen=True, tag=23):
    """This cluster may change the uploads of those that it was recovered from."""

    cluster: bytes


class Removed(_Record, frozen=True, tag=24):
    """The cluster that this was recovered from has removed the uploads that ended by this time.

    Their jobs are gone from stubs. Any that the backup had on disk are kept.
    """

    through_s: float


BucketRecord = Uploading | Upload | Erased | Adopted | Removed
Record = (
    Accepted
    | StepDone
    | RetrySpent
    | Unattended
    | Failed
    | Appended
    | Answered
    | Waiting
    | Part
    | Unshared
    | Checked
    | Deleted
    | Labelled
    | Claimed
    | SessionSaved
    | Expired
    | Reconfigured
    | Document
    | BucketRecord
)

ENTRY_OVERHEAD_BYTES = 64


def ends_job(record: Record) -> bool:
    return record.last if isinstance(record, (StepDone, Appended)) else isinstance(record, Failed)


class Entry(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    term: int
    # On the shard's clock, which may lag real time but never leads it.
    time_s: float
    # An entry with no record begins a term, or only saves the clock.
    record: Record | None = None
    # With a record that ends a job: the job as the archive will keep it unless it is large, the
    # number of its earlier entries that the leader saw, and what reports count of it.
    repacked: bytes = b""
    repacked_entries: int = 0
    facts: Facts | None = None

    @property
    def size(self) -> int:
        return ENTRY_OVERHEAD_BYTES + len(getattr(self.record, "body", b"")) + len(self.repacked)


def sizes_of(entries: list[Entry]) -> list[int]:
    """Each one's `size`, without a call for each."""
    return [
        ENTRY_OVERHEAD_BYTES + len(getattr(entry.record, "body", b"")) + len(entry.repacked)
        for entry in entries
    ]
