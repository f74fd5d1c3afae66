"""What a cell has learned about lengths, quality and scores, and how it is shared and kept."""

from collections import deque
from collections.abc import Sequence

import msgspec

from keelhaul.routing.estimates import scores
from keelhaul.routing.estimates.features import FeatureReader
from keelhaul.routing.estimates.forecast import Forecast
from keelhaul.routing.estimates.regression import SavedRegression
from keelhaul.routing.estimates.speed import Speed
from keelhaul.routing.estimates.table import MODELS, Table
from keelhaul.routing.interface import Completion, Task
from keelhaul.routing.learning import timing
from keelhaul.routing.learning.agreement import Agreement
from keelhaul.routing.learning.calibration import Calibration
from keelhaul.routing.learning.decline import Declines
from keelhaul.routing.learning.judging import Judge
from keelhaul.routing.learning.labels import Labels
from keelhaul.routing.learning.lengths import Lengths, Variances
from keelhaul.routing.learning.quality import Quality, Traits
from keelhaul.routing.learning.stakes import Stakes
from keelhaul.routing.learning.validity import Traces, Trial, Validity
from keelhaul.routing.learning.voting import Voting
from keelhaul.routing.pool.tier import Tier
from keelhaul.routing.pool.work import Draft, Run

FORMAT = 6
# Ended jobs teach their words together, while the code is warm: the latest few, every few ticks.
CONCLUDED_JOBS = 8
CONCLUDING_TICKS = 5


class _Shared(msgspec.Struct, array_like=True):
    format: int
    lengths: bytes
    quality: bytes
    scales: dict[str, scores.News]
    traces: Traces


class _Saved(msgspec.Struct):
    format: int
    lengths: SavedRegression
    quality: SavedRegression
    models: dict[str, tuple[Speed, scores.Histogram]]
    grants: dict[str, int]
    trial: Trial
    traits: Traits
    variances: Variances


class Predictor:
    def __init__(self, tiers: Sequence[Tier]) -> None:
        self._tiers = tiers
        self._table = Table()
        self._reader = FeatureReader(self._table)
        self.lengths = Lengths(self._table)
        self.quality = Quality(self._table, self._reader)
        regression = self.quality.regression
        self.agreement = Agreement(tiers, self._table, regression)
        self._calibration = Calibration(self._table, regression)
        self._declines = Declines(tiers, regression)
        self._validity = Validity(tiers)
        self._stakes = Stakes(self._table, regression)
        self.judge = Judge(self.quality, self._declines, self._validity)
        self.voting = Voting(self.agreement, self.quality, self._calibration, self._declines)
        self._labels = Labels(
            self.lengths, self.quality, self.judge, self.voting, self._calibration, self._stakes
        )
        self._ended: deque[Forecast] = deque(maxlen=CONCLUDED_JOBS)
        self._ticks = 0

    def position(self, model: str) -> int:
        return self._table.position(MODELS, model)

    def forecast(self, task: Task) -> Forecast:
        features = self._reader.read(task.request)
        size, ease = self.lengths.size(features), self.quality.ease(features)
        bulks = self.lengths.bulks(features)
        topics = self.quality.regression.topics(features.words, [t.position for t in self._tiers])
        return Forecast(features, size, ease, bulks, self._stakes.predict(features, bulks), topics)

    def read(self, now: float, run: Run, completion: Completion, woke_at: float) -> Draft:
        """Learn from an output, and say how likely it is to be right."""
        step, tier, forecast = run.step, run.choice.tier, run.step.job.forecast
        weight = tier.sampler.draw()
        tier.scored = completion.quality_score is not None
        timing.measure(now, run, completion, woke_at, weight > 0)
        if step.best is None:
            overrun = self.lengths.learn(forecast, step.index, tier, completion)
        else:
            overrun = self.lengths.compare(forecast, tier, completion, step.best)
        draft = Draft(run, completion, now, run.choice.prospect)
        self.judge.weigh(draft, overrun, weight)
        self.voting.read(draft, weight > 0)
        return draft

    def note_end(self, forecast: Forecast) -> None:
        self._ended.append(forecast)

    def feedback(self, task: Task, correct: bool) -> None:
        if not self._labels.is_telling(task.request.tenant, correct):
            return
        forecast, tiers = self.forecast(task), {tier.name: tier for tier in self._tiers}
        self._labels.learn(forecast, task.results, tiers, correct)
        self.quality.regression.conclude(forecast.features.words, forecast.ease, forecast.topics)

    def tick(self, now: float) -> None:
        self._ticks += 1
        self._table.make_room([tier.position for tier in self._tiers])
        for tier in self._tiers:
            tier.sampler.tick()
        # The two are the longest things that a router does, so they never share a tick.
        if self._ticks % CONCLUDING_TICKS:
            self._calibrate()
            return
        self._declines.tick(now)
        is_vouched_for = self._calibration.has_measured_scores or any(
            tier.scale.is_clear for tier in self._tiers
        )
        if self._validity.review(is_vouched_for):
            self.quality.forget_scores()
            self._declines.forget()
        while self._ended:
            self._conclude(self._ended.popleft())

    def _conclude(self, forecast: Forecast) -> None:
        words = forecast.features.words
        self.lengths.conclude(words, forecast.size)
        # A long job may end after the scores that it read were found to be useless.
        if not forecast.favour or any(tier.scale.separation for tier in self._tiers):
            self.quality.regression.conclude(words, forecast.ease, forecast.topics)

    def _calibrate(self) -> None:
        scores.calibrate([tier.scale for tier in self._tiers])
        self.quality.follow_lengths(self.lengths.variances.step)
        for tier in self._tiers:
            self._calibration.correct(tier, self._validity.trial.is_lost)

    def share(self) -> bytes | None:
        lengths, quality = self.lengths.regression.share(), self.quality.regression.share()
        news = {tier.name: news for tier in self._tiers if (news := tier.scale.share())}
        traces = self._validity.share()
        if lengths or quality or news or traces.count:
            return msgspec.msgpack.encode(_Shared(FORMAT, lengths, quality, news, traces))
        return None

    def absorb(self, data: bytes) -> None:
        shared = msgspec.msgpack.decode(data, type=_Shared)
        if shared.format != FORMAT:
            return
        self.lengths.regression.absorb(shared.lengths)
        self.quality.regression.absorb(shared.quality)
        self._validity.absorb(shared.traces)
        for tier in self._tiers:
            if tier.name in shared.scales:
                tier.scale.absorb(shared.scales[tier.name])

    def save(self) -> bytes:
        saved = _Saved(
            FORMAT,
            self.lengths.regression.save(),
            self.quality.regression.save(),
            {tier.name: (tier.speed, tier.scale.save()) for tier in self._tiers},
            {tier.name: tier.allowance.grant for tier in self._tiers},
            self._validity.trial,
            self.quality.traits,
            self.lengths.variances,
        )
        return msgspec.msgpack.encode(saved)

    def restore(self, data: bytes) -> None:
        saved = msgspec.msgpack.decode(data, type=_Saved)
        if saved.format != FORMAT:
            raise ValueError(f"What was learned is in format {saved.format}, not {FORMAT}.")
        self.lengths.regression.restore(saved.lengths)
        self.lengths.variances = saved.variances
        self.quality.regression.restore(saved.quality)
        self.quality.traits, self._validity.trial = saved.traits, saved.trial
        for tier in self._tiers:
            if tier.name in saved.models:
                tier.speed, histogram = saved.models[tier.name]
                tier.scale.restore(histogram)
                tier.allowance.grant = min(tier.allowance.grant, saved.grants[tier.name])
                self._calibrate()
