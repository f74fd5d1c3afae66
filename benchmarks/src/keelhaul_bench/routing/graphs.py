"""Jobs with parallel steps and loops.

A world's jobs are drawn as chains, and then sent as graphs that do the very same work. So each form
meets the same outcomes and deadlines. A job is right if none of its steps spoils it.
"""

import dataclasses
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from statistics import fmean
from typing import NamedTuple

from msgspec.structs import replace

from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import ForEach, Repeat, StepRequest, Until
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.step_ids import NO_STEP, StepId, index_of, item_of, round_of
from keelhaul.routing import create_router
from keelhaul.routing.interface import Commit, Task
from keelhaul.sim.world import World
from keelhaul_bench.routing.arrivals import Arrival, Fate, schedule
from keelhaul_bench.routing.engine import Engine
from keelhaul_bench.routing.trial import Trial

Steps = tuple[StepRequest, ...]
_PASS, _FAIL = "PASS ", "FAIL "
_NO_OUTPUT = StepResult("", "", None, 0, "stop", 1)


def _fork(chain: Steps) -> Steps:
    """The fifth step needs only the first, and is otherwise just like the second."""
    plan, solve, check, revise, aside, merge = (
        replace(step, name=f"step{index}") for index, step in enumerate(chain)
    )
    aside, merge = replace(aside, needs=("step0",)), replace(merge, needs=("step3", "step4"))
    return plan, solve, check, revise, aside, merge


def _items(chain: Steps) -> Steps:
    plan, *solves, merge = chain
    return plan, replace(solves[0], for_each=ForEach(tuple(range(len(solves))))), merge


def _loop(chain: Steps, most: int) -> Steps:
    plan, solve, check = chain[:3]
    repeat = Repeat("solve", Until(_PASS.strip()), most)
    return plan, replace(solve, name="solve"), replace(check, repeat=repeat)


class Shape(NamedTuple):
    # The kinds of its chains' steps. Each chain is as common as it is listed.
    chains: tuple[str, ...]
    # The steps that its deadline allows for.
    path: str
    forms: dict[str, Callable[[Steps], Steps]]


SHAPES = {
    "fork": Shape(
        ("plan solve check revise solve revise",),
        "plan solve check revise revise",
        {"chain": tuple, "needs": _fork},
    ),
    "items": Shape(
        (f"plan {'solve ' * 6}revise",),
        "plan solve solve revise",
        {"chain": tuple, "for_each": _items},
    ),
    "loop": Shape(
        tuple(f"plan{' solve check' * rounds}" for rounds in (1, 1, 2, 3)),
        "plan solve check solve check",
        {"chain": tuple, "max 3": partial(_loop, most=3), "max 16": partial(_loop, most=16)},
    ),
}


def with_shape(world: World, shape: Shape) -> World:
    """The world with one workflow, whose deadline is as loose as those that it replaces."""
    tokens = {kind.name: kind.median_tokens for kind in world.kinds}
    token_s = fmean(w.deadline_s / sum(tokens[kind] for kind in w.kinds) for w in world.workflows)
    deadline_s = token_s * sum(tokens[kind] for kind in shape.path.split())
    workflows = tuple(
        dataclasses.replace(
            world.workflows[0], name=chain, kinds=tuple(chain.split()), deadline_s=deadline_s
        )
        for chain in shape.chains
    )
    tenants = tuple(dataclasses.replace(t, mix=(1,) * len(workflows)) for t in world.tenants)
    return dataclasses.replace(world, workflows=workflows, tenants=tenants)


class Done(NamedTuple):
    """One committed step, item or round."""

    model: str
    seconds: float
    attempts: int
    is_right: bool


class GraphEngine(Engine):
    def __init__(self, trial: Trial, form: Callable[[Steps], Steps]) -> None:
        pool = trial.pool
        arrivals = schedule(pool.ground, trial.case, pool.capacity, trial.seed)
        for arrival in arrivals:
            task = arrival.task
            # A chain's name or wording would give away its rounds.
            steps = form(tuple(StepRequest(step.kind, step.kind) for step in task.request.steps))
            request = replace(task.request, workflow="graph", steps=steps)
            arrival.task = Task(task.id, request, task.accepted_at)
        super().__init__(pool.ground, trial.case, arrivals, pool.counts)
        self.assign([create_router(1000 * trial.seed + cell) for cell in range(pool.cells)])
        # By place in the chain.
        self.done = defaultdict[int, list[Done]](list)
        # By job and task: the chain as if it had reached that task's step, and when it did.
        self._branches = defaultdict[str, dict[Task, Arrival]](dict)

    def _arrival_of(self, task: Task) -> Arrival:
        return self._branches[task.id][task]

    def _advance(self, arrival: Arrival) -> None:
        self._advance_branch(arrival, arrival.task)

    def _advance_branch(self, whole: Arrival, task: Task) -> None:
        if task.step != NO_STEP:
            chain, place = whole.job.request, _place(task.request.steps, task.step)
            stand_in = Task(task.id, chain, self.now, JobProgress(chain, [_NO_OUTPUT] * place))
            lives = [1] * (place + 1)
            self._branches[task.id][task] = Arrival(whole.job, stand_in, 0.0, lives, whole.cell)
        self.routers[whole.cell].advance(self.now, task)
        self._perform(self.routers[whole.cell])

    def _commit(self, commit: Commit) -> None:
        task, result, whole = commit.task, commit.result, self.arrivals[commit.task.id]
        if whole.fate:
            return
        branch = self._branches[task.id].pop(task)
        outcome, place = branch.drafts[result.output], branch.task.index
        seconds = self.now - branch.task.accepted_at
        self.done[place].append(Done(result.model, seconds, result.attempts, outcome.right))
        whole.history.append(min(whole.lives, outcome.lives))
        verdict = _PASS if place == len(whole.job.request.steps) - 1 else _FAIL
        steps = task.commit(replace(result, output=verdict + result.output))
        others = [dataclasses.replace(task, step=step) for step in steps]
        for each in task, *others:
            self._advance_branch(whole, each)
        if task.progress.is_complete:
            self._complete(whole)

    def _end(self, arrival: Arrival, fate: Fate) -> None:
        super()._end(arrival, fate)
        for task in self._branches.pop(arrival.task.id, ()):
            self.routers[arrival.cell].drop(self.now, task)


def _place(steps: Steps, step: StepId) -> int:
    """Where the chain has it. Loops are of two steps, and come last."""
    widths = [len(s.for_each.items or ()) if s.for_each else 1 for s in steps[: index_of(step)]]
    return sum(widths) + (item_of(step) or 0) + 2 * round_of(step)
