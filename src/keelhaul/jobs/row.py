"""An ended job, a deletion, a verdict, a score, a claim or a part of text, as archives keep it."""

import enum

import msgspec

from keelhaul.jobs.records import Claim, Counted, Facts, Score, Verdict
from keelhaul.jobs.view import JobSummary, Status

# In place of the records of a row that no node could read. The rest is what its index knew,
# so its tags are their hashes, in hex.
LOST = b"?"
# In place of a job's id, a part has one of these and then its name. See `shared_text.row_of`.
PART_ID, UNSTORED_PART_ID = "text of ", "unstored text of "


class Mark(enum.IntEnum):
    """An outcome by which jobs can be listed. The index keeps it as it does a tag."""

    LATE = 1
    RIGHT = 2
    WRONG = 3

    @classmethod
    def of_verdict(cls, correct: bool) -> "Mark":
        return cls.RIGHT if correct else cls.WRONG


class Row(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    # Position in its shard's log. Rows of a shard are ordered by it, and so by `ended_s`.
    index: int
    # 16 bytes that stand for the job's idempotency key. Of the rows with one key hash, the newest
    # counts.
    key_hash: bytes
    # On the shard's own clock, which is not a wall clock.
    ended_s: float
    # The job's records. A verdict, score or claim has none, nor has a deletion, which erases the
    # key hash's other rows.
    records: bytes = b""
    # For listings.
    job_id: str = ""
    tenant: str = ""
    failed: bool = False
    created_at: float = 0.0
    # For reports. Disk format 1 stored none; see `facts.with_facts`.
    facts: Facts | Verdict | Claim | Score | None = None
    tags: tuple[str, ...] = ()
    # Of the row that a deletion erases.
    counted: Counted | None = None
    # The key hash of a job's part, if it has one. Indexes keep it after the hashes of the tags.
    part: bytes = b""

    def as_counted(self) -> Counted:
        if isinstance(facts := self.facts, Verdict):
            # This outlasts the job's erasure, so it must not name the job.
            facts = msgspec.structs.replace(facts, job_id="", created_at=0.0)
        return Counted(self.index, self.ended_s, self.tenant, facts)

    def summary(self) -> JobSummary:
        """A verdict's has only its job's id, tenant and time."""
        named = self.facts if isinstance(self.facts, Verdict) else self
        status: Status = "failed" if self.failed else "completed"
        return JobSummary(named.job_id, status, self.tenant, named.created_at, self.workflow)

    @property
    def is_late(self) -> bool:
        """Whether it completed after its deadline."""
        if self.failed or not isinstance(facts := self.facts, Facts):
            return False
        return not facts.on_time if facts.is_reported else facts.milliseconds > 0

    @property
    def mark(self) -> Mark | None:
        if isinstance(self.facts, Verdict):
            return Mark.of_verdict(self.facts.correct) if self.facts.job_id else None
        return Mark.LATE if self.is_late else None

    @property
    def is_deletion(self) -> bool:
        return not self.records and self.facts is None

    @property
    def is_lost(self) -> bool:
        return self.records == LOST

    @property
    def is_part(self) -> bool:
        return self.job_id.startswith((PART_ID, UNSTORED_PART_ID))

    @property
    def is_job(self) -> bool:
        return bool(self.job_id) and not self.is_part

    @property
    def may_be_uploaded(self) -> bool:
        return not (self.is_deletion or self.is_lost or self.job_id.startswith(UNSTORED_PART_ID))

    @property
    def workflow(self) -> str | None:
        return getattr(self.facts, "workflow", None) or None
