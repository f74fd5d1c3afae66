"""Rivals that do not weigh quality against load."""

from bisect import bisect
from collections import deque
from collections.abc import Sequence
from itertools import accumulate
from typing import ClassVar
from zlib import crc32

from keelhaul.routing.pool.work import Choice, Draft, Step
from keelhaul.routing.state import RouterState
from keelhaul_bench.routing.rivals.base import Brief, Knob, Rival, Settings, occupancy

_FILLS = (0, 0.1, 0.2, 0.35, 0.5, 0.65, 0.8, 0.9, 1.0, 1.1, 1.25, 1.4, 1.6, 2.0, 3.0)


class Ranking:
    """Where a value stands among recent ones, from 0 to 1, by weight."""

    def __init__(self) -> None:
        self._recent: deque[tuple[float, float]] = deque(maxlen=2000)
        self._values: list[float] = []
        self._below = [0.0]
        self._until_sort = 1

    def place(self, value: float, weight: float = 1.0) -> float:
        self._recent.append((value, weight))
        self._until_sort -= 1
        if not self._until_sort:
            self._until_sort = 1 + len(self._recent) // 4
            ranked = sorted(self._recent)
            self._values = [value for value, _ in ranked]
            self._below = [0.0, *accumulate(weight for _, weight in ranked)]
        return self._below[bisect(self._values, value)] / self._below[-1]


class ShortestQueue(Rival):
    def rule(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        return min(reversed(choices), key=occupancy)


class KvRouter(Rival):
    """The rule of llm-d and Dynamo: the server with the least uncached prefill plus load.

    Neither chooses among models, so here all servers compete, with a bonus for stronger models.
    """

    knobs: ClassVar = {
        "bonus_s": Knob(0.5, (0, 0.1, 0.25, 0.5, 1, 2, 4, 8)),
        "full_server_s": Knob(2, (0.25, 0.5, 1, 2, 4, 8, 16)),
        **Rival.knobs,
    }

    def rule(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        def cost(choice: Choice) -> float:
            prefill_s = min(
                self.prefill_s(step, server) for server in choice.model.open or choice.model.servers
            )
            return (
                self.settings["cache_weight"] * prefill_s
                + self.settings["full_server_s"] * occupancy(choice)
                - self.settings["bonus_s"] * choice.model.rank
            )

        return min([choice for choice in choices if choice.model.open] or choices, key=cost)


class FixedSplit(Rival):
    """Fills the stronger models to set shares of their capacity. The first takes the rest."""

    knobs: ClassVar = {
        "fill_middle": Knob(0.8, _FILLS),
        "fill_top": Knob(0.8, _FILLS),
        "whole_jobs": Knob(0, (0, 1)),
        **Rival.knobs,
    }
    openings: ClassVar[Sequence[Settings]] = (
        {"fill_middle": 1.0, "fill_top": 1.0},
        {"fill_middle": 0.9, "fill_top": 0.5},
        *Rival.openings,
    )

    def rule(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        if self.settings["whole_jobs"]:
            return self.at(crc32(step.job.task.id.encode()) / 2**32, choices)
        return self.at(self.state.rng.random(), choices)

    def at(self, place: float, choices: Sequence[Choice]) -> Choice:
        """The model that serves this place in the split, where 0 is the strongest end."""
        for choice in choices[:0:-1]:
            fill = self.settings["fill_top" if choice is choices[-1] else "fill_middle"]
            place -= fill * self.brief.could_carry[choice.model.rank]
            if place < 0:
                return choice
        return choices[0]


class Threshold(FixedSplit):
    """The same split, with the steps that look hardest going to the strongest models."""

    knobs: ClassVar = {k: knob for k, knob in FixedSplit.knobs.items() if k != "whole_jobs"}

    def __init__(self, state: RouterState, brief: Brief) -> None:
        super().__init__(state, brief)
        self._ease = Ranking()

    def rule(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        ease = choices[0].confidence + 1e-6 * self.state.rng.random()
        return self.at(self._ease.place(ease, choices[0].tokens), choices)


class Cascade(FixedSplit):
    """Starts cheap, and asks a stronger model when the score is among that model's lowest.

    It is kinder than the textbook's: a share of steps may start higher, a full model is passed
    over, and the draft more likely to be right may be kept.
    """

    knobs: ClassVar = {
        "escalated": Knob(0.1, (0, 0.02, 0.05, 0.1, 0.15, 0.2, 0.3, 0.45, 0.6, 0.8, 1.0)),
        "fill_middle": Knob(0.35, _FILLS),
        "fill_top": Knob(0, _FILLS),
        "to_strongest": Knob(1, (0, 1)),
        "keep_last": Knob(0, (0, 1)),
        **Rival.knobs,
    }
    openings: ClassVar = (
        {"escalated": 0.2, "fill_middle": 0, "fill_top": 0, "to_strongest": 0},
        {"escalated": 0.2, "fill_middle": 0.5, "fill_top": 0.2, "to_strongest": 0},
        {"escalated": 0.1, "fill_middle": 0.8, "fill_top": 0.35, "to_strongest": 1},
        {"escalated": 0.02, "fill_middle": 0.9, "fill_top": 0.8, "to_strongest": 1},
        *Rival.openings,
    )

    def __init__(self, state: RouterState, brief: Brief) -> None:
        super().__init__(state, brief)
        self._scores = [Ranking() for _ in brief.could_carry]

    def rule(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        first = self.at(self.state.rng.random(), choices)
        return next((choice for choice in (first, *choices) if choice.model.open), first)

    def try_again(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice | None:
        draft: Draft = step.drafts[-1]
        rank, score = draft.run.choice.model.rank, draft.completion.quality_score
        if score is None or self._scores[rank].place(score) >= self.settings["escalated"]:
            return None
        free = [choice for choice in choices if choice.model.rank > rank and choice.model.open]
        return free[-1 if self.settings["to_strongest"] else 0] if free else None

    def best_draft(self, step: Step) -> Draft:
        return step.drafts[-1] if self.settings["keep_last"] else super().best_draft(step)
