"""Notices a model whose outputs have become worse than they were, and marks it down.

Each recent stretch of every measure is held against all before it. The falls are then explained in
the best way: by one model, or by harder jobs, which lower all models at once.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from zlib import crc32

import numpy as np

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Draft
from keelhaul.routing.quality_signals import measures, server_decline
from keelhaul.routing.quality_signals.measures import AGREES, BACKS, MARGIN_A_FALL, SCORE, SIDES
from keelhaul.routing.quality_signals.style import Styles
from keelhaul.routing.statistics import contrasts
from keelhaul.routing.statistics.features import CACHED
from keelhaul.routing.statistics.history import History, Key, Packed, Sums
from keelhaul.routing.statistics.probability import bounded
from keelhaul.routing.statistics.regression import Regression

# Steps are alike if they are of one kind and their jobs seem as easy, to within this margin.
# Comparisons are too few to be split as finely as scores.
SCORE_BAND = 0.33
ANSWER_BAND = 0.8
# Longer jobs are harder, by this margin for each unit of log length.
SIZE_HARDSHIP = 0.2
STRATA = 128
# A job's scores share noise, so each counts for less than a comparison does.
SCORE_WEIGHT = 0.75
PERIOD_S = 2.0
LEAST_IN_PERIOD = 8
# A model is named if it has fallen by this many deviations, and by this many standard errors more,
LEAST_FALL = 0.15
CONFIDENCE = 3.5
# and if that explains the measures better than anything else does, by this much chi-squared.
LEAST_LEAD = 7.0
# Once its fall is beyond doubt, harder jobs must explain it better by this share to excuse it.
HANDICAP = 0.05
# The standard errors that a change in its style counts for.
CHANGE_CREDIT = 2.0
# With this part of that evidence it is audited at every chance, and once named at this rate.
SUSPECTED = 0.8
RECOVERY_AUDITS = 0.02
# Its fall is then followed over the shortest stretch that has this standard error.
FOLLOWED_ERROR = 0.12
# It has recovered once some stretch shows less than this fall, by this many standard errors.
RECOVERED = 0.3
RECOVERY_CONFIDENCE = 2.5
# Nothing is learned of a model that gets no work, so old evidence fades until it gets some. If
# there is still none, its case is closed.
FADING_S = 600.0
CLOSED_S = 3600.0

Histories = tuple[Packed | None, Packed | None]


@dataclass(slots=True)
class _Case:
    """Against a degraded model: since when, the sums from before, and its fall as last measured."""

    since: float
    former: Sums
    fall: float
    measured_at: float


class Declines:
    def __init__(self, models: Sequence[ModelState], regression: Regression) -> None:
        self._models = models
        self._regression = regression
        self._history = History(3, LEAST_IN_PERIOD)
        self._styles = Styles(models)
        self._cases: dict[str, _Case] = {}
        self._reviewed_at = -math.inf
        # Each measure's column, and each row's.
        self._measures: dict[Key, int] = {}
        self._columns: list[int] = []

    def note_output(self, draft: Draft) -> None:
        is_first = draft.run.step.best is None
        if is_first:
            self._styles.note(draft)
        if (score := draft.completion.quality_score) is not None:
            weighed = SCORE_WEIGHT * score
            key = _stratum(draft, SCORE_BAND, is_first), SCORE, draft.run.model
            self._history.add(key, (SCORE_WEIGHT, weighed, weighed * score))

    def note_answers(self, drafts: Sequence[Draft], matches: Sequence[int]) -> None:
        """The last of a step's two or three answers has just come.

        For each, `matches` has the index of the first that is equal to it, or -1 for a copy.
        """
        runs = [draft.run for draft in drafts]
        is_reversed = runs[0].choice.model.rank > runs[1].choice.model.rank
        pair = runs[is_reversed].model, runs[not is_reversed].model
        # A second answer that was not asked for at the start was asked for out of doubt.
        stratum = _stratum(drafts[0], ANSWER_BAND, runs[0].started_at == runs[1].started_at)
        if len(runs) == 2:
            self._note((stratum, AGREES, *pair), matches[1] == 0)
        elif matches[1] == 1:
            self._note((stratum, BACKS, *pair, runs[2].model), matches[2] in (0, 1))
            if matches[2] in (0, 1) and pair[0] != pair[1]:
                self._note((stratum, SIDES, *pair, runs[2].model), matches[2] == is_reversed)

    def _note(self, key: Key, value: bool) -> None:
        self._history.add(key, (1, value, value))

    def tick(self, now: float) -> None:
        has_outlier = [server_decline.review(now, model) for model in self._models]
        if now - self._reviewed_at >= PERIOD_S:
            self._reviewed_at = now
            self._styles.review(now)
            if self._history.advance(now) or self._cases:
                self._review(now, has_outlier)
        for model in self._models:
            model.margin = model.ordered_margin - model.degradation.markdown

    def share(self) -> Histories:
        return self._history.share(), self._styles.history.share()

    def save(self) -> Histories:
        return self._history.save(), self._styles.history.save()

    def absorb(self, histories: Histories) -> None:
        """Take in what another router shared, or what was saved."""
        self._history.absorb(histories[0])
        self._styles.history.absorb(histories[1])

    def _review(self, now: float, has_outlier: list[bool]) -> None:
        starts, recent = self._history.stretches()
        before, loadings = recent[-1] - recent, self._loadings()
        for model in self._models:
            if model.name in self._cases:
                self._follow(now, model, starts, recent, loadings[model.rank])
        # What a degraded model does to a measure is no news of the others.
        degraded = [model.rank for model in self._models if model.degradation.is_degraded]
        loadings *= ~loadings[degraded].any(axis=0)
        # One model's rise can look like another's fall, so rises are causes too.
        fit = contrasts.fit(recent, before, self._columns, loadings)
        for model in self._models:
            certainties = _certainties(model, starts, fit)
            best = int(certainties.argmax())
            model.degradation.audit_rate = 1.0 if certainties[best] > SUSPECTED else 0.0
            if model.degradation.is_degraded:
                model.degradation.audit_rate = RECOVERY_AUDITS
            elif certainties[best] > 1 and not has_outlier[model.rank]:
                fall = float(fit.fall[best, model.rank])
                self._cases[model.name] = _Case(starts[best], before[best], fall, now)
                model.degradation.is_degraded = True
                model.degradation.markdown = MARGIN_A_FALL * fall
                for server in model.servers:
                    server.decline = 0.0

    def _follow(
        self, now: float, model: ModelState, starts: list[float], recent: Sums, loadings: Sums
    ) -> None:
        case = self._cases[model.name]
        stretches = max(sum(start >= case.since for start in starts), 1)
        former = np.pad(case.former, ((0, recent.shape[1] - len(case.former)), (0, 0)))
        falls, errors, _ = contrasts.fit(
            recent[:stretches], former[None], self._columns, loadings[None]
        )
        for latest in np.flatnonzero(errors < FOLLOWED_ERROR)[:1].tolist():
            case.fall, case.measured_at = float(falls[latest, 0]), starts[latest]
        age_s = now - case.measured_at
        model.degradation.markdown = MARGIN_A_FALL * case.fall * math.exp(-age_s / FADING_S)
        if (falls + RECOVERY_CONFIDENCE * errors).min() < RECOVERED or age_s > CLOSED_S:
            del self._cases[model.name]
            model.degradation.is_degraded, model.degradation.markdown = False, 0.0
            rows = [row for key, row in self._history.rows.items() if model.name in key[2:]]
            self._history.erase(rows, case.since)
            recent[:, rows] = 0
            if not model.scale.is_telling:
                # What was learned of it meanwhile would keep it idle, and so never be corrected.
                self._regression.forget(np.array([model.position]))

    def _loadings(self) -> Sums:
        """How each measure falls with each model's fall, with its rise, and with harder jobs."""
        for key in list(self._history.rows)[len(self._columns) :]:
            self._columns.append(self._measures.setdefault(key[1:], len(self._measures)))
        ranks: dict[object, int] = {model.name: model.rank for model in self._models}
        loadings = np.zeros((2 * len(ranks) + 1, len(self._measures)))
        for column, (measure, *names) in enumerate(self._measures):
            if all(name in ranks for name in names):
                named = tuple([ranks[name] for name in names])
                loadings[:, column] = measures.loadings(int(measure), named, len(ranks))
        return loadings


def _certainties(model: ModelState, starts: list[float], fit: contrasts.Fit) -> Sums:
    """For each stretch, the evidence that the model fell at its start, where 1 is enough."""
    own = model.rank
    surplus = (fit.fall[:, own] - LEAST_FALL) / fit.error[:, own]
    leads = fit.explained[:, own, None] - np.delete(fit.explained, own, axis=1)
    # Where it takes part in all that is measured, harder jobs explain as much but are less likely.
    leads[:, -1] += (LEAST_LEAD + HANDICAP * fit.explained[:, -1]) * (surplus > 2 * CONFIDENCE)
    if (changed_at := model.degradation.changed_at) is not None:
        # Something is known to have befallen this model then, so less evidence will do.
        then = np.abs(np.array(starts) - changed_at).argmin()
        surplus[then] += CHANGE_CREDIT
        leads[then] += 2 * LEAST_LEAD
    certainties: Sums = np.minimum(surplus / CONFIDENCE, leads.min(axis=1) / LEAST_LEAD)
    # A model that another has overtaken loses votes too, but then the measures rise as a whole.
    certainties *= fit.fall[:, -1] > 0
    return certainties


def _stratum(draft: Draft, band: float, is_first: bool) -> int:
    """Which model gets the hard steps changes with the load, so like is compared with like."""
    step = draft.run.step
    ease = step.job.forecast.ease.mean - SIZE_HARDSHIP * step.job.forecast.size.mean
    apart = [step.job.tenant] * (step.job.tenant in draft.run.choice.model.own_scales)
    return _hash(step.request.kind, round(bounded(ease / band, 4)), is_first, *apart)


@lru_cache(CACHED)
def _hash(*labels: object) -> int:
    return crc32(ascii(labels).encode()) % STRATA
