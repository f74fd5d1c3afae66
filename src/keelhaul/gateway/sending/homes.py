"""Which jobs should go to the same executor."""

from collections.abc import Sequence
from zlib import crc32

from keelhaul.config.catalogue import catalogue_of
from keelhaul.config.schema import Model
from keelhaul.jobs.affinity import affinity
from keelhaul.jobs.request import JobRequest


def home_of(request: JobRequest, models: Sequence[Model]) -> int:
    """A number that such jobs share, or 0. A long prompt's cache matters more than its adapter."""
    return affinity(request) or _of_adapter(request, models)


def _of_adapter(request: JobRequest, models: Sequence[Model]) -> int:
    """Without this, each router's servers would need room for every adapter."""
    names = (request.steps[0].models or ()) if request.steps else ()
    if len(names) != 1 or (rank := catalogue_of(models).rank_by_name.get(names[0])) is None:
        return 0
    return 0 if models[rank].base is None else 1 + crc32(names[0].encode())
