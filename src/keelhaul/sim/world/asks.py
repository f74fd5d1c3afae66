"""Steps whose lengths a client sets: an agent's turns, and long reasoning."""

import math
from dataclasses import dataclass
from typing import Self

from keelhaul.sim.world import markers
from keelhaul.sim.world.draws import normals
from keelhaul.sim.world.spec import Kind, World
from keelhaul.sim.world.truth import JobTruth, Outcome, Pairing

LONGEST_OUTPUT_TOKENS = 60_000
# The standard deviation of log length between tries.
_TRY_SPREAD = 0.15


@dataclass(frozen=True, slots=True)
class Ask:
    step: int
    kind: Kind
    # The output's usual length, with its reasoning.
    tokens: float
    reasoning_share: float = 0.0
    calls_tool: bool = False

    def marker(self) -> str:
        """Tells a simulated server of this, wherever it stands in the prompt."""
        shares = self.reasoning_share, self.kind.difficulty, self.kind.harm, self.kind.repair
        thousandths = [round(1000 * each) for each in shares]
        return markers.ASK.seal(self.step % 256, round(self.tokens), *thousandths, self.calls_tool)

    @classmethod
    def find(cls, prompt: str, step: int) -> Self | None:
        for fields in markers.ASK.from_last_in(prompt):
            if fields and fields[0] == step:
                _, tokens, *thousandths, calls_tool = fields
                reasoning_share, *traits = (each / 1000 for each in thousandths)
                kind = Kind("asked", tokens, traits[0], traits[1], traits[2])
                return cls(step, kind, tokens, reasoning_share, calls_tool)
        return None

    def attempt(
        self, world: World, job: JobTruth, model: int, lives: int, nonce: int, max_tokens: int
    ) -> Outcome:
        outcome = Pairing(world, job, self.step, self.kind, model).attempt(lives, nonce)
        noise = normals(job.seed, 1 + self.step, 1 + model, 1 + nonce)[-1]
        usual = self.tokens * world.models[model].verbosity
        tokens = max(8, min(round(usual * math.exp(_TRY_SPREAD * noise)), LONGEST_OUTPUT_TOKENS))
        if tokens > max_tokens:
            outcome = Outcome(max_tokens, "length", False, 0, None)
        outcome.tokens = min(tokens, max_tokens)
        outcome.reasoning_tokens = min(int(tokens * self.reasoning_share), max_tokens)
        return outcome
