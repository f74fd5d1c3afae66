"""A simulated judge, which errs, has tastes and flatters itself."""

import math
from dataclasses import dataclass
from random import Random

from keelhaul.sim.world.draws import normals
from keelhaul.sim.world.truth import Outcome


@dataclass(frozen=True)
class Judge:
    """Its leanings are in standard deviations of its noise."""

    separation: float
    leniency: float = 1.0
    # For its own outputs, for each model's style, and for an output that is e times as long.
    flattery: float = 0.0
    tastes: tuple[float, ...] = (0.0,)
    love_of_length: float = 0.0
    # The share of its own mistakes that look right to it.
    blindness: float = 0.0
    has_logprobs: bool = True
    # How much more it dislikes a reply that is no attempt at an answer than one that is wrong.
    eye_for_decoys: float = 0.0

    @classmethod
    def draw(cls, rng: Random, separation: float) -> "Judge":
        return cls(
            separation,
            leniency=rng.uniform(0, 1.5),
            flattery=rng.choice((0, 0.3, 0.8)),
            tastes=tuple(rng.gauss(0, 0.1) for _ in range(5)),
            love_of_length=rng.choice((0, 0.2, 0.4)),
            blindness=rng.choice((0, 0.3, 0.6)),
            has_logprobs=rng.random() < 0.75,
            eye_for_decoys=rng.choice((0, 0, 1.5)),
        )

    def reply(self, seed: int, step: int, author: int, output: Outcome, *, is_own: bool) -> Outcome:
        """Half of its noise stays with the job or the step."""
        rng = Random(hash((seed, step, author, output.tokens, output.score or 0.0)))
        looks_right = output.right or (is_own and rng.random() < self.blindness)
        liking = self.leniency + self.separation * (looks_right - 0.5) + self.flattery * is_own
        liking -= self.eye_for_decoys * (output.score is None)
        liking += self.tastes[author % len(self.tastes)]
        liking += self.love_of_length * math.log(output.tokens / 150)
        liking += (normals(seed, 99)[0] + normals(seed, 99, step)[0]) / 2 + rng.gauss(0, 0.707)
        sureness = 1 / (1 + math.exp(-1.5 * abs(liking))) if self.has_logprobs else None
        return Outcome(1, "length", True, 0, sureness, "Yes" if liking > 0 else "No")
