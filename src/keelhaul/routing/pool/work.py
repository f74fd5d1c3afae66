"""The jobs, steps and requests that a router is looking after."""

from __future__ import annotations

import math
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

import msgspec

from keelhaul.jobs.prompt_size import estimate_tokens
from keelhaul.jobs.request import DEFAULT_DEADLINE_S, DEFAULT_TENANT, StepRequest
from keelhaul.jobs.result import Option
from keelhaul.jobs.step_ids import NO_STEP, StepId
from keelhaul.routing.interface import Attempt, Completion, Task
from keelhaul.routing.pool.comparison import Comparison, Vote
from keelhaul.routing.pool.crashes import MAX_CRASHES, Loss, is_past
from keelhaul.routing.pool.footprint import Footprint
from keelhaul.routing.pool.permits import Permits
from keelhaul.routing.pool.prefixes import Segment
from keelhaul.routing.pool.prompts import Prefix
from keelhaul.routing.pool.step_history import StepHistory
from keelhaul.routing.statistics.forecast import Forecast
from keelhaul.routing.statistics.probability import Prospect, judged

if TYPE_CHECKING:
    from keelhaul.routing.pool.model import ModelState
    from keelhaul.routing.pool.server import Server

# Timing out is worse than being late, so a job aims to end by this part of its time-out.
TIMEOUT_MARGIN = 0.8
LEAST_DEADLINE_S = 0.1
# A request that has been silent for this long reserves nothing.
SILENCE_S = 3.0
KEEP_ALIVE_GAP_S = 1.0
# A request's remaining length is predicted again once about half of it has come. This is the
# characters to wait for each predicted token, at four to a token.
REVISION_CHARS = 2.0
# After failing this often on one model, a step prefers another.
TRIES_PER_MODEL = 2
# For this long, failures on servers that fail every job are not held against a step.
OUTAGE_GRACE_S = 30.0
# The reason for a side request whose answer the step waits for.
AGREEMENT = "agreement"
# The reason for a request that tests whether a server has recovered.
CANARY = "trial"
# The reason for a request that grades another's output.
JUDGE = "judge"
# The reason for a request that only shows whether its server works.
CONTROL = "control"

# A step's `models`, `min_model` and `max_model`.
ModelBounds = tuple[tuple[str, ...] | None, str | None, str | None]


@dataclass(slots=True, eq=False)
class RoutedJob:
    task: Task
    forecast: Forecast
    # The predicted length of each step from the current one on, and their sum.
    step_tokens: list[float]
    permits: Permits
    # Of a job with parallel steps, those are the longest path on from this one. Its part of the
    # job's work is `breadth` times as much.
    breadth: float = field(default=1.0, kw_only=True)
    # A job that has yet to fan out counts as the chains that would do its work.
    chains: int = field(init=False)
    # Those of its steps from the current one on.
    bounds: frozenset[ModelBounds] = field(init=False)
    path_tokens: float = field(init=False)
    remaining_tokens: float = field(init=False)
    most_remaining_tokens: float = field(init=False)
    tenant: str = field(init=False)
    # Its deadline counts from its acceptance, or from its last append.
    began_at: float = field(init=False)
    deadline_s: float = field(init=False)
    due_at: float = field(init=False)
    # When it times out unless it gets further, and when it aims to have done so.
    times_out_at: float = field(init=False)
    last_chance_at: float = field(init=False)
    # When its first step here was ready, and the length of those that have been committed since.
    routed_at: float = 0.0
    done_tokens: float = 0.0
    # What its success counts for.
    weight: float = 1.0
    # Whether it keeps its turn in an overload, however long it is.
    is_spared: bool = False
    # None until the job is committed, and while a step's output is being committed.
    step: Step | None = None
    step_id: StepId = NO_STEP
    last_server: Server | None = None
    # None while its prompts are too short for a cache to matter.
    prefix: Prefix | None = None
    # About how many characters of its input differ from the one before, once that has mattered.
    plain_chars: int | None = None
    # Whether its step is backing off or has no server, and so holds up no other job.
    is_parked: bool = False
    # How much longer than usual its last request took, and its prompt alone.
    extra_s: float = 0.0
    extra_prefill_s: float = 0.0
    # Shared with the steps that run beside this one. A chain has none.
    footprint: Footprint | None = None

    def __post_init__(self) -> None:
        self.chains, self.path_tokens = max(round(self.breadth), 1), sum(self.step_tokens)
        self.remaining_tokens = self.most_remaining_tokens = self.breadth * self.path_tokens
        steps = self.task.request.steps[self.task.index :]
        self.bounds = frozenset([(step.models, step.min_model, step.max_model) for step in steps])
        self.tenant = self.task.request.tenant or DEFAULT_TENANT
        timeout_s, deadline_s = self.task.request.time_limits_s
        self.began_at = self.task.accepted_at + self.task.appended_after_s
        allowed_s = min(deadline_s, TIMEOUT_MARGIN * self.task.request.longest_s)
        allowed_s -= self.task.appended_after_s
        self.deadline_s = max(allowed_s, LEAST_DEADLINE_S)
        self.due_at = self.began_at + self.deadline_s
        if self.task.is_background:
            # Its time has the usual price even with no deadline, or a long job would take hours.
            self.deadline_s = min(self.deadline_s, DEFAULT_DEADLINE_S)
        self.times_out_at = self.task.accepted_at + timeout_s
        self.last_chance_at = self.task.accepted_at + TIMEOUT_MARGIN * timeout_s

    def note_progress(self, at: float) -> None:
        request = self.task.request
        timeout_s = request.time_limits_s[0]
        times_out_at = min(at + timeout_s, self.task.accepted_at + request.longest_s)
        if times_out_at > self.times_out_at:
            self.last_chance_at += times_out_at - self.times_out_at
            self.times_out_at = times_out_at

    @property
    def has_deadline(self) -> bool:
        return self.task.request.deadline_s is not None

    @property
    def must_end_by(self) -> float:
        """To be safe from its time-out, however much progress it shows."""
        return self.task.accepted_at + TIMEOUT_MARGIN * self.task.request.longest_s

    @property
    def turns(self) -> float:
        """The calls that its conversation is expected to have in all, or 1 if it is of none."""
        if self.prefix is None or self.task.request.messages is None:
            return 1.0
        conversation = self.prefix.conversation
        return 1 + conversation.turns + conversation.turns_left

    @property
    def keeps_first_output(self) -> bool:
        return self.task.is_live or bool(self.task.request.trial)


class Step(msgspec.Struct, eq=False):
    """One step of a job, from when it is ready until its output is chosen."""

    job: RoutedJob
    index: int
    request: StepRequest
    ready_at: float
    prompt_chars: int
    # Its predicted length on a typical model.
    tokens: float
    history: StepHistory = msgspec.field(default_factory=StepHistory)
    attempts: int = 0
    # Its place in any queue. It is kept if the step moves to another model.
    priority: float | None = None
    # The delay that it can bear, and the doubt in an output, if its policy says.
    spare_s: float = math.inf
    harmless_doubt: float = 0.0
    # Whether it last declined a free slot because that server is too slow for it.
    is_too_hurried: bool = False
    # What was last worked out for it, which holds until it has two outputs.
    prospects: dict[ModelState, Prospect] = {}
    plan: Plan | None = None
    # A full server that has its prompt cached, and until when it waits for a slot there.
    awaited: tuple[Server, float] | None = None
    # The server whose memory it last chose to wait for, and the tokens that it needs there.
    short_of: tuple[Server, float] | None = None
    # Why the next attempt is being made.
    reason: str = "first"
    # Its place in a queue, or among the steps that are backing off or have nowhere to go.
    ticket: Ticket | None = None
    runs: list[Run] = []
    # Whole outputs, one of which will be committed.
    drafts: list[Draft] = []
    best: Draft | None = None
    options: tuple[Option, ...] = ()
    # Set if its outputs may have final answers, and the outputs that had one, in order.
    comparison: Comparison | None = None
    voters: list[Draft] = []
    # The side requests to send with its first attempt, each with a reason, and those now running.
    companions: tuple[tuple[Choice, str], ...] = ()
    sides: list[Run] = []
    # For the copy on which a side request runs: the real step.
    original: Step | None = None

    def drop_outputs(self) -> None:
        """Their runs point back at the step, so this frees its job without the cycle collector."""
        self.drafts, self.voters, self.best = [], [], None

    @property
    def suspect(self) -> object:
        """What a crash under it is held against."""
        return self.job.footprint or self

    @property
    def crashes_against(self) -> list[Loss]:
        """Its own or its whole job's, whichever are more. Either can fail it."""
        footprint = self.job.footprint
        return max(self.history.crashes, footprint.crashes if footprint else [], key=len)

    @property
    def former_hosts(self) -> list[Server]:
        """The servers that have failed it, or lost a request of its job."""
        footprint = self.job.footprint
        return list(self.history.avoided | (footprint.lost_on if footprint else {}))

    @property
    def is_choosy(self) -> bool:
        """Whether it rules out some servers."""
        history, footprint = self.history, self.job.footprint
        is_confined = footprint is not None and (footprint.lost_on or footprint.paces_trials)
        shuns_blind = self.job.permits.blind.is_any_model_mixed and self.request.needs_tools
        return bool(history.avoided or history.crashes or is_confined or shuns_blind)

    def open_losses(self, now: float) -> list[Loss]:
        """Those of its requests after which the server has neither worked nor gone down."""
        return [
            loss
            for host, loss in self.history.lost_on.items()
            if host.lost.get(self) is loss and loss.stands(host.probed_at or now)
        ]

    def awaits_verdicts(self, now: float) -> bool:
        """Whether it may already have cost as many servers as one step is allowed."""
        crashes = len(self.history.crashes)
        if self.history.lost_elsewhere:
            crashes += sum(loss.stands(now) for loss in self.history.lost_elsewhere)
        if crashes + len(self.history.lost_on) < MAX_CRASHES:
            return False
        return len(self.open_losses(now)) >= max(MAX_CRASHES - crashes, 1)

    def may_have_met_an_outage(self, now: float) -> bool:
        """Whether the server that lost it last fails others too, and may have done so before."""
        latest = max(self.open_losses(now), key=lambda loss: loss.at)
        return latest.is_confirmed and not latest.was_working

    @property
    def votes(self) -> list[Vote]:
        return [draft.vote for draft in self.voters if draft.vote is not None]

    @property
    def is_compared(self) -> bool:
        """Whether its outputs' final answers are expected to say which is right."""
        return self.comparison is not None and self.comparison.is_trusted

    @property
    def is_polled(self) -> bool:
        """Whether its outputs are judged by their agreement."""
        return len(self.voters) > 1 and self.is_compared

    @property
    def wanted_tokens(self) -> int:
        return self.request.max_tokens or self.history.default_tokens

    @property
    def billed_tokens(self) -> float:
        """About what a hosted model counts against its limit for a minute."""
        return estimate_tokens(self.prompt_chars) + self.wanted_tokens


class Plan(msgspec.Struct, gc=False):
    """The predicted effect and time of a job's later steps."""

    # The chance of ending right if the job is spoiled before them, and how much higher if sound.
    mended: float
    kept: float
    # Their time, of which a part goes with their length.
    fixed_s: float = 0.0
    token_s: float = 0.0


class Choice(msgspec.Struct, eq=False):
    """A model that could run a step, with what is predicted of it."""

    model: ModelState
    prospect: Prospect
    # Its length for each token on a typical model, and for this step.
    stretch: float
    tokens: float
    # On a server, not counting any wait for a slot.
    seconds: float
    max_tokens: int
    # The time that the other requests on its server would lose to its prefill, in all.
    stall_s: float = 0.0
    # Where its server's KV memory is known: the wait for that or behind other prompts, and the
    # share of it that others' conversations would lose.
    memory_wait_s: float = 0.0
    crowding: float = 0.0
    # How long the step would wait rather than take that memory from them.
    patience_s: float = 0.0
    # A policy may fill these in: the price of a second, the wait for a slot, and the cost in all.
    price: float = 0.0
    wait_s: float = 0.0
    cost: float = 0.0
    # The model that is to grade its output, and the time of a slot there that a grade takes.
    judge: ModelState | None = None
    judging_s: float = 0.0
    judging_cost: float = math.inf
    # An output with no score that is shorter than this may be worth a stronger model's time.
    redo_tokens: float = 0.0
    # What a paid model's money is worth.
    fee: float = 0.0

    @property
    def confidence(self) -> float:
        """The chance that it does the step right."""
        return self.prospect.chance


class Ticket(msgspec.Struct, eq=False):
    """A step's place. Without a choice, the step is in no model's queue."""

    # None once the step has left, since a timer may keep the ticket long after its job has ended.
    step: Step | None
    choice: Choice | None = None
    # Whether the step waits for more than its turn or a timer, as it does for a server or money.
    is_blocked: bool = False
    # The models that the step may use, once its wait has been counted.
    allowed: tuple[ModelState, ...] | None = None


@dataclass(slots=True, eq=False, kw_only=True)
class Run(Attempt):
    step: Step
    choice: Choice
    host: Server
    footprint: Footprint | None = None
    reason: str
    # The standard deviation of the logarithm of its length.
    spread: float
    job_remaining_tokens: int
    # The tokens still to come, as last worked out, and the progress at which that is due again.
    predicted_rest: float
    revise_at_chars: float
    # What its server and model count for it, which is nothing while it is silent.
    reserved_tokens: float = 0.0
    # The chance, by those tokens, that it outlasts a usual request of its model that starts now.
    occupancy: float = 0.0
    # The prompt's characters that its server was expected to have cached, out of how many that
    # it had read before, and how long before.
    cached_chars: float = 0.0
    matched_chars: int = 0
    match_age: int = 0
    # If that can show the size of the server's memory: the tokens that the server has used since.
    tokens_since: float | None = None
    # For how long its server should be reading other prompts, and when it should have read this.
    behind_s: float = 0.0
    # Whether its server has had no other request of this router's since it began.
    is_alone: bool = False
    read_by: float = 0.0
    # The last of the segments that it holds in its server's memory, how much of those was held
    # already by other requests, and the rest of its prompt.
    segment: Segment | None = None
    shared_chars: int = 0
    own_chars: int = 0
    # What it counts for in its server's `Memory.own_tokens` and `Memory.passing_tokens`.
    own_tokens: float = 0.0
    passing_tokens: float = 0.0
    longest_pause_s: float = 0.0
    # Its server's `request_s` as it began, and that server's mean number of requests once it ends.
    request_s_before: float = 0.0
    batch_size: float = 0.0
    # The start of a silence that has become too long, and whether any has.
    overdue_since: float | None = None
    was_overdue: bool = False
    # When its server's gauges last showed that it has this request, and is working.
    counted_at: float = -math.inf
    # Until when other prompts on its server explain its silence.
    excused_until: float = -math.inf
    # Whether it is a control request that only asks whether a silent server still works.
    is_pulse: bool = False
    # Whether its server has gone down under it.
    has_crashed: bool = False
    live: bool = True
    # Whether it has given up its slot, and only waits for the check of its output.
    is_slow_to_check: bool = False
    # The model that was asked to grade its output, and how long the output was held for that.
    judge: str = ""
    judged_s: float = 0.0

    @property
    def alive_at(self) -> float:
        return max(
            self.counted_at, self.kept_alive_at or -math.inf, self.last_heard_at or -math.inf
        )

    @property
    def is_overdue(self) -> bool:
        return self.overdue_since == self.silent_since

    @property
    def is_kept_alive(self) -> bool:
        """Bytes that come with the reply's head, or just after a token, do not count."""
        return self.alive_at > self.silent_since + KEEP_ALIVE_GAP_S

    @property
    def is_on_lost_server(self) -> bool:
        """A server that refuses probes but leaves this connection open is stopping gracefully."""
        down_at = self.host.down_at
        return down_at is not None and not self.host.is_refusing and self.alive_at < down_at

    def answered_at(self, now: float) -> float:
        """When its server was done, if its output is judged now."""
        return (self.last_heard_at or now) if self.is_slow_to_check else now

    def is_suspect(self, now: float) -> bool:
        """Whether its step may have crashed servers, and it has yet to get past that point."""
        step = self.step
        return step.history.suspected_until > now and not self.is_past_crashes()

    def is_past_crashes(self) -> bool:
        age_s = (self.last_heard_at or self.started_at) - self.started_at
        return is_past(self.step.history.crashes, age_s, self.streamed_chars)

    def revise(self) -> None:
        self.predicted_rest = self.remaining_tokens()
        self.revise_at_chars = self.streamed_chars + REVISION_CHARS * self.predicted_rest

    def remaining_tokens(self) -> float:
        return self.tokens_after(self.streamed_chars / self.choice.model.speed.chars_per_token)

    def tokens_after(self, done: float) -> float:
        """The mean of what is still to come of a log-normal length, given how far it has got."""
        mean = self.choice.tokens
        if done < 1:
            return mean
        shift = self.spread * math.sqrt(0.5)
        # Far out in the tail, the rest stays in proportion to what has come.
        mean = max(mean, done * math.exp(-6 * shift))
        past = math.log(done / mean) / (2 * shift) + shift / 2
        rest = mean * math.erfc(past - shift) / math.erfc(past) - done
        return max(min(rest, self.max_tokens - done), 1.0)


class Signals(msgspec.Struct, frozen=True, gc=False):
    """What an output shows by itself, kept so that a later verdict can say what that was worth."""

    # Its score's place among its model's, and, if no score was read, how unusually long it is.
    rank: float | None = None
    overrun: float = 0.0


class Draft(msgspec.Struct, eq=False):
    run: Run
    completion: Completion
    ended_at: float
    # What all else says of it, and how much likelier its score and length are if it is right.
    prospect: Prospect
    evidence: float = 1.0
    # Its chances if the best of the earlier outputs is wrong, and if that is right.
    beside_best: tuple[float, float] = (0.0, 0.0)
    signals: Signals = Signals()
    # Its final answer, if any, and from 1 up which of the step's distinct answers that is.
    vote: Vote | None = None
    group: int = 0

    @property
    def confidence(self) -> float:
        return judged(self.prospect.chance, self.evidence)
