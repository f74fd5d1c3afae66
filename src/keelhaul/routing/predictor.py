"""What a router has learned about lengths, quality and scores, and how it is shared and kept."""

from collections import deque
from collections.abc import Sequence
from random import Random

import msgspec

from keelhaul.jobs.request import DEFAULT_TENANT
from keelhaul.jobs.result import StepResult
from keelhaul.routing.interface import Completion, Task
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.speed import Speed
from keelhaul.routing.pool.work import Draft, Run
from keelhaul.routing.prediction import stakes, timing
from keelhaul.routing.prediction.corrections import Corrections, SavedWeights, Weights
from keelhaul.routing.prediction.lengths import Lengths, Variances
from keelhaul.routing.prediction.quality import Quality, Traits
from keelhaul.routing.quality_signals.agreement import Agreement
from keelhaul.routing.quality_signals.calibration import Calibration
from keelhaul.routing.quality_signals.decline import Declines, Histories
from keelhaul.routing.quality_signals.judging import Judge
from keelhaul.routing.quality_signals.labels import Labels
from keelhaul.routing.quality_signals.score_groups import GroupNews, SavedGroup, ScoreGroups
from keelhaul.routing.quality_signals.voting import Voting
from keelhaul.routing.statistics import score_scale
from keelhaul.routing.statistics.features import FeatureReader, Features
from keelhaul.routing.statistics.forecast import Forecast
from keelhaul.routing.statistics.regression import SavedRegression
from keelhaul.routing.statistics.weight_table import MODELS, Table

FORMAT = 12
# Ended jobs teach their words together, while the code is warm: the latest few, every few ticks.
CONCLUDED_JOBS = 8
# In a pool of more models than this, they take turns to be calibrated.
CALIBRATED_AT_ONCE = 16
CONCLUDING_TICKS = 5

# The bulks and consequences of a list of steps.
_Shape = tuple[list[float], list[tuple[float, float]]]


class _Shared(msgspec.Struct, array_like=True):
    format: int
    lengths: bytes
    quality: bytes
    scales: dict[str, score_scale.News]
    histories: Histories
    variances: Variances
    apart: dict[str, GroupNews] = {}


class _SavedLabels(msgspec.Struct, kw_only=True):
    """Labels take hours to gather, so this part is read whatever the format of the rest."""

    corrections: dict[str, SavedWeights] = {}


class _Saved(_SavedLabels):
    format: int
    lengths: SavedRegression
    quality: SavedRegression
    models: dict[str, tuple[Speed, score_scale.ScoreHistogram]]
    reserves: dict[str, float]
    traits: Traits
    variances: Variances
    histories: Histories
    apart: dict[str, SavedGroup] = {}


class Predictor:
    def __init__(self, models: Sequence[ModelState]) -> None:
        self._models = models
        self._table = Table()
        self._reader = FeatureReader(self._table)
        self.lengths = Lengths(self._table)
        self.quality = Quality(self._table, self._reader)
        regression = self.quality.regression
        self.agreement = Agreement(models, self._table, regression)
        self._calibration = Calibration(self._table, regression)
        self._declines = Declines(models, regression)
        self.groups = ScoreGroups(models)
        self.corrections = Corrections()
        self.judge = Judge(self.quality, self.groups, self._calibration)
        self.voting = Voting(self.agreement, self.quality, self._calibration, self._declines)
        self._labels = Labels(self._table, self.lengths, self.quality, self.judge, self.voting)
        self._ended: deque[Forecast] = deque(maxlen=CONCLUDED_JOBS)
        self._ticks = self._turn = 0
        self._is_blind = False
        self._rng = Random(0)
        # Those that were seen in the last few ticks.
        self._shapes: dict[object, _Shape] = {}
        self._table.on_eviction.append(self._shapes.clear)

    def position(self, model: str) -> int:
        return self._table.position(MODELS, model)

    def forecast(self, task: Task, weights: Weights | None = None) -> Forecast:
        features, tenant = self._reader.read(task.request), task.request.tenant or DEFAULT_TENANT
        is_label, weights = weights is not None, weights or self.corrections.tenants.get(tenant)
        size, ease = self.lengths.size(features), self.quality.ease(features)
        topics = self.quality.regression.topics(features.words, [m.position for m in self._models])
        noise, shape = self.quality.split_noise(ease), self._shape(features)
        forecast = Forecast(features, size, ease, noise, *shape, topics, tenant)
        forecast.is_blind = self._is_blind
        if weights is not None:
            forecast.unlabelled = msgspec.structs.replace(forecast, ease=ease.copy())
            moved = stakes.fitted if is_label else stakes.corrected
            forecast.consequences = moved(shape[1], self._labels.kinds(features), weights)
            self._labels.correct(forecast, weights, self._models)
            forecast.readings = {
                model.position: self._calibration.own_reading(model, tenant, weights)
                for model in self._models
            }
            if features.steps and self._models and not is_label:
                index = self._rng.randrange(len(features.steps))
                claims = [self._claims(each, index) for each in (forecast, forecast.unlabelled)]
                forecast.worth = weights.worth(*claims)
        return forecast

    def _shape(self, features: Features) -> _Shape:
        if (shape := self._shapes.get(features.steps)) is None:
            bulks = self.lengths.bulks(features)
            shape = self._shapes[features.steps] = bulks, stakes.predict(bulks)
        return shape

    def _claims(self, forecast: Forecast, index: int) -> tuple[float, float]:
        prospects = self.quality.prospects(forecast, index, self._models)
        return stakes.claims(forecast.consequences, index, prospects.values())

    def recall(self, forecast: Forecast, results: Sequence[StepResult]) -> None:
        self._labels.recall(forecast, results, {model.name: model for model in self._models})

    def read(
        self, now: float, run: Run, completion: Completion, woke_at: float, *, is_timed: bool
    ) -> Draft:
        """Learn from an output, and say how likely it is to be right."""
        step, model, forecast = run.step, run.choice.model, run.step.job.forecast
        weight = model.sampler.draw()
        if is_timed:
            timing.measure(run.answered_at(now), run, completion, woke_at, weight > 0)
        if step.best is not None:
            overrun = self.lengths.compare(forecast, model, completion, step.best)
        elif weight or completion.finish_reason == "length":
            overrun = self.lengths.learn(forecast, step.index, model, completion)
        else:
            overrun = self.lengths.recall(forecast, step.index, model, completion.output_tokens)
        draft = Draft(run, completion, now, run.choice.prospect)
        if run.is_adapted:
            # A poor adapter must not make its base look worse.
            self.judge.weigh_only(draft, overrun)
            return draft
        model.scored = completion.quality_score is not None
        if model.judge is not None:
            model.scored = model.scale.is_telling and model.judge.reputation.is_trusted()
        self.judge.weigh(draft, overrun, weight)
        self.voting.read(draft, weight > 0)
        self._declines.note_output(draft)
        return draft

    def note_end(self, forecast: Forecast) -> None:
        self._ended.append(forecast.unlabelled or forecast)

    def feedback(self, task: Task, correct: bool) -> None:
        if not self._labels.is_telling(task.request.tenant, correct):
            return
        weights = self.corrections.tenants.get(task.request.tenant or DEFAULT_TENANT) or Weights()
        forecast, models = self.forecast(task, weights), {m.name: m for m in self._models}
        self.corrections.learn(
            self._labels.observe(forecast, weights, task.results, models, correct)
        )

    def tick(self, now: float) -> None:
        self._ticks += 1
        self.corrections.tick(now)
        is_scored = any(m.scored or (m.scale.total and m.judge is None) for m in self._models)
        self._is_blind = not is_scored and any(model.speed.samples for model in self._models)
        self._table.make_room([model.position for model in self._models])
        for model in self._models:
            model.sampler.tick()
        # The two are the longest things that a router does, so they never share a tick.
        if self._ticks % CONCLUDING_TICKS:
            self._calibrate(None)
            if apart := sorted(self.groups.apart):
                self._calibrate(apart[self._turn % len(apart)])
                self._turn += 1
            return
        self._declines.tick(now)
        self.voting.tick()
        if (tenant := self.groups.review()) is not None:
            for group in [None, tenant] * min(len(self._models), CALIBRATED_AT_ONCE):
                self._calibrate(group)
        self._shapes.clear()
        while self._ended:
            forecast = self._ended.popleft()
            words = forecast.features.words
            if not forecast.has_doubtful_grades:
                self.quality.regression.conclude(words, forecast.ease, forecast.topics)
            self.lengths.conclude(forecast.features, forecast.size)

    def _calibrate(self, tenant: str | None) -> None:
        score_scale.calibrate([model.scale_of(tenant) for model in self._models])
        self.quality.follow_lengths(self.lengths.variances.step)
        models = self._models
        if len(models) > CALIBRATED_AT_ONCE:
            first = self._ticks * CALIBRATED_AT_ONCE % len(models)
            models = [models[first - back] for back in range(CALIBRATED_AT_ONCE)]
        for model in models:
            self._calibration.correct(model, model.scale_of(tenant))

    def share(self) -> bytes | None:
        lengths, quality = self.lengths.regression.share(), self.quality.regression.share()
        news = self.groups.news_of(None)
        apart, histories = self.groups.share(), self._declines.share()
        if lengths or quality or news or any(histories) or apart:
            variances = self.lengths.variances
            return msgspec.msgpack.encode(
                _Shared(FORMAT, lengths, quality, news, histories, variances, apart)
            )
        return None

    def absorb(self, data: bytes) -> None:
        shared = msgspec.msgpack.decode(data, type=_Shared)
        if shared.format != FORMAT:
            return
        self.lengths.regression.absorb(shared.lengths)
        self.quality.regression.absorb(shared.quality)
        self.lengths.adopt(shared.variances)
        self._declines.absorb(shared.histories)
        for tenant, news in shared.apart.items():
            self.groups.absorb(tenant, news)
        self.groups.absorb(None, shared.scales)

    def save(self) -> bytes:
        saved = _Saved(
            FORMAT,
            self.lengths.regression.save(),
            self.quality.regression.save(),
            {model.name: (model.speed, model.scale.save()) for model in self._models},
            {model.name: model.allowance.reserve for model in self._models},
            self.quality.traits,
            self.lengths.variances,
            self._declines.save(),
            self.groups.save(),
            corrections=self.corrections.save(),
        )
        return msgspec.msgpack.encode(saved)

    def restore(self, data: bytes) -> None:
        self.corrections.restore(msgspec.msgpack.decode(data, type=_SavedLabels).corrections)
        saved = msgspec.msgpack.decode(data, type=_Saved)
        if saved.format != FORMAT:
            raise ValueError(f"What was learned is in format {saved.format}, not {FORMAT}.")
        self.lengths.regression.restore(saved.lengths)
        self.lengths.variances = saved.variances
        self._declines.absorb(saved.histories)
        self.quality.regression.restore(saved.quality)
        self.groups.restore(saved.apart)
        self.quality.traits = saved.traits
        for model in self._models:
            if model.name in saved.models:
                model.speed, histogram = saved.models[model.name]
                model.scale.restore(histogram)
                model.allowance.reserve = min(model.allowance.reserve, saved.reserves[model.name])
                self._calibrate(None)
