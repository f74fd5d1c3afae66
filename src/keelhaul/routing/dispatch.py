"""Moves steps into queues and onto servers, and their outputs toward a commit."""

import heapq
import itertools
import math

from msgspec.structs import replace

from keelhaul.jobs.result import Option, StepResult
from keelhaul.routing import fitting
from keelhaul.routing.admission import Admission
from keelhaul.routing.cell import Cell
from keelhaul.routing.interface import Close, Commit, Fail, Send
from keelhaul.routing.policy import Policy
from keelhaul.routing.pool import Server, Tier
from keelhaul.routing.work import Choice, Draft, Job, Run, Step, Ticket

RECORDED_ATTEMPTS = 8
REROUTED_PER_TICK = 200
QUEUE_LOOKAHEAD = 8
MAX_SUSPECTS = 32
TOO_LONG = ("context_exceeded", "The prompt does not fit the context of any model allowed for it.")


class Dispatcher:
    def __init__(self, cell: Cell, policy: Policy, admission: Admission) -> None:
        self._cell = cell
        self._policy = policy
        self._admission = admission
        # Servers that are out of service and due to be tried with one step.
        self.trials: dict[Server, None] = {}
        # Steps for which no model has a healthy server.
        self.stranded: dict[Step, None] = {}
        self._postponed: list[tuple[float, int, Ticket]] = []
        self._order = itertools.count()

    def choices(self, step: Step, tiers: list[Tier]) -> list[Choice]:
        predictor, forecast = self._cell.predictor, step.job.forecast
        choices = []
        for tier in tiers:
            limit = fitting.max_tokens(step, tier)
            tokens = min(step.tokens * predictor.verbosity(tier), limit)
            confidence = predictor.confidence(forecast, step.index, tier)
            seconds = tier.speed.seconds(step.prompt_chars, tokens)
            choices.append(Choice(tier, confidence, tokens, seconds, limit))
        return choices

    def route(self, now: float, step: Step) -> None:
        """Find the step a place, from wherever it is waiting."""
        self.withdraw(step)
        if step.drafts:
            self.review(now, step)
            return
        allowed = fitting.allowed_tiers(step, self._cell.tiers)
        if not allowed:
            self.give_up(now, step, *(step.problem or TOO_LONG))
            return
        allowed = fitting.roomy_tiers(step, allowed, step.tokens)
        choices = self.choices(step, _usable(step, allowed))
        choice = self._policy.choose(now, step, choices) if choices else None
        if not step.options:
            step.options = tuple(map(self._option, choices))
        if self.trials and self._send_trial(now, step, allowed, choice):
            return
        if choice is None:
            self.stranded[step] = None
            step.ticket = Ticket(step)
        else:
            self._place(now, step, choice)

    def review(self, now: float, step: Step) -> None:
        """Commit the best of the step's outputs, unless the policy wants another."""
        allowed = fitting.allowed_tiers(step, self._cell.tiers)
        usable = _usable(step, fitting.roomy_tiers(step, allowed, step.tokens))
        choice = None
        if usable and step.attempts < RECORDED_ATTEMPTS:
            choice = self._policy.try_again(now, step, self.choices(step, usable))
        if choice is None:
            self._commit(now, step, self._policy.best_draft(step))
        else:
            step.reason = "low_score"
            self._place(now, step, choice)

    def has_trial_step(self) -> bool:
        """Whether a step that has not failed yet is waiting for any server to recover."""
        return (
            any(not step.setbacks for step in self.stranded) or len(self.stranded) >= MAX_SUSPECTS
        )

    def postpone(self, step: Step, until: float) -> None:
        self.withdraw(step)
        step.ticket = Ticket(step)
        heapq.heappush(self._postponed, (until, next(self._order), step.ticket))

    def withdraw(self, step: Step) -> None:
        ticket, step.ticket = step.ticket, None
        if ticket is not None:
            if ticket.choice is None:
                self.stranded.pop(step, None)
            else:
                ticket.choice.tier.withdraw(step)

    def fill(self, now: float, tier: Tier) -> None:
        """Give the model's free slots to the steps that wait for it."""
        while tier.open and tier.waiting:
            for step in tier.front(QUEUE_LOOKAHEAD):
                choice = tier.waiting[step]
                server = tier.pick(step, choice.tokens, self._cell.rng)
                if server is not None:
                    self.withdraw(step)
                    self._send(now, step, choice, server)
                    break
            else:
                return

    def tick(self, now: float) -> None:
        postponed = self._postponed
        for _ in range(REROUTED_PER_TICK):
            if not postponed or postponed[0][0] > now:
                break
            ticket = heapq.heappop(postponed)[2]
            if ticket.step.ticket is ticket:
                self.route(now, ticket.step)
        for tier in self._cell.tiers:
            if tier.slots:
                self.fill(now, tier)
            elif tier.waiting:
                for step in list(itertools.islice(tier.waiting, REROUTED_PER_TICK)):
                    self.route(now, step)
        if self.stranded and (self.trials or any(tier.slots for tier in self._cell.tiers)):
            for step in list(itertools.islice(self.stranded, REROUTED_PER_TICK)):
                self.route(now, step)

    def release(self, run: Run) -> None:
        """The request has ended, for whatever reason."""
        server, tier = run.host, run.choice.tier
        run.live = False
        run.step.runs.remove(run)
        del server.runs[run]
        server.reserved = server.reserved - run.reserved if server.runs else 0.0
        tier.running -= 1
        tier.running_tokens = tier.running_tokens - run.reserved if tier.running else 0.0
        tier.recount(server)

    def abandon(self, run: Run) -> None:
        self.release(run)
        self._cell.actions.append(Close(run))

    def close(self, now: float, run: Run) -> None:
        self.abandon(run)
        run.step.ended.append(run.decision(now, "closed"))

    def give_up(self, now: float, step: Step, code: str, message: str) -> None:
        """Nothing more can be tried, so settle for what there is."""
        if step.drafts:
            self._commit(now, step, self._policy.best_draft(step))
        elif step.runs:
            self.withdraw(step)
        elif step.cut_draft is not None and code == TOO_LONG[0]:
            self._commit(now, step, step.cut_draft)
        else:
            self.forget(now, step.job)
            message = f"Step {step.index + 1}: {message}"
            self._cell.actions.append(Fail(step.job.task, code, message))

    def forget(self, now: float, job: Job) -> None:
        if job.step is not None:
            self.stop(now, job.step)
        self._admission.leave(job)

    def stop(self, now: float, step: Step) -> None:
        self.withdraw(step)
        for run in step.runs[:]:
            self.close(now, run)
        step.job.step = None

    def _commit(self, now: float, step: Step, best: Draft) -> None:
        self.stop(now, step)
        job, completion = step.job, best.completion
        job.last_server = best.run.host
        routing = step.ended[-RECORDED_ATTEMPTS:]
        for draft in step.drafts if best in step.drafts else [best]:
            outcome = "committed" if draft is best else "outscored"
            routing.append(
                draft.run.decision(draft.ended_at, outcome, draft.completion.quality_score)
            )
        routing.sort(key=lambda decision: decision.started_s)
        routing[0] = replace(routing[0], options=step.options)
        result = StepResult(
            completion.text,
            best.run.model,
            completion.quality_score,
            completion.output_tokens,
            completion.finish_reason,
            step.attempts,
            tuple(routing),
        )
        # Runs point back at their step, so this frees them without the cycle collector.
        step.drafts.clear()
        self._cell.actions.append(Commit(job.task, result))

    def _place(self, now: float, step: Step, choice: Choice) -> None:
        tier = choice.tier
        if tier.open and not tier.waiting:
            server = tier.pick(step, choice.tokens, self._cell.rng)
            if server is not None:
                self._send(now, step, choice, server)
                return
        tier.enqueue(step, choice, self._policy.priority(now, step))
        self.fill(now, tier)

    def _send_trial(
        self, now: float, step: Step, allowed: list[Tier], choice: Choice | None
    ) -> bool:
        """Try a server that is out of service, on a step that has not suffered yet if possible."""
        if choice is not None and (step.setbacks or step.runs):
            return False
        for server in self.trials:
            tier = server.tier
            fits = tier in allowed and (choice is None or tier is choice.tier or not tier.slots)
            if fits and len(server.runs) < server.slots:
                del self.trials[server]
                server.trial_at = math.inf
                step.reason = "trial"
                self._send(now, step, self.choices(step, [tier])[0], server)
                return True
        return False

    def _send(self, now: float, step: Step, choice: Choice, server: Server) -> None:
        tier, job = choice.tier, step.job
        run = Run(
            job.task,
            tier.name,
            server.url,
            choice.max_tokens,
            step=step,
            choice=choice,
            host=server,
            reason=step.reason,
            started_at=now,
            spread=self._cell.predictor.spread(job.forecast),
            reserved=choice.tokens,
        )
        step.attempts += 1
        step.runs.append(run)
        server.runs[run] = None
        server.reserved += run.reserved
        tier.running += 1
        tier.running_tokens += run.reserved
        tier.recount(server)
        self._cell.actions.append(Send(run))

    def _option(self, choice: Choice) -> Option:
        return Option(
            choice.tier.name,
            round(choice.confidence, 3),
            int(choice.tokens),
            round(choice.seconds, 2),
            round(self._policy.price(choice.tier), 4),
        )


def _usable(step: Step, tiers: list[Tier]) -> list[Tier]:
    """Those with a healthy server, and if possible one that has not let this step down."""
    usable = [tier for tier in tiers if tier.slots]
    if step.avoided:
        return [tier for tier in usable if tier.has_server_for(step)] or usable
    return usable
