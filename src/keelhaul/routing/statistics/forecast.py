"""What is believed about one job."""

import dataclasses

import msgspec
from msgspec.structs import replace

from keelhaul.routing.statistics.effects import Effect
from keelhaul.routing.statistics.features import Features
from keelhaul.routing.statistics.score_scale import Reading


class OwnMargins(msgspec.Struct):
    """What its tenant's labels add to a job's margins."""

    # By their positions. A model's includes what the job's words say.
    by_model: dict[int, float]
    by_kind: dict[int, float]
    # For each unit of `Prospect.features`.
    gains: tuple[float, ...]
    # For a recorded output that beat others.
    odds_if_retried: float
    # Added to the slope of the log-odds in an output's overrun.
    by_overrun: float


class Forecast(msgspec.Struct):
    features: Features
    # How much longer its steps are than the usual (a logarithm), and how much easier (a margin).
    size: Effect
    ease: Effect
    # The variance of the rest of an attempt's noise, which is its step's: what all models share,
    # what one model would repeat, and what is new each time.
    step_noise: tuple[float, float, float]
    # How much longer each step is than the job's others, again as a logarithm.
    bulks: list[float]
    # For each step: the chance that being wrong spoils a sound job, and that being right mends one.
    consequences: list[tuple[float, float]]
    # By model: how much better than usual it does on jobs with these words, as a margin.
    topics: dict[int, float]
    tenant: str
    # None if its tenant has given no labels.
    own: OwnMargins | None = None
    # By model: how those labels say that its outputs should be read.
    readings: dict[int, Reading] = {}
    # Scales its stakes, so that those labels cannot outbid other tenants.
    worth: float = 1.0
    # What would be believed without those labels. Only that teaches what tenants share.
    unlabelled: "Forecast | None" = None
    # How much wordier than usual each model has been on this job, also as a logarithm.
    wordiness: dict[int, float] = {}
    # For a call of a session: how much of a step is expected of each after the call's own.
    later: tuple[float, ...] = ()
    # How many of those steps are expected to be bound, by the names of the models they may use.
    later_bounds: dict[tuple[str, ...], float] = {}
    # The noise of the current step, once one of its outputs has lost to another.
    noise: Effect | None = None
    # The chance that the steps committed so far leave it on course for a right answer.
    sound: float = 1.0
    # What that would be if each of those steps had gone as was expected before it ran.
    expected_sound: float = 1.0
    # Whether the pool has given outputs, and none had a score.
    is_blind: bool = False
    # Whether a judge that was still being tested has graded one of its outputs.
    has_doubtful_grades: bool = False

    def copy(self) -> "Forecast":
        size, ease, wordiness = self.size.copy(), self.ease.copy(), self.wordiness.copy()
        copy = replace(self, size=size, ease=ease, wordiness=wordiness, noise=None)
        copy.unlabelled = self.unlabelled and self.unlabelled.copy()
        return copy

    def leave_out(self, count: int) -> None:
        """Forget its first steps, which were other calls'."""
        self.features = dataclasses.replace(self.features, steps=self.features.steps[count:])
        self.bulks, self.consequences = self.bulks[count:], self.consequences[count:]
        if self.unlabelled is not None:
            self.unlabelled.leave_out(count)

    def stakes(self, index: int, sound: float) -> tuple[float, float]:
        """What `sound` becomes if this step is wrong, and how much higher if it is right."""
        harm, repair = self.consequences[index]
        return sound * (1 - harm), sound * harm + (1 - sound) * repair

    def advance(self, index: int, confidence: float, expected: float) -> None:
        """The step is committed. Its chance of being right is given after its output and before."""
        if_wrong, stake = self.stakes(index, self.expected_sound)
        self.expected_sound = if_wrong + stake * expected
        if_wrong, stake = self.stakes(index, self.sound)
        self.sound, self.noise = if_wrong + stake * confidence, None
