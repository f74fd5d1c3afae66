"""Charges tenants for the work that their requests make outside the API's handlers."""

from collections.abc import Awaitable, Callable
from typing import Any

from keelhaul.eventloop.pacing import Pacer
from keelhaul.peers.requests import ListJobs, Read, ReadFeed, Request, Stop, SumUp

_Serve = Callable[[Request], Awaitable[Any]]
# Each partition's part of these runs in a task of its own.
_SCANS = ListJobs, ReadFeed, SumUp


def serve_own(pacer: Pacer, serve: _Serve, request: Request) -> Awaitable[Any]:
    """For a request that has had its turn in this process's API."""
    work = serve(request)
    return pacer.measure(request.tenant, work) if isinstance(request, _SCANS) else work


async def serve_passed_on(pacer: Pacer, serve: _Serve, request: Request) -> Any:
    """A runner or a sibling spends little on a read, so its pace does not protect this process."""
    read = request.job if isinstance(request, Stop) and not request.delay_s else request
    if not isinstance(read, (Read, *_SCANS)):
        return await serve(request)
    # A stream or chat that is under way is not broken off.
    if not (isinstance(read, Read) and read.after_version is not None):
        await pacer.take_turn(read.tenant)
    return await pacer.measure(read.tenant, serve(request))
