"""Moves steps into queues and onto servers, and their outputs toward a commit."""

import heapq
import itertools

from keelhaul.routing.cell import Cell
from keelhaul.routing.interface import Commit, Fail
from keelhaul.routing.mechanics import attempts, fitting, record, vetting
from keelhaul.routing.mechanics.fitting import MaxTokens
from keelhaul.routing.mechanics.sides import Sides
from keelhaul.routing.mechanics.trials import Trials
from keelhaul.routing.policy import Policy
from keelhaul.routing.pool import placement
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.tier import Tier
from keelhaul.routing.pool.work import TRIES_PER_MODEL, Choice, Draft, Job, Run, Step, Ticket

# Once a step has an output, no attempt is made after this many.
MAX_ATTEMPTS_TO_IMPROVE = 8
REROUTED_PER_TICK = 200
REROUTED_PER_EVENT = 8
QUEUE_LOOKAHEAD = 8
# A waiting step's model is chosen again after twice its predicted wait, or this part of its time.
RECONSIDER = 0.3
TOO_LONG = ("context_exceeded", "No model allowed for it has room for its prompt and output.")


class Dispatcher:
    def __init__(self, cell: Cell, policy: Policy) -> None:
        self._cell = cell
        self._policy = policy
        self.economizes = False
        self.trials = Trials()
        self.sides = Sides(cell)
        self._postponed: list[tuple[float, int, Ticket]] = []
        # Models whose free slots a waiting step has declined since the last tick.
        self._spurned: set[Tier] = set()
        self._order = itertools.count()

    def choices(self, step: Step, limits: MaxTokens) -> list[Choice]:
        predictor, job = self._cell.predictor, step.job
        if step.prospects.keys() != limits.keys():
            step.prospects = predictor.quality.prospects(job.forecast, step.index, limits)
        choices = []
        for tier, limit in limits.items():
            stretch = predictor.lengths.stretch(job.forecast, tier)
            tokens = step.tokens * stretch if step.tokens * stretch < limit else limit
            cached = stall_s = 0.0
            if job.prefix is not None:
                cached = job.prefix.most_cached(tier)
                stall_s = placement.stall_s(step, tier, cached)
            seconds = tier.speed.seconds(step.prompt_chars, tokens, cached) + job.extra_s
            prospect = step.prospects[tier]
            choices.append(Choice(tier, prospect, stretch, tokens, seconds, limit, stall_s))
        return choices

    def start(self, now: float, step: Step) -> None:
        """Route a step, unless every slot is taken and its model is better chosen later."""
        lobby = self._cell.lobby
        if self._policy.reconsiders and (lobby.places or self._is_full()):
            self.withdraw(step)
            step.ticket = Ticket(step)
            step.priority = self._policy.priority(now, step)
            lobby.join(step, step.priority)
            self.sides.make_way(now)
            self._call_from_lobby(now)
        else:
            self.route(now, step)

    def route(self, now: float, step: Step) -> None:
        """Find the step a place, from wherever it is waiting."""
        self.withdraw(step)
        if step.drafts:
            self.review(now, step)
            return
        if isinstance(streaming := step.job.task.streaming, Run):
            if not streaming.live or streaming.host.down_at is not None:
                self.end_live_step(now, step, "attempts_exhausted", "Its server stopped answering.")
            return
        allowed = fitting.suitable(step, self._cell.tiers)
        if not allowed:
            self.give_up(now, step, *(step.problem or TOO_LONG))
            return
        choices = self.choices(step, _usable(now, step, allowed))
        choice = self._policy.choose(now, step, choices) if choices else None
        if not step.options:
            step.options = tuple(map(record.option, choices))
        if server := self.trials.take(now, step, allowed, choice):
            step.reason = "trial"
            (trial,) = self.choices(step, {server.tier: allowed[server.tier]})
            attempts.send(self._cell, now, step, trial, server)
        elif choice is None:
            self._cell.stranded[step] = None
            self._park(step)
            if not step.setbacks:
                step.job.task.obstacle = _lack_of_servers(allowed)
        else:
            self._place(now, step, choice)

    def review(self, now: float, step: Step) -> None:
        """Commit the best of the step's outputs, unless the policy wants another."""
        choice = None
        may_improve = step.attempts < MAX_ATTEMPTS_TO_IMPROVE and self._may_repeat(step)
        if may_improve and step.sides and (until := self.sides.awaited_until(now, step)):
            self.postpone(step, until)
            return
        if may_improve and not self._policy.is_content(step):
            usable = _usable(now, step, fitting.suitable(step, self._cell.tiers))
            if choices := self.choices(step, usable):
                choice = self._policy.try_again(now, step, choices)
        if choice is None:
            self._commit(now, step, self._policy.best_draft(step))
        else:
            step.reason = "disagreement" if step.is_polled else "low_score"
            self._place(now, step, choice)

    def end_side(self, now: float, run: Run, draft: Draft | None) -> None:
        """A side request has been released. Its step may have been waiting for it."""
        step = self.sides.note_end(run, draft)
        if step.drafts and not step.runs:
            self.route(now, step)
        self.refill(now, run.choice.tier)

    def postpone(self, step: Step, until: float) -> None:
        self.withdraw(step)
        heapq.heappush(self._postponed, (until, next(self._order), self._park(step)))

    def _park(self, step: Step) -> Ticket:
        self._cell.backlog.park(step.job)
        step.ticket = Ticket(step)
        return step.ticket

    def withdraw(self, step: Step) -> None:
        ticket, step.ticket = step.ticket, None
        if ticket is not None:
            if ticket.choice is None:
                self._cell.stranded.pop(step, None)
                self._cell.backlog.unpark(step.job)
                self._cell.lobby.leave(step)
            else:
                ticket.choice.tier.withdraw(step)

    def fill(self, now: float, tier: Tier) -> None:
        """Give the model's free slots to the steps that wait for it."""
        while tier.open and tier.waiting:
            for step in tier.line.front(QUEUE_LOOKAHEAD):
                choice = tier.waiting[step]
                server = self._policy.pick_server(now, step, choice)
                if server is not None:
                    self.withdraw(step)
                    self._send(now, step, choice, server)
                    break
            else:
                return

    def refill(self, now: float, tier: Tier) -> None:
        """As `fill`, and if slots are left, offer them to steps that wait elsewhere."""
        self.fill(now, tier)
        if self._cell.lobby.places:
            self._call_from_lobby(now)
        if tier.open and self._policy.reconsiders and tier not in self._spurned:
            self._offer_to_others(now, tier)

    def _is_full(self) -> bool:
        for tier in self._cell.tiers:
            # A step may decline a free slot, and `fill` lets others pass a few such steps.
            if tier.open and len(tier.waiting) < QUEUE_LOOKAHEAD:
                return False
        return self._cell.backlog.slots > 0

    def _call_from_lobby(self, now: float, most: int = REROUTED_PER_EVENT) -> None:
        lobby = self._cell.lobby
        for _ in range(most):
            if not lobby.places or self._is_full():
                return
            self.route(now, lobby.front(1)[0])

    def _offer_to_others(self, now: float, tier: Tier) -> None:
        for other in self._cell.tiers:
            for _ in range(REROUTED_PER_EVENT):
                if not other.waiting or not tier.open or tier.waiting:
                    break
                step = other.line.back()
                self.route(now, step)
                if step in other.waiting:
                    self._spurned.add(tier)
                    break

    def tick(self, now: float) -> None:
        attempts.free_closed_slots(self._cell, now)
        self._spurned.clear()
        postponed = self._postponed
        for _ in range(REROUTED_PER_TICK):
            if not postponed or postponed[0][0] > now:
                break
            ticket = heapq.heappop(postponed)[2]
            if ticket.step.ticket is ticket:
                self.route(now, ticket.step)
        for tier in self._cell.tiers:
            if tier.slots:
                self.refill(now, tier)
            elif tier.waiting:
                for step in list(itertools.islice(tier.waiting, REROUTED_PER_TICK)):
                    self._reroute(now, step)
        self._call_from_lobby(now, REROUTED_PER_TICK)
        self._retry_stranded(now)

    def _retry_stranded(self, now: float) -> None:
        stranded, misses = self._cell.stranded, 0
        for step in list(itertools.islice(stranded, REROUTED_PER_TICK)):
            # One that is still stranded goes to the back.
            self._reroute(now, step)
            misses += step in stranded
            if misses >= QUEUE_LOOKAHEAD:
                return

    def _reroute(self, now: float, step: Step) -> None:
        """Steps that get servers back come in their thousands, and must not all pick one model."""
        if step.ticket is None:
            return
        allowed = fitting.allowed_tiers(step, self._cell.tiers)
        if step.drafts or step.avoided or not any(tier.slots for tier in allowed):
            self.route(now, step)
        else:
            self.start(now, step)

    def give_up(self, now: float, step: Step, code: str, message: str) -> None:
        """Nothing more can be tried, so settle for what there is."""
        if step.drafts:
            self._commit(now, step, self._policy.best_draft(step))
        elif step.runs:
            self.withdraw(step)
        else:
            self.forget(now, step.job)
            message = f"Step {step.index + 1}: {message}"
            self._cell.actions.append(Fail(step.job.task, code, message))

    def end_live_step(self, now: float, step: Step, code: str, cause: str) -> None:
        """The attempt whose text a client has been sent gave no answer, and no other can."""
        for run in step.runs[:]:
            attempts.close(self._cell, now, run)
        self.give_up(now, step, code, f"It failed after its text had begun to stream. {cause}")

    def forget(self, now: float, job: Job) -> None:
        if job.step is not None:
            self.sides.cancel(now, job.task)
            self.stop(now, job.step)
        self._cell.backlog.leave(job)

    def stop(self, now: float, step: Step) -> None:
        self.withdraw(step)
        for run in step.runs[:]:
            attempts.close(self._cell, now, run)
        step.job.step = None

    def _commit(self, now: float, step: Step, best: Draft) -> None:
        self.stop(now, step)
        job, best = step.job, vetting.whole_first(step, best)
        self._cell.backlog.note_commit(len(step.drafts))
        job.last_server = best.run.host
        self._cell.predictor.judge.commit(step, best)
        self._cell.actions.append(Commit(job.task, record.result(now, step, best)))
        self.sides.settle(now, step)
        # Runs point back at their step, so this frees them without the cycle collector.
        step.drafts.clear()
        step.best = None

    def _place(self, now: float, step: Step, choice: Choice) -> None:
        tier = choice.tier
        if tier.open and not tier.waiting:
            server = self._policy.pick_server(now, step, choice)
            if server is not None:
                self._send(now, step, choice, server)
                return
        if step.priority is None:
            step.priority = self._policy.priority(now, step)
        wait_s = tier.wait_s(step.priority)
        step.ticket = Ticket(step, choice)
        tier.enqueue(step, choice, step.priority)
        if self._policy.reconsiders:
            until = now + max(2 * wait_s, RECONSIDER * choice.seconds, 0.2)
            heapq.heappush(self._postponed, (until, next(self._order), step.ticket))
        self.fill(now, tier)
        self.sides.make_way(now)

    def _send(self, now: float, step: Step, choice: Choice, server: Server) -> None:
        attempts.send(self._cell, now, step, choice, server)
        choice.tier.allowance.earn()
        if step.companions and step.attempts == 1 and self._may_repeat(step):
            self.sides.accompany(now, step)

    def _may_repeat(self, step: Step) -> bool:
        """Whether more than one output may be made, for the sake of quality."""
        return not (self.economizes or step.job.task.is_live)


def _usable(now: float, step: Step, allowed: MaxTokens) -> MaxTokens:
    """Those with a healthy server, and if possible those that have not let this step down."""
    usable = {tier: limit for tier, limit in allowed.items() if tier.slots}
    if not step.avoided:
        return usable
    tiers = [
        tier
        for tier in usable
        if any(server.counted_slots and server.may_host(now, step) for server in tier.servers)
    ]
    tiers = [tier for tier in tiers if tier.has_server_for(now, step)] or tiers
    failed = [server.tier for server in step.avoided]
    tiers = [tier for tier in tiers if failed.count(tier) < TRIES_PER_MODEL] or tiers
    return {tier: usable[tier] for tier in tiers}


def _lack_of_servers(allowed: MaxTokens) -> str:
    """Why a step cannot start. A server's words about a request may be another tenant's secret."""
    for tier in allowed:
        for server in tier.servers:
            if server.down_at is None and server.cause and server.breaker.turns_work_away:
                return f"Model {tier.name} said: {server.cause}"
    return f"No server of {' or '.join(tier.name for tier in allowed)} was working."
