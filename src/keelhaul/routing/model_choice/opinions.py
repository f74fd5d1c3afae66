"""Plans side requests: a second opinion on an answer, an audit, or a look at a model."""

import math
from collections.abc import Sequence

from keelhaul.routing.model_choice.expected_utility import LEAST_GAIN, ExpectedUtility
from keelhaul.routing.pool.allowance import FULL_RESERVE
from keelhaul.routing.pool.comparison import Comparison
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import AGREEMENT, Choice, Step
from keelhaul.routing.quality_signals.agreement import repetition
from keelhaul.routing.quality_signals.vote_posterior import pairings, rounded
from keelhaul.routing.state import RouterState
from keelhaul.routing.statistics.score_scale import LEAST_SCORES

# The slower of two like requests takes about this much longer than either is predicted to.
SLOWER_OF_TWO = 0.17
# More answers can always buy a little more certainty with time. So where they are compared, taking
# as long again as a usual step costs this much more, which keeps jobs within about a sixth longer.
TIME_COST = 0.011
# A new router draws on the reserves to learn how models agree, but only for this many steps.
HURRIED_STEPS = 2000
# A model that is drawn for a step, and whose speed is not yet known, is explored with this chance.
# So is one that has too few scores to rank them, with the second.
EXPLORATION_RATE, UNRANKED_RATE = 0.1, 0.3
EARLY_SAMPLES = 25
# A model that has work may also be idle by chance, but seldom for this many steps' time.
LEFT_OUT_STEPS = 3.0
TELLING_SCORES = 200
USUAL_DOUBT = 0.15
DOUBT_RATE = 0.04


class Opinions:
    def __init__(self, state: RouterState) -> None:
        self._state = state
        self._hurried_steps = HURRIED_STEPS
        # The running mean of the likeliest model's chance of being wrong.
        self._best_doubt = 0.0

    def time_cost(self, step: Step, usual_tokens: float) -> float:
        """What a second costs this step on top of what it costs any."""
        if not step.is_compared or step.job.task.request.prefer == "quality":
            return 0.0
        return TIME_COST / (usual_tokens * self._state.backlog.token_s)

    def companions(
        self, step: Step, first: Choice, second: Choice | None, choices: Sequence[Choice]
    ) -> tuple[tuple[Choice, str], ...]:
        """The side requests to send with `first`. `second` is the planned second opinion."""
        if step.comparison is not None:
            if (audit := self._audit(step, step.comparison, first, second, choices)) is not None:
                return ((audit, "audit"),)
            if second is not None:
                return ((second, AGREEMENT),)
        explored = self._explore(first, choices)
        return ((explored, "explore"),) if explored else ()

    def _audit(
        self,
        step: Step,
        comparison: Comparison,
        first: Choice,
        second: Choice | None,
        choices: Sequence[Choice],
    ) -> Choice | None:
        """A model to answer the step too, only for what that teaches."""
        self._hurried_steps -= self._hurried_steps > 0
        draw = self._state.rng.random() * len(choices)
        choice = choices[int(draw)]
        model, allowance = choice.model, choice.model.allowance
        if not model.has_spare_slot:
            return None
        # With one model to choose from, there is no hurry to learn whom to believe.
        if allowance.reserve >= 1 and choice is not second and len(choices) > 1:
            agreement = self._state.predictor.agreement
            if self._hurried_steps and agreement.is_unmeasured(comparison, first.model, model):
                return choice
            is_due = draw % 1 < model.degradation.audit_rate or _is_left_out(step.ready_at, model)
            if choice is not first and is_due:
                return choice
        # Partners take turns, so that a model with few steps is measured as well as the others.
        is_its_turn = second is None and allowance.partner != first.model.name
        if choice is second or allowance.earned < (1 if is_its_turn else 2.5):
            return None
        allowance.partner = first.model.name
        return choice

    def _explore(self, first: Choice, choices: Sequence[Choice]) -> Choice | None:
        draw = self._state.rng.random() * len(choices)
        choice = choices[int(draw)]
        model = choice.model
        if choice is first or model.allowance.reserve < 1:
            return None
        doubt, rate = 1 - max([c.prospect.chance for c in choices]), 0.0
        self._best_doubt += DOUBT_RATE * (doubt - self._best_doubt)
        if model.scored and model.scale.total + len(model.sides) < LEAST_SCORES:
            # Until its scores have ranks, a burst that spills onto it would keep its poor outputs.
            rate = UNRANKED_RATE
        elif model.speed.samples + len(model.sides) < EARLY_SAMPLES:
            rate = EXPLORATION_RATE
        elif model.scored and (model.scale.total < TELLING_SCORES or not model.running):
            # If even the favourite does badly, that may be the model's fault and not the jobs'.
            rate = 3 * (self._best_doubt - USUAL_DOUBT)
        return choice if draw % 1 < rate else None


class SecondOpinions:
    """Prices a second draft of one step, with a third if the two disagree."""

    def __init__(
        self, comparison: Comparison, choices: Sequence[Choice], utility: ExpectedUtility
    ) -> None:
        self._comparison, self._choices, self._utility = comparison, choices, utility
        self._margins = tuple([rounded(choice.prospect.margin) for choice in choices])
        self._repeats = tuple([repetition(comparison, c.model.position) for c in choices])
        self._is_spare = [choice.model.has_spare_slot for choice in choices]

    def best_beside(self, first: Choice, if_right: float) -> tuple[float, Choice | None]:
        """Its worth and its model. `if_right` is the utility's value for the first draft alone."""
        if not any(self._is_spare):
            return 0.0, None
        choices, utility, answered = self._choices, self._utility, self._comparison.answered
        # The risk of being late is taken to grow evenly, up to the longest that three drafts take.
        longest_s = 1.5 * max([choice.seconds + choice.wait_s for choice in choices]) + 1e-6
        lateness = if_right - utility.if_right(first.seconds + first.wait_s + longest_s)
        lateness *= utility.right(first.prospect.chance) / longest_s
        third_costs = [c.cost + LEAST_GAIN + lateness * (c.seconds + c.wait_s) for c in choices]
        stake, best, most = utility.stake * if_right, None, 0.0
        for index, disagreement, gains in pairings(
            self._comparison.collision, self._margins, self._repeats, choices.index(first)
        ):
            if self._is_spare[index]:
                second = choices[index]
                worth = answered * max(
                    [stake * gain - disagreement * cost for gain, cost in zip(gains, third_costs)]  # noqa: B905
                )
                worth -= LEAST_GAIN + second.price * (second.seconds + second.stall_s)
                worth -= (utility.time_cost + lateness) * _delay_s(first.seconds, second.seconds)
                if worth > most:
                    best, most = second, worth
        return most, best


def _is_left_out(now: float, model: ModelState) -> bool:
    """A model whose answers were poor gets no work, and so earns no audits.

    Only those could show if that was bad luck or a decline, so half of its reserve goes to them.
    """
    if model.running or model.allowance.reserve < FULL_RESERVE / 2:
        return False
    since = now - LEFT_OUT_STEPS * model.speed.step_s
    return all(server.heard_at < since for server in model.servers)


def _delay_s(first_s: float, second_s: float) -> float:
    """How much later the slower of two requests ends than the first does, in the mean."""
    gap_s = (second_s - first_s) / 2
    return gap_s + math.hypot(gap_s, SLOWER_OF_TWO * (first_s + gap_s))
