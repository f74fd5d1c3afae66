"""Rivals that take the most confident model whose load is within a slack of the lowest."""

from collections.abc import Sequence
from typing import ClassVar

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Choice, Step
from keelhaul.routing.state import RouterState
from keelhaul_bench.routing.rivals.base import Brief, Knob, Rival

_SLACKS = (0, 0.25, 0.5, 1, 1.5, 2, 3, 4, 6, 8, 12, 16, 32, 100, 1e6)
_MARGINS = (0, 0.01, 0.02, 0.035, 0.05, 0.07, 0.1, 0.15, 0.2, 0.3)
# Seconds of queue that a predicted token costs. The more, the weaker the ageing.
_AGEINGS = (0, 0.001, 0.005, 0.02, 0.05, 1)


def _most_confident(
    choices: Sequence[Choice], loads: Sequence[float], lightest: int, slack: float, margin: float
) -> Choice:
    limit = (1 + slack) * loads[lightest]
    near = (choice for choice, load in zip(choices, loads, strict=True) if load <= limit)
    best = max(near, key=lambda choice: choice.confidence)
    return best if best.confidence - choices[lightest].confidence >= margin else choices[lightest]


class ChimeraStep(Rival):
    """Chimera (arXiv 2603.22206), choosing again at every step."""

    knobs: ClassVar = {
        "slack": Knob(2, _SLACKS),
        "margin": Knob(0.02, _MARGINS),
        "own_time": Knob(0, (0, 1)),
        "reserve_whole_job": Knob(0, (0, 1)),
        "seconds_per_token": Knob(0.005, _AGEINGS),
        **Rival.knobs,
    }
    openings: ClassVar = (
        {"slack": 1, "margin": 0.02, "own_time": 0, "reserve_whole_job": 1},
        {"slack": 6, "margin": 0.05, "own_time": 0, "reserve_whole_job": 0},
        {"slack": 2, "margin": 0.05, "own_time": 1, "reserve_whole_job": 1},
        {"slack": 4, "margin": 0.1, "own_time": 1, "reserve_whole_job": 0},
        {"slack": 0.25, "margin": 0.05, "own_time": 1, "patience": 100},
        *Rival.openings,
    )

    def __init__(self, state: RouterState, brief: Brief) -> None:
        super().__init__(state, brief)
        self._job_tokens = [0.0] * len(brief.could_carry)

    def rule(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        choice = self._choose(step, choices)
        self._job_tokens[choice.model.rank] += step.job.remaining_tokens
        return choice

    def _choose(self, step: Step, choices: Sequence[Choice]) -> Choice:
        loads = [self.price(c.model) + self.settings["own_time"] * c.seconds for c in choices]
        lightest = min(range(len(choices)), key=lambda n: (loads[n], -choices[n].confidence))
        return _most_confident(
            choices, loads, lightest, self.settings["slack"], self.settings["margin"]
        )

    def price(self, model: ModelState) -> float:
        whole_job = self.settings["reserve_whole_job"]
        tokens = self._job_tokens[model.rank] if whole_job else model.tokens_in_flight
        return tokens * model.speed.token_s / max(model.slots, 1)

    def priority(self, now: float, step: Step) -> float:
        return now + self.settings["seconds_per_token"] * step.job.remaining_tokens

    def tick(self, now: float) -> None:
        if self.settings["reserve_whole_job"]:
            for model in self.state.models:
                running = (run.step for server in model.servers for run in server.runs)
                steps = (*running, *model.waiting)
                self._job_tokens[model.rank] = sum([step.job.remaining_tokens for step in steps])


class ChimeraJob(ChimeraStep):
    """Chimera as published: later steps keep the first step's model."""

    def _choose(self, step: Step, choices: Sequence[Choice]) -> Choice:
        if step.index:
            for choice in choices:
                if choice.model.name == step.job.task.results[-1].model:
                    return choice
        return super()._choose(step, choices)


class FirstVersion(Rival):
    """The rule that keelhaul first shipped with."""

    knobs: ClassVar = {
        "slack": Knob(3, _SLACKS),
        "margin": Knob(0.02, _MARGINS),
        "seconds_per_token": Knob(0.005, _AGEINGS),
        **Rival.knobs,
    }
    openings: ClassVar = (
        {"slack": 1.5, "margin": 0.02},
        {"slack": 6, "margin": 0.1},
        {"slack": 0.5, "patience": 100},
        *Rival.openings,
    )
    exploration = 0.01

    def rule(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        free = [n for n, choice in enumerate(choices) if choice.model.open]
        if free and self.state.rng.random() < self.exploration:
            return choices[self.state.rng.choice(free)]
        loads = [self.price(choice.model) + choice.seconds for choice in choices]
        lightest = min(free or range(len(choices)), key=loads.__getitem__)
        return _most_confident(
            choices, loads, lightest, self.settings["slack"], self.settings["margin"]
        )

    def priority(self, now: float, step: Step) -> float:
        delay_s = self.settings["seconds_per_token"] * step.job.remaining_tokens
        return step.job.task.accepted_at + delay_s

    def price(self, model: ModelState) -> float:
        return model.tokens_in_flight * model.speed.token_s / max(model.slots, 1)
