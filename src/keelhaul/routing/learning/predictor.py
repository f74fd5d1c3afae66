"""What a cell has learned about lengths, quality and scores, and how it is shared and kept."""

from collections.abc import Sequence

import msgspec

from keelhaul.routing.estimates import scores
from keelhaul.routing.estimates.features import read_features
from keelhaul.routing.estimates.forecast import Forecast
from keelhaul.routing.estimates.odds import chance
from keelhaul.routing.estimates.regression import SavedRegression
from keelhaul.routing.estimates.speed import Speed
from keelhaul.routing.interface import Completion, Task
from keelhaul.routing.learning.judging import Judge
from keelhaul.routing.learning.lengths import Lengths, Variances
from keelhaul.routing.learning.quality import Quality, Traits
from keelhaul.routing.pool.tier import Tier
from keelhaul.routing.pool.work import Draft, Run

FORMAT = 3


class _Shared(msgspec.Struct, array_like=True):
    format: int
    lengths: bytes
    quality: bytes
    scores: dict[str, scores.News]


class _Versioned(msgspec.Struct):
    format: int


class _Saved(_Versioned):
    lengths: SavedRegression
    quality: SavedRegression
    models: dict[str, tuple[Speed, scores.Histogram]]
    traits: Traits
    variances: Variances = msgspec.field(default_factory=Variances)


class Predictor:
    def __init__(self, tiers: Sequence[Tier]) -> None:
        self._tiers = tiers
        self.lengths = Lengths()
        self.quality = Quality()
        self.judge = Judge(self.quality)

    def forecast(self, task: Task) -> Forecast:
        features = read_features(task.request)
        size, ease = self.lengths.size(features), self.quality.ease(features)
        return Forecast(features, size, ease, self.lengths.bulks(features))

    def read(self, now: float, run: Run, completion: Completion) -> Draft:
        """Learn from an output, and say how likely it is to be right."""
        step, tier = run.step, run.choice.tier
        if step.best is None:
            overrun = self.lengths.learn(step.job.forecast, step.index, tier, completion)
        else:
            overrun = self.lengths.compare(step.job.forecast, tier, completion, step.best)
        return self.judge.weigh(now, run, completion, overrun)

    def conclude(self, forecast: Forecast) -> None:
        self.lengths.conclude(forecast)
        self.quality.regression.conclude(forecast.features.job, forecast.ease)

    def feedback(self, task: Task, correct: bool) -> None:
        """A label teaches about the steps that had no score. A score has said more already."""
        forecast, tiers = self.forecast(task), {tier.name: tier for tier in self._tiers}
        steps = [
            (index, tiers[result.model])
            for index, result in enumerate(task.results)
            if result.model in tiers and result.quality_score is None
        ]
        self.judge.learn_label(forecast, steps, correct)
        self.conclude(forecast)

    def tick(self) -> None:
        if any(tier.scale.is_stale for tier in self._tiers):
            scores.calibrate([tier.scale for tier in self._tiers])

    def share(self) -> bytes | None:
        lengths, quality = self.lengths.regression.share(), self.quality.regression.share()
        news = {tier.name: news for tier in self._tiers if (news := tier.scale.share())}
        if lengths or quality or news:
            return msgspec.msgpack.encode(_Shared(FORMAT, lengths, quality, news))
        return None

    def absorb(self, data: bytes) -> None:
        shared = msgspec.msgpack.decode(data, type=_Shared)
        if shared.format != FORMAT:
            return
        self.lengths.regression.absorb(shared.lengths)
        self.quality.regression.absorb(shared.quality)
        for tier in self._tiers:
            if tier.name in shared.scores:
                tier.scale.absorb(shared.scores[tier.name])

    def save(self) -> bytes:
        saved = _Saved(
            FORMAT,
            self.lengths.regression.save(),
            self.quality.regression.save(),
            {tier.name: (tier.speed, tier.scale.save()) for tier in self._tiers},
            self.quality.traits,
            self.lengths.variances,
        )
        return msgspec.msgpack.encode(saved)

    def restore(self, data: bytes) -> None:
        found = msgspec.msgpack.decode(data, type=_Versioned).format
        if found not in (2, FORMAT):
            raise ValueError(f"What was learned is in format {found}, not {FORMAT}.")
        saved = msgspec.msgpack.decode(data, type=_Saved)
        self.lengths.regression.restore(saved.lengths)
        self.lengths.variances = saved.variances
        self.quality.regression.restore(saved.quality)
        self.quality.traits = saved.traits
        for tier in self._tiers:
            if tier.name in saved.models:
                tier.speed, histogram = saved.models[tier.name]
                if found == 2 and (count := sum(histogram.counts)):
                    # That format summed margins where this one sums chances.
                    histogram.expected_right = count * chance(histogram.expected_right / count)
                tier.scale.restore(histogram)
        self.tick()
