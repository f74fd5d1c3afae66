"""The front door: takes the driver's events and hands each to the part that it concerns."""

import contextlib
from collections.abc import Callable, Mapping, Sequence

import msgspec

from keelhaul.config.schema import Model
from keelhaul.jobs import steps
from keelhaul.jobs.affinity import SHORTEST_PREFIX_CHARS
from keelhaul.routing.cell import Cell
from keelhaul.routing.estimates.forecast import Forecast
from keelhaul.routing.interface import (
    Action,
    Attempt,
    Completion,
    Failure,
    Fault,
    ModelLoad,
    Refusal,
    ServerLoad,
    Task,
)
from keelhaul.routing.learning.skips import Skips
from keelhaul.routing.mechanics import admission, attempts, blame, vetting
from keelhaul.routing.mechanics.dispatch import Dispatcher
from keelhaul.routing.mechanics.retries import Retries
from keelhaul.routing.mechanics.watch import Watch
from keelhaul.routing.policy import Policy
from keelhaul.routing.pool.model_ids import Ids, ModelIds
from keelhaul.routing.pool.prefixes import LONGEST_PROMPT_CHARS, Prefix
from keelhaul.routing.pool.tier import Tier
from keelhaul.routing.pool.work import Job, Run, Step

# Where no cache has been found, this share of steps still looks for one.
FOLLOWED_WITHOUT_CACHES = 0.03

_decode_shared = msgspec.msgpack.Decoder(tuple[bytes | None, Ids]).decode


class CellRouter:
    """Implements `interface.Router`."""

    def __init__(self, seed: int, make_policy: Callable[[Cell], Policy]) -> None:
        self.cell = cell = Cell(seed)
        self.policy = make_policy(cell)
        self._dispatcher = Dispatcher(cell, self.policy)
        self._skips = Skips()
        self._model_ids = ModelIds(cell.tiers)
        self._retries = Retries(cell, self._dispatcher)
        self._watch = Watch(cell, self._dispatcher, self._retries)

    def hold(self, now: float, models: Sequence[Model], slots: Mapping[str, int]) -> None:
        before = self.cell.tiers[:]
        self.cell.hold(now, models, slots)
        self._watch.regroup()
        self.cell.backlog.gauge()
        for tier in before:
            if tier not in self.cell.tiers:
                for step in list(tier.waiting):
                    self._dispatcher.route(now, step)

    def occupy(self, slots: Mapping[str, int]) -> None:
        for url, server in self.cell.servers.items():
            server.occupied = slots.get(url, 0)
            server.tier.recount(server)

    def admit(self, now: float, task: Task) -> Refusal | None:
        job = self._new_job(task)
        refusal = admission.refusal(now, job, self.cell, self.policy)
        if refusal is None:
            self.cell.backlog.enter(job)
        return refusal

    def advance(self, now: float, task: Task) -> None:
        job = self.cell.backlog.jobs.get(task)
        if job is None:
            job = self._new_job(task)
            self.cell.backlog.enter(job)
        index, request = len(task.results), task.request
        if job.step is not None:
            if job.step.index == index:
                return
            self._dispatcher.stop(now, job.step)
        if task.has_local_steps:
            for passed in range(len(request.steps) - len(job.step_tokens), index):
                self._skips.observe(request, passed, task.results[passed])
        if index == len(request.steps):
            self.cell.predictor.note_end(job.forecast)
            if request.open:
                # A waiting job holds no server, and a cancel would no longer reach this router.
                self._dispatcher.sides.cancel(now, task)
            self._dispatcher.forget(now, job)
            return
        if done := len(job.step_tokens) - (len(request.steps) - index):
            self.cell.backlog.revise(job, job.step_tokens[done:])
        if request.steps[index].skip_if is not None:
            # It is known by now to run.
            own = self.cell.predictor.lengths.step_tokens(job.forecast, request.steps, index)[0]
            self.cell.backlog.revise(job, [own, *job.step_tokens[1:]])
        prompt_chars = steps.prompt_chars(request, task.results)
        if prompt_chars >= SHORTEST_PREFIX_CHARS:
            self._follow_prefix(job, prompt_chars)
        else:
            job.prefix = None
        spent = 0 if job.last_server else task.inherited_failures
        task.streaming = None
        job.step = Step(
            job, index, request.steps[index], now, prompt_chars, job.step_tokens[0], spent
        )
        job.step.attempts, task.obstacle = spent, ""
        self._dispatcher.start(now, job.step)

    def drop(self, now: float, task: Task) -> None:
        if task in self.cell.backlog.jobs:
            self._dispatcher.sides.cancel(now, task)
            self._dispatcher.forget(now, self.cell.backlog.jobs[task])

    def finished(self, now: float, attempt: Attempt, completion: Completion) -> None:
        if not isinstance(attempt, Run) or not attempt.live:
            return
        if attempt.task.streaming not in (None, attempt) and attempt.step.original is None:
            # It was sent while the other was silent, and that one's text has gone out since.
            attempts.close(self.cell, now, attempt)
            return
        if failure := vetting.check(attempt, completion, self.cell.tiers):
            self.failed(now, attempt, failure)
            return
        run, step, tier = attempt, attempt.step, attempt.choice.tier
        attempts.release(now, run)
        blame.note_answer(self.cell, now, run)
        self._watch.notice_own_stall(now)
        draft = self.cell.predictor.read(now, run, completion, self._watch.woke_at)
        self.cell.backlog.note_output(tier)
        if step.original is not None:
            self._dispatcher.end_side(now, run, draft)
            return
        self._revise(step, tier, completion.output_tokens)
        self.cell.predictor.judge.keep(step, draft)
        self.cell.predictor.voting.count(step)
        for other in step.runs[:]:
            attempts.close(self.cell, now, other)
        self._dispatcher.route(now, step)
        self._dispatcher.refill(now, tier)

    def failed(self, now: float, attempt: Attempt, failure: Failure) -> None:
        if isinstance(attempt, Run) and attempt.live:
            attempts.release(now, attempt)
            if attempt.step.original is not None:
                if failure.fault is not Fault.CONTEXT:
                    blame.note_failure(self.cell, now, attempt, failure)
                self._dispatcher.end_side(now, attempt, None)
                return
            self._retries.failed(now, attempt, failure)
            self._dispatcher.fill(now, attempt.choice.tier)

    def probed(self, now: float, server: str, alive: bool) -> None:
        if server in self.cell.servers:
            self._watch.probed(now, self.cell.servers[server], alive)

    def feedback(self, now: float, task: Task, correct: bool) -> None:
        self.cell.predictor.feedback(task, correct)

    def tick(self, now: float) -> None:
        self._watch.tick(now)
        self.cell.predictor.tick(now)
        self.cell.backlog.gauge()
        self.policy.tick(now)
        self._dispatcher.tick(now)

    def economize(self, on: bool) -> None:
        self._dispatcher.economizes = on

    def take_actions(self) -> list[Action]:
        actions, self.cell.actions = self.cell.actions, []
        return actions

    def server_loads(self, now: float) -> list[ServerLoad]:
        leaving = [server for server in self.cell.leaving.values() if server.runs]
        return [
            ServerLoad(
                s.url,
                s.tier.name,
                s.state,
                len(s.runs),
                s.reserve(now),
                s.cause or s.breaker.recent_trouble(now),
                s.tier.profiles[s.url].changed_id,
            )
            for s in (*self.cell.servers.values(), *leaving)
        ]

    def model_loads(self, now: float) -> list[ModelLoad]:
        # Steps that wait for any model are counted against each in proportion to its slots.
        lobby = len(self.cell.lobby.places) / max(self.cell.backlog.slots, 1)
        return [
            ModelLoad(
                tier.name,
                tier.slots,
                tier.running,
                len(tier.waiting) + round(lobby * tier.slots),
                sum(server.reserve(now) for server in tier.servers),
                self.policy.price(tier),
                1 / tier.speed.token_s if tier.speed.samples else 0.0,
                tier.scored,
                tier.compared,
                tier.standing.is_degraded,
            )
            for tier in self.cell.tiers
        ]

    def share(self, now: float) -> bytes | None:
        learned, ids = self.cell.predictor.share(), self._model_ids.share(now)
        return msgspec.msgpack.encode((learned, ids)) if learned or ids else None

    def absorb(self, now: float, shared: bytes) -> None:
        # News that cannot be read can be done without.
        with contextlib.suppress(ValueError):
            learned, ids = _decode_shared(shared)
            self._model_ids.absorb(ids)
            if learned is not None:
                self.cell.predictor.absorb(learned)

    def save(self) -> bytes:
        return self.cell.predictor.save()

    def restore(self, saved: bytes) -> bool:
        try:
            self.cell.predictor.restore(saved)
        except ValueError:
            return False
        return True

    def _revise(self, step: Step, tier: Tier, output_tokens: int) -> None:
        """An output shows how long another attempt would be, and hints at the later steps."""
        job = step.job
        tokens = output_tokens / self.cell.predictor.lengths.stretch(job.forecast, tier)
        step.tokens, step.priority = max(tokens, 1.0), None
        later = self._step_tokens(job.task, job.forecast, step.index + 1)
        self.cell.backlog.revise(job, [step.tokens, *later])

    def _follow_prefix(self, job: Job, prompt_chars: int) -> None:
        if job.prefix is None:
            is_cached = any(tier.speed.prefill.is_cached for tier in self.cell.tiers)
            if not is_cached and self.cell.rng.random() >= FOLLOWED_WITHOUT_CACHES:
                return
        elif job.prefix.is_extended(job.task):
            return
        job.prefix = Prefix(job.task) if prompt_chars <= LONGEST_PROMPT_CHARS else None

    def _new_job(self, task: Task) -> Job:
        forecast = self.cell.predictor.forecast(task)
        return Job(task, forecast, self._step_tokens(task, forecast, len(task.results)))

    def _step_tokens(self, task: Task, forecast: Forecast, first: int) -> list[float]:
        tokens = self.cell.predictor.lengths.step_tokens(forecast, task.request.steps, first)
        return self._skips.expected(task.request, first, tokens) if task.has_local_steps else tokens
