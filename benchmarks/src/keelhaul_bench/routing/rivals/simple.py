"""Plain rules, which do not weigh quality against load."""

from bisect import bisect
from collections import deque
from collections.abc import Sequence
from itertools import accumulate
from zlib import crc32

from keelhaul.admission.refusal import Refusal
from keelhaul.routing.pool.work import Choice, RoutedJob, Step
from keelhaul.routing.state import RouterState
from keelhaul_bench.routing.rivals.base import Brief, Rival, occupancy


class ShortestQueue(Rival):
    def rule(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        return min(reversed(choices), key=occupancy)


class ShortestFirst(ShortestQueue):
    """Admits every job, and serves the least predicted work left. Late jobs go last."""

    reconsiders = True

    def __init__(self, state: RouterState, brief: Brief) -> None:
        super().__init__(state, brief)
        state.backlog.tenants.by_share = 0.0

    def priority(self, now: float, step: Step) -> float:
        return step.job.remaining_tokens + 1e6 * (now > step.job.due_at)

    def refusal(self, now: float, job: RoutedJob, restricted_s: float) -> Refusal | None:
        return None


class StrongestFree(Rival):
    """The strongest model that has a free slot, or whose wait fits a share of the step's slack."""

    slack_share = 0.0

    def rule(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        step_s = (step.job.due_at - now) / len(step.job.step_tokens)
        for choice in reversed(choices):
            slack_s = step_s - choice.seconds
            if occupancy(choice) < 1 or choice.model.wait_s() < self.slack_share * slack_s:
                return choice
        return min(reversed(choices), key=occupancy)


class StrongestInSlack(StrongestFree):
    slack_share = 0.4


class FixedSplit(Rival):
    """Gives whole jobs to the strongest models, up to a share of their true capacity."""

    fill = 0.9

    def rule(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        return self.at(crc32(step.job.task.id.encode()) / 2**32, choices)

    def at(self, place: float, choices: Sequence[Choice]) -> Choice:
        """The model that serves this place in the split, where 0 is the strongest end."""
        could_carry = self.brief.could_carry
        for choice in choices[:0:-1]:
            place -= max(self.fill, 1 / sum(could_carry)) * could_carry[choice.model.rank]
            if place < 0:
                return choice
        return choices[0]


class LooseSplit(FixedSplit):
    fill = 0.7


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


class Cascade(FixedSplit):
    """Asks a stronger model that is free when the score is among the first model's lowest.

    It is kinder than the textbook's: a share of steps start higher, a full model is passed over,
    and the draft more likely to be right is kept.
    """

    fill = 0.35
    escalated = 0.2

    def __init__(self, state: RouterState, brief: Brief) -> None:
        super().__init__(state, brief)
        self._scores = [Ranking() for _ in brief.could_carry]

    def rule(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        first = self.at(self.state.rng.random(), choices)
        return next((choice for choice in (first, *choices) if choice.model.open), first)

    def try_again(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice | None:
        draft = step.drafts[-1]
        rank, score = draft.run.choice.model.rank, draft.completion.quality_score
        if score is None or self._scores[rank].place(score) >= self.escalated:
            return None
        return next((c for c in choices if c.model.rank > rank and c.model.open), None)


class KvRouter(Rival):
    """The rule of llm-d and Dynamo: the server with the least uncached prefill plus load.

    Neither chooses among models, so here all servers compete, with a bonus for stronger models.
    """

    bonus_s = 0.5
    full_server_s = 2.0

    def rule(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        def cost(choice: Choice) -> float:
            prefill_s = min(
                self.prefill_s(step, server) for server in choice.model.open or choice.model.servers
            )
            return (
                self.cache_weight * prefill_s
                + self.full_server_s * occupancy(choice)
                - self.bonus_s * choice.model.rank
            )

        return min([choice for choice in choices if choice.model.open] or choices, key=cost)
