"""Learns where outputs have final answers that can be compared, and reads their agreement."""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

from keelhaul.routing.pool.comparison import Comparison, Rates, Vote
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.quality_signals.vote_posterior import Pattern, Voter, posterior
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
LEAST_REWORDED = 0.4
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
# Until it is measured, a model that is asked twice is taken to repeat itself with this chance.
USUAL_REPETITION = 0.3
MOST_REPETITION = 0.98
# The same text twice shows repetition as well as this many equal answers would.
COPY_WEIGHT = 12
_COIN_VARIANCE = 0.25
# Lower than its true variance, so that a change of habit is followed within some hundred steps.
_CHANGE_NOISE = 0.08


class _Habits(NamedTuple):
    """A model's own weights on one kind of step."""

    answered: int
    agreeing: int
    # How much more often than usual it merely repeats its answer.
    repeating: tuple[int, int]


class Agreement:
    def __init__(self, models: Sequence[ModelState], table: Table, regression: Regression) -> None:
        self.models = models
        self._table = table
        self._regression = regression
        self._rates = lru_cache(CACHED)(self._locate_rates)
        self._habits = lru_cache(CACHED)(self._locate_habits)
        self._looks = 0
        # The last answer seen for each kind of step.
        self._latest: dict[int, int] = {}
        # Rates move slowly, so what follows from them is kept until the next `refresh`.
        self._comparisons = lru_cache(CACHED)(self._compare)
        self.refresh = self._comparisons.cache_clear
        table.on_eviction += [self._rates.cache_clear, self._habits.cache_clear]
        table.on_eviction += [self._latest.clear, self.refresh]

    def comparison(self, forecast: Forecast, index: int) -> Comparison | None:
        """None if this step's outputs are not expected to have answers."""
        features = forecast.features
        return self._comparisons(features.steps[index][1], features.workflow, index)

    def _compare(self, kind: int, workflow: int, index: int) -> Comparison | None:
        rates, weights = self._rates(kind, workflow, index), self._regression.weights
        answered = weights[rates.answered[0]] + weights[rates.answered[1]]
        if answered < LEAST_ANSWERED:
            return None
        answered = min(answered, 1.0)
        coinciding = self._rate(rates.coinciding)
        if coinciding > MOST_COINCIDENCE * answered:
            return None
        collision = round(COLLISION + (1 - COLLISION) * coinciding, 1)
        # A hopeless model agrees with nobody, which must not hide that the others do.
        agreeing = max([self._rate(self._agreeing(kind, rates, t.position)) for t in self.models])
        is_trusted = agreeing - coinciding > LEAST_KAPPA * (1 - coinciding)
        is_reworded, repeats = weights[rates.reworded] > LEAST_REWORDED, {}
        for model in self.models:
            repeat = USUAL_REPETITION + sum(
                [weights[at] for at in self._habits(kind, model.position).repeating]
            )
            repeats[model.position] = min(max(round(repeat, 1), 0.0), MOST_REPETITION)
        return Comparison(kind, rates, answered, collision, repeats, is_trusted, is_reworded)

    def should_look(self, forecast: Forecast, index: int) -> bool:
        """Whether to look for an answer where none is expected, which soon needs only a sample."""
        self._looks += 1
        rates = self._rates(forecast.features.steps[index][1], forecast.features.workflow, index)
        return not self._looks % LOOKING_STRIDE or self._is_new(rates.answered[1])

    def note_output(self, forecast: Forecast, index: int, model: int, answer: int | None) -> None:
        """From the first output of a step on this model."""
        kind = forecast.features.steps[index][1]
        rates = self._rates(kind, forecast.features.workflow, index)
        self._observe(rates.answered, answer is not None)
        usual = self._rate(rates.answered)
        self._observe((self._habits(kind, model).answered,), (answer is not None) - usual)
        if answer is not None:
            self._observe(rates.coinciding, answer == self._latest.get(kind, answer))
            self._latest[kind] = answer

    def evidence_of_no_answer(self, comparison: Comparison, model: int) -> float:
        answered = self._rate(
            (*comparison.rates.answered, self._habits(comparison.kind, model).answered)
        )
        return min(max(RIGHT_WITHOUT_ANSWER * (1 - answered), LEAST_EVIDENCE), 1.0)

    def is_unmeasured(self, comparison: Comparison, first: ModelState, second: ModelState) -> bool:
        """Whether it is too soon to say how often these two agree."""
        if first is second:
            return self._is_new(self._habits(comparison.kind, first.position).repeating[0])
        weaker = first if first.rank < second.rank else second
        return self._is_new(self._habits(comparison.kind, weaker.position).agreeing)

    def learn(self, comparison: Comparison, votes: list[Vote], is_verbatim: bool) -> None:
        """From a step's two or more answers. `is_verbatim` says that the first two are one text."""
        first, second, *_ = votes
        is_copy, agree = is_verbatim and comparison.is_reworded, first.answer == second.answer
        if (again := first_repeat(votes)) < len(votes):
            weight = COPY_WEIGHT if is_copy and again == 1 else 1
            self._learn_repetition(comparison, votes[: again + 1], weight)
        if again == 1:
            # A model's agreement with itself counts only once it is known to think anew.
            repeating = self._habits(comparison.kind, first.model).repeating
            is_copy |= self._is_new(repeating[0]) or repetition(comparison, first.model) >= 0.8
        elif agree:
            self._observe((comparison.rates.reworded,), not is_verbatim)
        if not is_copy:
            weaker = first if first.margin < second.margin else second
            self._observe(self._agreeing(comparison.kind, comparison.rates, weaker.model), agree)

    def _agreeing(self, kind: int, rates: Rates, model: int) -> tuple[int, int]:
        """The weights for how often a model agrees with one that is at least as strong."""
        return self._habits(kind, model).agreeing, rates.agreeing

    def _learn_repetition(self, comparison: Comparison, votes: list[Vote], weight: int) -> None:
        """Of the changes of answer that fresh attempts would bring, repetition prevents a part."""
        *before, ((margin, earlier, _), group) = pattern_of(comparison, votes)
        same = posterior(comparison.collision, (*before, ((margin, 0, 0.0), earlier))).likelihood
        change = 1 - same / posterior(comparison.collision, tuple(before)).likelihood
        change = max(change, LEAST_CHANGE)
        positions = self._habits(comparison.kind, votes[-1].model).repeating
        excess = 1 - (group != earlier) / change - USUAL_REPETITION
        self._observe(positions, excess, _CHANGE_NOISE / change / weight)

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
            self._table.derived(RATES, "reworded", kind),
        )

    def _locate_habits(self, kind: int, model: int) -> _Habits:
        derived = self._table.derived
        return _Habits(
            derived(RATES, "answered by", kind, model),
            derived(RATES, "agreeing", kind, model),
            (derived(RATES, "repeating", model), derived(RATES, "repeating", kind, model)),
        )


def repetition(comparison: Comparison, model: int) -> float:
    return comparison.repeats.get(model, MOST_REPETITION)


def pattern_of(comparison: Comparison, votes: list[Vote]) -> Pattern:
    groups: dict[int, int] = {}
    pattern: Pattern = ()
    for model, margin, answer in votes:
        voter = next_voter(comparison, votes, pattern, model, margin)
        pattern += ((voter, groups.setdefault(answer, len(groups))),)
    return pattern


def next_voter(
    comparison: Comparison, votes: list[Vote], pattern: Pattern, model: int, margin: int
) -> Voter:
    """An attempt that follows the votes in `pattern`."""
    for n in reversed(range(len(pattern))):
        if votes[n].model == model:
            return margin, pattern[n][1], repetition(comparison, model)
    return margin, 0, 0.0


def first_repeat(votes: list[Vote]) -> int:
    """The index of the first vote from a model that had voted already, or else their number."""
    models = [vote.model for vote in votes]
    return next((n for n, model in enumerate(models) if model in models[:n]), len(votes))
