"""The jobs that wait at their leader, as all do while no executor has a server."""

from collections.abc import Sequence
from contextlib import suppress

import msgspec
import zstandard

from keelhaul.config.schema import Config
from keelhaul.jobs.packing import unpack_head
from keelhaul.leader.job import LiveJob
from keelhaul.routing.interface import ModelLoad
from keelhaul.routing.pool.permits import Permits

# Only this many are unpacked for a report, and the others are taken to be like them.
_SAMPLED_JOBS = 100


def waiting_loads(jobs: Sequence[LiveJob], config: Config) -> list[ModelLoad]:
    """Each job counts as one waiting step, in equal parts for the models that it may use."""
    if not jobs:
        return []
    permits = Permits()
    permits.configure(config.models)
    permits.tenants = config.tenant_models
    sample, parts = jobs[:: len(jobs) // _SAMPLED_JOBS + 1], dict[str, float]()
    for job in sample:
        with suppress(zstandard.ZstdError, msgspec.DecodeError):
            request = unpack_head(job.record.body)
            step = min(job.finished_steps, len(request.steps) - 1)
            names = dict.fromkeys(model.base or model.name for model in permits.of(request, step))
            for name in names:
                parts[name] = parts.get(name, 0.0) + len(jobs) / len(sample) / len(names)
    loads, total = [], 0.0
    for name, part in parts.items():
        # The running total is rounded, so that no job is lost among many models.
        waiting, total = round(total + part) - round(total), total + part
        loads.append(ModelLoad(name, 0, 0, waiting, 0, 0.0, 0.0, scored=False))
    return loads
