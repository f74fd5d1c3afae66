"""Charges tenants for the work that their requests make outside the API's handlers."""

from collections.abc import Awaitable, Callable
from typing import Any

from keelhaul.eventloop.cpu_queue import CpuQueue, Payer
from keelhaul.jobs.problem import Problem
from keelhaul.peers.requests import (
    Delete,
    Feedback,
    ListJobs,
    Read,
    ReadFeed,
    ReadTiming,
    Request,
    Stop,
    SumUp,
)

_Serve = Callable[[Request], Awaitable[Any]]
# Each partition's part of these runs in a task of its own.
_SCANS = ListJobs, ReadFeed, SumUp


def serve_own(cpu: CpuQueue, serve: _Serve, request: Request) -> Awaitable[Any]:
    """For a request that has had its turn in this process's API."""
    if not isinstance(request, _SCANS):
        return serve(request)
    return cpu.measure(serve(request), lambda: _payer(request))


async def serve_passed_on(cpu: CpuQueue, serve: _Serve, request: Request) -> Any:
    """A runner or a sibling spends little on a read, so its pace does not protect this process."""
    if (payer := _payer(request)) is None:
        return await serve(request)
    try:
        await cpu.take_turn(payer)
    except Problem:
        # A stream or chat that is under way is not broken off.
        if payer[1] != "events":
            raise
    return await cpu.measure(serve(request), lambda: payer)


def _payer(request: Request) -> Payer | None:
    if isinstance(request, Stop | Delete | Feedback):
        return request.job.tenant, "changes"
    if isinstance(request, ReadTiming):
        return request.job.tenant, "reads"
    if isinstance(request, Read):
        return request.tenant, "reads" if request.after_version is None else "events"
    if isinstance(request, _SCANS):
        return request.tenant, "feed" if isinstance(request, ReadFeed) else "lists"
    return None
