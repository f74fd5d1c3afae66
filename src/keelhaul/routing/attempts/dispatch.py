"""Moves steps into queues and onto servers, and their outputs toward a commit."""

import heapq
import itertools
import math
from collections.abc import Iterable, Mapping

from keelhaul.config.permitted import step_objection
from keelhaul.jobs.step_ids import title_of
from keelhaul.routing import kv_memory
from keelhaul.routing.attempts import (
    continuing,
    copies,
    memo,
    record,
    requests,
    starting_over,
    ungraded,
    vetting,
)
from keelhaul.routing.attempts.grading import Grading, TakeOutput
from keelhaul.routing.attempts.side_requests import SideRequests
from keelhaul.routing.background.room import SECOND_ATTEMPT_S, Room
from keelhaul.routing.culprits import works_on_step
from keelhaul.routing.interface import TICK_S, Commit, Completion, Fail, Move, SpendRetry, Stem
from keelhaul.routing.model_choice.paid import PaidModels
from keelhaul.routing.policy import Policy
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.slow_checks import SLOW_CHECKS
from keelhaul.routing.pool.work import CANARY, Choice, Draft, RoutedJob, Run, Step, Ticket
from keelhaul.routing.server_choice import eligible, fitting, preview
from keelhaul.routing.server_choice.fitting import MaxTokens
from keelhaul.routing.server_health.canaries import Canaries
from keelhaul.routing.state import REMOVED_MODEL_S, RouterState

# Once a step has an output, no attempt is made after this many.
MAX_ATTEMPTS_TO_IMPROVE = 8
# Further attempts are given up while the job can still be on time. That leaves this long for a tick
# and a commit, and this part of their usual time for the later steps.
COMMITTING_S = 0.3
HURRIED = 0.7
REROUTED_PER_TICK = 200
REROUTED_PER_EVENT = 8
RESORTED_PER_TICK = 20
QUEUE_LOOKAHEAD = 8
# In steps for each of a model's slots.
LONG_QUEUE = 3
# Steps that shun a model's free slots stand aside for this long, if they hide those from others.
STANDING_ASIDE_S = 1.0
MOST_STANDING_ASIDE = 64
# A waiting step's model is chosen again after twice its predicted wait, or after this share of its
# run time. A long wait may grow as others pass the step, so it counts only up to this part of the
# deadline.
RECONSIDER = 0.3
TRUSTED_WAIT = 0.06
TOO_LONG = ("context_exceeded", "No model allowed for it has room for its prompt and output.")
NO_TOOLS = "It has tools, and no model that it may use would see them."
NOT_THE_TENANTS = "None of the models that may run it is among its tenant's `models`."


class Dispatcher:
    def __init__(self, state: RouterState, policy: Policy, take: TakeOutput) -> None:
        self._state = state
        self._policy = policy
        self.economizes = False
        self.canaries = Canaries()
        self.paid = PaidModels(state, policy)
        self.room = Room(state, self.preempt)
        self.sides = SideRequests(state, self.room)
        self.grading, self._take = Grading(state, self.sides, take), take
        self._postponed: list[tuple[float, int, Ticket]] = []
        # Models whose free slots a waiting step has declined since the last tick.
        self._spurned: set[ModelState] = set()
        # Those that steps have lately waited for, which in a pool of many models are few.
        self._queued: set[ModelState] = set()
        self._order = itertools.count()
        # Steps that have an output and seek a better one, each with when it must make do.
        self._improving: dict[Step, float] = {}

    def choices(self, now: float, step: Step, limits: MaxTokens) -> list[Choice]:
        predictor, job = self._state.predictor, step.job
        if step.prospects.keys() != limits.keys():
            step.prospects = predictor.quality.prospects(job.forecast, step.index, limits)
        choices = []
        for model, limit in limits.items():
            stretch = predictor.lengths.stretch(job.forecast, model)
            tokens = step.tokens * stretch if step.tokens * stretch < limit else limit
            seconds = model.speed.seconds(step.prompt_chars, tokens) + job.extra_s
            choices.append(Choice(model, step.prospects[model], stretch, tokens, seconds, limit))
        if job.prefix is not None or self._state.has_known_memory:
            preview.correct(now, step, choices)
        if self._state.paid:
            self.paid.charge(step, choices)
        if self._state.has_judges and self._may_repeat(step):
            self.grading.offer(step, choices)
        return choices

    def hold_for_judge(self, now: float, run: Run, output: Completion, ended_at: float) -> bool:
        if not (self._may_repeat(run.step) and self.grading.hold(now, run, output, ended_at)):
            return False
        self.withdraw(run.step)
        return True

    @works_on_step
    def adopt(self, now: float, step: Step, stem: Stem) -> bool:
        """Takes over an output that another router could not grade. False if the stem is none."""
        if stem.ending is None or not (model := continuing.writer_of(self._state, step, stem)):
            return False
        (choice,) = self.choices(now, step, {model: model.config.context_tokens})
        run, output, ended_at = ungraded.as_run(step, choice, stem, stem.ending)
        step.job.task.stem, step.job.task.has_output = None, True
        if not (model.judge and self.hold_for_judge(now, run, output, ended_at)):
            self._take(now, run, output, ended_at)
        return True

    @works_on_step
    def start(self, now: float, step: Step) -> None:
        """Route a step, unless every slot is taken and its model is better chosen later."""
        shared_queue = self._state.shared_queue
        may_wait = self._policy.reconsiders and not step.job.task.is_background
        if may_wait and self._state.permits.has_listed_only:
            # Most of the shared queue is waiting for other slots than a listed-only model's.
            permitted = fitting.permitted_models(step.job, step.index, self._state.models)
            may_wait = all(model.config.is_ordered for model in permitted)
        if may_wait and (shared_queue.places or self._is_full()):
            if self._state.paid and self._overflow(now, step):
                return
            self.withdraw(step)
            step.ticket = Ticket(step)
            step.priority = self._policy.priority(now, step)
            shared_queue.join(step, step.priority)
            self.sides.make_way(now)
            self._serve_shared_queue(now)
        else:
            self.route(now, step)

    @works_on_step
    def _overflow(self, now: float, step: Step) -> bool:
        """Whether the step has gone to a paid model, rather than wait in the shared queue."""
        allowed = self.paid.narrow(now, step, eligible.wanted(now, step, self._state.models))
        usable = eligible.usable(now, step, allowed)
        if all(model.is_paid for model in usable):
            self.route(now, step)
            return True
        is_plain = not (step.attempts or self._state.slow_checks.holds_back(step))
        if not (is_plain and any(model.is_paid and model.open for model in usable)):
            return False
        if choice := self.paid.way_out(now, step, choices := self.choices(now, step, usable)):
            self.withdraw(step)
            step.options = tuple([record.option(step, each) for each in choices])
            self._place(now, step, choice)
        return choice is not None

    def retry(self, now: float, step: Step) -> None:
        """A failed attempt has used the step's turn, so it waits for another like any step."""
        if (
            step.drafts
            or step.runs
            or step.history.is_given_up
            or not self._state.shared_queue.places
        ):
            self.route(now, step)
        else:
            self.start(now, step)

    @works_on_step
    def route(self, now: float, step: Step) -> None:
        """Find the step a place, from wherever it is waiting."""
        self.withdraw(step)
        if step in self.grading.held:
            return
        if step.drafts:
            self.review(now, step)
            return
        if isinstance(streaming := step.job.task.streaming, Run):
            if not streaming.live:
                self.end_live_step(now, step, "attempts_exhausted", "Its request was closed.")
            return
        if step.history.gave_way is not None:
            continuing.after_giving_way(now, step)
        if stem := continuing.stem_to_move_with(now, step):
            self.forget(now, step.job)
            self._state.actions.append(Move(step.job.task, stem))
            return
        if continuing.is_hopeless(now, step):
            if problem := continuing.call_off(self._state, now, step):
                self.end_live_step(now, step, *problem)
            elif step.job.task.streaming is None:
                self.route(now, step)
            return
        if step.history.is_given_up and step.history.problem is not None:
            self.give_up(now, step, *step.history.problem)
            return
        if self._state.slow_checks.holds_back(step):
            self._await_checks(step)
            return
        if step.history.cut_at:
            fitting.end_waits_after_cuts(now, step)
        allowed = eligible.wanted(now, step, self._state.models)
        if not allowed:
            self._go_without_model(now, step)
            return
        if step.history.first_without_model_at < math.inf:
            self._record_lack_of_model(now, step, since=math.inf)
        if self._state.paid and not (allowed := self.paid.narrow(now, step, allowed)):
            self._strand(step, {})
            return
        if step.attempts and not (allowed := copies.narrow(now, step, allowed)):
            return  # Its open requests are watched, which brings it back here.
        usable = eligible.usable(now, step, allowed)
        if step.job.task.is_background and usable:
            usable = {m: limit for m, limit in usable.items() if self.room.admits(now, step, m)}
            if not usable:
                ticket = self._await_room(step, allowed)
                if obstacle := self.room.obstacle(now, allowed):
                    ticket.is_blocked, step.job.task.obstacle = True, obstacle
                return
        choices = self.choices(now, step, usable)
        choice = self._policy.choose(now, step, choices) if choices else None
        if not step.options:
            step.options = tuple([record.option(step, each) for each in choices])
        if server := self.canaries.take(now, step, allowed, choice):
            (canary,) = self.choices(now, step, {server.model: allowed[server.model]})
            if choice is None or not (step.job.task.is_live and server.breaker.fails_late):
                step.reason = CANARY
                requests.send(self._state, now, step, canary, server)
                return
            # A failure after its first token would end the job, so a copy makes the test.
            self.sides.test(now, step, canary, server)
        if choice is None:
            self._strand(step, allowed)
            if not (step.history.setbacks and step.job.task.obstacle):
                step.job.task.obstacle = _lack_of_servers(allowed)
        else:
            self._place(now, step, choice)

    def _go_without_model(self, now: float, step: Step) -> None:
        """A removal may be a mistake that is soon undone, and a new model may be on its way."""
        state, history, task = self._state, step.history, step.job.task
        if permitted := fitting.permitted_models(step.job, step.index, state.models):
            code, cause = history.problem or TOO_LONG
            roomiest = max(model.config.context_tokens for model in permitted)
            has_lost_room = (
                task.accepted_at <= state.removed_at and roomiest < state.removed_context_tokens
            )
            since = state.removed_at if has_lost_room else -math.inf
            if history.first_without_model_at < math.inf:
                since = max(since, history.first_without_model_at)
            elif now - since < REMOVED_MODEL_S:
                self._record_lack_of_model(now, step, since)
        elif state.permits.but_for_tools(task.request, step.index):
            code, cause, since = "rejected", NO_TOOLS, -math.inf
        elif state.permits.for_any_tenant(task.request, step.index):
            code, cause, since = "rejected", NOT_THE_TENANTS, -math.inf
        else:
            code, cause = "rejected", _lack_of_models(step)
            if history.first_without_model_at == math.inf:
                self._record_lack_of_model(now, step, since=now)
            since = max(history.first_without_model_at, state.saw_removal_at)
        if now - since >= REMOVED_MODEL_S:
            self.give_up(now, step, code, cause)
        else:
            self._strand(step, {})
            task.obstacle = f"{cause} It waits for a model that was removed."

    def _record_lack_of_model(self, now: float, step: Step, since: float) -> None:
        """Its wait must not begin again whenever its job moves."""
        step.history.first_without_model_at = since
        step.job.task.memo = memo.write(now, step)
        self._state.actions.append(SpendRetry(step.job.task, has_failed=False))

    def _strand(self, step: Step, allowed: MaxTokens) -> None:
        if step.job.task.is_background:
            self._await_room(step, allowed).is_blocked = True
        else:
            self._state.stranded[step] = None
            self._park(step).is_blocked = True

    def _await_room(self, step: Step, models: Iterable[ModelState]) -> Ticket:
        self._state.background_steps.join(step, models)
        return self._park(step)

    def _await_checks(self, step: Step) -> None:
        self.withdraw(step)
        self._state.slow_checks.join(step)
        self._park(step).is_blocked = True
        step.job.task.obstacle = SLOW_CHECKS

    def review(self, now: float, step: Step) -> None:
        """Commit the best of the step's outputs, unless the policy wants another."""
        choice = None
        job = step.job
        later_s = (job.path_tokens - step.tokens) * self._state.backlog.token_s
        commit_by = job.last_chance_at - later_s
        if job.has_deadline and now < (on_time_by := job.due_at - HURRIED * later_s):
            commit_by = min(commit_by, on_time_by - min(COMMITTING_S, job.deadline_s / 10))
        may_improve = step.attempts < MAX_ATTEMPTS_TO_IMPROVE and self._may_repeat(step)
        if may_improve := may_improve and now < commit_by:
            self._improving[step] = commit_by
        if may_improve and step.sides and (until := self.sides.awaited_until(now, step)):
            self.postpone(step, until)
            return
        if may_improve and not self._policy.is_content(step):
            allowed = fitting.suitable(step, self._state.models)
            if self._state.paid:
                allowed = self.paid.narrow(now, step, allowed)
            usable = eligible.usable(now, step, copies.narrow(now, step, allowed))
            if job.task.is_background:
                usable = self.room.for_second_attempt(now, step, usable)
            if not self._state.servers:
                # The slots have moved, and the step may follow them.
                usable = {model: limit for model, limit in allowed.items() if model.is_elsewhere}
            if choices := self.choices(now, step, usable):
                choice = self._policy.try_again(now, step, choices)
        if choice is None:
            self._commit(now, step, self._policy.best_draft(step))
        elif choice.model.is_elsewhere:
            self.postpone(step, now + STANDING_ASIDE_S)
        else:
            step.reason = "disagreement" if step.is_polled else "low_score"
            self._place(now, step, choice)

    def settle_held(self, now: float) -> None:
        self.grading.end_waits(now)
        for step in list(self._improving):
            if not step.drafts or step in self.grading.held or self.sides.awaited_until(now, step):
                continue
            best = self._policy.best_draft(step)
            is_last = self.grading.ends_at < math.inf and starting_over.is_needed_by_chat(best)
            has_time = starting_over.has_time(self._state, now, best.run)
            step.job.task.has_output = is_last or not has_time
            if step.job.task.has_output and all(run.stalled for run in step.runs):
                self._commit(now, step, best)

    def end_side(self, now: float, run: Run, draft: Draft | None) -> None:
        """A side request has been released. Its step may have been waiting for it."""
        step = self.sides.note_end(run, draft)
        if step.drafts and not step.runs:
            self.route(now, step)

    def postpone(self, step: Step, until: float) -> None:
        self.withdraw(step)
        heapq.heappush(self._postponed, (until, next(self._order), self._park(step)))

    def _park(self, step: Step) -> Ticket:
        self._state.backlog_of(step.job.task).park(step.job)
        step.ticket = Ticket(step)
        return step.ticket

    def withdraw(self, step: Step) -> None:
        ticket, step.ticket = step.ticket, None
        if self.canaries.next_up:
            # It may be next at one server, and then be sent to another without ever waiting.
            self.canaries.withdraw(step)
        if ticket is not None:
            ticket.step = None
            if ticket.choice is not None:
                ticket.choice.model.withdraw(step)
            elif step in self._state.shared_queue.places:
                self._state.shared_queue.leave(step)
            else:
                self._state.stranded.pop(step, None)
                self._state.newcomers.pop(step, None)
                self._state.slow_checks.leave(step)
                self._state.backlog_of(step.job.task).unpark(step.job)
                self._state.background_steps.leave(step)

    def fill(self, now: float, model: ModelState) -> None:
        """Give the model's free slots to the steps that wait for it."""
        if self.grading.held:
            self.grading.fill(now, model)
        if model.held_back:
            self._serve_lines(now, model)
        stood_aside = 0
        while model.open and model.waiting:
            steps = model.queue.next_up(QUEUE_LOOKAHEAD, self._state.backlog.tenants)
            if any(self._take_slot(now, step, model.waiting[step]) for step in steps):
                continue
            if len(model.waiting) < QUEUE_LOOKAHEAD:
                return
            if hurried := [step for step in steps if step.is_too_hurried]:
                # They cannot all have a quicker server soon, and hide this one from other steps.
                step = max(reversed(hurried), key=lambda s: s.spare_s / model.waiting[s].seconds)
                step.spare_s, step.is_too_hurried = math.inf, False
                continue
            if not (shunning := [step for step in steps if step.is_choosy]):
                return
            for step in shunning:
                self.postpone(step, now + STANDING_ASIDE_S)
            if (stood_aside := stood_aside + len(shunning)) >= MOST_STANDING_ASIDE:
                return

    @works_on_step
    def _take_slot(self, now: float, step: Step, choice: Choice) -> bool:
        """Whether the waiting step has left its queue."""
        if step.job.task.streaming is not None:
            # The silent attempt that this one was to replace has begun to stream.
            self.withdraw(step)
        elif self._state.slow_checks.holds_back(step) and not step.drafts:
            self._await_checks(step)
        elif (server := self._policy.pick_server(now, step, choice)) is not None:
            choice.model.queue.serve(step)
            self.withdraw(step)
            self._send(now, step, choice, server)
        elif step.short_of is not None:
            self._hold_back(now, step, choice)
        return step.ticket is None or step in choice.model.held_back

    def _hold_back(self, now: float, step: Step, choice: Choice) -> None:
        """The step waits for a server's memory, and so keeps no other step from a slot."""
        assert step.short_of is not None and step.ticket is not None
        model, (server, need) = choice.model, step.short_of
        model.hold_back(step, choice, server, need)
        if server.background:
            self.room.clear(now, server)

    def _serve_lines(self, now: float, model: ModelState) -> None:
        """Offers free memory to the step whose turn it is, and then to its server's own line."""
        for _ in range(QUEUE_LOOKAHEAD):
            step, *passed = model.memory_queue.next_up(1, self._state.backlog.tenants)
            if passed:
                model.promote(step)
            self._take_slot(now, step, model.held_back[step][0])
            if step in model.held_back or not model.held_back:
                break
        freed, model.freed = model.freed, {}
        for server in freed:
            line = server.memory.line
            if not server.counted_slots or server.model is not model:
                # Its memory will not come free for them, so they choose again.
                for step in [step for step in line if step in model.held_back]:
                    self.postpone(step, now)
                continue
            for step in heapq.nsmallest(QUEUE_LOOKAHEAD, line, key=line.__getitem__):
                # Steps of the model that it has passed from may still be in the line.
                if step in line and step in model.held_back:
                    self._take_slot(now, step, model.held_back[step][0])

    def refill(self, now: float, model: ModelState) -> None:
        """As `fill`, and if slots are left, offer them to steps that wait elsewhere."""
        self.fill(now, model)
        if self._state.shared_queue.places:
            self._serve_shared_queue(now)
        if self._queued and model.open and self._policy.reconsiders and model not in self._spurned:
            self._offer_to_others(now, model)
        if model in self._state.background_steps.queues:
            self._serve_background(now, model)

    def _serve_background(self, now: float, model: ModelState) -> None:
        queues, tenants = self._state.background_steps.queues, self._state.background.tenants
        for _ in range(REROUTED_PER_TICK):
            if model not in queues or not self.room.free(now, model):
                return
            for step in queues[model].next_up(QUEUE_LOOKAHEAD, tenants):
                self.route(now, step)
                if step.ticket is None:
                    break
                if step.is_choosy:
                    self.postpone(step, now + STANDING_ASIDE_S)
            else:
                return

    def preempt(self, now: float, run: Run) -> None:
        """The step starts again later, as if this attempt had never been made."""
        step = run.step
        if step.original is not None:
            self.sides.close(now, run)
            return
        requests.abandon(self._state, now, run)
        self.room.note_preemption(now, run)
        if run.task.is_background and not step.runs:
            step.history.gave_way = run
        step.attempts -= 1
        if step.ticket is not None or not all(other.stalled for other in step.runs):
            return
        if step.runs or run.is_unsent or run.task.is_background or not self._is_full():
            self.postpone(step, now)
        else:
            # A postponed step passes the queue, and would take back the slot that it gave up.
            self.start(now, step)

    def _is_full(self) -> bool:
        slots = 0
        for model in self._state.models:
            if not (model.config.listed_only or model.is_paid):
                # A step may decline a free slot, and `fill` lets others pass a few such steps.
                if model.open and len(model.waiting) < QUEUE_LOOKAHEAD:
                    return False
                slots += model.slots
        return slots > 0

    def _serve_shared_queue(self, now: float, most: int = REROUTED_PER_EVENT) -> None:
        shared_queue = self._state.shared_queue
        for _ in range(most):
            if not shared_queue.places or self._is_full():
                return
            self.route(now, shared_queue.next_up(1, self._state.backlog.tenants)[0])

    def _offer_to_others(self, now: float, model: ModelState) -> None:
        for other in self._queued_for():
            for _ in range(REROUTED_PER_EVENT):
                if not other.waiting or not model.open or model.waiting:
                    break
                step = other.queue.back()
                self.route(now, step)
                if step in other.waiting:
                    self._spurned.add(model)
                    break

    def _queued_for(self) -> list[ModelState]:
        """The models that steps wait for, weakest first."""
        self._queued = {model for model in self._queued if model.waiting}
        return sorted(self._queued, key=lambda model: model.rank)

    def tick(self, now: float) -> None:
        requests.free_closed_slots(self._state, now)
        self.room.review(now, economizes=self.economizes)
        self._spurned.clear()
        self.grading.tick(now)
        for step in [step for step, commit_by in self._improving.items() if now >= commit_by]:
            self._commit(now, step, self._policy.best_draft(step))
        postponed = self._postponed
        for _ in range(REROUTED_PER_TICK):
            if not postponed or postponed[0][0] > now:
                break
            if (ticket := heapq.heappop(postponed)[2]).step is not None:
                is_retry = ticket.choice is None and ticket.step.history.setbacks
                (self.retry if is_retry else self.route)(now, ticket.step)
        for step in self._state.slow_checks.due(REROUTED_PER_TICK):
            self._reroute(now, step)
        for model in self._state.models:
            model.age_rests(now)
            if model.slots:
                self._shorten_queue(now, model)
                self.refill(now, model)
            elif model.waiting or model.held_back:
                for step in model.steps[:REROUTED_PER_TICK]:
                    self._reroute(now, step)
        self._resort_shared_queue(now)
        self._serve_shared_queue(now, REROUTED_PER_TICK)
        for step in dict.fromkeys(self.canaries.next_up.values()):
            self._reroute(now, step)
        self._retry_some(now, self._state.stranded)
        # Their models may have changed, or have only servers that need a test.
        self._retry_some(now, self._state.background_steps.steps)

    def _shorten_queue(self, now: float, model: ModelState) -> None:
        """Steps that chose a long wait in a calm pool must not hold up the shared queue."""
        if self._state.backlog.room or not self._state.shared_queue.places:
            return
        for _ in range(min(len(model.waiting) - LONG_QUEUE * model.slots, REROUTED_PER_TICK)):
            step = model.queue.back()
            if len(step.options) < 2 or step.attempts:
                return
            self.start(now, step)

    def _resort_shared_queue(self, now: float) -> None:
        """Turns change as an overload ages and deadlines pass, so the stalest are given again."""
        queue = self._state.shared_queue
        most = min(RESORTED_PER_TICK + len(queue.places) // 50, REROUTED_PER_TICK)
        if self._state.paid:
            for step in list(itertools.islice(queue.places, QUEUE_LOOKAHEAD)):
                if step in queue.places:
                    self._overflow(now, step)
        for step in list(itertools.islice(queue.places, most)):
            step.priority = self._policy.priority(now, step)
            queue.move(step, step.priority)

    def _retry_some(self, now: float, stranded: Mapping[Step, object]) -> None:
        misses = 0
        for step in list(itertools.islice(stranded, REROUTED_PER_TICK)):
            # One that is still stranded goes to the back.
            self._reroute(now, step)
            misses += step in stranded
            if misses >= QUEUE_LOOKAHEAD:
                return

    def _reroute(self, now: float, step: Step) -> None:
        """Routes a waiting step again, as if it were new unless it has a history.

        When an outage ends, thousands of steps come here at once. `start` lets them wait for any
        model, so that they do not all pick the same one.
        """
        if step.ticket is None:
            return
        allowed = fitting.allowed_models(step, self._state.models)
        if step.drafts or step.is_choosy or not any(model.slots for model in allowed):
            self.route(now, step)
        else:
            self.start(now, step)

    def give_up(self, now: float, step: Step, code: str, message: str) -> None:
        """Nothing more can be tried. Commits the best output if there is one, or fails the job."""
        if step.drafts:
            self._commit(now, step, self._policy.best_draft(step))
        elif step.runs:
            step.history.problem, step.history.is_given_up = (code, message), True
            self.withdraw(step)
        else:
            self.forget(now, step.job)
            message = f"{title_of(step.job.step_id)}: {message}"
            self._state.actions.append(Fail(step.job.task, code, message))

    def end_live_step(self, now: float, step: Step, code: str, cause: str) -> None:
        """The attempt whose text a client has been sent gave no answer, and no other can."""
        for run in step.runs[:]:
            requests.close(self._state, now, run)
        self.give_up(now, step, code, f"It failed after its text had begun to stream. {cause}")

    def forget(self, now: float, job: RoutedJob) -> None:
        if (step := job.step) is not None:
            self.sides.cancel(now, job.task)
            self.stop(now, step)
            step.drop_outputs()
        if job.prefix is not None:
            self._state.claims.pause(now, job.prefix)
        self._state.backlog_of(job.task).leave(job)
        if self._state.paid:
            self.paid.forget(job)

    def stop(self, now: float, step: Step) -> None:
        self.withdraw(step)
        for run in step.runs[:]:
            requests.close(self._state, now, run)
        if step in self.grading.held:
            self.grading.drop(now, step)
        step.job.step = step.history.gave_way = None
        self._improving.pop(step, None)

    @works_on_step
    def _commit(self, now: float, step: Step, best: Draft) -> None:
        self.stop(now, step)
        job, best = step.job, vetting.draft_to_commit(step, best)
        self._state.backlog_of(job.task).note_commit(len(step.drafts))
        job.last_server = best.run.host
        self._state.predictor.judge.commit(step, best)
        self._state.actions.append(
            Commit(job.task, record.result(now, step, best), record.widths(step))
        )
        self.sides.settle(now, step)
        step.drafts.clear()
        step.best = None

    def _place(self, now: float, step: Step, choice: Choice) -> None:
        model = choice.model
        if self._state.unmeasured and kv_memory.awaits_size(self._state, now, step, choice):
            self.postpone(step, now + TICK_S / 2)
            return
        if step.job.task.is_background:
            self._place_background(now, step, choice)
            return
        if choice.patience_s and kv_memory.awaits_room(now, step, choice):
            self.postpone(step, now + kv_memory.ROOM_CHECK_S)
            if step.job.prefix is not None and step.job.prefix.conversation.claim is None:
                self._state.newcomers[step] = model
            return
        if model.held_back and step.priority is None:
            step.priority = self._policy.priority(now, step)
        if model.open and not model.waiting:
            server = self._policy.pick_server(now, step, choice)
            if server is not None:
                self._send(now, step, choice, server)
                return
        if step.priority is None:
            step.priority = self._policy.priority(now, step)
        wait_s = model.wait_s(step.priority)
        step.ticket = Ticket(step, choice)
        model.enqueue(step, choice, step.priority)
        self._queued.add(model)
        if self._policy.reconsiders or model.has_known_memory:
            wait_s += choice.memory_wait_s
            if len(step.options) > 1 and now < step.job.due_at:
                wait_s = min(wait_s, TRUSTED_WAIT * step.job.deadline_s)
            until = now + max(2 * wait_s, RECONSIDER * choice.seconds, 0.2)
            heapq.heappush(self._postponed, (until, next(self._order), step.ticket))
        self.fill(now, model)
        self.sides.make_way(now)

    def _place_background(self, now: float, step: Step, choice: Choice) -> None:
        if (server := self.room.pick_server(now, step, choice)) is not None:
            self.room.note_start(now, requests.send(self._state, now, step, choice, server))
        elif step.drafts:
            ticket = self._await_room(step, [choice.model])
            until = max(step.drafts[-1].ended_at + SECOND_ATTEMPT_S, now + TICK_S)
            heapq.heappush(self._postponed, (until, next(self._order), ticket))
        else:
            # It shuns the free servers, or waits for a warm one.
            self.postpone(step, now + STANDING_ASIDE_S)

    def _send(self, now: float, step: Step, choice: Choice, server: Server) -> None:
        requests.send(self._state, now, step, choice, server)
        choice.model.allowance.earn()
        if step.attempts == 1:
            self._state.copy_budget.earn()
        if step.companions and step.attempts == 1 and self._may_repeat(step):
            self.sides.accompany(now, step)

    def _may_repeat(self, step: Step) -> bool:
        """Whether more than one output may be made, for the sake of quality."""
        return not (self.economizes or step.job.keeps_first_output)


def _lack_of_models(step: Step) -> str:
    objection = step_objection(step.request, step.job.permits.models)
    if objection is None and step.job.task.request.sends_images(step.request):
        return "Its prompt holds an image, and no model that it may use takes images now."
    if objection is None:
        return "It now names only other models than those that it was accepted with."
    return f"No configured model may run it: `{objection.field}` {objection.cause}."


def _lack_of_servers(allowed: MaxTokens) -> str:
    """Why a step cannot start. A server's words about a request may be another tenant's secret."""
    for model in allowed:
        for server in model.servers:
            if server.down_at is None and server.cause and server.breaker.turns_work_away:
                return f"Model {model.name} said: {server.cause}"
    if allowed and all(model.is_elsewhere for model in allowed):
        return "Its executor had no slot of a model that it may use."
    return f"No server of {' or '.join(model.name for model in allowed)} was working."
