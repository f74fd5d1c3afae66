"""Keeps a tenant whose scores are unlike the others' from changing how theirs are read.

A score means its rank on its model's scale. Tenants share that scale, since most have too few
scores for one, and since lower scores usually do mean harder jobs. But scores that hardly overlap
with the rest would push all those to one end. So such a tenant is set apart: it gets scales of
its own, as if it were alone.
"""

import math
from collections import defaultdict, deque
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.statistics.score_scale import (
    BINS,
    Floats,
    News,
    Scale,
    ScoreHistogram,
    bin_of,
)

# A tenant is set apart if the Kolmogorov-Smirnov distance between its scores and the rest is over
# this, beyond so many times what chance suggests.
UNLIKE, DOUBT = 0.5, 1.2
# That takes this many scores on each side, of which the tenant has this part. Fewer move few ranks.
LEAST_SCORES, LEAST_SHARE = 20, 0.05
WINDOW = 2000
# Of one tenant's scores in a row, only so many at each end are compared, and only with others
# that are as near. Those from another time would differ if the model itself had changed.
RUN_END = 15
MOST_APART = 32

# Both are by model.
GroupNews = dict[str, News]
SavedGroup = dict[str, ScoreHistogram]


class _Score(NamedTuple):
    tenant: str
    value: float
    bin: int
    expected_chance: float


class _Window:
    """One model's latest scores from the tenants that share its scale."""

    def __init__(self) -> None:
        self.scores: deque[_Score] = deque(maxlen=WINDOW)
        self._run_end: deque[_Score] = deque(maxlen=RUN_END)
        self._run = self._unreviewed = 0

    def add(self, score: _Score) -> None:
        if self.scores and self.scores[-1].tenant != score.tenant:
            self._unreviewed += len(self._run_end)
            self.scores += self._run_end
            self._run_end.clear()
            self._run = 0
        self._run += 1
        (self.scores if self._run <= RUN_END else self._run_end).append(score)
        self._unreviewed += self._run <= RUN_END

    def outlier(self) -> str | None:
        """Of two that are as far from each other, it is the one with fewer scores."""
        total = len(self.scores)
        if self._unreviewed <= total / 8:
            return None
        self._unreviewed = 0
        bins, found = np.array([score.bin for score in self.scores]), []
        places = defaultdict[str, list[int]](list)
        for place, score in enumerate(self.scores):
            places[score.tenant].append(place)
        for tenant, own in places.items():
            if (count := len(own)) < max(LEAST_SCORES, LEAST_SHARE * total):
                continue
            is_near = np.zeros(total, bool)
            is_near.put(np.add.outer(own, np.arange(-RUN_END, RUN_END + 1)), True, mode="clip")
            is_near[own] = False
            if (rest := int(is_near.sum())) >= LEAST_SCORES:
                gaps = _cumulative(bins[own]) / count - _cumulative(bins[is_near]) / rest
                distance = float(np.abs(gaps).max())
                if (excess := distance - UNLIKE - DOUBT * math.sqrt(1 / count + 1 / rest)) > 0:
                    found.append((round(excess, 6), -count, tenant))
        return max(found)[2] if found else None

    def remove(self, tenant: str) -> list[_Score]:
        every = [*self.scores, *self._run_end]
        self.scores = deque([score for score in every if score.tenant != tenant], WINDOW)
        self._run_end.clear()
        return [score for score in every if score.tenant == tenant]


class ScoreGroups:
    """A group is named by its one tenant, or by None for all that are not apart."""

    def __init__(self, models: Sequence[ModelState]) -> None:
        self._models = models
        # The tenant that has been idle for longest is first.
        self.apart: dict[str, None] = {}
        self._windows = defaultdict[str, _Window](_Window)

    def note(self, tenant: str, model: ModelState, score: float, expected_chance: float) -> None:
        """Call with every score. A sample would have too few of a small tenant's."""
        if tenant in self.apart:
            self.apart[tenant] = self.apart.pop(tenant)
        else:
            self._windows[model.name].add(_Score(tenant, score, bin_of(score), expected_chance))

    def regroup(self) -> None:
        """Call whenever the models have changed."""
        for model in self._models:
            model.own_scales = {t: model.own_scales.get(t) or Scale() for t in self.apart}

    def review(self) -> str | None:
        """Returns the tenant that it has set apart, if any."""
        for model in self._models:
            if (tenant := self._windows[model.name].outlier()) is not None:
                self._set_apart(tenant)
                return tenant
        return None

    def share(self) -> dict[str, GroupNews]:
        news = {tenant: self.news_of(tenant) for tenant in self.apart}
        return {tenant: each for tenant, each in news.items() if each}

    def news_of(self, tenant: str | None) -> GroupNews:
        return {m.name: news for m in self._models if (news := m.scale_of(tenant).share())}

    def absorb(self, tenant: str | None, news: GroupNews) -> None:
        if tenant is not None:
            self._set_apart(tenant)
        for model in self._models:
            if model.name in news:
                model.scale_of(tenant).absorb(news[model.name])

    def save(self) -> dict[str, SavedGroup]:
        return {
            tenant: {model.name: model.scale_of(tenant).save() for model in self._models}
            for tenant in self.apart
        }

    def restore(self, saved: dict[str, SavedGroup]) -> None:
        """Call before the common scales are restored."""
        for tenant, group in saved.items():
            self._set_apart(tenant)
            for model in self._models:
                if model.name in group:
                    model.scale_of(tenant).restore(group[model.name])

    def _set_apart(self, tenant: str) -> None:
        """What was learned of the mixed scores is of no use to either side."""
        if tenant in self.apart:
            self.apart[tenant] = self.apart.pop(tenant)
            return
        self.apart[tenant] = None
        if len(self.apart) > MOST_APART:
            del self.apart[next(iter(self.apart))]
        self.regroup()
        own = {name: window.remove(tenant) for name, window in self._windows.items()}
        for model in self._models:
            model.own_scales[tenant] = _scale_of(own.get(model.name, ()))
            model.scale = _scale_of(self._windows[model.name].scores)


def _cumulative(bins: NDArray[np.intp]) -> Floats:
    return np.cumsum(np.bincount(bins, minlength=BINS), dtype=float)


def _scale_of(scores: Iterable[_Score]) -> Scale:
    scale = Scale()
    for score in scores:
        scale.add(score.value, score.expected_chance)
    return scale
