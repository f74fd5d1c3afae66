"""Plans side requests: a second opinion on an answer, an audit, or a look at a model."""

from collections.abc import Sequence

from keelhaul.routing.model_choice.expected_utility import LEAST_GAIN, ExpectedUtility
from keelhaul.routing.pool.comparison import Comparison
from keelhaul.routing.pool.work import AGREEMENT, Choice, Step
from keelhaul.routing.quality_signals import vote_posterior
from keelhaul.routing.state import RouterState

# The slower of two requests takes about this much longer than the slower prediction.
SLOWER_OF_TWO = 1.05
# The strongest model is never checked by a stronger, so the gain from a tie-break is overrated.
REALISED = 0.8
# A model that is drawn for a step, and whose speed is not yet known, is explored with this chance.
EXPLORATION_RATE = 0.1
EARLY_SAMPLES = 25
TELLING_SCORES = 200
USUAL_DOUBT = 0.15
DOUBT_RATE = 0.04


class Opinions:
    def __init__(self, state: RouterState) -> None:
        self._state = state
        # The running mean of the likeliest model's chance of being wrong.
        self._best_doubt = 0.0

    def second_opinion(
        self,
        comparison: Comparison,
        first: Choice,
        choices: Sequence[Choice],
        utility: ExpectedUtility,
    ) -> tuple[float, Choice | None]:
        """The worth and the model of a second draft, with a third if the two disagree."""
        repetition = self._state.predictor.agreement.repetition
        seconds = first.seconds + first.wait_s
        margin = vote_posterior.rounded(first.prospect.margin - first.model.degradation.doubt)
        right, alone = utility.right(first.prospect.chance), utility.if_right(seconds)
        repeats_first = round(repetition(comparison, first.model.position), 1)
        best, most = None, 0.0
        for second in choices:
            if second.prospect.chance > first.prospect.chance or not second.model.has_spare_slot:
                continue
            if second is first and repeats_first == 1:
                continue
            both_s = first.wait_s + SLOWER_OF_TWO * max(first.seconds, second.seconds)
            if_right = utility.if_right(both_s)
            cost = second.price * (second.seconds + second.stall_s)
            cost += LEAST_GAIN + right * (alone - if_right)
            cost += utility.time_cost * (both_s - seconds)
            repeats_second = round(repetition(comparison, second.model.position), 1)
            for third in choices:
                disagreement, gain = vote_posterior.tie_break(
                    (
                        margin,
                        vote_posterior.rounded(second.prospect.margin),
                        vote_posterior.rounded(third.prospect.margin),
                    ),
                    comparison.collision,
                    (
                        repeats_first * (second is first),
                        repeats_first * (third is first),
                        repeats_second * (third is second),
                    ),
                )
                if utility.stake * gain * if_right <= cost + most:
                    continue
                delayed = utility.if_right(both_s + third.seconds + third.wait_s)
                third_cost = third.cost + LEAST_GAIN + right * (if_right - delayed)
                worth = REALISED * utility.stake * gain * delayed - disagreement * third_cost
                if (worth := comparison.answered * worth - cost) > most:
                    best, most = second, worth
        return most, best

    def companions(
        self, step: Step, first: Choice, second: Choice | None, choices: Sequence[Choice]
    ) -> tuple[tuple[Choice, str], ...]:
        """The side requests to send with `first`. `second` is the planned second opinion."""
        audit = self._audit(step, first, choices)
        audits = (audit,) if audit and audit[0] is not second else ()
        return ((second, AGREEMENT), *audits) if second else audits

    def _audit(
        self, step: Step, first: Choice, choices: Sequence[Choice]
    ) -> tuple[Choice, str] | None:
        """A request that is made only for what it teaches, and the reason to record for it."""
        draw = self._state.rng.random() * len(choices)
        choice, comparison = choices[int(draw)], step.comparison
        model = choice.model
        if comparison is not None:
            allowance, agreement = model.allowance, self._state.predictor.agreement
            # With one model to choose from, there is no hurry to learn whom to believe.
            may_hurry = allowance.grant and len(choices) > 1
            if allowance.has_earned or (
                may_hurry and agreement.is_unmeasured(comparison, first.model, model)
            ):
                return choice, "audit"
        if choice is first or not model.allowance.grant:
            return None
        doubt, rate = 1 - max([c.prospect.chance for c in choices]), 0.0
        self._best_doubt += DOUBT_RATE * (doubt - self._best_doubt)
        if model.speed.samples + len(model.sides) < EARLY_SAMPLES:
            rate = EXPLORATION_RATE
        elif model.scored and (model.scale.total < TELLING_SCORES or not model.running):
            # If even the favourite does badly, that may be the model's fault and not the jobs'.
            rate = 3 * (self._best_doubt - USUAL_DOUBT)
        return (choice, "explore") if draw % 1 < rate else None
