"""What a router is told and what it asks for.

One router serves one executor: the jobs that it runs and the server slots that it holds. The node
and the virtual-clock benchmark drive it through this interface alone. Times are seconds on any
monotonic clock. After each call, the driver performs `take_actions()` in order.
"""

import enum
import math
from collections.abc import Callable, Container, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

import msgspec

from keelhaul.admission.refusal import Refusal as Refusal
from keelhaul.config.schema import Model, TenantModels
from keelhaul.jobs.inputs import Inputs
from keelhaul.jobs.messages import ToolCall
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.records import Crash
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.result import Decision, Hidden, StepResult
from keelhaul.jobs.step_ids import NO_STEP, StepId, index_of
from keelhaul.money.funds import Funds
from keelhaul.routing.model_ids import ModelIds

TICK_S = 0.1
# The `cause` of a server that answers probes and nothing else.
HUNG = "it takes requests, but sends no output"
# A move ends a request for good, so one that may only be thinking or paused gets this long first.
LOST_THINKING_S, LOST_PAUSED_S = 20.0, 8.0
_NEW = JobProgress(JobRequest())


class Search(msgspec.Struct, frozen=True):
    """How far a live step has got in looking for an executor whose servers can continue it."""

    # The servers that broke off, or did not show that they would continue it.
    ruled_out: frozenset[str] = frozenset()
    # The code and words to fail with if there is none. Without them, the step starts again.
    problem: tuple[str, str] | None = None
    spent_s: float = 0.0
    # The leader adds these: the executors that have given up, and whether that is all of them.
    asked: frozenset[int] = frozenset()
    is_over: bool = False


class Ending(msgspec.Struct, frozen=True, gc=False):
    """The rest of an output that is finished, and whose text is a stem."""

    output: "Completion"
    attempt: Decision


class Stem(msgspec.Struct, frozen=True, gc=False):
    """The start of a step's output, which a client may have seen. It ends between tokens."""

    text: str
    # The model or adapter that wrote it. No other may continue it.
    model: str
    # For a score from log-probabilities: the sum of its tokens' chances, and how many had one.
    chance_sum: float = 0.0
    chance_count: int = 0
    search: Search | None = None
    # All the reasoning that led to the text.
    reasoning: str = ""
    # Set if the text is whole, and has moved only to get its judge's grade.
    ending: Ending | None = None


@dataclass(slots=True, eq=False)
class Task:
    """A job in flight, with one step at hand. Each that runs beside it has a task of its own."""

    id: str
    request: JobRequest
    accepted_at: float
    # All of a job's tasks share it. By default, nothing is committed.
    progress: JobProgress = _NEW
    # By default the first that is ready. It is `NO_STEP` once the task has nothing left to do.
    step: StepId = NO_STEP
    # Failed attempts at the current step on other executors, so the budget survives a fail-over.
    inherited_failures: int = 0
    # From its acceptance until its last append. The request's `deadline_s` includes this.
    appended_after_s: float = field(default=0.0, kw_only=True)
    # What its failures have shown, here or elsewhere. The router writes it.
    memo: bytes = field(default=b"", kw_only=True)
    # The crashes of servers under the current step, here or elsewhere. The router adds to them.
    crashes: tuple[Crash, ...] = field(default=(), kw_only=True)
    # By index: the place in the queues of a step's items. A job's tasks share it, for the router.
    item_turns: dict[int, float] = field(default_factory=dict, kw_only=True)
    # What holds the current step up, written by the router for `explain` and for a time-out.
    obstacle: str = field(default="", kw_only=True)
    # Whether the driver may commit some steps itself, and call `advance` only after them.
    has_local_steps: bool = field(init=False)
    # What this task has committed of such a job, or of a graph. The router takes them.
    passed: list[StepId] = field(init=False, default_factory=list)
    # The place in the request of the step at hand.
    index: int = field(init=False)
    _inputs: Inputs | None = field(init=False, default=None)
    is_background: bool = field(init=False)
    # Set by the driver once it has passed on text of a live step. No other attempt may then win.
    streaming: "Attempt | None" = field(default=None, kw_only=True)
    # Set by the driver before `advance`: the step's text from an earlier executor. The router sets
    # it for an output that the next executor should grade.
    stem: Stem | None = field(default=None, kw_only=True)
    # Set by the router once the current step has an output, which it may hold for a grade or a
    # better one. The output is lost if the task is dropped. See also `Router.settle_held`.
    has_output: bool = field(init=False, default=False)

    def __post_init__(self) -> None:
        if self.progress is _NEW:
            self.progress = JobProgress(self.request)
        if self.step == NO_STEP:
            self.step = next(iter(self.progress.ready()), NO_STEP)
        self.index = index_of(self.step)
        self.has_local_steps = any(step.may_be_local for step in self.request.steps)
        self.is_background = self.request.is_background

    @property
    def inputs(self) -> Inputs:
        """What the step at hand sees."""
        if self._inputs is None:
            self._inputs = self.progress.inputs(self.step)
        return self._inputs

    @property
    def results(self) -> Sequence[StepResult]:
        """Those of the job's finished steps."""
        return self.progress.results

    @property
    def is_live(self) -> bool:
        """Whether a client is sent the current step's text as it comes."""
        return self.request.live and self.step == self.request.output_index

    def commit(self, result: StepResult) -> list[StepId]:
        """Go on to the first step that this makes ready, and return the others."""
        if self.has_local_steps or not self.progress.is_chain:
            self.passed.append(self.step)
        ready, self._inputs = self.progress.commit(self.step, result), None
        self.step = ready[0] if ready else NO_STEP
        self.index, self.has_output = index_of(self.step), False
        return ready[1:]


@dataclass(slots=True, eq=False)
class Attempt:
    """One request to one server. A router may subclass this.

    It may wait before it is sent, and an audit may outlast its step and its job. So whatever is
    checked, priced or sent comes from `inputs` and `config`, and never from the task.
    """

    task: Task
    model: str
    server: str
    max_tokens: int
    # The driver writes these three as text arrives, reasoning included; they may be 0.5 s old.
    streamed_chars: int = 0
    first_heard_at: float | None = None
    last_heard_at: float | None = None
    # Likewise: when the server answered 200, and when it last sent bytes that were no progress.
    replied_at: float | None = field(default=None, kw_only=True)
    kept_alive_at: float | None = field(default=None, kw_only=True)
    # The step that its task had at hand when this was made.
    inputs: Inputs = field(init=False, repr=False)
    # The model as it was then, with its key, since a reload may give its name to another.
    config: Model | None = field(default=None, kw_only=True, repr=False)
    # What the server calls the model in its reply, from the first text on.
    model_id: str = field(default="", kw_only=True)
    # Set by the driver if the reply ends with usage: the tokens of its prompt and of its output.
    used_tokens: tuple[int, int] | None = field(default=None, kw_only=True)
    # Set by the driver before it preempts a request that still waits for a slot or for money.
    is_unsent: bool = field(default=False, kw_only=True)
    # Set by the driver at its end, if it was sent and its server did not turn it away.
    may_have_run: bool = field(default=False, kw_only=True)
    # For an adapter, the model that the server's list shows it to run on.
    base_id: str | None = field(default=None, kw_only=True)
    # Whether the driver may end it as `Fault.LOOPING`. False once that has happened to its step.
    stop_loops: bool = True
    # Set by the driver once the server is done and the output is being checked or scored.
    is_being_judged: bool = False
    # Set by the driver for the part of that time which the check against a schema takes.
    is_being_checked: bool = field(default=False, kw_only=True)
    prompt_chars: int = field(default=0, kw_only=True)
    started_at: float = field(default=0.0, kw_only=True)
    # The router writes these two: whether it runs beside the step's own attempts, and whether it
    # has been silent for so long that another is wanted.
    is_side: bool = field(default=False, kw_only=True)
    stalled: bool = field(default=False, kw_only=True)
    # Set by the router while it is stalled: whether to end it, if no other can start beside it.
    should_move: bool = field(default=False, kw_only=True)
    # For a judge's request: the output of that step which it is asked about.
    graded: "Completion | None" = field(default=None, kw_only=True, repr=False)
    # Whether it has a fixed prompt in place of the step's, and only shows that its server works.
    is_control: bool = field(default=False, kw_only=True)
    # The text that it continues. Its watcher and its completion get that too, as their start.
    stem: Stem | None = field(default=None, kw_only=True, repr=False)
    # Set by the driver while it passes on only reasoning, which binds the step to nothing.
    is_thinking: bool = field(default=False, kw_only=True)
    # Set by the driver before it passes on any text: whether another attempt could continue that.
    may_be_continued: bool = field(default=False, kw_only=True)
    # Set by the driver while such an attempt is paused, and at its failure: all its text. Also
    # when a background step's is closed.
    next_stem: Stem | None = field(default=None, kw_only=True, repr=False)
    # Set by the driver if the attempt has a span of its own.
    traceparent: str | None = field(default=None, kw_only=True)

    def __post_init__(self) -> None:
        self.inputs = self.task.inputs

    @property
    def is_adapted(self) -> bool:
        """Whether it went to an adapter, and so shows little of the model whose slot it has."""
        return self.config is not None and self.config.base is not None

    @property
    def alive_at(self) -> float:
        """When its server last showed that it is working on it."""
        return max(self.kept_alive_at or -math.inf, self.last_heard_at or -math.inf)

    @property
    def silent_since(self) -> float:
        return self.started_at if self.last_heard_at is None else self.last_heard_at

    def silent_s(self, now: float) -> float:
        return now - self.silent_since


class TaskError(Exception):
    """A router raised `cause` while it was working on this task."""

    def __init__(self, task: Task, cause: Exception) -> None:
        super().__init__(task.id)
        self.task = task
        self.cause = cause


class Completion(msgspec.Struct, frozen=True, gc=False):
    text: str
    # "length" if anything shows that a limit on tokens ended it, whatever the server said.
    finish_reason: str
    output_tokens: int
    # None if the server sent no usage, in which case `output_tokens` is an estimate.
    prompt_tokens: int | None = None
    quality_score: float | None = None
    # The prompt's tokens that came from the server's prefix cache, if it says.
    cached_tokens: int | None = None
    # What the server called the model in its reply, if anything.
    model_id: str | None = None
    tool_calls: tuple[ToolCall, ...] | None = None
    # If `output_tokens` is an estimate: how many the stream has shown for certain.
    least_tokens: int | None = None
    # The part of `output_tokens` that was reasoning, and its text if that is to be kept.
    reasoning_tokens: int = 0
    reasoning: str | None = None
    # Whether any token came with them, though only those of the text make a score.
    has_logprobs: bool = False
    stop_sequence: str | None = None
    cut_after_calls: bool = False
    # Any model ids beside `model_id`, from chunks that held no output.
    other_ids: tuple[str, ...] = ()
    # The tokens of the prompt and of the output, if the server's total is more than its two counts.
    # Their split is a guess, so routers do not learn from it.
    whole_counts: tuple[int, int] | None = None
    hidden_counts: Hidden = Hidden.CACHED_TOKENS


class Fault(enum.Enum):
    """What was seen. Whose fault it was is for the router to decide."""

    UNREACHABLE = "unreachable"  # no connection, so the request was never seen
    DISCONNECTED = "disconnected"  # the connection was lost after the request was sent
    BROKEN = "broken"  # a 5xx, an error in the stream, or a stream that did not end properly
    OVERLOADED = "overloaded"  # 429 or 503, or a cache that other requests have filled
    DENIED = "denied"  # 401 to 404 or a redirect: the key, account, path or model id is wrong
    CONTEXT = "context"  # the prompt and output did not fit the context or our own max_tokens
    REJECTED = "rejected"  # any other 4xx, as the status or as the code of an error in the stream
    UNUSABLE = "unusable"  # the output is no answer: blank, cut short, invalid and the like
    LOOPING = "looping"  # stopped early for repeating itself, though it might have ended well
    WRONG_MODEL = "wrong_model"  # the reply names another model than this server gave before


class Failure(msgspec.Struct, frozen=True, gc=False):
    fault: Fault
    # Safe to show a tenant: it holds no address and no part of a secret.
    message: str
    # The HTTP status, or the code of an error in the stream.
    status: int | None = None
    retry_after_s: float | None = None
    # What a CONTEXT failure showed, if anything: the server's limits, and the prompt's length.
    context_tokens: int | None = None
    most_output_tokens: int | None = None
    prompt_tokens: int | None = None
    # The length at which the output was cut, if the request ran at all.
    cut_tokens: int | None = None
    # The server ran out of a cache that its requests share.
    cache_was_full: bool = False
    # Some of the output had come by then.
    cut_text: bool = False
    # It says nothing of the server: the step's own limit left no answer, or its schema no verdict.
    is_blameless: bool = False
    # The output would be an answer but for the step's format or tools, which may ask too much.
    misses_demand: bool = False
    # The server dropped part of the prompt, as it would with any `max_tokens`.
    cut_prompt: bool = False
    # The server had answered 200, and sent the error in the stream.
    is_in_stream: bool = False
    # The step was not sent, since a probe has shown that its model would not see its tools there.
    drops_tools: bool = False
    # The server did not show that it would continue the attempt's stem, so it was not asked to.
    cannot_continue: bool = False


@dataclass(slots=True)
class Send:
    """Open the request. It ends in one call of `finished` or `failed`, unless it is closed."""

    attempt: Attempt


@dataclass(slots=True)
class Close:
    """Close the connection. Nothing more is reported about this attempt."""

    attempt: Attempt


@dataclass(slots=True)
class FreeSlot:
    """The attempt's slot may be used again. Its output is still being checked, and is awaited."""

    attempt: Attempt


@dataclass(slots=True)
class Commit:
    """Replicate this step's output, then call `advance`."""

    task: Task
    result: StepResult
    # For each of the step's options: how many slots it would stand for there, by its KV memory.
    # Empty where that is not known.
    widths: tuple[float, ...] = ()


@dataclass(slots=True)
class Graded:
    """The outcome of `Router.grade`, if there is one."""

    task: Task
    grade: float


@dataclass(slots=True)
class SpendRetry:
    """Replicate the task's `crashes` and `memo`, and that an attempt failed. Nothing waits."""

    task: Task
    # False if only `crashes` has grown.
    has_failed: bool = True


@dataclass(slots=True)
class Fail:
    """End the job. The router has already let go of it."""

    task: Task
    code: str
    message: str


@dataclass(slots=True)
class Move:
    """Give the job to another executor, to go on from this text. The router has let go of it."""

    task: Task
    stem: Stem


@dataclass(slots=True)
class Probe:
    """Ask for the server's list of models. `probed` follows within about 2 s."""

    model: str
    server: str


@dataclass(slots=True)
class ReadGauges:
    """Ask for what the server publishes about itself. `gauged` follows, if the server answers."""

    model: str
    server: str


Action = Send | Close | FreeSlot | Commit | Graded | SpendRetry | Fail | Move | Probe | ReadGauges


class Gauges(msgspec.Struct):
    """What a server publishes about itself. Each is None if the server does not say."""

    # The size of its KV memory.
    kv_tokens: int | None = None
    # Its requests, from all clients.
    running: int | None = None
    waiting: int | None = None
    # A sum of counters that rise while it reads or writes tokens. It has no unit.
    progress: int | None = None
    # How many adapters it can hold ready at once.
    adapter_slots: int | None = None
    # What `kv_tokens` really is if the server ever says that its cache is full.
    least_kv_tokens: int | None = None


class ServerLoad(msgspec.Struct):
    url: str
    model: str
    state: str
    running: int
    reserved_tokens: int
    # Why it is not `up`, or else what its latest requests failed with, if they all did.
    cause: str = ""
    # The model id that it gave before and the one that it gives now, if that has changed.
    changed_id: tuple[str, str] | None = None
    # The KV memory that its running requests' prompts hold, and its size if that is stated.
    prompt_tokens: int = 0
    kv_tokens: int | None = None

    @property
    def degraded(self) -> bool:
        return self.state == "degraded"


class ModelLoad(msgspec.Struct):
    name: str
    slots: int
    running: int
    waiting: int
    reserved_tokens: int
    price: float
    tokens_per_s: float
    # Whether this model's outputs have been arriving with a quality signal.
    scored: bool
    # Whether their final answers have been compared with other outputs'.
    compared: bool = False
    # Whether they have become worse than they were.
    degraded: bool = False
    # Whether they have lately begun to read differently, though its prompts have not.
    changed: bool = False
    # What it has cost in the last 24 hours, in the whole cluster. Null while that is not known.
    spent: float | None = 0.0
    budget_per_day: float | None = None


# By the models that the steps name, which is None for those that name none.
StepsLeft = Mapping[tuple[str, ...] | None, float]


class BackgroundRoom(NamedTuple):
    """The background requests that are running, and how many more could start."""

    running: int = 0
    free: int = 0


class Router(Protocol):
    def hold(self, now: float, models: Sequence[Model], slots: Mapping[str, int]) -> None:
        """Set the models, weakest first, and the slots held here by server URL.

        A server with 0 slots is probed and reported but gets nothing new. Attempts on a server
        that is no longer named run to their end.
        """

    def use_model_ids(self, model_ids: ModelIds) -> None:
        """Check replies against this table, and add to it. Call it before any job comes."""

    def use_funds(self, funds: Funds) -> None:
        """Go by these balances, which the driver keeps current."""

    def occupy(self, slots: Mapping[str, int]) -> None:
        """Set how many held slots still run their last holder's requests.

        Those will soon be free.
        """

    def vacate(self, now: float) -> None:
        """Preempt the background requests on slots that have gone to another router."""

    def keep_for_grades(self, slots: Mapping[str, int]) -> None:
        """Call before these slots are taken away, or paused for good.

        One of each judge's is kept for as long as a running step's output may need it.
        """

    def kept_slots(self) -> Mapping[str, int]:
        """For each server with such a slot: how many are in use there, counting that one."""

    def end_grades_by(self, at: float) -> None:
        """The process stops soon after this time, so no output waits for a grade past it."""

    def settle_held(self, now: float) -> None:
        """No step can start, so outputs wait for a grade only if a slot was kept for it.

        One that needs a second attempt, or a grade from another router, ceases to count for
        `Task.has_output`, so that its step can move. If its job has no time for that, it is
        committed.
        """

    def preempt(self, now: float, attempt: Attempt) -> None:
        """Close a request that must give way, or that cannot be sent. Its step goes on."""

    def weigh(self, weights: Mapping[str, float]) -> None:
        """Set the tenants' shares of slot time. One that is not named has a weight of 1."""

    def confine(self, now: float, tenants: TenantModels) -> None:
        """Set the tenants' lists of models, which bind every request from now on."""

    def allows(self, attempt: Attempt) -> bool:
        """Whether the present settings let its text and key go where its `config` says."""

    def confirm(self, now: float, attempt: Attempt) -> bool:
        """As `allows`, just before the request is written. After a no, it is closed."""

    def admit(self, now: float, task: Task) -> Refusal | None:
        """Refuse a new job, or count it as coming. `advance` or `drop` follows if admitted."""

    def advance(self, now: float, task: Task) -> None:
        """The job or the task's last step is committed: run the step at hand, or let go if none.

        A job taken over from another executor arrives here without `admit`.
        """

    def drop(self, now: float, task: Task) -> None:
        """Forget a job that was cancelled, timed out or moved. Harmless if it is unknown."""

    def finished(self, now: float, attempt: Attempt, completion: Completion) -> None: ...

    def failed(self, now: float, attempt: Attempt, failure: Failure) -> None: ...

    def probed(self, now: float, server: str, alive: bool) -> None: ...

    def gauged(self, now: float, server: str, gauges: Gauges) -> None: ...

    def grade(self, now: float, task: Task, result: StepResult) -> None:
        """Ask any judge about the committed result of the task's step. Nothing waits for that."""

    def feedback(self, now: float, task: Task, correct: bool) -> None:
        """A label for a completed job. `task` is rebuilt from its stored record."""

    def tick(self, now: float) -> None:
        """Called every `TICK_S`. A long gap means that this process stalled, not the servers."""

    def economize(self, on: bool) -> None:
        """While on, this process is short of CPU: commit each step's first usable output."""

    def take_actions(self) -> list[Action]: ...

    def note_spare_cpu(self, has_spare: bool) -> None:
        """Without any, fewer background requests run beside normal ones."""

    def background_room(self, now: float) -> BackgroundRoom: ...

    def steps_left(self) -> StepsLeft:
        """About how many steps the normal jobs in flight have yet to finish."""

    def server_loads(self, now: float, unsent: Container[Attempt] = ()) -> list[ServerLoad]:
        """Every server that is held or still runs an attempt from here, without the `unsent`."""

    def model_loads(self, now: float) -> list[ModelLoad]: ...

    def steps_by_model(self, counts: Callable[[Task], bool]) -> dict[str, int]:
        """Of the tasks that `counts` accepts: the steps that run on each model or may take it."""

    def share(self, now: float) -> bytes | None:
        """What was learned since the last call, for other routers. Called about once a second."""

    def share_labels(self) -> bytes | None:
        """What `feedback` taught since the last call, for every partition's routers to `absorb`."""

    def absorb(self, now: float, shared: bytes) -> None:
        """Take in another router's `share`. Some are lost. Routers with no slots get them too."""

    def save(self) -> bytes: ...

    def restore(self, saved: bytes) -> bool:
        """Resume from `save`, after the first `hold`. False if that cannot be read."""
