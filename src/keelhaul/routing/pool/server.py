"""One model server, as a router sees it: its health and the requests on it."""

from __future__ import annotations

import math
from dataclasses import dataclass, field
from random import Random
from typing import TYPE_CHECKING, NamedTuple

from keelhaul.routing.interface import HUNG, Failure, Fault
from keelhaul.routing.pool.breaker import SHOWN_S, Breaker
from keelhaul.routing.pool.crashes import ISOLATING_CRASHES, MAX_CRASHES, Loss
from keelhaul.routing.pool.gauges import Readings
from keelhaul.routing.pool.memory import Memory
from keelhaul.routing.pool.work import SILENCE_S, RoutedJob, Run, Step

if TYPE_CHECKING:
    from keelhaul.routing.pool.model import ModelState

FAILURE_SLOWNESS = 1.3
MOST_SLOWNESS = 10.0
# Output that a server sent just before it died may be noticed this much after a broken request.
DYING_S = 0.6
# Longer than a live server goes between probes, and under the promised 5 s.
LIFELESS_S = 4.5
# A request of this part of the size may pass where another was told to wait.
SMALLER = 0.8
# A server is shown as hung once its requests have stalled for this long, with no output between.
HUNG_S = 30.0
# They must be of this many jobs, since a sound model may think unseen for minutes about one.
HUNG_JOBS = 3


class Refused(NamedTuple):
    """Of the requests that were sent a Retry-After: the first two tenants, and the least size."""

    tenants: tuple[str, ...] = ()
    tokens: float = math.inf


@dataclass(slots=True, eq=False)
class Server:
    url: str
    model: ModelState
    probe_at: float
    # When this router was given it.
    joined_at: float = field(default=-math.inf, kw_only=True)
    slots: int = 0
    draining: bool = False
    runs: dict[Run, None] = field(default_factory=dict)
    # How many of those are background jobs'.
    background: int = 0
    # The sum of its requests' ends, less that of their starts.
    ends_less_starts: float = 0.0
    # Requests just closed, whose slots it may not have freed yet.
    closing: int = 0
    # Its slots that their last holder's requests still fill.
    occupied: int = 0
    # How many requests fit in its cache at once, if that has been found to be full.
    most_running: float = math.inf
    # The sum of what its runs reserve. `reserve` works it out afresh, so nothing can leak.
    reserved_tokens: float = 0.0
    # What the silent ones, which reserve nothing, were predicted to write. They may be thinking.
    silent_tokens: float = 0.0
    memory: Memory = field(init=False)
    # The longest prompt that it has answered.
    most_prompt_tokens: int = 0
    # When it should have read all the prompts that it has been sent.
    reading_until: float = 0.0
    # Its time for a request over its model's usual time. Failures add to it, and it fades.
    slowness: float = 1.0
    # When it last answered a probe or sent output, and when it last sent output.
    alive_at: float = -math.inf
    heard_at: float = -math.inf
    # When it was last shown to work by a control request.
    controlled_at: float = -math.inf
    # When it last broke off such a request, and how.
    failed_control: tuple[float, Failure] | None = None
    # Since when some request has been waiting for it to send anything at all.
    awaited_at: float = math.inf
    # The first and the last time since its last output that a request was unusually silent.
    first_stall_at: float = math.inf
    last_stall_at: float = -math.inf
    stalled_jobs: set[str] = field(default_factory=set)
    # When a copy of one of its silent requests was last seen to stream on another server.
    outrun_at: float = -math.inf
    pulse_taken_at: float = -math.inf
    down_at: float | None = None
    # Whether its last probe was refused at once, which shows that its machine is still there.
    is_refusing: bool = False
    # The last two times that it came back from being down, in order.
    returned_at: tuple[float, float] = (-math.inf, -math.inf)
    inspect_at: float = -math.inf
    probed_at: float | None = None
    # Whether its next probe goes out even though it has just shown life.
    is_probed_early: bool = False
    breaker: Breaker = field(default_factory=Breaker)
    gauges: Readings = field(default_factory=Readings)
    # Set while it is left alone because it sent a Retry-After.
    throttled_until: float | None = None
    # Since when, and for which requests.
    throttled_at: float = math.inf
    refused: Refused = field(default_factory=Refused)
    # Until when it told each of the last few steps to wait.
    waits: list[float] = field(default_factory=list)
    # The evidence that its answers are worse than its model's, and until when that keeps it out.
    decline: float = 0.0
    degraded_until: float | None = None
    # The running mean of one output's likelihood ratio, and the logarithm of its peers' mean.
    mean_ratio: float = 1.0
    excuse: float = 0.0
    # The steps whose requests it has broken off or left silent, until it is known if it crashed.
    lost: dict[Step, Loss] = field(default_factory=dict)
    # What its model last counted for it.
    counted_slots: int = 0
    counted_runs: int = 0
    is_open: bool = False

    def __post_init__(self) -> None:
        self.memory = Memory(self)

    @property
    def has_free_slot(self) -> bool:
        running = len(self.runs)
        is_within_slots = running + self.closing + self.occupied < self.slots
        return is_within_slots and running + 1 <= self.most_running

    @property
    def healthy(self) -> bool:
        return self.down_at is None and not self.breaker.tripped and not self.is_resting

    @property
    def is_outrun(self) -> bool:
        return self.outrun_at > max(self.heard_at, self.controlled_at)

    @property
    def is_resting(self) -> bool:
        return self.throttled_until is not None or self.degraded_until is not None

    @property
    def state(self) -> str:
        if self.down_at is not None:
            return "down"
        if self.breaker.tripped:
            return "failing"
        if self.throttled_until is not None:
            return "throttled"
        if self.degraded_until is not None:
            return "degraded"
        if self.draining:
            return "draining"
        return "unknown" if self.alive_at == -math.inf else "up"

    @property
    def cause(self) -> str:
        """Why it is out of service, for the operator."""
        if self.down_at is not None:
            return "it does not answer"
        if self.state == "degraded":
            return "its answers are worse than those of the model's other servers"
        failure = self.breaker.failure
        return "" if self.healthy or failure is None else failure.message

    def recent_trouble(self, now: float) -> str:
        """What its latest requests have all met with, though it is still in service."""
        is_long = self.last_stall_at - self.first_stall_at >= HUNG_S
        is_hung = is_long and len(self.stalled_jobs) >= HUNG_JOBS
        is_recent = now - self.last_stall_at < SHOWN_S
        return HUNG if is_hung and is_recent else self.breaker.recent_trouble(now)

    def note_stall(self, now: float, job: str) -> None:
        if len(self.stalled_jobs) < HUNG_JOBS:
            self.stalled_jobs.add(job)
        self.first_stall_at, self.last_stall_at = min(self.first_stall_at, now), now

    @property
    def may_be_crashing(self) -> bool:
        return bool(self.lost) and not all(loss.is_lasting for loss in self.lost.values())

    @property
    def failed_at(self) -> float:
        """When it was last found not to work."""
        return max(
            -math.inf if self.down_at is None else self.down_at,
            self.breaker.struck_at if self.breaker.tripped else -math.inf,
            self.failed_control[0] if self.failed_control else -math.inf,
        )

    def is_in_doubt(self, now: float, loss: Loss) -> bool:
        """Whether it has neither worked nor gone down since it lost that request."""
        is_open = any(each is loss for each in self.lost.values())
        return is_open and loss.stands(self.probed_at or now)

    def bills_in_full(self, failure: Failure) -> bool:
        """Such failures leave it unknown what was billed, so each counts in full."""
        return self.model.is_paid and failure.fault in (Fault.BROKEN, Fault.DISCONNECTED)

    def has_worked_since(self, at: float) -> bool:
        return max(self.breaker.worked_at, self.controlled_at) >= at

    def has_restarted_for(self, step: Step) -> bool:
        """Whether it has started just once since the step's first crash, and not failed it since.

        A rolling restart is done with such a server, whereas a harmful step would crash it too.
        """
        history, crashes = step.history, step.crashes_against
        if len(crashes) < ISOLATING_CRASHES or self in history.judged_by:
            return False
        started_at, lost = max(self.returned_at[1], self.joined_at), history.lost_on.get(self)
        return (
            self.returned_at[0] <= crashes[0].at < started_at
            and history.failed_at.get(self, -math.inf) < started_at
            and (lost is None or lost.at < started_at)
            and self not in history.cut_at
            and all(run.host is not self for run in step.runs)
        )

    def is_shunned_by(self, now: float, step: Step) -> bool:
        if self.has_restarted_for(step):
            return False
        if step.history.avoided.get(self, now) > now:
            return True
        failed_at = step.history.failed_at.get(self, -math.inf)
        if now - failed_at > step.history.longest_shun_s:
            return False
        return not (self.has_worked_since(failed_at) or step.awaits_verdicts(now))

    def request_s(self, now: float) -> float:
        """The time that all its requests have taken so far."""
        return self.ends_less_starts + len(self.runs) * now

    def suspects_beside(self, now: float, step: Step) -> list[Step]:
        """The steps of other jobs here that may have crashed a server."""
        suspects = (run.step for run in self.runs if run.is_suspect(now))
        return [other for other in suspects if other.suspect is not step.suspect]

    def may_host(self, now: float, step: Step) -> bool:
        """False if a crash here could not be blamed on this step, or on just one of two.

        Also false while it has told this step to wait, or the step may have crashed enough others.
        One that has cut the step's prompt never may, nor one that would drop its tools.
        """
        if self in step.history.cut_at or now < step.history.refused_until.get(self, now):
            return False
        if self.url in step.job.permits.blind.urls and step.request.needs_tools:
            return False
        if step.job.footprint is not None and not step.job.footprint.may_reach(now, self):
            return False
        if step.awaits_verdicts(now):
            # One that fails everyone has nothing more to lose, and may have recovered.
            if step in self.lost:
                return self.lost[step].is_confirmed
            return step.may_have_met_an_outage(now) and self.has_outlasted(now, step)
        if now < step.history.needs_output_until and not self.has_outlasted(now, step):
            return False
        if step.history.suspected_until <= now:
            return True
        if step.crashes_against and self._may_go_down_anyway(step):
            return False
        return self.alive_at >= step.history.needs_life_after and all(
            max(len(step.history.crashes), len(other.history.crashes)) < ISOLATING_CRASHES
            for other in self.suspects_beside(now, step)
        )

    def _may_go_down_anyway(self, step: Step) -> bool:
        """It has just lost a request, or a rolling restart may reach it in the step's last try."""
        if any(loss.at >= self.alive_at for loss in self.lost.values() if not loss.is_lasting):
            return True
        if len(step.crashes_against) < MAX_CRASHES - 1 or self.has_restarted_for(step):
            return False
        return any(
            other.model is self.model and other.counted_slots and other.has_restarted_for(step)
            for other in step.former_hosts
        )

    def has_outlasted(self, now: float, step: Step) -> bool:
        """Whether it is at work, and has answered a request made since the step's last loss."""
        lost_at = max((loss.at for loss in step.history.lost_on.values()), default=math.inf)
        answered = [run.started_at for run in self.runs if run.last_heard_at is not None]
        answered += [loss.at - loss.age_s for loss in self.lost.values() if loss.streamed_chars]
        is_at_work = now - max(self.last_output_at(), self.controlled_at) < SILENCE_S
        return is_at_work and max(self.breaker.worked_at, self.controlled_at, *answered) > lost_at

    def last_output_at(self) -> float:
        return max([self.heard_at, *[run.last_heard_at or -math.inf for run in self.runs]])

    def is_streaming(self, since: float) -> bool:
        return any((run.last_heard_at or -math.inf) > since for run in self.runs)

    def reserve(self, now: float, stale_through: float = -math.inf) -> int:
        """Reserve each request's predicted rest, or nothing if it or the whole server is silent.

        What was heard by `stale_through` was read too late to count.
        """
        if not self.runs:
            return 0
        tokens, output_at, self.silent_tokens = 0.0, self.heard_at, 0.0
        if now - output_at >= SILENCE_S or output_at <= stale_through:
            output_at = self.last_output_at()
        is_lifeless = (
            self.down_at is not None
            or now - max(self.awaited_at, output_at) >= SILENCE_S
            # A router that was just given its slots may start a request after the server has
            # stopped.
            or now - max(self.alive_at, output_at) >= LIFELESS_S
            or max(self.alive_at, output_at) <= stale_through
        )
        for run in self.runs:
            heard_at = run.started_at if run.last_heard_at is None else run.last_heard_at
            is_silent = now - heard_at >= SILENCE_S or heard_at <= stale_through
            rest = 0.0 if is_lifeless or is_silent else run.predicted_rest
            tokens += rest
            self.silent_tokens += run.predicted_rest - rest
            if rest != run.reserved_tokens:
                run.choice.model.reserve(run, rest)
        self.reserved_tokens = tokens
        return math.ceil(tokens)

    def strike(
        self, now: float, run: Run, failure: Failure, rng: Random, witness: object = None
    ) -> None:
        """Count a failure of `run`'s request here, as that of `witness` if one is given."""
        breaker, streaming = self.breaker, None
        if failure.fault not in (Fault.UNREACHABLE, Fault.WRONG_MODEL):
            heard = [other for other in self.runs if other.last_heard_at is not None]
            streaming = {r.step.job.tenant for r in heard if r.silent_s(now) < SILENCE_S}
        breaker.failure = failure
        witness = witness or _witness(run.step.job, self)
        breaker.strike(now, run.step.job.tenant, witness, streaming, rng)
        # A server whose streams end badly has not recovered just because it starts another.
        is_refusal = run.last_heard_at is None or failure.fault is Fault.REJECTED
        breaker.clearable_at = now + breaker.canary_gap_s if is_refusal else math.inf
        self.model.recount(self)

    def forgive(self, job: RoutedJob) -> None:
        for witness in job.task.id, (job.task.id, job.step_id):
            self.breaker.forgive(job.tenant, witness)
        self._restore()

    def throttle(self, now: float, until: float, failure: Failure, refused: Refused) -> None:
        if self.throttled_until is None:
            self.throttled_at, self.refused = now, Refused()
        tenants = tuple(dict.fromkeys((*self.refused.tenants, *refused.tenants)))[:2]
        self.refused = Refused(tenants, min(self.refused.tokens, refused.tokens))
        self.throttled_until = max(until, self.throttled_until or until)
        self.breaker.failure = failure
        self.model.recount(self)

    def is_throttled_for_others(self, step: Step) -> bool:
        """Whether it rests only because of one other tenant's requests, or of larger ones."""
        tenants, tokens = self.refused
        is_anothers = len(tenants) < 2 and step.job.tenant not in tenants
        is_only_throttled = self.throttled_until is not None and self.degraded_until is None
        return is_only_throttled and (is_anothers or step.billed_tokens < SMALLER * tokens)

    def end_throttling(self, now: float) -> None:
        if self.throttled_until is not None and now >= self.throttled_until:
            self.throttled_until = None
            self._restore()

    def degrade(self, until: float | None) -> None:
        self.degraded_until = until
        self.model.recount(self)

    def hear(self, at: float) -> None:
        """Notes that output arrived."""
        if at > self.heard_at:
            self.heard_at = at
            self.awaited_at = at if self.runs else math.inf
            self.first_stall_at = math.inf
            self.stalled_jobs.clear()
            self.show_life(at)
            if self.lost:
                self.survive(at - DYING_S)
            if self.breaker.tripped and at > self.breaker.clearable_at:
                self.breaker.reset()
                self._restore()

    def show_life(self, at: float) -> None:
        if at > self.alive_at:
            self.alive_at = at
        if self.down_at is not None and at >= self.down_at:
            self.down_at, self.returned_at = None, (self.returned_at[1], at)
            self.breaker.reset()
            self._restore()

    def survive(self, until: float) -> None:
        """The server has sent output, so requests that it lost before `until` did not crash it."""
        self.lost = {step: loss for step, loss in self.lost.items() if loss.at > until}

    def expire_losses(self, probed_at: float) -> None:
        """It answered that probe. A lasting loss is not kept after its step has ended."""
        self.lost = {
            step: loss
            for step, loss in self.lost.items()
            if loss.stands(probed_at) and (step.job.step is step or not loss.is_lasting)
        }

    def succeed(self, now: float, run: Run) -> None:
        self.hear(now)
        if self.breaker.strikes and (failed := self.breaker.strikes.get(run.step.job.tenant)):
            # A server that fails now and then gets less work. One that always fails keeps its
            # share, so that its breaker soon trips.
            self.slowness = min(self.slowness * FAILURE_SLOWNESS ** len(failed), MOST_SLOWNESS)
        if run.started_at >= self.throttled_at and self.is_throttled_for_others(run.step):
            self.throttled_until = None
        self.breaker.succeed(now, run.step.job.tenant, run.started_at)
        if not self.counted_slots:
            self._restore()

    def _restore(self) -> None:
        """If it is back in service, it starts afresh."""
        if self.healthy and not self.counted_slots:
            self.slowness = 1.0
            self.model.recount(self)


def _witness(job: RoutedJob, server: Server) -> object:
    """Parallel steps count apart only where the model's other servers alone have answered them.

    So a job's bad items always leave one of the model's servers in service.
    """
    answered_by = job.footprint.answered_by if job.footprint else {}
    is_outdone = server not in answered_by and any(s.model is server.model for s in answered_by)
    return (job.task.id, job.step_id) if is_outdone else job.task.id
