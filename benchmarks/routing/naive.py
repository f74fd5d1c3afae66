"""The obvious design: replicas share every server through counters that they see late.

A step goes to the strongest model whose predicted tokens in flight are under its budget, and there
to the server with the fewest. Each of the design's three weaknesses can be switched on alone.
"""

import math
import random
from collections import defaultdict
from dataclasses import dataclass
from statistics import fmean, median

from keelhaul.jobs.result import StepResult
from keelhaul.routing.interface import Attempt, Commit, Refusal, Send
from keelhaul.sim.world import Traffic
from keelhaul.sim.world.truth import Pairing

# What an operator would set from the true mean length of a step.
BUDGET_TOKENS_PER_SLOT = 300


@dataclass(frozen=True)
class Design:
    view_age_s: float = 0.0
    two_choices: bool = False
    leaks: bool = False
    predicts_median: bool = False


def profile_lengths(world, summarise):
    """A length for each kind of step, from a sample of past jobs."""
    traffic, lengths = Traffic(world, -1), defaultdict(list)
    for job in (traffic.next_job() for _ in range(5000)):
        for index, step in enumerate(job.request.steps):
            kind = world.kind_of(step.instruction)
            outcome = Pairing(world, job.truth, index, kind, 0).attempt(lives=1, nonce=0)
            lengths[step.kind].append(outcome.tokens)
    return {kind: summarise(sample) for kind, sample in lengths.items()}


class Board:
    """The shared counters, and the copy of them that replicas act on."""

    def __init__(self, design, world):
        self.design = design
        self.lengths = profile_lengths(world, median if design.predicts_median else fmean)
        self.models = []
        self.reserved = defaultdict(float)
        self.view, self.fullness, self.idlest = {}, {}, {}
        self._viewed_at = -math.inf

    def look(self, now):
        if now - self._viewed_at >= self.design.view_age_s:
            self._viewed_at, self.view = now, self.reserved.copy()
            for model in self.models:
                budget = BUDGET_TOKENS_PER_SLOT * model.slots * len(model.servers)
                self.fullness[model.name] = sum(map(self.view.__getitem__, model.servers)) / budget
                self.idlest[model.name] = min(model.servers, key=self.view.__getitem__)


class Replica:
    """As much of `Router` as the virtual clock calls."""

    def __init__(self, board, seed):
        self._board, self._rng = board, random.Random(seed)
        self._actions, self._predicted = [], {}

    def hold(self, now, models, slots):
        self._board.models = models

    def admit(self, now, task):
        self._board.look(now)
        return (
            Refusal("Every model looks full.", 1)
            if min(self._board.fullness.values()) >= 1
            else None
        )

    def advance(self, now, task):
        board = self._board
        if len(task.results) == len(task.request.steps):
            return
        board.look(now)
        roomy = [model for model in board.models if board.fullness[model.name] < 1]
        model = roomy[-1] if roomy else min(board.models, key=lambda m: board.fullness[m.name])
        server = board.idlest[model.name]
        if board.design.two_choices:
            server = min(self._rng.choices(model.servers, k=2), key=board.view.__getitem__)
        attempt = Attempt(task, model.name, server, 8192)
        self._predicted[attempt] = board.lengths[task.request.steps[len(task.results)].kind]
        board.reserved[server] += self._predicted[attempt]
        self._actions.append(Send(attempt))

    def finished(self, now, attempt, completion):
        self._board.reserved[attempt.server] -= self._predicted.pop(attempt)
        tokens = completion.output_tokens
        result = StepResult(completion.text, attempt.model, None, tokens, "stop", 1)
        self._actions.append(Commit(attempt.task, result))

    def failed(self, now, attempt, failure):
        predicted = self._predicted.pop(attempt)
        if not self._board.design.leaks:
            self._board.reserved[attempt.server] -= predicted
        self.advance(now, attempt.task)

    def take_actions(self):
        actions, self._actions = self._actions, []
        return actions

    def drop(self, now, task):
        """The abandoned request runs on, and the driver ignores its output."""

    def tick(self, now):
        """Nothing here expires."""

    def share(self, now):
        """The board is all that is shared."""

    def steps_by_model(self, counts):
        return {}

    def model_loads(self, now):
        """Steps wait on servers, not here."""
        return []
