"""The router's entry point, which takes the driver's events and passes each to its handler."""

import contextlib
import math
from collections.abc import Callable, Container, Mapping, Sequence
from itertools import islice

import msgspec
from msgspec.structs import astuple

from keelhaul.config.schema import Model, TenantModels
from keelhaul.jobs.affinity import SHORTEST_PREFIX_CHARS
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.step_ids import NO_STEP, index_of, item_of
from keelhaul.money.funds import Funds
from keelhaul.routing import kv_memory
from keelhaul.routing.attempts import continuing, memo, record, requests, vetting
from keelhaul.routing.attempts.dispatch import Dispatcher
from keelhaul.routing.attempts.obstacles import Obstacles
from keelhaul.routing.attempts.retries import Retries
from keelhaul.routing.attempts.watch import Watchdog
from keelhaul.routing.conversations import Conversations
from keelhaul.routing.interface import (
    Action,
    Attempt,
    BackgroundRoom,
    Completion,
    Failure,
    Fault,
    Gauges,
    ModelLoad,
    Refusal,
    ServerLoad,
    StepsLeft,
    Task,
)
from keelhaul.routing.model_ids import ModelIds
from keelhaul.routing.policy import Policy
from keelhaul.routing.pool import rests
from keelhaul.routing.pool.crashes import Loss
from keelhaul.routing.pool.footprint import Footprint
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.prefixes import LONGEST_PROMPT_CHARS
from keelhaul.routing.pool.prompts import Prefix
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.speed import Speed
from keelhaul.routing.pool.work import RoutedJob, Run, Step
from keelhaul.routing.prediction.corrections import Observation
from keelhaul.routing.prediction.outlook import Ahead, Outlook
from keelhaul.routing.prediction.skips import Skips
from keelhaul.routing.queueing import admission
from keelhaul.routing.queueing.prices import Levels
from keelhaul.routing.queueing.waiting import count_steps, count_waiting, forget_allowed_models
from keelhaul.routing.server_choice import fitting
from keelhaul.routing.server_health import blame
from keelhaul.routing.sessions import RECALLED_STEPS, Sessions, with_earlier_calls
from keelhaul.routing.state import RouterState
from keelhaul.routing.statistics.forecast import Forecast

# Where no cache has been found, this share of steps still looks for one.
FOLLOWED_WITHOUT_CACHES = 0.03


class _Shared(msgspec.Struct, array_like=True, tag=0):
    learned: bytes | None
    levels: Levels
    speeds: dict[str, Speed]
    overload_age_s: float
    resting: rests.RestNews = {}


class _Labelled(msgspec.Struct, array_like=True, tag=1):
    teller: int
    observations: list[Observation]


_decode_shared = msgspec.msgpack.Decoder(_Shared | _Labelled).decode


class PolicyRouter:
    """Implements `interface.Router`."""

    def __init__(self, seed: int, make_policy: Callable[[RouterState], Policy]) -> None:
        self.state = state = RouterState(seed)
        self.policy = make_policy(state)
        self._dispatcher = Dispatcher(state, self.policy, self._take)
        self._skips = Skips()
        self._outlook = Outlook()
        self._sessions = Sessions(state.predictor)
        self._conversations = Conversations(self.state)
        self._retries = Retries(state, self._dispatcher)
        self._watch = Watchdog(state, self._dispatcher, self._retries)
        self._obstacles = Obstacles(state)
        # This is true until the router first hears from another that has slots.
        self._is_new = True
        self._seed = seed
        self._ticks = 0

    def hold(self, now: float, models: Sequence[Model], slots: Mapping[str, int]) -> None:
        before = [(model, model.config) for model in self.state.models]
        configured = self.state.permits.models
        self.state.hold(now, models, slots)
        for model in self.state.models:
            kv_memory.measure(self.state, model)
        self._watch.regroup(now)
        self._dispatcher.grading.regroup()
        self.state.backlog.gauge()
        if list(configured) != list(self.state.permits.models):
            forget_allowed_models(self.state)
            for model, config in before:
                if (model.config.id, model.config.asked_for) != (config.id, config.asked_for):
                    self._forget_failures(model)
            for step in [step for model, _ in before for step in model.steps]:
                self._recheck(now, step)

    def use_model_ids(self, model_ids: ModelIds) -> None:
        self.state.model_ids = model_ids

    def use_funds(self, funds: Funds) -> None:
        self.state.funds = funds

    def occupy(self, slots: Mapping[str, int]) -> None:
        for url, server in self.state.servers.items():
            server.occupied = slots.get(url, 0)
            server.model.recount(server)

    def vacate(self, now: float) -> None:
        self._dispatcher.room.vacate(now)

    def keep_for_grades(self, slots: Mapping[str, int]) -> None:
        self._dispatcher.grading.keep_slots(slots)

    def kept_slots(self) -> Mapping[str, int]:
        return self._dispatcher.grading.kept_slots()

    def end_grades_by(self, at: float) -> None:
        self._dispatcher.grading.ends_at = at

    def settle_held(self, now: float) -> None:
        self._dispatcher.settle_held(now)

    def preempt(self, now: float, attempt: Attempt) -> None:
        if isinstance(attempt, Run) and attempt.live:
            self._dispatcher.preempt(now, attempt)

    def weigh(self, weights: Mapping[str, float]) -> None:
        self.state.backlog.tenants.weigh(weights)

    def confine(self, now: float, tenants: TenantModels) -> None:
        if tenants != self.state.permits.tenants:
            self.state.permits.tenants = tenants
            self._recheck_waiting(now)

    def _recheck_waiting(self, now: float) -> None:
        forget_allowed_models(self.state)
        for step in [step for model in self.state.models for step in model.steps]:
            self._recheck(now, step)

    def _review_blind_servers(self, now: float) -> None:
        if self.state.permits.blind.review(now, self.state.models):
            self._recheck_waiting(now)

    def confirm(self, now: float, attempt: Attempt) -> bool:
        if self.allows(attempt):
            return True
        self.preempt(now, attempt)
        return False

    def allows(self, attempt: Attempt) -> bool:
        if not isinstance(attempt, Run) or not attempt.live or attempt.config is None:
            return False
        permits, model = self.state.permits, attempt.config
        request, index = attempt.inputs.request, index_of(attempt.inputs.id)
        is_free = model.base is None and permits.is_free(request, index)
        is_permitted = is_free or model in permits.of(request, index)
        return is_permitted and permits.is_current(model) and attempt.server in model.servers

    def admit(self, now: float, task: Task) -> Refusal | None:
        if task.is_background:
            return None
        job = self._new_job(now, task, is_whole=True)
        overflows = self._dispatcher.paid.admits
        refusal = admission.refusal(now, job, self.state, self.policy, self._outlook, overflows)
        if refusal is None:
            self.state.backlog.enter(job)
        return refusal

    def advance(self, now: float, task: Task) -> None:
        backlog = self.state.backlog_of(task)
        job = backlog.jobs.get(task)
        if job is None:
            job = self._new_job(now, task)
            backlog.enter(job)
            if task.is_background:
                self._dispatcher.room.open(now)
        index, request = task.index, task.request
        if job.step is not None:
            if job.step_id == task.step:
                return
            self._dispatcher.stop(now, job.step)
        if task.passed:
            self._observe_passed(task)
        is_first, job.step_id = job.step_id == NO_STEP, task.step
        if task.step == NO_STEP:
            self.state.predictor.note_end(job.forecast)
            if task.progress.is_complete and not request.open:
                self._sessions.calls_left.note_end(now, request)
            if request.open:
                # A waiting job holds no server, and a cancel would no longer reach this router.
                self._dispatcher.sides.cancel(now, task)
            self._dispatcher.forget(now, job)
            return
        if is_first:
            job.routed_at = now
        else:
            job.done_tokens += job.step_tokens[0]
        if is_first and not (task.step or request.open):
            self._sessions.observe(now, job, self.state.models)
            self._conversations.observe(now, job)
        if not task.progress.is_chain:
            key = task.id, task.accepted_at
            job.footprint = self.state.footprints.setdefault(key, Footprint())
            if is_first:
                # It may have stood for the whole job until now.
                job.most_remaining_tokens = 0.0
            backlog.revise(job, *self._ahead(task, job.forecast))
        elif done := len(job.step_tokens) - (len(request.steps) + len(job.forecast.later) - index):
            backlog.revise(job, job.step_tokens[done:])
        if request.steps[index].skip_if is not None:
            # It is known by now to run.
            own = self.state.predictor.lengths.step_tokens(job.forecast, request.steps, index)[0]
            self._revise_own(job, own, job.step_tokens[1:])
        prompt_chars = task.inputs.prompt_chars()
        if prompt_chars >= SHORTEST_PREFIX_CHARS or job.prefix is not None:
            self._follow_prefix(now, job, prompt_chars)
        if job.last_server or task.results:
            job.note_progress(now)
        spent = 0 if job.last_server else task.inherited_failures
        task.streaming = None
        job.step = Step(job, index, request.steps[index], now, prompt_chars, job.step_tokens[0])
        job.step.attempts = job.step.history.spent = spent
        if task.stem is not None:
            continuing.inherit(self.state, job.step, task.stem)
        task.obstacle = ""
        if job.last_server:
            task.crashes, task.memo = (), b""
        elif task.memo:
            memo.recall(self.state, now, job.step, task.memo)
        for age_s, streamed_chars, alone in task.crashes:
            blame.suspect(now, job.step, Loss(now, age_s, streamed_chars, alone))
        if self.state.paid:
            self._dispatcher.paid.note_step(job.step)
        if task.stem is None or not self._dispatcher.adopt(now, job.step, task.stem):
            self._dispatcher.start(now, job.step)

    def drop(self, now: float, task: Task) -> None:
        self._observe_passed(task)
        if (job := self.state.backlog_of(task).jobs.get(task)) is not None:
            self._dispatcher.sides.cancel(now, task)
            self._dispatcher.forget(now, job)

    def finished(self, now: float, attempt: Attempt, completion: Completion) -> None:
        if not isinstance(attempt, Run) or not attempt.live:
            return
        if attempt.is_control:
            self._end_control(now, attempt, None)
            return
        if attempt.task.streaming not in (None, attempt) and attempt.step.original is None:
            # It was sent while the other was silent, and that one's text has gone out since.
            requests.release(self.state, now, attempt)
            record.note_setback(now, attempt, "closed")
            self._dispatcher.route(now, attempt.step)
            self._dispatcher.refill(now, attempt.choice.model)
            return
        if failure := vetting.check(attempt, completion, self.state):
            self.failed(now, attempt, failure)
            return
        run, model = attempt, attempt.choice.model
        if run.graded is None:
            self._dispatcher.room.time_tokens(now, run, completion)
        requests.release(self.state, now, run)
        blame.note_answer(self.state, now, run)
        self._watch.clock.tick(now)
        for other in run.step.runs[:]:
            requests.close(self.state, now, other)
        if run.step.original is None:
            run.task.has_output = True
        may_be_graded = model.judge is not None and not run.is_side
        if run.graded is not None:
            self._dispatcher.grading.finished(now, run, completion)
        elif not (may_be_graded and self._dispatcher.hold_for_judge(now, run, completion, now)):
            self._take(now, run, completion, now)
        self._dispatcher.refill(now, model)

    def _take(self, now: float, run: Run, completion: Completion, ended_at: float) -> None:
        step, model = run.step, run.choice.model
        # Background requests run on fuller servers than normal ones, and so more slowly.
        is_usual = not run.task.is_background or self._dispatcher.room.is_idle(model)
        woke_at = self._watch.clock.woke_at
        draft = self.state.predictor.read(ended_at, run, completion, woke_at, is_timed=is_usual)
        if is_usual:
            self.state.backlog.note_output(run)
        if step.original is not None:
            self._dispatcher.end_side(now, run, draft)
            return
        step.job.note_progress(ended_at)
        continuing.drop_unless_live(step)
        self._revise(step, model, completion.output_tokens)
        self.state.predictor.judge.keep(step, draft)
        self.state.predictor.voting.count(step)
        self._dispatcher.route(now, step)

    def failed(self, now: float, attempt: Attempt, failure: Failure) -> None:
        if isinstance(attempt, Run) and attempt.live:
            if attempt.is_control:
                self._end_control(now, attempt, failure)
                return
            if failure.drops_tools:
                # Nothing was sent, so this costs the step no attempt and the server no blame.
                self.state.permits.blind.add(now, attempt.host)
                self._review_blind_servers(now)
                self.preempt(now, attempt)
                return
            if failure.cache_was_full:
                kv_memory.note_full(self.state, now, attempt.host)
            is_crowded_out = failure.cache_was_full or failure.fault is Fault.OVERLOADED
            if is_crowded_out and not attempt.task.is_background:
                self._dispatcher.room.clear(now, attempt.host)
            requests.release(self.state, now, attempt)
            if attempt.step.original is not None:
                # A refusal of the step's own prompt counts, whatever that was sent for.
                is_refused = failure.fault in (Fault.CONTEXT, Fault.REJECTED)
                attempt.step.original.history.spent += is_refused and attempt.graded is None
                if failure.fault is not Fault.CONTEXT:
                    blame.note_failure(self.state, now, attempt, failure)
                self._dispatcher.end_side(now, attempt, None)
                self._dispatcher.refill(now, attempt.choice.model)
                return
            self._retries.failed(now, attempt, failure)
            self._dispatcher.fill(now, attempt.choice.model)

    def _end_control(self, now: float, run: Run, failure: Failure | None) -> None:
        requests.release(self.state, now, run)
        self._dispatcher.sides.note_end(run)
        blame.note_control(now, run.host, failure)
        self._dispatcher.refill(now, run.choice.model)

    def probed(self, now: float, server: str, alive: bool) -> None:
        if (known := self.state.servers.get(server) or self.state.leaving.get(server)) is not None:
            self._watch.probed(now, known, alive)

    def gauged(self, now: float, server: str, gauges: Gauges) -> None:
        if (known := self.state.servers.get(server) or self.state.leaving.get(server)) is not None:
            size = known.gauges.latest.kv_tokens
            known.gauges.note(now, gauges)
            self.state.unmeasured.pop(known.model, None)
            if gauges.kv_tokens != size:
                kv_memory.measure(self.state, known.model)

    def grade(self, now: float, task: Task, result: StepResult) -> None:
        if self.state.has_judges and not self._dispatcher.economizes:
            job = RoutedJob(task, self.state.predictor.forecast(task), [0.0], self.state.permits)
            step = Step(job, task.index, task.inputs.step, now, task.inputs.prompt_chars(), 0.0)
            self._dispatcher.grading.grade_committed(now, step, result)

    def feedback(self, now: float, task: Task, correct: bool) -> None:
        whole = task if task.request.session is None else with_earlier_calls(task)
        self.state.predictor.feedback(whole, correct)

    def tick(self, now: float) -> None:
        self._review_blind_servers(now)
        self._watch.tick(now)
        self._retries.tick(now)
        self.state.predictor.tick(now)
        self.state.backlog.gauge()
        self._ticks += 1
        kv_memory.tick(self.state, now, self._ticks)
        self.policy.tick(now)
        self._dispatcher.tick(now)
        self._obstacles.tick(now)

    def economize(self, on: bool) -> None:
        self._dispatcher.economizes = on

    def take_actions(self) -> list[Action]:
        actions, self.state.actions = self.state.actions, []
        return actions

    def note_spare_cpu(self, has_spare: bool) -> None:
        self._dispatcher.room.has_spare_cpu = has_spare

    def background_room(self, now: float) -> BackgroundRoom:
        return self._dispatcher.room.total(now)

    def steps_left(self) -> StepsLeft:
        return self.state.backlog.steps

    def server_loads(self, now: float, unsent: Container[Attempt] = ()) -> list[ServerLoad]:
        leaving = [server for server in self.state.leaving.values() if server.runs]
        return [
            ServerLoad(
                s.url,
                s.model.name,
                s.state,
                sum(run not in unsent for run in s.runs),
                self._reserved_for_sent(now, s, unsent),
                s.cause or s.recent_trouble(now),
                self.state.model_ids.change(s.model.config, s.url),
                kv_memory.prompt_tokens(s),
                None if s.memory.stated_tokens == math.inf else int(s.memory.stated_tokens),
            )
            for s in (*self.state.servers.values(), *leaving)
        ]

    def _reserved_for_sent(self, now: float, server: Server, unsent: Container[Attempt]) -> int:
        self._watch.reserve(now, server)
        return math.ceil(sum(run.reserved_tokens for run in server.runs if run not in unsent))

    def model_loads(self, now: float) -> list[ModelLoad]:
        waiting = count_waiting(self.state)
        return [
            ModelLoad(
                model.name,
                model.slots,
                model.running + model.background,
                waiting[model],
                sum(self._watch.reserve(now, server) for server in model.servers),
                self.policy.price(model),
                1 / model.speed.token_s if model.speed.samples else 0.0,
                model.scored,
                model.compared,
                model.degradation.is_degraded,
                model.degradation.changed_at is not None,
            )
            for model in self.state.models
        ]

    def steps_by_model(self, counts: Callable[[Task], bool]) -> dict[str, int]:
        jobs = self.state.backlog.jobs | self.state.background.jobs
        return count_steps(self.state, [job for job in jobs.values() if counts(job.task)])

    def share(self, now: float) -> bytes | None:
        learned, resting = (
            self.state.predictor.share(),
            rests.news(now, self.state.servers.values()),
        )
        if not (learned or resting):
            return None
        speeds = {model.name: model.speed for model in self.state.models if model.slots}
        levels = self.policy.price_levels() if speeds else {}
        return msgspec.msgpack.encode(
            _Shared(learned, levels, speeds, self.policy.overload_age_s(), resting)
        )

    def share_labels(self) -> bytes | None:
        observations = self.state.predictor.corrections.share()
        return msgspec.msgpack.encode(_Labelled(self._seed, observations)) if observations else None

    def absorb(self, now: float, shared: bytes) -> None:
        # A message that cannot be read is ignored, since each router also learns by itself.
        with contextlib.suppress(ValueError):
            if isinstance(news := _decode_shared(shared), _Labelled):
                if news.teller != self._seed:
                    self.state.predictor.corrections.absorb(news.observations)
                return
            learned, levels, speeds, overload, resting = astuple(news)
            self.state.rests.hear(now, resting)
            self.state.rests.obey(now, resting, self.state.servers)
            if learned is None:
                return
            self.policy.adopt_overload(overload)
            if not self.state.servers or self._is_new:
                # It has no measures of its own, and may be handed a full pool at any time.
                self._is_new &= not speeds
                self.policy.adopt_prices(levels)
                for model in self.state.models:
                    model.speed = speeds.get(model.name, model.speed)
                    kv_memory.measure(self.state, model)
            self.state.predictor.absorb(learned)

    def save(self) -> bytes:
        return self.state.predictor.save()

    def restore(self, saved: bytes) -> bool:
        try:
            self.state.predictor.restore(saved)
        except ValueError:
            return False
        return True

    def _forget_failures(self, model: ModelState) -> None:
        """Its name has gone to another model, of which the steps have found nothing out."""
        for job in (self.state.backlog.jobs | self.state.background.jobs).values():
            if job.step is not None:
                job.step.history.barred.discard(model)
                job.step.history.fits.pop(model, None)
                job.step.history.tries.pop(model, None)

    def _recheck(self, now: float, step: Step) -> None:
        """The models have changed since this waiting step chose one."""
        assert step.ticket is not None and step.ticket.choice is not None
        allowed = fitting.allowed_models(step, self.state.models)
        step.companions = tuple(each for each in step.companions if each[0].model in allowed)
        if step.ticket.choice.model not in allowed:
            self._dispatcher.postpone(step, now)

    def _revise(self, step: Step, model: ModelState, output_tokens: int) -> None:
        """An output shows how long another attempt would be, and hints at the later steps."""
        job = step.job
        tokens = output_tokens / self.state.predictor.lengths.stretch(job.forecast, model)
        step.tokens, step.priority = max(tokens, 1.0), None
        later = job.step_tokens[1:]
        if job.task.progress.is_chain:
            later = self._step_tokens(job.task, job.forecast, step.index + 1)
        self._revise_own(job, step.tokens, later)

    def _revise_own(self, job: RoutedJob, tokens: float, later: list[float]) -> None:
        breadth = 1.0
        if job.breadth != 1:
            work = max(job.remaining_tokens - job.step_tokens[0], 0.0) + tokens
            breadth = work / (tokens + sum(later))
        self.state.backlog_of(job.task).revise(job, [tokens, *later], breadth)

    def _observe_passed(self, task: Task) -> None:
        while task.passed:
            step = task.passed.pop(0)
            if not item_of(step):
                self._skips.observe(task.request, index_of(step), task.progress.outputs[step])
            self._outlook.observe(task.progress, step)

    def _ahead(self, task: Task, forecast: Forecast, *, is_whole: bool = False) -> Ahead:
        tokens, slots = self._step_tokens(task, forecast, 0), self.state.backlog.slots
        return self._outlook.ahead(task, tokens, slots, is_whole=is_whole)

    def _follow_prefix(self, now: float, job: RoutedJob, prompt_chars: int) -> None:
        task, claims, prefix = job.task, self.state.claims, job.prefix
        is_followed = SHORTEST_PREFIX_CHARS <= prompt_chars <= LONGEST_PROMPT_CHARS
        if prefix is None:
            is_cached = any(model.speed.prefill.is_cached for model in self.state.models)
            is_followed &= is_cached or self.state.rng.random() < FOLLOWED_WITHOUT_CACHES
        elif not (is_followed and prefix.extend(task)):
            claims.pause(now, prefix)
            prefix = None
        if prefix is None and is_followed:
            prefix = Prefix(task)
            claims.begin(now, task.request, prefix)
        if prefix is not None:
            steps_left = len(task.request.steps) - task.index - 1 if task.progress.is_chain else 0
            claims.foresee(task.request, prefix, steps_left)
        job.prefix = prefix

    def _new_job(self, now: float, task: Task, *, is_whole: bool = False) -> RoutedJob:
        if task.request.session is not None:
            job = self._job_of(task, self._sessions.forecast(now, task), is_whole=is_whole)
            self._sessions.pace(now, job)
        elif usual_tokens := self._conversations.usual_tokens(now, task.request):
            job = self._job_of(task, self._conversations.forecast(task), is_whole=is_whole)
            self._conversations.pace(job, usual_tokens)
        else:
            job = self._job_of(task, self._forecast(task), is_whole=is_whole)
        return job

    def _forecast(self, task: Task) -> Forecast:
        """A new branch, a new turn or a job that has moved here has shown its length already."""
        forecast, lengths = self.state.predictor.forecast(task), self.state.predictor.lengths
        for index, result in islice(reversed(task.progress.finished.items()), RECALLED_STEPS):
            for model in self.state.models:
                if model.name == result.model:
                    lengths.recall(forecast, index, model, result.output_tokens)
        return forecast

    def _job_of(self, task: Task, forecast: Forecast, *, is_whole: bool) -> RoutedJob:
        if task.progress.is_chain or task.step == NO_STEP:
            tokens = self._step_tokens(task, forecast, min(task.index, len(task.request.steps)))
            return RoutedJob(task, forecast, tokens, self.state.permits)
        path, breadth = self._ahead(task, forecast, is_whole=is_whole)
        job = RoutedJob(task, forecast, path, self.state.permits, breadth=breadth)
        # Only one of a job's tasks is admitted, which is where the others would get this.
        job.weight = self.state.backlog_of(task).tenants.worth(job.tenant)
        return job

    def _step_tokens(self, task: Task, forecast: Forecast, first: int) -> list[float]:
        tokens = self.state.predictor.lengths.step_tokens(forecast, task.request.steps, first)
        if task.has_local_steps:
            tokens = self._skips.expected(task.request, first, tokens)
        return tokens + self._sessions.later_tokens(task, forecast) if forecast.later else tokens
