"""Counts the steps that wait for each model."""

from collections import Counter
from collections.abc import Iterable

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import RoutedJob, Step
from keelhaul.routing.server_choice import fitting
from keelhaul.routing.state import RouterState


def count_waiting(state: RouterState) -> Counter[ModelState]:
    """A step with no model yet counts only for those that it may use, in proportion to slots."""
    counts = Counter({model: len(model.waiting) + len(model.held_back) for model in state.models})
    for models, steps in _undecided(state).items():
        weights = {model: model.slots for model in models if model.slots}
        weights = weights or dict.fromkeys(models, 1)
        weight_left = sum(weights.values())
        for model, weight in weights.items():
            counts[model] += (share := round(steps * weight / weight_left))
            steps, weight_left = steps - share, weight_left - weight
    return counts


def count_steps(state: RouterState, jobs: Iterable[RoutedJob]) -> dict[str, int]:
    """By model: the steps that run or wait. One with no model yet counts for all it may use."""
    counts = Counter[str]()
    for job in jobs:
        if (step := job.step) is None:
            continue
        models = {run.choice.model for run in step.runs}
        if (ticket := step.ticket) is not None:
            models.update([ticket.choice.model] if ticket.choice else _allowed(state, step))
        for model in models:
            counts[model.name] += 1
    return dict(counts)


def forget_allowed_models(state: RouterState) -> None:
    """Call when the models, or the tenants' limits, have changed."""
    for job in (state.backlog.jobs | state.background.jobs).values():
        if job.step is not None and job.step.ticket is not None:
            job.step.ticket.allowed = None


def _undecided(state: RouterState) -> Counter[tuple[ModelState, ...]]:
    """Those in the shared queue or parked, by the models that they may use."""
    if not (state.shared_queue.places or state.backlog.tenants.parked):
        return Counter()
    found = []
    for job in state.backlog.jobs.values():
        if (step := job.step) is not None and (ticket := step.ticket) and ticket.choice is None:
            found.append(_allowed(state, step))
    return Counter(found)


def _allowed(state: RouterState, step: Step) -> tuple[ModelState, ...]:
    ticket = step.ticket
    assert ticket is not None
    if ticket.allowed is None:
        ticket.allowed = tuple(fitting.allowed_models(step, state.models))
    return ticket.allowed
