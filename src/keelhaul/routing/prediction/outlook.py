"""What lies ahead of a step in a job with parallel steps or loops.

Each step that runs is routed as if it began a chain: the longest path from it to the job's end. So
one that is off the job's longest path finds slack, and may spend that on a cheaper or a stronger
model. The job's other work is shared out among the steps that run.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.step_ids import StepId, index_of, item_of, round_id, round_of
from keelhaul.routing.interface import Task

# Until jobs have shown otherwise: the chance that a round is followed by another, and the length
# of an array that a step has yet to write.
GUESSED_REPEAT, GUESSED_ITEMS = 0.4, 8.0
# The slowest of n items takes longer than their mean by this times the logarithm of n.
STRAGGLING = 0.4
MEMORY = 100
# Clients choose their own labels, so their number needs a bound.
MOST_KINDS = 4096

_Kind = tuple[str | None, str | None, str]


class Ahead(NamedTuple):
    # The time of each step on the path, in tokens. The first is the task's own.
    path: list[float]
    # The work that the task stands for, over the path's sum.
    breadth: float


class _Means:
    """By a tenant's workflow and kind of step."""

    def __init__(self, guess: float) -> None:
        self._guess = guess
        self._means: dict[_Kind, tuple[float, int]] = {}

    def get(self, request: JobRequest, index: int) -> float:
        return self._means.get(_kind(request, index), (self._guess, 1))[0]

    def observe(self, request: JobRequest, index: int, value: float) -> None:
        # It goes to the back, so that the kind that was seen longest ago is the one forgotten.
        mean, count = self._means.pop(kind := _kind(request, index), (self._guess, 1))
        count = min(count + 1, MEMORY)
        self._means[kind] = mean + (value - mean) / count, count
        if len(self._means) > MOST_KINDS:
            del self._means[next(iter(self._means))]


class Outlook:
    def __init__(self) -> None:
        self._repeats = _Means(GUESSED_REPEAT)
        self._items = _Means(GUESSED_ITEMS)

    def observe(self, progress: JobProgress, step: StepId) -> None:
        """The step has been committed."""
        request, index = progress.request, index_of(step)
        asked = request.steps[index]
        if asked.repeat is not None and round_of(step) + 1 < asked.repeat.max:
            has_ended = (
                index in progress.finished
                and round_id(index, round_of(step) + 1) not in progress.outputs
            )
            self._repeats.observe(request, index, not has_ended)
        elif asked.for_each is not None and asked.for_each.step is not None and not item_of(step):
            self._items.observe(request, index, len(progress.items(index) or ()))

    def ahead(self, task: Task, tokens: Sequence[float], slots: int, *, is_whole: bool) -> Ahead:
        """`tokens` is for one run of each step. `is_whole` asks for all of the job."""
        progress, slots = task.progress, max(slots, 1)
        ready = progress.ready_counts()
        # For each step: the work that is left of it, and its path, which is one entry a run.
        work, paths, lengths = (
            [0.0] * len(tokens),
            [list[float]()] * len(tokens),
            [0.0] * len(tokens),
        )
        for index in reversed(range(len(tokens))):
            loop = progress.graph.loops.get(index)
            if index in progress.finished or (loop is not None and index != loop.start):
                continue
            if loop is not None:
                own = self._rounds(progress, loop, tokens, ready)
                work[index] = sum(own)
            else:
                width = self._width(progress, index)
                work[index] = width * tokens[index]
                own = [tokens[index] * _slowdown(width, slots)]
            followers = progress.graph.followers[index if loop is None else loop[-1]]
            longest = max(
                (f for f in followers if f < len(tokens)), key=lengths.__getitem__, default=None
            )
            paths[index] = own if longest is None else own + paths[longest]
            lengths[index] = sum(paths[index])
        if is_whole:
            path = paths[max(range(len(tokens)), key=lengths.__getitem__)]
            # However the work is arranged, the pool can do only so much at once.
            path = [*path[:-1], path[-1] + max(sum(work) / slots - sum(path), 0.0)]
            return Ahead(path, max(sum(work), 1.0) / sum(path))
        loop, own_tokens = progress.graph.loops.get(task.index), tokens[task.index]
        path = [own_tokens, *paths[task.index if loop is None else loop.start][1:]]
        at_hand = sum(
            [count * tokens[index_of(s)] for s, count in ready.items() if index_of(s) < len(tokens)]
        )
        share = max(sum(work) - at_hand, 0.0) / max(sum(ready.values()), 1)
        return Ahead(path, (own_tokens + share) / sum(path))

    def runs(self, progress: JobProgress, index: int) -> float:
        """How many times a step of a new job is expected to run, one after another."""
        loop = None if progress.is_chain else progress.graph.loops.get(index)
        return 1.0 if loop is None else 1 + self._further_rounds(progress, loop, 0)

    def _width(self, progress: JobProgress, index: int) -> float:
        if progress.request.steps[index].for_each is None:
            return 1.0
        if (items := progress.items(index)) is None:
            return self._items.get(progress.request, index)
        return progress.items_left(index) or len(items)

    def _rounds(
        self, progress: JobProgress, loop: range, tokens: Sequence[float], ready: dict[StepId, int]
    ) -> list[float]:
        """The rest of the round at hand, and then the expected rounds, however many are allowed."""
        at_hand = next((step for step in ready if index_of(step) in loop), loop.start)
        further = self._further_rounds(progress, loop, round_of(at_hand))
        path = list(tokens[index_of(at_hand) : loop.stop])
        if further:
            runs = max(round(further * len(loop)), 1)
            path += [further * sum(tokens[loop.start : loop.stop]) / runs] * runs
        return path

    def _further_rounds(self, progress: JobProgress, loop: range, at_hand: int) -> float:
        repeat = progress.request.steps[loop[-1]].repeat
        assert repeat is not None
        chance = self._repeats.get(progress.request, loop[-1])
        return sum([chance**more for more in range(1, repeat.max - at_hand)])


def _slowdown(width: float, slots: int) -> float:
    """How much longer than one item all of them take."""
    return max(1 + STRAGGLING * math.log(max(width, 1.0)), width / slots)


def _kind(request: JobRequest, index: int) -> _Kind:
    return request.tenant, request.workflow, request.steps[index].kind
