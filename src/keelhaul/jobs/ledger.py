"""One shard's jobs, as its committed entries leave them. Every replica derives the same."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from operator import attrgetter
from typing import Any

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.blanking import BLANK, blanked, is_blank
from keelhaul.jobs.earlier_releases import EarlierReleases, SavedSessions
from keelhaul.jobs.facts import background_facts, facts_of, timed, with_facts, workflow_of
from keelhaul.jobs.growth_order import GrowthOrder
from keelhaul.jobs.lateness import due_from_s
from keelhaul.jobs.latest_parts import PartName
from keelhaul.jobs.packing import (
    expanded_bytes,
    pack_history,
    repack_history,
    with_times,
)
from keelhaul.jobs.records import (
    ENTRY_OVERHEAD_BYTES,
    Accepted,
    Answered,
    Appended,
    BucketRecord,
    Checked,
    Claimed,
    Deleted,
    Document,
    Entry,
    Expired,
    Failed,
    Labelled,
    Part,
    Place,
    Record,
    RetrySpent,
    SessionSaved,
    StepDone,
    Summary,
    Unattended,
    Unshared,
    Waiting,
    ends_job,
)
from keelhaul.jobs.row import Row
from keelhaul.jobs.session_table import SessionsImage, SessionTable
from keelhaul.jobs.sessions import is_session_tag
from keelhaul.jobs.shared_text import SharedText, SharedTextImage, key_hash_of, row_of
from keelhaul.jobs.step_ids import StepId
from keelhaul.jobs.unstored import Unstored, UnstoredImage, UnstoredJob
from keelhaul.jobs.uploads import Uploads

# A smaller background job counts as this size, so that the limit on bytes also limits their number.
LEAST_BACKGROUND_BYTES = 4096
_INDEX, _ENDED_S = attrgetter("index"), attrgetter("ended_s")
_ADDS_TO_A_HISTORY = StepDone, RetrySpent, Failed, Appended, Answered, Waiting, Unattended
_MAY_END = StepDone, Failed, Appended
# A time that is further ahead came from a clock that was wrong, and must not hold for good.
MOST_CLOCK_ERROR_S = 2 * 86_400


class LedgerImage(msgspec.Struct, array_like=True):
    live: dict[bytes, list[Entry]]
    rows: list[Row]
    rows_after: int
    expired_through_s: float
    last_ended_s: float
    last_expiry: Expired = Expired(-1.0)
    last_created_at: float = 0.0
    documents: dict[str, Document] = {}
    uploads: Uploads = msgspec.field(default_factory=Uploads)
    saved_sessions: SavedSessions = {}
    # Only release 0.7.0 wrote anything here.
    unused: bytes = b""
    sessions: SessionsImage = []
    # See `EarlierReleases.last_ended_s`. Those releases leave it out, since all jobs were theirs.
    earlier_ended_s: float | None = None
    unstored: UnstoredImage = []
    shared_text: SharedTextImage = msgspec.field(default_factory=SharedTextImage)
    # None before format 5, when it was `expired_through_s`.
    held_through_s: float | None = None

    @property
    def removable_through_s(self) -> float:
        return self.expired_through_s if self.held_through_s is None else self.held_through_s


class History(list[Entry]):
    """A live job's acceptance, then its committed steps, appends and spent retries.

    It keeps what the next record is checked against. A job's earlier entries have left the CPU's
    caches by then, and every replica would pay to read them again.
    """

    __slots__ = (
        "_done",
        "_workflow",
        "answers",
        "appends",
        "background_bytes",
        "is_background",
        "is_blank",
        "may_grow",
        "next_step",
        "nonce",
        "size",
    )

    def __init__(self, first: Entry, job: Accepted) -> None:
        self.append(first)
        self.nonce, self.size = job.nonce, ENTRY_OVERHEAD_BYTES + len(job.body)
        self.is_background = job.is_background
        # Its part of `Ledger.background_bytes`.
        self.background_bytes = 0
        # Whether it was submitted open, or has since waited for the results of tools or had some.
        self.may_grow = job.open_steps > 0
        self.answers: tuple[Answered, ...] = ()
        self.is_blank = job.body == BLANK
        self.appends: tuple[Appended, ...] = ()
        # Most jobs commit their steps in order. Once one does not, it has a set, and this is -1.
        self.next_step = 0

    @classmethod
    def of(cls, entries: list[Entry]) -> "History":
        history = cls(entries[0], acceptance(entries))
        for entry in entries[1:]:
            history.add(entry)
        return history

    @property
    def done(self) -> Collection[StepId]:
        return self._done if self.next_step < 0 else range(self.next_step)

    def add(self, entry: Entry) -> None:
        self.append(entry)
        self.size += entry.size
        self.is_blank |= is_blank(entry)
        if isinstance(record := entry.record, Appended):
            self.appends += (record,)
        elif isinstance(record, Answered):
            self.answers, self.may_grow = (*self.answers, record), True
        elif isinstance(record, Waiting):
            self.may_grow = True
        elif not isinstance(record, StepDone):
            return
        elif record.step == self.next_step:
            self.next_step += 1
        elif self.next_step >= 0:
            self._done: set[StepId] = {*self.done, record.step}
            self.next_step = -1
        else:
            self._done.add(record.step)

    @property
    def workflow(self) -> str | None:
        if not hasattr(self, "_workflow"):
            self._workflow = workflow_of(acceptance(self))
        return self._workflow


class LiveSnapshot:
    """The live jobs at one moment, for any thread to read.

    A history only grows, so its length says what it held. Copying each would stall the loop.
    """

    def __init__(self, live: Mapping[bytes, list[Entry]]) -> None:
        self._histories = list(live.values())
        self._lengths = list(map(len, self._histories))

    def __len__(self) -> int:
        return len(self._histories)

    def items(self) -> Iterator[tuple[bytes, list[Entry]]]:
        for history, length in zip(self._histories, self._lengths, strict=True):
            yield acceptance(history).key_hash, history[:length]


class Ledger:
    """Live jobs, and the newest rows on their way to the archive."""

    def __init__(self, image: LedgerImage | None = None) -> None:
        image = image or LedgerImage({}, [], 0, -1.0, -1.0, Expired(-1.0, settled_s=0.0))
        self.live = {key_hash: History.of(entries) for key_hash, entries in image.live.items()}
        self.live_bytes = sum(history.size for history in self.live.values())
        # The part of that which is background jobs, and their unpacked size by tenant.
        self.background_packed_bytes = 0
        self.background_bytes = Counter[str]()
        # By session tag, then key hash. A list of one session's jobs then skips the others.
        self._live_calls: dict[str, dict[bytes, History]] = {}
        for history in self.live.values():
            self._index_call(history)
            if history.is_background:
                self._count_background(history, history)
        self.growth_order = GrowthOrder()
        for history in sorted([h for h in self.live.values() if h.may_grow], key=due_from_s):
            self._count_growth(acceptance(history), history)
        # Every row past index `rows_after` is here. Earlier ones are only in the archive.
        self.rows_after = image.rows_after
        self.row_bytes = 0
        self.newest_row: dict[bytes, Row] = {}
        self._rows: list[Row] = []
        for row in image.rows:
            self._add_row(with_facts(row))
        # Jobs that ended by the first time are gone for clients. Rows may leave the disks and the
        # bucket only through the second, since later jobs may share their text.
        self.expired_through_s = image.expired_through_s
        self.removable_through_s = image.removable_through_s
        self.last_ended_s = image.last_ended_s
        self.last_expiry = image.last_expiry
        # The latest of any job. Jobs may be committed in another order than they were created.
        self.last_created_at = image.last_created_at
        self.documents = dict(image.documents)
        self.uploads = image.uploads.copy()
        self.unstored = Unstored(image.unstored)
        jobs = list(map(acceptance, self.live.values()))
        self.shared_text = SharedText(image.shared_text, jobs)
        self.sessions = SessionTable(image.sessions, jobs)
        self.earlier_releases = EarlierReleases(
            image.saved_sessions,
            image.last_ended_s if image.earlier_ended_s is None else image.earlier_ended_s,
            sum([not job.has_scoped_key for job in jobs]),
        )

    def apply_all(self, after: int, entries: list[Entry]) -> None:
        """As `apply` for each in turn, with short cuts for a plain job's next step or failure."""
        live = self.live
        for index, entry in enumerate(entries, after + 1):
            record = entry.record
            if (
                type(record) is StepDone
                and (history := live.get(record.key_hash)) is not None
                and record.step == history.next_step
                and record.nonce == history.nonce
                and record.body != BLANK
                and not (history.is_background or history.may_grow)
            ):
                history.append(entry)
                history.next_step += 1
                if record.last:
                    self._end(index, record.key_hash)
                else:
                    history.size += (size := ENTRY_OVERHEAD_BYTES + len(record.body))
                    self.live_bytes += size
            elif (
                type(record) is Failed
                and (history := live.get(record.key_hash)) is not None
                and record.nonce == history.nonce
                and not history.may_grow
            ):
                history.append(entry)
                self._end(index, record.key_hash)
            else:
                self.apply(index, entry)

    def apply(self, index: int, entry: Entry) -> None:
        """The first record to decide something wins, and any later rival changes nothing."""
        record = entry.record
        if isinstance(record, Accepted):
            if record.key_hash not in self.live:
                begun = self.live[record.key_hash] = History(entry, record)
                self.live_bytes += begun.size
                if not 0 < self.last_created_at - record.created_at < MOST_CLOCK_ERROR_S:
                    self.last_created_at = record.created_at
                if self.unstored.jobs:
                    self.unstored.jobs.pop(record.key_hash, None)
                if record.tags:
                    self._index_call(begun)
                if record.call is not None:
                    self.sessions.note_call(record, record.call, entry.time_s)
                elif not record.has_scoped_key:
                    self.earlier_releases.live_jobs += 1
                if record.is_background:
                    self._count_background(begun, begun)
                if record.open_steps:
                    self._count_growth(record, begun)
                if record.place is not None:
                    self.shared_text.note_accepted(record.place)
        elif isinstance(record, _ADDS_TO_A_HISTORY):
            history = self.live.get(record.key_hash)
            if not history or not _comes_next(record, history):
                return
            was_counted = history.may_grow
            history.add(entry)
            self.live_bytes += entry.size
            if history.is_background:
                self._count_background(history, [entry])
            if history.may_grow:
                self._count_growth(acceptance(history), [entry] if was_counted else history)
            if ends_job(record):
                self._end(index, record.key_hash)
        elif isinstance(record, Deleted):
            self._add_row(Row(index, record.key_hash, entry.time_s, counted=record.counted))
            self.uploads.note_deletion(record.row)
            self.unstored.jobs.pop(record.key_hash, None)
            if record.place is not None:
                self.shared_text.to_check[record.place] = None
        elif isinstance(record, Part | Unshared | Checked):
            self._apply_to_shared_text(index, entry, record)
        elif isinstance(record, Labelled):
            tenant, verdict = record.tenant, record.verdict
            self._add_row(Row(index, record.key_hash, entry.time_s, tenant=tenant, facts=verdict))
        elif isinstance(record, Claimed):
            tenant, claim = record.tenant, record.claim
            self._add_row(Row(index, record.key_hash, entry.time_s, tenant=tenant, facts=claim))
        elif isinstance(record, Expired):
            self.expired_through_s = max(self.expired_through_s, record.through_s)
            self.last_expiry = record
            removable_s = self.shared_text.expire(self.expired_through_s)
            self.removable_through_s = max(self.removable_through_s, removable_s)
            self.uploads.expire(self.removable_through_s)
            self.unstored.expire(record.through_s)
            self._drop_sessions(entry.time_s)
        elif record is None:
            self.shared_text.latest.note_term(entry.term)
            self._drop_sessions(entry.time_s)
        elif isinstance(record, SessionSaved):
            self.earlier_releases.save(record, entry.time_s)
        elif isinstance(record, BucketRecord):
            self.uploads.apply(record, entry.time_s)
        elif isinstance(record, Document):
            last = self.documents.get(record.name)
            if record.revision == (last.revision if last else 0) + 1:
                self.documents[record.name] = record

    def new_entry(
        self, term: int, time_s: float, record: Record | None, summary: Summary | None = None
    ) -> Entry:
        """Makes a leader's next entry. If the record will end a job, the entry carries its row."""
        if not isinstance(record, _MAY_END) or not getattr(record, "last", True):
            return Entry(term, time_s, record)
        history = self.live.get(record.key_hash)
        # The nonce ties the entry to this job, whose history can only grow.
        if not history or record.nonce != history.nonce:
            return Entry(term, time_s, record)
        accepted = acceptance(history)
        if history.is_background and len(history) == 1 and type(record) is Failed:
            # A whole batch may end at once, and with no output there is little to repack.
            return Entry(term, time_s, record, b"", 1, background_facts(accepted.workflow or ""))
        whole = [*history, Entry(term, time_s, record)]
        # An executor does not know which of its failed attempts were recorded.
        if summary is None or len(history) != len(history.done) + 1:
            repacked, facts = repack_history(whole), facts_of(accepted, whole)
        else:
            repacked, facts = summary.repacked, timed(summary.facts, accepted, whole)
        repacked = with_times(repacked, history[0].time_s, time_s) if repacked else b""
        return Entry(term, time_s, record, repacked, len(history), facts)

    @property
    def needs_clock(self) -> bool:
        """Whether anything here ends at some time, so that the clock is worth saving."""
        return bool(self.live or self.sessions or self.unstored.jobs)

    @property
    def image_bytes(self) -> int:
        """About the most that every image takes, without its rows."""
        tables = self.sessions, self.earlier_releases, self.unstored, self.shared_text
        return self.live_bytes + sum([table.size for table in tables])

    def live_candidates(self, tag: str | None) -> list[History]:
        """Oldest first: the live jobs that have this tag, and perhaps others."""
        if tag is not None and is_session_tag(tag):
            return list(self._live_calls.get(tag, {}).values())
        return list(self.live.values())

    def inherit_part(self, name: PartName, term: int) -> tuple[Place, int] | None:
        """As `LatestParts.take`, unless the part may have been deleted or have expired."""
        if (found := self.shared_text.latest.take(name, term)) is None:
            return None
        is_doubtful = found[0] in self.shared_text.to_check
        return None if is_doubtful or found[0].began_s <= self.expired_through_s else found

    def rows_since(self, index: int) -> list[Row]:
        return self._rows[bisect_right(self._rows, index, key=_INDEX) :]

    def count_rows_near(self, time_s: float, within_s: float) -> int:
        first = bisect_right(self._rows, time_s - within_s, key=_ENDED_S)
        return bisect_right(self._rows, time_s + within_s, key=_ENDED_S) - first

    def forget_rows(self, through: int) -> None:
        """Drop rows that the archive now has."""
        self.rows_after = max(self.rows_after, through)
        count, newest = bisect_right(self._rows, through, key=_INDEX), self.newest_row
        for row in self._rows[:count]:
            self.row_bytes -= len(row.records)
            if newest[row.key_hash] is row:
                del newest[row.key_hash]
        del self._rows[:count]

    def image(
        self, archived: int, *, is_lazy: bool = False, to_blank: Collection[bytes] = ()
    ) -> LedgerImage:
        """The whole state, for a reader whose archive is complete through `archived`.

        One that `is_lazy` is quick to take, and is good only for encoding in pieces. It has no
        text of the live jobs whose key hashes are in `to_blank`.
        """
        blanks = {key: list(map(blanked, self.live[key])) for key in to_blank if key in self.live}
        live: Any = LiveSnapshot(self.live | blanks if blanks else self.live)
        if not is_lazy:
            live = dict(live.items())
        rows, after = self.rows_since(archived), max(archived, self.rows_after)
        times = self.expired_through_s, self.last_ended_s, self.last_expiry, self.last_created_at
        earlier = self.earlier_releases
        rest = dict(self.documents), self.uploads.copy(), dict(earlier.sessions)
        return LedgerImage(
            live,
            rows,
            after,
            *times,
            *rest,
            sessions=self.sessions.image(),
            earlier_ended_s=earlier.last_ended_s,
            unstored=self.unstored.image(),
            shared_text=self.shared_text.image(),
            held_through_s=self.removable_through_s,
        )

    def _apply_to_shared_text(
        self, index: int, entry: Entry, record: Part | Unshared | Checked
    ) -> None:
        if isinstance(record, Checked):
            for place in record.places:
                self.shared_text.note_checked(place)
        elif isinstance(record, Part):
            self.shared_text.note_part(record, entry.term, entry.time_s)
            if record.body != BLANK:
                self._add_row(row_of(index, entry.time_s, record))
        elif (old := self.live.get(record.key_hash)) and old.nonce == record.nonce:
            self._unshare(old, record.body)

    def _unshare(self, old: History, body: bytes) -> None:
        """A snapshot may be reading the old history, so that must not change."""
        if (job := acceptance(old)).place is not None:
            self.shared_text.note_unshared(job.place)
            job = replace(job, body=BLANK if old.is_blank else body, place=None)
            new = self.live[job.key_hash] = History.of([replace(old[0], record=job), *old[1:]])
            self.live_bytes += new.size - old.size
            self._index_call(new)

    def _drop_sessions(self, time_s: float) -> None:
        self.sessions.drop_ended(time_s)
        self.earlier_releases.expire(time_s)

    def _end(self, index: int, key_hash: bytes) -> None:
        history = self.live.pop(key_hash)
        self.live_bytes -= history.size
        job, end = acceptance(history), history[-1]
        if job.tags:
            self._unindex_call(job)
        if job.call is not None:
            self.sessions.note_end(job.call, end.time_s)
        elif not job.has_scoped_key:
            self.earlier_releases.note_end(end.time_s)
        if job.is_background:
            self.background_packed_bytes -= history.size
            if left := self.background_bytes.pop(job.tenant) - history.background_bytes:
                self.background_bytes[job.tenant] = left
        if history.may_grow:
            self.growth_order.remove(key_hash)
        if job.place is not None:
            self.shared_text.note_ended(job.place, end.time_s)
        if history.is_blank:
            return
        if job.is_unstored:
            self.unstored.add(UnstoredJob(key_hash, job.job_id, index, end.time_s))
        failed = isinstance(end.record, Failed)
        # Another entry may have come between the leader's repacking and this one's commit.
        is_foreseen = end.repacked_entries == len(history) - 1
        records = end.repacked if is_foreseen else b""
        records = records or pack_history([*history[:-1], Entry(end.term, end.time_s, end.record)])
        facts = end.facts if is_foreseen else facts_of(job, history)
        self._add_row(
            Row(
                index,
                key_hash,
                end.time_s,
                records,
                job.job_id,
                job.tenant,
                failed,
                job.created_at,
                facts,
                job.tags,
                None,
                b"" if job.place is None else key_hash_of(job.place),
            )
        )

    def _index_call(self, history: History) -> None:
        job = acceptance(history)
        for tag in filter(is_session_tag, job.tags):
            self._live_calls.setdefault(tag, {})[job.key_hash] = history

    def _unindex_call(self, job: Accepted) -> None:
        for tag in set(filter(is_session_tag, job.tags)):
            del self._live_calls[tag][job.key_hash]
            if not self._live_calls[tag]:
                del self._live_calls[tag]

    def _count_background(self, history: History, entries: list[Entry]) -> None:
        job = acceptance(history)
        for entry in entries:
            least = LEAST_BACKGROUND_BYTES if entry.record is job else 0
            self.background_packed_bytes += entry.size
            self.background_bytes[job.tenant] += (held := max(held_bytes(entry.record), least))
            history.background_bytes += held

    def _count_growth(self, job: Accepted, entries: list[Entry]) -> None:
        for entry in entries:
            if entry.record is job:
                self.growth_order.add(job.key_hash, job.tenant, job.is_background)
            elif isinstance(entry.record, (Appended, Answered)):
                self.growth_order.note_append(job.key_hash, entry.time_s)
            self.growth_order.grow(job.key_hash, held_bytes(entry.record))

    def _add_row(self, row: Row) -> None:
        self._rows.append(row)
        self.newest_row[row.key_hash] = row
        self.row_bytes += len(row.records)
        self.last_ended_s = row.ended_s


def held_bytes(record: Record | None) -> int:
    """The memory that a record takes where its job runs, which counts toward its tenant's share."""
    objects: int = getattr(record, "object_bytes", 0)
    return expanded_bytes(getattr(record, "body", b"")) + objects


def acceptance(history: list[Entry]) -> Accepted:
    record = history[0].record
    if not isinstance(record, Accepted):
        raise RuntimeError("a job's history does not begin with its acceptance")
    return record


def finished_steps(history: list[Entry]) -> int:
    """This many steps from the first on are finished. It is exact when all of them are."""
    for entry in reversed(history):
        if isinstance(entry.record, StepDone):
            return entry.record.finished_steps
    return 0


def appends(history: list[Entry]) -> Sequence[Appended]:
    if isinstance(history, History):
        return history.appends
    return [entry.record for entry in history if isinstance(entry.record, Appended)]


def open_steps(history: list[Entry]) -> int:
    """The number of steps that the job has if it is still open, and otherwise 0."""
    if added := appends(history):
        return 0 if added[-1].close else added[-1].after + added[-1].count
    return acceptance(history).open_steps


def awaits_results(history: list[Entry]) -> bool:
    """Whether a job that has not ended can run nothing until a tool call has its result."""
    kinds = (type(entry.record) for entry in reversed(history))
    return next(kind for kind in kinds if kind is not Unattended) is Waiting


def is_waiting(history: list[Entry]) -> bool:
    """Whether a job that has not ended waits for its client: for results, or for more steps."""
    steps = open_steps(history)
    return awaits_results(history) or (steps > 0 and steps == finished_steps(history))


def live_version(history: History) -> int:
    """The version of a job that has not ended."""
    return 1 + len(history.done) + len(history.appends) + len(history.answers)


def setbacks(history: list[Entry]) -> dict[StepId, RetrySpent]:
    """For each step that is not committed and has had failed attempts or crashes: all of them."""
    found: dict[StepId, RetrySpent] = {}
    next_step = 0
    for entry in history:
        if isinstance(record := entry.record, StepDone):
            found.pop(record.step, None)
            next_step = record.step + 1
        elif isinstance(record, RetrySpent):
            # One of disk format 1 stands for one failure of the next step.
            step = record.step if record.nonce else next_step
            before = found.get(step) or RetrySpent(record.key_hash)
            failures = max(before.failures + (not record.nonce), record.failures)
            crashes = max(record.crashes, before.crashes, key=len)
            found[step] = replace(record, step=step, failures=failures, crashes=crashes)
    return found


def _comes_next(
    record: StepDone | RetrySpent | Failed | Appended | Answered | Waiting | Unattended,
    history: History,
) -> bool:
    """False for a record that is repeated, late or about another job."""
    if record.nonce and record.nonce != history.nonce:
        return False
    if isinstance(record, StepDone):
        if not record.nonce:
            return record.step == len(history.done)
        return record.step not in history.done
    if isinstance(record, Appended):
        return record.after == open_steps(history) != 0
    if isinstance(record, Answered):
        return record.after == len(history.answers)
    if isinstance(record, RetrySpent) and record.nonce:
        own = [entry for entry in history if getattr(entry.record, "step", None) == record.step]
        known = setbacks(own).get(record.step)
        return record.step not in history.done and record.is_more_than(known)
    return True
