"""What is believed about one job."""

from dataclasses import dataclass, field

from keelhaul.routing.features import Features
from keelhaul.routing.regression import JobEffect

# The chance that a wrong step spoils a sound job, and that a right one mends a spoiled job.
HARM = 0.75
REPAIR = 0.06


@dataclass(slots=True)
class Forecast:
    features: Features
    # How much longer its steps are than the usual (a logarithm), and how much easier (a margin).
    size: JobEffect
    ease: JobEffect
    # How much longer each step is than the job's others, again as a logarithm.
    bulks: list[float]
    # The chance that the steps committed so far leave it on course for a right answer.
    sound: float = 1.0
    # How much better than expected each model, by position, suits it.
    knacks: dict[int, JobEffect] = field(default_factory=dict)

    def sound_after(self, confidence: float) -> float:
        """What `sound` becomes if the next output committed is this likely to be right."""
        return self.sound * (1 - HARM * (1 - confidence)) + (1 - self.sound) * REPAIR * confidence

    @property
    def stake(self) -> float:
        """How much more sound a right output leaves it than a wrong one."""
        return self.sound * HARM + (1 - self.sound) * REPAIR
