"""Checks the pool that is said to have run the traffic against the work that was done.

A forecast is corrected by what happened on that pool. If it is stated too small, as after servers
die or a process forgets a resizing, the few get the credit for the work of the many.
"""

import math
from collections import defaultdict

from msgspec.structs import replace

from keelhaul.planning.rightness import parts_of
from keelhaul.planning.traces import Traffic

# A sample of a full pool's jobs may show this multiple of the work that it can do.
_SAMPLING_ERROR = 1.15


def reconciled(traffic: Traffic) -> tuple[Traffic, list[str]]:
    """The traffic with a pool that could have run it, and a warning for each number in doubt."""
    busy, models, warnings = _busy_slots(traffic), [], []
    for model in traffic.models:
        least = sum(busy[name] for name in (model.name, *model.adapters)) / model.slots
        servers = model.mean_servers
        if least > _SAMPLING_ERROR * servers:
            servers = max(servers + model.out_of_service, math.ceil(least))
            warnings.append(
                f"The recent traffic ran on more servers of {model.name!r} than the "
                f"{model.servers} that work now. This plan takes them to have been {servers:.0f}."
            )
        elif model.out_of_service:
            warnings.append(
                f"Servers of {model.name!r} are out of service: {model.out_of_service}. "
                "If they ran some of the recent traffic, this plan is too hopeful."
            )
        models.append(replace(model, mean_servers=servers))
    return replace(traffic, models=models), warnings


def _busy_slots(traffic: Traffic) -> defaultdict[str, float]:
    """By model, until the last job's end, since a backlog runs on after the last one comes."""
    ended_at = traffic.began_at + traffic.seconds
    for job in traffic.jobs:
        lasted_s = job.timeout_s if job.duration_s is None else job.duration_s
        ended_at = max(ended_at, min(job.created_at + lasted_s, traffic.sampled_at))
    weight = traffic.accepted / max(len(traffic.jobs), 1) / (ended_at - traffic.began_at)
    busy = defaultdict[str, float](float)
    for job in traffic.jobs:
        for part in parts_of(job):
            for output in part.outputs:
                busy[output.model] += weight * output.seconds
    return busy
