"""What each tenant's labels have taught: corrections to what the router believes without them.

Hard jobs go to strong models, so a label alone cannot say whether the job or the model was at
fault. The few named weights therefore have a Kalman filter with a full covariance, which shares
the blame out. Words are too many for that, and each has a variance of its own.

No weight is common to two tenants. Routers exchange observations and not weights, so any may be
lost or late.
"""

import math
from collections import defaultdict, deque
from collections.abc import Sequence

import msgspec
import numpy as np

from keelhaul.routing.statistics.weight_table import Positions

# What a weight corrects, and the key of its model or kind of step, or 0.
Name = tuple[str, int]

# The prior's standard deviation for each sort of weight.
SPREADS = {
    # A step's margin, and how it rises with a model's place in the order and with the job's length.
    "level": 0.3,
    "model": 0.16,
    "kind": 0.15,
    "order": 0.25,
    "size": 0.08,
    # How far to believe what scores have taught: of models, of steps and words, and of this job.
    "learned model": 0.45,
    "learned job": 0.2,
    "this job": 0.3,
    "lasting noise": 0.3,
    # How an output's score and length are read.
    "separation": 0.6,
    "length": 0.07,
    # Log-odds.
    "harm": 0.8,
    "repair": 1.0,
    # These steer nothing. They take the blame that would wrongly fall on the others.
    "retried": 0.4,
    "outcome": 0.5,
}
WORD_VARIANCE, TOPIC_VARIANCE = 0.0005, 0.0001
WORD_WEIGHTS = 4093
# Each label moves the weights this far back toward the prior, so that they follow a change.
DRIFT = 1e-5
# A weight whose effect has reached its limit would grow without end. It stops at this many standard
# deviations, but always has room to overturn the order of the models.
MOST_SPREADS, LEAST_ROOM = 2.5, 1.0
MAX_NAMES = 96
MAX_TENANTS = 64
# When that many are kept, a new tenant takes the place only of one that has given none of this
# many labels.
IDLE_LABELS = 20_000
# Every router works through each label that is shared. So a tenant's first ones all are, but later
# only a few a second.
FIRST_SHARED, SHARED_A_SECOND = 10_000.0, 10.0
MAX_SHARED = 200
HEARD_A_SECOND, MAX_HEARD = 600, 5000
USUAL_RATE = 0.01
# True labels mostly lower a tenant's claims. They are raised again by up to this factor, or giving
# labels would cost it slots.
MOST_WORTH = 3.0
# Below this, its jobs would not even pay to be on time.
LEAST_WORTH = 0.1


class Observation(msgspec.Struct, array_like=True):
    """One label, as a noisy measure of a sum of weights times their slopes."""

    tenant: str
    slopes: dict[Name, float]
    words: bytes
    # Of the words' weights for each model, by its key. Those for all models have their sum.
    word_slopes: dict[int, float]
    value: float
    noise: float
    # The model's key and the predicted chance of each of the job's outputs.
    chances: list[tuple[int, float]]


class SavedWeights(msgspec.Struct):
    """By name, so that another release can read it."""

    means: dict[Name, float]
    covariance: bytes
    words: bytes
    usual_chances: dict[int, float]


class Weights:
    def __init__(self) -> None:
        # The one that was used longest ago comes first.
        self._places: dict[Name, int] = {}
        self._means = np.zeros(0)
        self._spreads = np.zeros(0)
        self._plain_means: list[float] = []
        self._covariance = np.zeros((0, 0))
        # Means and variances, of which the first half are for all models.
        self._words = np.zeros((2, 2 * WORD_WEIGHTS), np.float32)
        self._words[1] = np.repeat((WORD_VARIANCE, TOPIC_VARIANCE), WORD_WEIGHTS)
        # By a model's key: how often its outputs are thought to be right.
        self.usual_chances: dict[int, float] = {}
        self.taught_at = 0
        # How many more of its labels may be shared.
        self.credit = FIRST_SHARED
        # What its latest steps have claimed, with its labels and without.
        self._claims = self._plain_claims = [0.0, 0.0]

    def worth(self, claims: Sequence[float], plain_claims: Sequence[float]) -> float:
        """What its next job counts for. Labels may move its claims, but not raise their sums."""
        self._claims = _faded(self._claims, claims)
        self._plain_claims = _faded(self._plain_claims, plain_claims)
        sums = zip(self._plain_claims, self._claims, strict=True)
        return max(min([MOST_WORTH] + [plain / own for plain, own in sums if own]), LEAST_WORTH)

    def get(self, sort: str, key: int = 0) -> float:
        place = self._places.get((sort, key))
        return 0.0 if place is None else self._plain_means[place]

    def by_words(self, words: Positions, models: Sequence[int]) -> list[float]:
        """The margin that the words add on each model."""
        common, *own = self._words[0].take(_rows(words, models)).sum(axis=1).tolist()
        return [common + each for each in own]

    def predict(self, seen: Observation) -> float:
        by_words = self.by_words(_words_of(seen), list(seen.word_slopes))
        named = sum([slope * self.get(*name) for name, slope in seen.slopes.items()])
        return named + float(np.dot(by_words, list(seen.word_slopes.values())))

    def observe(self, seen: Observation) -> None:
        places = [self._place(name) for name in seen.slopes]
        error, slopes = seen.value - self.predict(seen), np.array(list(seen.slopes.values()))
        reach = slopes @ self._covariance.take(places, axis=0)
        rows = _rows(_words_of(seen), list(seen.word_slopes))
        by_row = np.array([sum(seen.word_slopes.values()), *seen.word_slopes.values()])[:, None]
        word_reach = self._words[1].take(rows) * by_row
        spread = seen.noise + reach.take(places) @ slopes + (word_reach * by_row).sum()
        most = np.maximum(MOST_SPREADS * self._spreads, LEAST_ROOM)
        self._means = ((1 - DRIFT) * self._means + reach * (error / spread)).clip(-most, most)
        self._plain_means = self._means.tolist()
        self._covariance -= np.outer(reach, reach) / spread
        self._covariance *= 1 - 2 * DRIFT
        self._covariance.flat[:: len(most) + 1] += 2 * DRIFT * self._spreads**2
        self._words[0][rows] += word_reach * (error / spread)
        self._words[1][rows] += DRIFT * TOPIC_VARIANCE - word_reach**2 / spread
        for model, chance in seen.chances:
            usual = self.usual_chances.get(model, chance)
            self.usual_chances[model] = usual + USUAL_RATE * (chance - usual)

    def _place(self, name: Name) -> int:
        if (place := self._places.pop(name, None)) is None:
            if (place := len(self._places)) < MAX_NAMES:
                self._means = np.append(self._means, 0.0)
                self._spreads = np.append(self._spreads, 0.0)
                self._covariance = np.pad(self._covariance, (0, 1))
            else:
                place = self._places.pop(next(iter(self._places)))
                self._means[place] = self._covariance[place] = self._covariance[:, place] = 0.0
            self._spreads[place] = SPREADS[name[0]]
            self._covariance[place, place] = SPREADS[name[0]] ** 2
            self._plain_means = self._means.tolist()
        self._places[name] = place
        return place

    def save(self) -> SavedWeights:
        order = list(self._places.values())
        return SavedWeights(
            {name: self.get(*name) for name in self._places},
            self._covariance[np.ix_(order, order)].tobytes(),
            self._words.astype(np.float16).tobytes(),
            self.usual_chances,
        )

    def restore(self, saved: SavedWeights) -> None:
        self._places = {name: place for place, name in enumerate(saved.means)}
        self._plain_means = list(saved.means.values())
        self._means = np.array(self._plain_means)
        self._spreads = np.array([SPREADS.get(sort, 0.0) for sort, _ in saved.means])
        self._covariance = np.frombuffer(saved.covariance).reshape(2 * self._means.shape).copy()
        self._words[:] = np.frombuffer(saved.words, np.float16).reshape(self._words.shape)
        self.usual_chances = saved.usual_chances


class Corrections:
    def __init__(self) -> None:
        # The one that was taught longest ago comes first.
        self.tenants: dict[str, Weights] = {}
        self._unshared = defaultdict[str, list[Observation]](list)
        self._heard = deque[Observation](maxlen=MAX_HEARD)
        self._labels = 0
        self._ticked_at = -math.inf

    def learn(self, seen: Observation) -> None:
        weights = self._observe(seen)
        if weights and weights.credit and len(self._unshared[seen.tenant]) < MAX_SHARED:
            self._unshared[seen.tenant].append(seen)

    def share(self) -> list[Observation]:
        unshared = [seen for of_tenant in self._unshared.values() for seen in of_tenant]
        self._unshared.clear()
        return unshared

    def absorb(self, observations: Sequence[Observation]) -> None:
        self._heard += observations

    def tick(self, now: float) -> None:
        elapsed_s, self._ticked_at = min(now - self._ticked_at, 1.0), now
        for _ in range(min(round(HEARD_A_SECOND * elapsed_s), len(self._heard))):
            self._observe(self._heard.popleft())
        for weights in self.tenants.values():
            weights.credit = min(weights.credit + SHARED_A_SECOND * elapsed_s, FIRST_SHARED)

    def _observe(self, seen: Observation) -> Weights | None:
        self._labels += 1
        if seen.tenant not in self.tenants and len(self.tenants) >= MAX_TENANTS:
            idlest = next(iter(self.tenants))
            if self._labels - self.tenants[idlest].taught_at < IDLE_LABELS:
                return None
            del self.tenants[idlest]
        known = self.tenants.pop(seen.tenant, None)
        weights = self.tenants[seen.tenant] = known or Weights()
        weights.taught_at, weights.credit = self._labels, max(weights.credit - 1, 0.0)
        # Another release may have more sorts.
        seen.slopes = {name: slope for name, slope in seen.slopes.items() if name[0] in SPREADS}
        weights.observe(seen)
        return weights

    def save(self) -> dict[str, SavedWeights]:
        return {tenant: weights.save() for tenant, weights in self.tenants.items()}

    def restore(self, saved: dict[str, SavedWeights]) -> None:
        for tenant, each in saved.items():
            (weights := Weights()).restore(each)
            self.tenants[tenant] = weights


def _faded(sums: Sequence[float], latest: Sequence[float]) -> list[float]:
    return [(1 - USUAL_RATE) * total + each for total, each in zip(sums, latest, strict=True)]


def _words_of(seen: Observation) -> Positions:
    return np.frombuffer(seen.words, np.uint16).astype(np.intp)


def _rows(words: Positions, models: Sequence[int]) -> Positions:
    """Where the words' weights are: for all models, and then for each."""
    offsets = np.array([0, *[key % WORD_WEIGHTS for key in models]])[:, None]
    rows: Positions = (offsets + words) % WORD_WEIGHTS
    rows[1:] += WORD_WEIGHTS
    return rows
