"""A router that knows each step's true chance and length on every model, but not its outcome.

It also knows which mistakes matter, and how to read each model's scores. It plans every job against
prices that keep each model nearly full. It is a strong router, not a proof that none does better.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import ClassVar

from keelhaul.bench.routing.rivals.base import Brief, Knob, Rival
from keelhaul.routing.cell import Cell
from keelhaul.routing.estimates import odds
from keelhaul.routing.interface import TICK_S, Refusal, Task
from keelhaul.routing.pool.work import Choice, Draft, Job, Step
from keelhaul.routing.router import CellRouter
from keelhaul.sim.world import CHARS_PER_TOKEN, Kind, truth
from keelhaul.sim.world.spec import DEFAULT_MAX_TOKENS

_MOST_DRAFTS = 6
_TIME_MARGIN = 1.15
_PRICE_RESPONSE = 6
# In jobs for each second of a slot.
_HIGHEST_SETTLED_PRICE = 0.01
# In jobs for all the time that one has left. If time were free, it would go on idle retries.
_WORTH_OF_SLACK = 0.07
# Prices of a second of a job's own time, tried in turn until its plan meets its deadline.
_HURRIES = (0.0, 0.001, 0.002, 0.004, 0.008, 0.016, 0.04, 0.1, 1.0)


@dataclass(slots=True)
class _Known:
    """One step, by model."""

    kind: Kind
    margins: list[float]
    chances: list[float]
    # With prefill counted as the tokens that would take as long.
    tokens: list[float]


@dataclass(slots=True)
class _Plan:
    steps: list[_Known]
    skill_drops: list[float]
    # The chance that the job is sound before the current step, and after each of its drafts.
    sound: float = 1.0
    drafts: list[float] = field(default_factory=list)
    # What the job's chance gains for each unit of soundness after the current step.
    stake: float = 1.0
    hurry: float = 0.0


class Bound(Rival):
    knobs: ClassVar = {"occupancy": Knob(0.9, (0.7, 0.8, 0.9, 1.0))}

    def __init__(self, cell: Cell, brief: Brief) -> None:
        super().__init__(cell, brief)
        self._engine, self._world = brief.engine, brief.engine.ground.world
        tiers = self._world.tiers
        self._plans: dict[Task, _Plan] = {}
        self._log_prices = [math.log(0.002)] * len(tiers)
        self._token_s = [tier.token_s(tier.slots) for tier in tiers]
        self._token_prices = [0.002 * seconds for seconds in self._token_s]

    def tick(self, now: float) -> None:
        # Under overload the queues must set prices at once: a slow sum would overshoot for long.
        overshoot = max(0.0, min(self._log_prices) - math.log(_HIGHEST_SETTLED_PRICE))
        for tier in self.cell.tiers:
            used = (tier.running + len(tier.waiting)) / max(tier.slots, 1)
            excess = used - self.settings["occupancy"]
            drift = 0.6 * TICK_S * min(0.3, max(-0.3, excess)) - overshoot
            log_price = min(0.0, max(-9.0, self._log_prices[tier.rank] + drift))
            self._log_prices[tier.rank] = log_price
            model = self._world.tiers[tier.rank]
            self._token_s[tier.rank] = max(1.0, used) * (
                tier.speed.token_s if tier.speed.samples > 20 else model.token_s(model.slots)
            )
            price = math.exp(log_price + _PRICE_RESPONSE * min(1.0, max(-0.3, excess)))
            self._token_prices[tier.rank] = price * model.token_s(model.slots)

    def patience_s(self, job: Job, service_s: float) -> float:
        return math.inf

    def is_worth_taking(self, task: Task) -> bool:
        plan = self._plan(task)
        deadline_s = task.request.deadline_s or 0.0
        picks = self._fit(plan, 0, deadline_s)
        sound, cost = 1.0, 0.0
        for known, tier in zip(plan.steps, picks, strict=True):
            sound = _carry(sound, known.chances[tier], known.kind)
            cost += self._token_prices[tier] * known.tokens[tier]
        # The plan leaves out second attempts, which mend some of its mistakes.
        hope = sound + (0.3 * (1 - sound) if self._world.score_separation else 0)
        if hope > cost and self._fastest_s(plan, 0) < _TIME_MARGIN * deadline_s:
            return True
        del self._plans[task]
        return False

    def priority(self, now: float, step: Step) -> float:
        return step.job.due_at - 2 * self._fastest_s(self._plan(step.job.task), step.index)

    def choose(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        plan = self._plan(step.job.task)
        plan.drafts.clear()
        picks = self._fit(plan, step.index, step.job.due_at - now)
        known, left_s = plan.steps[step.index], self._spare_s(now, step, plan)
        weight = plan.stake * _sway(plan.sound, known.kind)
        costs = self._costs(plan, known)
        separation = self._world.score_separation

        def value(choice: Choice) -> float:
            first = choice.tier.rank
            spare_s = left_s - self._seconds(known, first)
            if spare_s < 0 and first != picks[0]:
                return -math.inf
            looking = 0.0
            for second, cost in enumerate(costs):
                if separation and cost < weight and self._seconds(known, second) < spare_s:
                    gain = weight * self._rescue(known, first, second) - cost
                    right = known.chances[first]
                    worth = odds.worth_of_looking((1 - right) * gain, right * cost, separation)
                    looking = max(looking, worth)
            return weight * known.chances[first] - costs[first] + looking

        return self._informed(max(choices, key=value), known)

    def try_again(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice | None:
        plan = self._plan(step.job.task)
        known = plan.steps[step.index]
        for draft in step.drafts[len(plan.drafts) :]:
            plan.drafts.append(self._sound_after(plan, step, draft))
        if not self._world.score_separation or len(step.drafts) >= _MOST_DRAFTS:
            return None
        ceiling = _carry(plan.sound, 1.0, known.kind)
        doubt = plan.stake * (ceiling - max(plan.drafts))
        tried = [draft.run.choice.tier.rank for draft in step.drafts]
        costs, left_s = self._costs(plan, known), self._spare_s(now, step, plan)
        best, best_gain = None, 0.0
        for choice in choices:
            tier = choice.tier.rank
            if doubt > costs[tier] and self._seconds(known, tier) < left_s:
                rescue = min(self._rescue(known, earlier, tier) for earlier in tried)
                gain = doubt * rescue * 0.7 ** (len(tried) - 1) - costs[tier]
                if gain > best_gain:
                    best, best_gain = choice, gain
        return best and self._informed(best, known)

    def best_draft(self, step: Step) -> Draft:
        plan = self._plan(step.job.task)
        for draft in step.drafts[len(plan.drafts) :]:
            plan.drafts.append(self._sound_after(plan, step, draft))
        plan.sound = max(plan.drafts)
        if step.index + 1 == len(plan.steps):
            del self._plans[step.job.task]
        return step.drafts[plan.drafts.index(plan.sound)]

    def _plan(self, task: Task) -> _Plan:
        plan, drops = self._plans.get(task), self._engine.skill_drops
        if plan is None:
            plan = self._plans[task] = _Plan(self._learn(task), drops[:])
        elif plan.skill_drops != drops:
            plan.steps, plan.skill_drops = self._learn(task), drops[:]
        return plan

    def _learn(self, task: Task) -> list[_Known]:
        ground, job = self._engine.ground, self._engine.arrivals[task.id].job
        steps, prompt_tokens = [], len(task.request.input) / CHARS_PER_TOKEN
        for index, request in enumerate(task.request.steps):
            known = _Known(self._world.kind_of(request.instruction), [], [], [])
            for tier, model in enumerate(self._world.tiers):
                prospect = ground.prospect(job, index, tier, self._engine.skill_drops[tier])
                chance = odds.chance(prospect.margin)
                tokens = prospect.tokens * (chance + (1 - chance) * self._world.wrong_stretch)
                prefill = model.prefill_s(int(prompt_tokens)) / model.token_s(model.slots)
                known.margins.append(min(6.0, max(-6.0, prospect.margin)))
                known.chances.append(chance)
                known.tokens.append(min(tokens, DEFAULT_MAX_TOKENS) + prefill)
            prompt_tokens += known.tokens[0]
            steps.append(known)
        return steps

    def _fit(self, plan: _Plan, first: int, left_s: float) -> list[int]:
        """A model for each remaining step, hurrying just enough. Sets `stake` and `hurry`."""
        picks: list[int] = []
        for hurry in _HURRIES:
            plan.hurry = hurry + _WORTH_OF_SLACK / max(left_s, 1.0)
            picks, stake, seconds = [], 1.0, 0.0
            for index in range(len(plan.steps) - 1, first - 1, -1):
                known, plan.stake = plan.steps[index], stake
                weight = stake * _sway(plan.sound if index == first else 0.85, known.kind)
                costs = self._costs(plan, known)
                values = [weight * p - cost for p, cost in zip(known.chances, costs, strict=True)]
                tier = values.index(max(values))
                picks.append(tier)
                seconds += self._seconds(known, tier)
                chance = known.chances[tier]
                if self._world.score_separation:
                    chance += 0.4 * (1 - chance)
                stake *= max(0.0, _carry(1, chance, known.kind) - _carry(0, chance, known.kind))
            if seconds <= left_s:
                break
        return picks[::-1]

    def _sound_after(self, plan: _Plan, step: Step, draft: Draft) -> float:
        """Bayes' rule over whether the job was sound, the step right, and the job is sound now."""
        known, tier = plan.steps[step.index], draft.run.choice.tier.rank
        chance, score = known.chances[tier], draft.completion.quality_score
        if score is None:
            return _carry(plan.sound, chance, known.kind)
        job = self._engine.arrivals[step.job.task.id].job.truth
        evidence, sees_chain = truth.read_score(self._world, job, tier, score)
        repaired = _carry(plan.sound, 1.0, known.kind)
        sound = chance * repaired * evidence + (1 - chance) * _carry(plan.sound, 0.0, known.kind)
        looks_right = chance * (repaired if sees_chain else 1.0)
        return sound / (looks_right * evidence + 1 - looks_right)

    def _rescue(self, known: _Known, first: int, second: int) -> float:
        """The chance that a second attempt is right, and seen to be, after a wrong one."""
        world = self._world
        correlation = 1 - world.fresh_luck if first == second else world.shared_luck
        chance = odds.rescue(
            odds.bad_luck(known.margins[first]), known.margins[second], correlation
        )
        return chance * odds.chance((world.score_separation or 0) / 1.2)

    def _costs(self, plan: _Plan, known: _Known) -> list[float]:
        rates = zip(known.tokens, self._token_prices, self._token_s, strict=True)
        return [tokens * (price + plan.hurry * seconds) for tokens, price, seconds in rates]

    def _seconds(self, known: _Known, tier: int) -> float:
        return _TIME_MARGIN * known.tokens[tier] * self._token_s[tier]

    def _fastest_s(self, plan: _Plan, first: int) -> float:
        return sum(min(map(float.__mul__, k.tokens, self._token_s)) for k in plan.steps[first:])

    def _spare_s(self, now: float, step: Step, plan: _Plan) -> float:
        """The time that this step may take if the later ones take the fastest models."""
        later_s = _TIME_MARGIN * self._fastest_s(plan, step.index + 1)
        return step.job.due_at - now - later_s

    def _informed(self, choice: Choice, known: _Known) -> Choice:
        choice.tokens = known.tokens[choice.tier.rank]
        return choice


class BoundRouter(CellRouter):
    def admit(self, now: float, task: Task) -> Refusal | None:
        if isinstance(self.policy, Bound) and not self.policy.is_worth_taking(task):
            return Refusal("The job is not worth the work.", 1.0)
        return super().admit(now, task)


def _carry(sound: float, chance: float, kind: Kind) -> float:
    return sound * (1 - (1 - chance) * kind.harm) + (1 - sound) * chance * kind.repair


def _sway(sound: float, kind: Kind) -> float:
    """How much doing a step right adds to the chance that the job is sound after it."""
    return sound * kind.harm + (1 - sound) * kind.repair
