"""Learns where outputs have final answers that can be compared, and reads their agreement."""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

from keelhaul.routing.pool.comparison import Comparison, Rates, Vote
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.quality_signals.vote_posterior import Habit, VotePosterior
from keelhaul.routing.statistics.features import CACHED
from keelhaul.routing.statistics.forecast import Forecast
from keelhaul.routing.statistics.regression import Regression
from keelhaul.routing.statistics.weight_table import RATES, Table

# Answers are compared where this share of outputs have one, unless nearly all give the same.
LEAST_ANSWERED = 0.55
MOST_COINCIDENCE = 0.9
# They are believed where attempts at one step agree this much more often than unrelated ones do,
# as a part of the most that they could (Cohen's kappa).
LEAST_KAPPA = 0.25
# A kind of step is new until this many of its steps have been compared.
FIRST_COMPARISONS = 12
LOOKING_STRIDE = 7
# The chance that two wrong answers are the same, even where answers seldom coincide.
COLLISION = 0.3
# Of the outputs that lack an answer where most have one, a right one is about this many times as
# likely to as the usual output.
RIGHT_WITHOUT_ANSWER = 3.0
LEAST_EVIDENCE = 0.15
LEAST_CHANGE = 0.02
_COIN_VARIANCE = 0.25
# Lower than its true variance, so that a change of habit is followed within some hundred steps.
_CHANGE_NOISE = 0.08


class _Habits(NamedTuple):
    """A model's own weights on one kind of step."""

    answered: int
    agreeing: int
    # The share of its repeated attempts that are not mere repetition.
    fresh: tuple[int, int]


class Agreement:
    def __init__(self, models: Sequence[ModelState], table: Table, regression: Regression) -> None:
        self._models = models
        self._table = table
        self._regression = regression
        self._rates = lru_cache(CACHED)(self._locate_rates)
        self._habits = lru_cache(CACHED)(self._locate_habits)
        self._looks = 0
        # The last answer seen for each kind of step.
        self._latest: dict[int, int] = {}
        table.on_eviction += [self._rates.cache_clear, self._habits.cache_clear, self._latest.clear]

    def comparison(self, forecast: Forecast, index: int) -> Comparison | None:
        """None if this step's outputs are not expected to have answers."""
        kind, weights = forecast.features.steps[index][1], self._regression.weights
        rates = self._rates(kind, forecast.features.workflow, index)
        answered = weights[rates.answered[0]] + weights[rates.answered[1]]
        if answered < LEAST_ANSWERED:
            return None
        answered = min(answered, 1.0)
        coinciding = self._rate(rates.coinciding)
        if coinciding > MOST_COINCIDENCE * answered:
            return None
        collision = round(COLLISION + (1 - COLLISION) * coinciding, 1)
        # A hopeless model agrees with nobody, which must not hide that the others do.
        agreeing = max([self._rate(self._agreeing(kind, rates, t.position)) for t in self._models])
        is_trusted = agreeing - coinciding > LEAST_KAPPA * (1 - coinciding)
        return Comparison(kind, rates, answered, collision, is_trusted)

    def should_look(self, forecast: Forecast, index: int) -> bool:
        """Whether to look for an answer where none is expected, which soon needs only a sample."""
        self._looks += 1
        rates = self._rates(forecast.features.steps[index][1], forecast.features.workflow, index)
        return not self._looks % LOOKING_STRIDE or self._is_new(rates.answered[1])

    def note_output(self, forecast: Forecast, index: int, model: int, answer: int | None) -> None:
        """From the first output of a step on this model."""
        kind = forecast.features.steps[index][1]
        rates = self._rates(kind, forecast.features.workflow, index)
        self._observe((*rates.answered, self._habits(kind, model).answered), answer is not None)
        if answer is not None:
            self._observe(rates.coinciding, answer == self._latest.get(kind, answer))
            self._latest[kind] = answer

    def evidence_of_no_answer(self, comparison: Comparison, model: int) -> float:
        answered = self._rate(
            (*comparison.rates.answered, self._habits(comparison.kind, model).answered)
        )
        return min(max(RIGHT_WITHOUT_ANSWER * (1 - answered), LEAST_EVIDENCE), 1.0)

    def repetition(self, comparison: Comparison, model: int) -> float:
        """The chance that a model merely repeats its answer, as it does at a temperature of 0."""
        return min(1 - self._rate(self._habits(comparison.kind, model).fresh), 0.98)

    def is_unmeasured(self, comparison: Comparison, first: ModelState, second: ModelState) -> bool:
        """Whether it is too soon to say how often these two agree."""
        if first is second:
            return self._is_new(self._habits(comparison.kind, first.position).fresh[0])
        weaker = first if first.rank < second.rank else second
        return self._is_new(self._habits(comparison.kind, weaker.position).agreeing)

    def habit(self, comparison: Comparison, votes: list[Vote], model: int) -> Habit | None:
        for vote in reversed(votes):
            if vote.model == model:
                return comparison.groups[vote.answer], self.repetition(comparison, model)
        return None

    def posterior(self, comparison: Comparison, votes: list[Vote]) -> VotePosterior:
        posterior, comparison.groups = VotePosterior(comparison.collision), {}
        for n, vote in enumerate(votes):
            group = comparison.groups.setdefault(vote.answer, len(comparison.groups))
            habit = self.habit(comparison, votes[:n], vote.model)
            posterior = posterior.after(vote.margin, group, habit, vote.evidence)
        return posterior

    def learn(self, comparison: Comparison, votes: list[Vote]) -> None:
        """From all of a step's answers, of which there are two or more."""
        first, second, *_ = votes
        if (again := first_repeat(votes)) < len(votes):
            self._learn_repetition(comparison, votes[:again], votes[again])
        agree = first.answer == second.answer
        if (
            first.model != second.model
            or not agree
            or self.repetition(comparison, first.model) < 0.8
        ):
            weaker = first if first.margin < second.margin else second
            self._observe(self._agreeing(comparison.kind, comparison.rates, weaker.model), agree)

    def _agreeing(self, kind: int, rates: Rates, model: int) -> tuple[int, int]:
        """The weights for how often a model agrees with one that is at least as strong."""
        return self._habits(kind, model).agreeing, rates.agreeing

    def _learn_repetition(self, comparison: Comparison, votes: list[Vote], vote: Vote) -> None:
        """Of the changes of answer that fresh attempts would bring, repetition prevents a part."""
        before = self.posterior(comparison, votes)
        earlier = next(other.answer for other in votes if other.model == vote.model)
        same = before.after(vote.margin, comparison.groups[earlier]).likelihood / before.likelihood
        change = max(1 - same, LEAST_CHANGE)
        positions = self._habits(comparison.kind, vote.model).fresh
        self._observe(positions, (vote.answer != earlier) / change, _CHANGE_NOISE / change)

    def _is_new(self, position: int) -> bool:
        known = float(self._regression.precisions[position]) - 1 / RATES.margin_variance
        return known * _COIN_VARIANCE < FIRST_COMPARISONS

    def _rate(self, positions: tuple[int, ...]) -> float:
        rate: float = sum([self._regression.weights[at] for at in positions])
        return 0.0 if rate < 0 else 1.0 if rate > 1 else rate

    def _observe(
        self, positions: tuple[int, ...], value: float, noise: float = _COIN_VARIANCE
    ) -> None:
        residual = value - sum([self._regression.weights[at] for at in positions])
        self._regression.observe(positions, residual, noise)

    def _locate_rates(self, kind: int, workflow: int, index: int) -> Rates:
        def of_place(name: str) -> int:
            return self._table.derived(RATES, (name, index), kind, workflow)

        return Rates(
            (self._table.derived(RATES, "answered", kind), of_place("answered")),
            (self._table.derived(RATES, "coinciding", kind), of_place("coinciding")),
            of_place("agreeing"),
        )

    def _locate_habits(self, kind: int, model: int) -> _Habits:
        derived = self._table.derived
        return _Habits(
            derived(RATES, "answered by", kind, model),
            derived(RATES, "agreeing", kind, model),
            (derived(RATES, "fresh", model), derived(RATES, "fresh", kind, model)),
        )


def first_repeat(votes: list[Vote]) -> int:
    """The index of the first vote from a model that had voted already, or else their number."""
    models = [vote.model for vote in votes]
    return next((n for n, model in enumerate(models) if model in models[:n]), len(votes))
