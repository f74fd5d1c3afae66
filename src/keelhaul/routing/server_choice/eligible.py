"""The models that a step can go to now. Admission and dispatch both ask here."""

import itertools
from collections.abc import Sequence

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import OUTAGE_GRACE_S, TRIES_PER_MODEL, Step
from keelhaul.routing.server_choice import fitting
from keelhaul.routing.server_choice.fitting import MaxTokens


def wanted(now: float, step: Step, models: Sequence[ModelState]) -> MaxTokens:
    """Those that suit the step, or the one that its trial draws. Some may have no server."""
    task = step.job.task
    if task.request.trial is None:
        return fitting.suitable(step, models)
    possible = fitting.possible(step, models).items()
    fits = {fitting.asked_of(step, model).name: (model, limit) for model, limit in possible}
    split = dict([fits[name] for name in fitting.trial_ranking(step) if name in fits])
    if drawn := dict(itertools.islice(usable(now, step, split).items(), 1)):
        return drawn
    either = split | fitting.suitable(step, models)
    return {model: either[model] for model in models if model in either}


def usable(now: float, step: Step, limits: MaxTokens) -> MaxTokens:
    """Those with a healthy server, and if possible those that have not let this step down."""
    working = {model: limit for model, limit in limits.items() if model.slots}
    if not step.is_choosy:
        return working
    models = [
        model
        for model in working
        if any(server.counted_slots and server.may_host(now, step) for server in model.servers)
        and not _awaits_server(now, step, model)
    ]
    models = [model for model in models if model.has_server_for(now, step)] or models
    failed = [server.model for server in step.history.avoided]
    models = [model for model in models if failed.count(model) < TRIES_PER_MODEL] or models
    return {model: working[model] for model in models}


def untried_servers(step: Step, model: ModelState) -> list[Server]:
    """Those that have not judged the step, and may yet. Being busy is no judgement."""
    return [
        server
        for server in model.servers
        if server.slots
        and server.down_at is None
        and server not in step.history.judged_by
        and not (server.breaker.tripped and model.slots and not server.breaker.is_busy)
    ]


def _awaits_server(now: float, step: Step, model: ModelState) -> bool:
    """Whether the healthy servers have all judged the step, and another is only busy."""
    if not step.history.judged_by or now - step.history.first_setback_at >= OUTAGE_GRACE_S:
        return False
    untried = untried_servers(step, model)
    return bool(untried) and not any(server.counted_slots for server in untried)
