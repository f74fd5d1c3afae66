"""A job, as the executor that runs it knows it."""

import math
from collections import deque
from collections.abc import Hashable, Iterable
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from keelhaul.executor.attachment import Attachment
from keelhaul.executor.audience import Audience
from keelhaul.jobs.facts import untimed_facts
from keelhaul.jobs.history import JobState, unpacked_bytes, with_append
from keelhaul.jobs.ledger import acceptance, appends, setbacks
from keelhaul.jobs.packing import pack_result, repack_history, unpack_tool_results
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.records import Addition, Answered, Appended, Entry, RetrySpent, StepDone, Summary
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.sessions import pack_step
from keelhaul.jobs.sizes import MAX_SHOWN_BYTES, shown_bytes
from keelhaul.jobs.spans import NEWS_LASTS_S, Span, Unsettled, flattened
from keelhaul.jobs.step_ids import NO_STEP, StepId, index_of, item_of
from keelhaul.leader.protocol import Claim, Output, fingerprints
from keelhaul.money.usage import Bill
from keelhaul.routing.interface import Attempt, Stem, Task

# Each request has a copy of its job's text, so a large job runs fewer steps at once.
_MOST_BRANCHES, _BRANCHES_BYTES = 512, 256 << 20
# A failed job's record holds these.
# Only a job that runs for longer than this costs its leader any news of its progress.
_PROGRESS_NEWS_S = 120.0
_MOST_SPANS = 128


@dataclass(slots=True, eq=False, kw_only=True)
class Branch(Task):
    """One of a job's running steps. It goes on to a step that its commit makes ready, if any."""

    run: "RunningJob"
    # The step's chosen result, and the message that carries it until the leader confirms it.
    result: StepResult | None = None
    pending: Output | None = None
    # The step's failed attempts and its open requests.
    failures: int = 0
    # What the leader was last told of them, which the next leader may have to be told again.
    spent: RetrySpent | None = None
    requests: list[Attempt] = field(default_factory=list)
    # The servers that have failed it for more than being busy or away.
    failed_on: set[str] = field(default_factory=set)
    # The requests that were made for it.
    sent: int = 0
    # Whether a wide job's request was closed for its sake.
    has_made_way: bool = False
    # The prompt tokens that its requests are known to have used, and those that its quota has
    # counted. The second is more while only requests with no text have ended.
    known_prompt_tokens: int = 0
    metered_prompt_tokens: int = 0
    # From the job's acceptance until the step was ready here, and its latest requests that ended.
    ready_s: float = 0.0
    spans: tuple[Span, ...] = ()
    # Whether it has been held back for its watchers' reports.
    has_awaited_stem: bool = field(default=False, kw_only=True)

    @property
    def is_current(self) -> bool:
        """False once it has ended, or its job has left this executor."""
        return self.run.branches.get(self.step) is self


@dataclass(slots=True, eq=False)
class RunningJob:
    id: str
    key_hash: bytes
    nonce: str
    tenant: str
    accepted_at: float
    # Its committed records, still packed.
    history: list[Entry]
    progress: JobProgress
    is_background: bool
    # From its acceptance until its deadline last began to count. See `lateness.due_from_s`.
    appended_after_s: float = 0.0
    item_turns: dict[int, float] = field(default_factory=dict)
    # That of its partition, from when the executor takes it in.
    leader: Attachment = field(init=False, repr=False)
    handout: int = 0
    # When it, or its latest append, reached this executor.
    arrived_at: float = -math.inf
    # False until the job's acceptance is known to be committed.
    accepted: bool = False
    # The steps that are ready: those that have a branch, and those that have none yet.
    branches: dict[StepId, Branch] = field(default_factory=dict)
    unstarted: deque[StepId] = field(default_factory=deque)
    # See `Branching`.
    counted_branches: int = 0
    branch_holder: Hashable = None
    counted_prompts: dict[StepId, tuple[Hashable, int]] = field(default_factory=dict)
    # The failures that its steps have had on other executors.
    inherited: dict[StepId, RetrySpent] = field(default_factory=dict)
    # What its steps had written on an executor that stops, until they start again.
    stems: dict[StepId, Stem] = field(default_factory=dict)
    # The branches whose outputs the leader has yet to confirm, by attempt.
    pending: dict[int, Branch] = field(default_factory=dict)
    is_holding_back: bool = False
    # The `obstacle` that the leader was last told of.
    told_obstacle: str = ""
    # Its age when a server last sent output or a keep-alive for it, and what the leader was told.
    progress_s: float = 0.0
    told_progress_s: float = 0.0
    # Before this time only a new obstacle can be news.
    _look_at: float = -math.inf
    # How often the router raised an error while it was working on this job.
    strikes: int = 0
    # Whether somebody watches its text.
    audience: Audience | None = None
    # Of its acceptance and appends, and of the results that are committed or chosen.
    request_bytes: int = 0
    shown_bytes: int = 0
    # See `TextMemory`.
    held_bytes: int = 0

    @classmethod
    def from_history(cls, history: list[Entry], accepted_at: float) -> "RunningJob":
        return cls.of(JobState.from_history(history, with_input=True), history, accepted_at)

    @classmethod
    def of(cls, job: JobState, history: list[Entry], accepted_at: float) -> "RunningJob":
        record, progress = job.accepted, job.progress
        if metadata := job.request.metadata:
            # It is only passed on, and parsed it can take 40 times the room.
            raw = msgspec.Raw(msgspec.json.encode(metadata))
            progress.request = replace(progress.request, metadata=raw)
        names = record.job_id, record.key_hash, record.nonce, record.tenant
        run = cls(*names, accepted_at, history, progress, job.request.is_background)
        run.request_bytes = unpacked_bytes(record)
        if len(history) > 1:
            for entry in history:
                if isinstance(entry.record, Addition):
                    run.request_bytes += unpacked_bytes(entry.record)
            run.appended_after_s = job.appended_after_s
            progress.request = _due_later(progress.request, job.appended_after_s)
            run.inherited = setbacks(history)
            run.shown_bytes = sum(
                map(run._shown_bytes, progress.outputs, progress.outputs.values())
            )
        run.unstarted += progress.ready()
        return run

    @property
    def request(self) -> JobRequest:
        return self.progress.request

    @property
    def due_at(self) -> float:
        return self.accepted_at + self.request.time_limits_s[1]

    @property
    def times_out_at(self) -> float:
        """As far as its leader has been told."""
        timeout_s = self.told_progress_s + self.request.time_limits_s[0]
        return self.accepted_at + min(timeout_s, self.request.longest_s)

    def has_news(self, now: float) -> bool:
        """Whether its leader must hear what it is doing, to time it out and to say why."""
        if now >= self._look_at:
            self._look_at = min(
                self.accepted_at + self.told_progress_s + _PROGRESS_NEWS_S,
                self.times_out_at - NEWS_LASTS_S,
            )
        if now < self._look_at:
            return self.obstacle != self.told_obstacle
        if now - self.accepted_at - self.told_progress_s > _PROGRESS_NEWS_S:
            for branch in self.branches.values():
                for attempt in branch.requests:
                    self.note_progress(attempt)
        has_got_on = self.progress_s - self.told_progress_s > _PROGRESS_NEWS_S
        is_nearly_over = now > self.times_out_at - NEWS_LASTS_S
        return has_got_on or is_nearly_over or self.obstacle != self.told_obstacle

    def note_progress(self, attempt: Attempt) -> None:
        if not attempt.is_side:
            self.progress_s = max(self.progress_s, attempt.alive_at - self.accepted_at)

    @property
    def version(self) -> int:
        return 1 + len(fingerprints(self.history))

    @property
    def obstacle(self) -> str:
        for branch in self.branches.values():
            if branch.obstacle:
                return branch.obstacle
        return ""

    @property
    def failed_on(self) -> set[str]:
        return set[str]().union(*[branch.failed_on for branch in self.branches.values()])

    @property
    def spotlight(self) -> Branch | None:
        """The one whose text watchers get: that of a live step, or else the oldest."""
        live = self.branches.get(self.request.output_index) if self.request.live else None
        return live or next(iter(self.branches.values()), None)

    @property
    def is_idle(self) -> bool:
        return not any(
            each.requests or each.has_output or each.result for each in self.branches.values()
        )

    def unsettled(self, now: float, running: Iterable[Span]) -> Unsettled:
        """`running` stands for its open requests."""
        age_s, spans = round(now - self.accepted_at, 3), list(running)
        for step, branch in self.branches.items():
            spans += (*branch.spans, Span("queued", branch.ready_s, age_s, index_of(step)))
        latest = tuple(flattened(spans, age_s)[-_MOST_SPANS:])
        return Unsettled(age_s, latest, self.obstacle, self.progress_s)

    def as_task(self) -> Task:
        """For a router to learn from."""
        return Task(self.id, self.request, self.accepted_at, self.progress)

    def answer(self) -> tuple[Branch, StepResult] | None:
        """A model's output that ends the job, on a branch of its own that may outlast the job.

        An open job has one for each turn, unless its client gave all of that turn's outputs.
        """
        first = max([each.after for each in appends(self.history) if each.count], default=0)
        written = [
            (step, result)
            for step, result in self.progress.outputs.items()
            if result.model and index_of(step) >= first
        ]
        shown = [each for each in written if index_of(each[0]) == self.request.output_index]
        if not written:
            return None
        step, result = (shown or written)[-1]
        branch = Branch(self.id, self.request, self.accepted_at, self.progress, step, run=self)
        return branch, result

    @property
    def most_branches(self) -> int:
        size = max(self.request_bytes + self.shown_bytes, 1)
        return min(max(_BRANCHES_BYTES // size, 1), _MOST_BRANCHES)

    def branch_out(self, now: float, most: int) -> list[Branch]:
        """Give branches to the ready steps that have none, and return those."""
        branches = list[Branch]()
        while self.unstarted and len(self.branches) < most:
            step = self.unstarted.popleft()
            self.branches[step] = branch = Branch(
                self.id,
                self.request,
                self.accepted_at,
                self.progress,
                step,
                run=self,
                ready_s=now - self.accepted_at,
                appended_after_s=self.appended_after_s,
                item_turns=self.item_turns,
            )
            if (spent := self.inherited.pop(step, None)) is not None:
                branch.inherited_failures = branch.failures = branch.sent = spent.failures
                branch.crashes, branch.memo = spent.crashes, spent.memo
            branches.append(branch)
        return branches

    def claim(self) -> Claim:
        records = fingerprints(self.history)
        return Claim(self.key_hash, self.nonce, self.handout, records, list(self.pending))

    def choose(self, branch: Branch, result: StepResult) -> bool:
        """Settle on the branch's result. False if the job has no room for it."""
        result = branch.result = self.progress.with_own_call_ids(branch.step, result)
        self.shown_bytes += self._shown_bytes(branch.step, result)
        return self.shown_bytes <= MAX_SHOWN_BYTES

    def must_hold_back(self) -> bool:
        """Whether a result must wait for the other branches' commits, since it may be the last.

        The record that ends a job says so, and must be sure of all the others.
        """
        return 0 < len(self.pending) == len(self.branches) - 1 and not self.unstarted

    def held_back(self) -> Branch | None:
        """A branch whose result was held back, and need not be any longer."""
        if self.is_holding_back and not self.must_hold_back():
            self.is_holding_back = False
            unsent = (each for each in self.branches.values() if each.result and not each.pending)
            return next(unsent, None)
        return None

    def output(self, branch: Branch, attempt: int, bill: Bill | None) -> Output:
        """The message that carries the branch's result, which is pending from now on."""
        step, result, summary = branch.step, branch.result, None
        assert result is not None
        finished = self.progress.finished_with(step, result)
        last = finished == len(self.request.steps)
        record = StepDone.of(
            self.key_hash, self.nonce, step, pack_result(result), attempt, finished, last=last
        )
        # An open job may have been appended to, which only its leader knows.
        if last and not acceptance(self.history).open_steps:
            repacked = repack_history([*self.history, Entry(0, 0.0, record)])
            results = *self.progress.outputs.values(), result
            outputs = [(each.model, each.output_tokens) for each in results]
            summary = Summary(repacked or b"", untimed_facts(self.request, outputs))
        took_s = None if self.progress.is_chain else _took_s(result)
        counts = result.model, result.output_tokens
        for_session = b""
        if (call := self.request.session) is not None and result.model:
            for_session = pack_step(self.request.steps[index_of(step)].kind, call.depth, result)
        branch.pending = Output(record, *counts, self.handout, summary, took_s, for_session, bill)
        self.pending[attempt] = branch
        return branch.pending

    def commit(self, now: float, attempt: int) -> Branch:
        """The leader has confirmed this pending output. Its branch either goes on or ends."""
        branch = self.pending.pop(attempt)
        assert branch.result is not None and branch.pending is not None
        self.history.append(Entry(0, 0.0, branch.pending.record))
        del self.branches[branch.step]
        self.unstarted += branch.commit(branch.result)
        if branch.step != NO_STEP and branch.request is not self.request:
            # Its router knows nothing of the steps that were appended since.
            self.unstarted.appendleft(branch.step)
        elif branch.step != NO_STEP:
            self.branches[branch.step] = branch
        branch.result = branch.pending = branch.spent = None
        branch.crashes, branch.memo, branch.stem = (), b"", None
        branch.failed_on.clear()
        branch.has_made_way = False
        branch.ready_s, branch.spans = now - self.accepted_at, ()
        branch.failures = branch.inherited_failures = branch.sent = 0
        branch.known_prompt_tokens = branch.metered_prompt_tokens = 0
        return branch

    def extend(self, record: Addition, after_s: float) -> bool:
        """False if the committed record is no news. The deadline now counts from `after_s`."""
        request, calls = self.request, self.progress.calls
        if isinstance(record, Appended) and record.after == len(request.steps) and request.open:
            request = with_append(request, record)
        elif isinstance(record, Answered) and calls is not None and record.after == calls.turns:
            self.unstarted += self.progress.answer(unpack_tool_results(record.body))
            request = self.request
        else:
            return False
        self.history.append(Entry(0, 0.0, record))
        self.request_bytes += unpacked_bytes(record)
        self.unstarted += self.progress.extend(_due_later(request, after_s - self.appended_after_s))
        self.appended_after_s = after_s
        return True

    def may_move(self, stalled: int = 0) -> bool:
        """Whether another executor could take it and lose no work, but for `stalled` requests."""
        for branch in self.branches.values():
            if branch.result is not None or branch.has_output:
                return False
            stalled -= len(branch.requests)
        return self.accepted and not stalled

    def stems_to_pass_on(self) -> dict[StepId, Stem]:
        """A live step's watchers may have more by now than the stem that it came with."""
        started = {s: b.stem for s, b in self.branches.items() if b.stem and not b.is_live}
        return started | self.stems

    def end(self) -> Iterable[Branch]:
        """Returns its branches, which refer to it and would otherwise keep its text."""
        branches, self.branches, self.pending = self.branches, {}, {}
        return branches.values()

    def _shown_bytes(self, step: StepId, result: StepResult) -> int:
        """An item or a round may be shown again, as its step's output."""
        if self.progress.is_chain:
            return shown_bytes(result)
        is_part = item_of(step) is not None or index_of(step) in self.progress.graph.loops
        return shown_bytes(result) * (1 + is_part)


def _took_s(result: StepResult) -> float:
    if not result.routing:
        return 0.0
    first = result.routing[0]
    return max([each.ended_s for each in result.routing]) - first.started_s + first.queued_s


def _due_later(request: JobRequest, by_s: float) -> JobRequest:
    """A router counts the deadline from the job's acceptance."""
    return replace(request, deadline_s=by_s + request.time_limits_s[1]) if by_s else request
