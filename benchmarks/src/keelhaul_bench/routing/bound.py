"""A router that knows each step's true chance and length on every model, but not its outcome.

It also knows which mistakes matter, and how to read each model's scores. It plans every job against
prices that keep each model nearly full. It is a strong router, not a proof that none does better.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from operator import mul
from typing import ClassVar

from keelhaul.routing.interface import TICK_S, Refusal, Task
from keelhaul.routing.pool.work import Choice, Draft, RoutedJob, Step
from keelhaul.routing.router import PolicyRouter
from keelhaul.routing.state import RouterState
from keelhaul.routing.statistics import probability
from keelhaul.sim.world import CHARS_PER_TOKEN, Kind
from keelhaul.sim.world.truth import Pairing
from keelhaul_bench.routing import lives
from keelhaul_bench.routing.lives import Chances
from keelhaul_bench.routing.rivals.base import Brief, Knob, Rival

_MOST_DRAFTS = 6
# In jobs for each second of a slot.
_HIGHEST_SETTLED_PRICE = 0.01
# Prices of a second of a job's own time, tried in turn until its plan meets its deadline.
_HURRIES = (0.0, 0.001, 0.002, 0.004, 0.008, 0.016, 0.04, 0.1, 1.0)


@dataclass(slots=True)
class _Known:
    """One step, by model."""

    kind: Kind
    pairings: list[Pairing]
    chances: list[float]
    # With second attempts mending some mistakes.
    hopes: list[float]
    # With prefill counted as the tokens that would take as long.
    tokens: list[float]


@dataclass(slots=True)
class _Plan:
    steps: list[_Known]
    skill_drops: list[float]
    # Before the current step, and after each of its drafts.
    beliefs: Chances
    drafts: list[Chances] = field(default_factory=list)
    # After the current step.
    worths: Chances = field(default_factory=list)
    hurry: float = 0.0
    # It cannot be on time, so it takes the least work and goes last.
    lost: bool = False


class Bound(Rival):
    knobs: ClassVar = {
        # The steps for each slot that prices aim at, and how sharply they answer an excess.
        "occupancy": Knob(0.9, (0.6, 0.7, 0.8, 0.9, 1.0, 1.1, 1.25, 1.5, 2, 3, 4, 6)),
        "response": Knob(6, (0.3, 1, 2, 4, 6, 9, 13)),
        # A job is refused if its chance is below this times the price of its work.
        "thrift": Knob(0.003, (0, 0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 0.6, 1, 2)),
        # In jobs for all the time that one has left. If time were free, retries would eat it.
        "worth_of_slack": Knob(0.07, (0, 0.01, 0.02, 0.04, 0.07, 0.12, 0.2, 0.35)),
        "time_margin": Knob(1.15, (0.9, 1.0, 1.07, 1.15, 1.3, 1.5)),
        # The part of a model's queue that a step expects to wait behind.
        "queueing": Knob(0.1, (0, 0.1, 0.25, 0.5, 1)),
        "mending": Knob(0.4, (0, 0.2, 0.4, 0.6, 0.8)),
        "retry_zeal": Knob(1, (0.35, 0.6, 1, 1.5, 2.2, 3.3)),
    }
    openings: ClassVar = (
        {"thrift": 0, "occupancy": 3, "response": 1},
        {"thrift": 0.3, "queueing": 0.5},
    )

    def __init__(self, state: RouterState, brief: Brief) -> None:
        super().__init__(state, brief)
        self._engine, self._world = brief.engine, brief.engine.ground.world
        self._plans: dict[Task, _Plan] = {}
        self._full_token_s = [model.token_s(model.slots) for model in self._world.models]
        self._log_prices = [math.log(0.002)] * len(self._full_token_s)
        # A token's price, and its time without and with the margin for delays.
        self._token_prices = [0.002 * seconds for seconds in self._full_token_s]
        self._least_token_s = self._full_token_s[:]
        self._token_s = self._full_token_s[:]

    def tick(self, now: float) -> None:
        settings = self.settings
        # Under overload the queues must set prices at once: a slow sum would overshoot for long.
        overshoot = max(0.0, min(self._log_prices) - math.log(_HIGHEST_SETTLED_PRICE))
        for n, model in enumerate(self.state.models):
            used = (model.running + len(model.waiting)) / max(model.slots, 1)
            excess = max(-0.3, used - settings["occupancy"])
            drift = 0.6 * TICK_S * min(0.3, excess) - overshoot
            self._log_prices[n] = min(0.0, max(-9.0, self._log_prices[n] + drift))
            # Past 1 the price still tells the queues apart, but no longer explodes.
            surcharge = settings["response"] * min(1.0, excess) + 2 * math.log(max(1.0, excess))
            self._token_prices[n] = (
                math.exp(self._log_prices[n] + surcharge) * self._full_token_s[n]
            )
            if model.speed.samples > 20:
                self._least_token_s[n] = model.speed.token_s
            delay = settings["time_margin"] + settings["queueing"] * max(0.0, used - 1)
            self._token_s[n] = delay * self._least_token_s[n]

    def patience_s(self, job: RoutedJob, service_s: float) -> float:
        return math.inf

    def is_worth_taking(self, task: Task) -> bool:
        plan = self._plan(task)
        beliefs, cost = plan.beliefs, 0.0
        picks = self._fit(plan, 0, task.request.deadline_s or 0.0)
        for known, model in zip(plan.steps, picks, strict=True):
            beliefs = lives.after(beliefs, known.kind, known.hopes[model])
            cost += self._token_prices[model] * known.tokens[model]
        if not plan.lost and 1 - beliefs[0] > self.settings["thrift"] * cost:
            return True
        del self._plans[task]
        return False

    def priority(self, now: float, step: Step) -> float:
        plan = self._plan(step.job.task)
        rest_s = _fastest_s(plan, step.index, self._least_token_s)
        return step.job.due_at + (1e6 if plan.lost else -1.5 * rest_s)

    def rule(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        plan = self._plan(step.job.task)
        plan.drafts.clear()
        planned = self._fit(plan, step.index, step.job.due_at - now)[0]
        known, left_s = plan.steps[step.index], self._spare_s(now, step, plan)
        stake = 0.0 if plan.lost else lives.stake(plan.beliefs, known.kind, plan.worths)
        costs, seconds = self._costs(plan, known), [*map(mul, known.tokens, self._token_s)]

        def value(choice: Choice) -> float:
            first = choice.model.rank
            spare_s, right = left_s - seconds[first], known.chances[first]
            if spare_s < 0 and first != planned and not plan.lost:
                return -math.inf
            looking, separation = 0.0, known.pairings[first].separation
            for second, cost in enumerate(costs):
                if separation and cost < stake and seconds[second] < spare_s:
                    gain = (1 - right) * (stake * self._rescue(known, first, second) - cost)
                    looking = max(
                        looking, probability.worth_of_looking(gain, right * cost, separation)
                    )
            return stake * right - costs[first] + looking

        return _informed(max(choices, key=value), known)

    def try_again(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice | None:
        plan = self._plan(step.job.task)
        known = plan.steps[step.index]
        if plan.lost or not known.pairings[0].separation or len(step.drafts) >= _MOST_DRAFTS:
            return None
        ceiling = lives.hope(lives.after(plan.beliefs, known.kind, 1.0), plan.worths)
        doubt = (ceiling - max(self._judge(plan, step))) * self.settings["retry_zeal"]
        tried = [draft.run.choice.model.rank for draft in step.drafts]
        costs, left_s = self._costs(plan, known), self._spare_s(now, step, plan)
        best, best_gain = None, 0.0
        for choice in choices:
            model = choice.model.rank
            if doubt > costs[model] and known.tokens[model] * self._token_s[model] < left_s:
                rescue = min(self._rescue(known, earlier, model) for earlier in tried)
                gain = doubt * rescue * 0.7 ** (len(tried) - 1) - costs[model]
                if gain > best_gain:
                    best, best_gain = choice, gain
        return best and _informed(best, known)

    def best_draft(self, step: Step) -> Draft:
        plan = self._plan(step.job.task)
        hopes = self._judge(plan, step)
        best = hopes.index(max(hopes))
        plan.beliefs = plan.drafts[best]
        if step.index + 1 == len(plan.steps):
            del self._plans[step.job.task]
        return step.drafts[best]

    def _plan(self, task: Task) -> _Plan:
        plan, drops = self._plans.get(task), self._engine.skill_drops
        if plan is None:
            beliefs = [0.0] * self._world.lives + [1.0]
            plan = self._plans[task] = _Plan(self._learn(task), drops[:], beliefs)
        elif plan.skill_drops != drops:
            plan.steps, plan.skill_drops = self._learn(task), drops[:]
        return plan

    def _learn(self, task: Task) -> list[_Known]:
        ground, job = self._engine.ground, self._engine.arrivals[task.id].job
        steps, prompt_tokens = [], len(task.request.input) // CHARS_PER_TOKEN
        for index, request in enumerate(task.request.steps):
            known = _Known(self._world.kind_of(request.instruction), [], [], [], [])
            for model, position in enumerate(self._world.models):
                pairing = ground.pairing(job, index, model, self._engine.skill_drops[model])
                mended = self.settings["mending"] if pairing.separation else 0.0
                prefill = position.prefill_s(prompt_tokens) / self._full_token_s[model]
                known.pairings.append(pairing)
                known.chances.append(pairing.chance)
                known.hopes.append(1 - (1 - pairing.chance) * (1 - mended))
                known.tokens.append(pairing.mean_tokens + prefill)
            prompt_tokens += int(known.tokens[0])
            steps.append(known)
        return steps

    def _fit(self, plan: _Plan, first: int, left_s: float) -> list[int]:
        """A model for each remaining step, hurrying just enough."""
        steps, beliefs = plan.steps[first:], [plan.beliefs]
        for known in steps[:-1]:
            beliefs.append(
                lives.after(beliefs[-1], known.kind, sum(known.hopes) / len(known.hopes))
            )
        plan.lost = 0.7 * _fastest_s(plan, first, self._least_token_s) > left_s
        picks: list[int] = []
        for hurry in _HURRIES:
            plan.hurry = (
                0.0 if plan.lost else hurry + self.settings["worth_of_slack"] / max(left_s, 1)
            )
            picks, worths, seconds = [], [0.0] + [1.0] * self._world.lives, 0.0
            for known, belief in zip(steps[::-1], beliefs[::-1], strict=True):
                stake, costs = lives.stake(belief, known.kind, worths), self._costs(plan, known)
                values = [stake * p - cost for p, cost in zip(known.chances, costs, strict=True)]
                model = values.index(max(values))
                picks.append(model)
                seconds += known.tokens[model] * self._token_s[model]
                plan.worths, worths = worths, lives.before(worths, known.kind, known.hopes[model])
            if seconds <= left_s or plan.lost:
                break
        return picks[::-1]

    def _judge(self, plan: _Plan, step: Step) -> list[float]:
        """The job's chance with each of the step's drafts."""
        known = plan.steps[step.index]
        for draft in step.drafts[len(plan.drafts) :]:
            pairing, done = known.pairings[draft.run.choice.model.rank], draft.completion
            evidence = pairing.odds(done.quality_score, done.output_tokens)
            plan.drafts.append(
                lives.after_score(
                    plan.beliefs,
                    known.kind,
                    pairing.chance,
                    evidence,
                    sees_chain=pairing.score_sees_chain,
                )
            )
        return [lives.hope(beliefs, plan.worths) for beliefs in plan.drafts]

    def _rescue(self, known: _Known, first: int, second: int) -> float:
        """The chance that a second attempt is right, and seen to be, after a wrong one."""
        world, again = self._world, known.pairings[second]
        correlation = 1 - world.fresh_noise if first == second else world.shared_noise
        noise = probability.adverse_noise(min(6.0, max(-6.0, known.pairings[first].margin)))
        return probability.rescue(noise, again.margin, correlation) * probability.chance(
            again.separation / 1.2
        )

    def _costs(self, plan: _Plan, known: _Known) -> list[float]:
        rates = zip(known.tokens, self._token_prices, self._token_s, strict=True)
        return [tokens * (price + plan.hurry * seconds) for tokens, price, seconds in rates]

    def _spare_s(self, now: float, step: Step, plan: _Plan) -> float:
        """The time that this step may take if the later ones take the fastest models."""
        return step.job.due_at - now - _fastest_s(plan, step.index + 1, self._token_s)


class BoundRouter(PolicyRouter):
    def admit(self, now: float, task: Task) -> Refusal | None:
        if isinstance(self.policy, Bound) and not self.policy.is_worth_taking(task):
            return Refusal("The job is not worth the work.", 1.0)
        return super().admit(now, task)


def _fastest_s(plan: _Plan, first: int, token_s: list[float]) -> float:
    return sum(min(map(mul, known.tokens, token_s)) for known in plan.steps[first:])


def _informed(choice: Choice, known: _Known) -> Choice:
    choice.tokens = known.tokens[choice.model.rank]
    return choice
