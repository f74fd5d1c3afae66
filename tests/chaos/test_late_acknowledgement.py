"""The clients of `keelhaul chaos` audit every acknowledged job, however late its 202 came."""

import asyncio
import random

from keelhaul.jobs.request import JobRequest
from keelhaul.sim.world import steps_of
from keelhaul_chaos.clients import fleet as fleets
from keelhaul_chaos.clients.caller import Reply
from keelhaul_chaos.clients.user import User
from keelhaul_chaos.record import Call, Offer


async def test_a_job_acknowledged_after_its_client_gave_up_is_cancelled_and_audited(monkeypatch):
    monkeypatch.setattr(fleets, "_HEDGE_AFTER_S", 0)
    sent = []

    class SlowNode:
        async def send(self, node, request):
            sent.append(request.operation)
            fleet.give_up_at = 0
            await asyncio.sleep(0.2)
            return Reply(Call("marker", request.operation, node, 0, 0, 202), {"id": "job_1"})

    fleet = fleets.Fleet(SlowNode(), ["n1"], random.Random(0))
    job = JobRequest(input="question", steps=steps_of(("solve",)))
    user = User(fleet, Offer("marker", "wait", "", 0, 1, 60, 600), job, "key", ("token", None))
    await user.run()
    await fleet.finish_calls()

    assert sent == ["submit", "give_up"]
    assert user.audit_request().path == "/v1/jobs/job_1"
