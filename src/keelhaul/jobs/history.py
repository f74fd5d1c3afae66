"""Reading a job back from its records."""

import math
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.lateness import due_from_s, late_s
from keelhaul.jobs.ledger import acceptance
from keelhaul.jobs.packing import (
    expanded_bytes,
    settings_version_of,
    unpack_head,
    unpack_history,
    unpack_request,
    unpack_result,
    unpack_steps,
    unpack_tool_results,
)
from keelhaul.jobs.problem import unreadable
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.records import Accepted, Answered, Appended, Entry, Failed, Record, StepDone
from keelhaul.jobs.request import JobFields, JobRequest
from keelhaul.jobs.result import SKIPPED
from keelhaul.jobs.row import LOST, Row
from keelhaul.jobs.sessions import SessionCall, unpack_earlier
from keelhaul.jobs.shown_steps import add_item_texts, awaited_calls, shown_step, shown_steps
from keelhaul.jobs.view import (
    Job,
    JobError,
    Rendered,
    Status,
    crc_with,
)

_to_json = msgspec.json.Encoder().encode


def unpacked_bytes(record: Record | None) -> int:
    return expanded_bytes(getattr(record, "body", b""))


def history_of(row: Row) -> list[Entry]:
    """That of a lost job says only whose it is, which is enough to delete it."""
    if row.is_lost:
        accepted = Accepted(row.key_hash, row.job_id, row.tenant, row.created_at, LOST)
        failed = Failed(row.key_hash, "internal", "")
        return [Entry(0, row.ended_s, accepted), Entry(0, row.ended_s, failed)]
    return unpack_history(row.records)


def with_append(request: JobRequest, record: Appended) -> JobRequest:
    steps, lists = request.steps + unpack_steps(record.body), request.model_lists
    if record.models:
        lists += ((record.after, record.models),)
    version = max(request.settings_version, settings_version_of(record.body))
    return replace(
        request, steps=steps, open=not record.close, model_lists=lists, settings_version=version
    )


def in_session(request: JobRequest, job: Accepted) -> JobRequest:
    """With the place in its session that its leader gave it."""
    call, asked = job.call, request.session
    if call is None or asked is None:
        return request
    left_s = job.session_left_s
    session = SessionCall(
        asked.id,
        call.deadline_s,
        call.elapsed_s,
        # An open job's deadline counts afresh from each append, so it can only be its own.
        left_s is not None and not job.open_steps,
        call.number > 0,
        call.depth,
        call.follows_kind,
        call.pause_s,
        call.overlaps,
        unpack_earlier(call.earlier),
    )
    return replace(request, session=session, deadline_s=left_s or request.deadline_s)


@dataclass(slots=True)
class JobState:
    accepted: Accepted
    # As it was submitted, but perhaps without its input.
    head: JobRequest
    # On the shard's clock.
    accepted_s: float = 0.0
    changed_s: float = 0.0
    # From its acceptance until its last append or results, after which its deadline counts afresh.
    appended_after_s: float = 0.0
    late_s: float = 0.0
    # Its appends, and its posts of tools' results.
    additions: int = 0
    truncated: bool = False
    error: JobError | None = None
    # Its first feedback, which is not among its records.
    correct: bool | None = None
    # How many entries of its history it has taken in.
    entries: int = 1
    progress: JobProgress = field(init=False)
    # In the order of the commits that first named them.
    _servers: dict[str, None] = field(default_factory=dict)
    # For the steps that a reader has had left out so far: the CRC of all before each place.
    _crcs: tuple[int, ...] = (0,)

    def __post_init__(self) -> None:
        self.progress = JobProgress(self.head)

    @classmethod
    def from_history(cls, history: list[Entry], *, with_input: bool = False) -> "JobState":
        """Unless `with_input` is set, a large input stays packed if no reader could see it."""
        accepted = acceptance(history)
        if accepted.body == LOST:
            raise unreadable(accepted.job_id)
        if (
            with_input
            or accepted.open_steps
            or (head := unpack_head(accepted.body)).is_read_with_input
        ):
            head = unpack_request(accepted.body)
        return cls.of(head, history)

    @classmethod
    def of(cls, request: JobRequest, history: list[Entry]) -> "JobState":
        """`request` is what the history's acceptance unpacks to."""
        accepted = acceptance(history)
        job = cls(accepted, in_session(request, accepted), history[0].time_s)
        job.catch_up(history)
        return job

    def catch_up(self, history: list[Entry]) -> None:
        """Take in the entries that its history has gained."""
        progress = self.progress
        for entry in history[self.entries :]:
            record = entry.record
            if isinstance(record, StepDone):
                result = unpack_result(record.body)
                if result.finish_reason == SKIPPED and not result.output:
                    result = progress.skipped_result(record.step)
                progress.commit(record.step, result)
                for decision in result.routing:
                    self._servers[decision.server] = None
                self.truncated |= result.finish_reason == "length"
            elif isinstance(record, Failed):
                self.error = JobError(record.code, record.message)
            elif isinstance(record, Appended):
                progress.extend(with_append(self.request, record))
                self.additions += 1
            elif isinstance(record, Answered):
                progress.answer(unpack_tool_results(record.body))
                self.additions += 1
        self.entries, self.changed_s = len(history), history[-1].time_s
        self.appended_after_s = due_from_s(history) - self.accepted_s
        if self.ended:
            self.late_s = late_s(history, self.request.time_limits_s[1])

    @property
    def submitted(self) -> JobRequest:
        return self.head if self.head.open else unpack_request(self.accepted.body)

    @property
    def request(self) -> JobRequest:
        """With the appended steps, and `open` only until it is closed."""
        return self.progress.request

    @property
    def status(self) -> Status:
        if self.error is not None:
            return "failed"
        if self.progress.is_complete and not self.request.open:
            return "completed"
        return "in_progress" if self.progress.outputs else "accepted"

    @property
    def ended(self) -> bool:
        return self.status in ("completed", "failed")

    @property
    def waiting(self) -> bool:
        awaits_steps = self.request.open and self.progress.is_complete
        return (awaits_steps or self.progress.awaits_results) and self.error is None

    @property
    def version(self) -> int:
        return 1 + len(self.progress.outputs) + self.additions + (self.error is not None)

    def render(self, *, with_request: bool = False, from_step: int = 0) -> Rendered:
        """Steps before `from_step` are left out, up to the first that is pending."""
        request, progress, status = self.request, self.progress, self.status
        ended, finished = self.ended, progress.finished_steps
        first = min(from_step, finished)
        job = Job(
            id=self.accepted.job_id,
            status=status,
            version=self.version,
            tenant=self.accepted.tenant,
            workflow=request.workflow,
            steps=shown_steps(progress, first),
            output=progress.finished[request.output_index].output
            if status == "completed"
            else None,
            error=self.error,
            metadata=request.metadata or {},
            created_at=self.accepted.created_at,
            # A call that came after its session's deadline has less than none.
            deadline_s=request.deadline_s and max(request.deadline_s, 0.0),
            duration_s=round(self.changed_s - self.accepted_s, 3) if ended else None,
            truncated=self.truncated,
            waiting=self.waiting,
            tags=request.tags,
            priority=request.priority,
            trial=request.trial.name if request.trial else None,
            session=request.session.id if request.session else None,
            correct=self.correct,
            late_s=math.ceil(1000 * self.late_s) / 1000 or msgspec.UNSET,
            output_from=request.output_from or msgspec.UNSET,
        )
        if progress.calls is not None:
            job.tool_calls = (not ended and awaited_calls(progress)) or msgspec.UNSET
            if self.error is not None and progress.awaits_results:
                job.unanswered_calls = awaited_calls(progress)
            job.tool_results = [
                each if with_request or not each.images else replace(each, images=())
                for each in progress.calls.posted.values()
            ] or msgspec.UNSET
        if with_request:
            add_item_texts(progress, job.steps, first)
            submitted = self.submitted
            asked = submitted.steps + request.steps[len(submitted.steps) :]
            fields = msgspec.to_builtins(replace(submitted, steps=asked).without_headers())
            job.request = {
                name: fields[name] for name in JobFields.__struct_fields__ if name in fields
            }
        servers = tuple(self._servers) if first or not progress.is_chain else ()
        if first:
            self._sum_up(first)
            job.from_step, job.earlier_crc = first, self._crcs[first]
        response = None if request.response is None else _to_json(request.response)
        facts = request.live, finished, servers, b"", request.options_digest, response
        return Rendered(job.id, job.version, ended, _to_json(job), *facts)

    def _sum_up(self, steps: int) -> None:
        for index in range(len(self._crcs) - 1, steps):
            step = shown_step(self.progress, index)
            assert step.status != "pending"
            self._crcs += (crc_with(step, self._crcs[-1]),)
