"""Takes an operator's request about the membership to the leader of the first partition."""

from typing import Any

import msgspec
from msgspec.structs import replace

from keelhaul.gateway.leader_calls import in_time
from keelhaul.jobs.problem import Problem, outcome_unknown, unavailable
from keelhaul.membership.coordinator import Coordinator
from keelhaul.peers.calls import Calls, Interrupted
from keelhaul.peers.requests import Finalize, Reconfigure


async def coordinate(request: Reconfigure | Finalize, local: Coordinator, calls: Calls) -> Any:
    if isinstance(request, Reconfigure) and request.wanted.cluster not in (None, local.cluster_id):
        raise unavailable("This node belongs to another cluster.")
    async with in_time() as doubt:
        if local.coordinates:
            if isinstance(request, Finalize):
                return await local.finalize()
            return await local.reconfigure(request.wanted)
        if (link := local.link_to_leader()) is None or request.is_passed_on:
            raise unavailable("The cluster has no leader in reach.")
        doubt.raised = True
        try:
            answer = await calls.call(link, replace(request, is_passed_on=True))
        except Interrupted:
            raise outcome_unknown() from None
        except Problem:
            doubt.raised = False  # The leader's own code says what is sure.
            raise
    return msgspec.msgpack.decode(answer)
