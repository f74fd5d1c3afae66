"""A leader that serves clients' requests, on one node whose disk and network take no time."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

from support.scripted_partition import ScriptedPartition

from keelhaul.admission import controller
from keelhaul.gateway.leading import leader_requests
from keelhaul.gateway.serving.local_jobs import LocalJobs
from keelhaul.gateway.serving.read_barrier import ReadBarrier
from keelhaul.peers.requests import Accept
from keelhaul.routing.interface import BackgroundRoom


class LoneLeader(ScriptedPartition):
    def __init__(self):
        self.router = Mock(
            **{"admit.return_value": None, "take_actions.return_value": []},
            **{"server_loads.return_value": [], "share.return_value": None},
            **{"background_room.return_value": BackgroundRoom(), "kept_slots.return_value": []},
        )
        super().__init__(make_router=lambda seed: self.router)
        self.executor = self.add_executor()
        whole = SimpleNamespace(stranded_through=lambda shard: 0)
        self.jobs, self.trouble = LocalJobs(self.replica, whole), None
        self.listeners.append(SimpleNamespace(handle=lambda now, event: self.jobs.handle(event)))
        self.read_barrier = ReadBarrier(
            self.replica, lambda: self.trouble and (self.trouble, None), self.settle
        )
        self.admission, self.disk_trouble = controller.Controller(self.leader.account), ""
        self.requests = leader_requests.LeaderRequests(
            self.replica,
            self.leader,
            self.jobs,
            self.read_barrier,
            self.admission,
            lambda: self.disk_trouble,
            self.settle,
            lambda _: None,
        )

    def settle(self):
        self.pump()
        self.requests.review()
        self.read_barrier.review()

    async def serve_confirmed(self, request):
        """For a reply that waits for a read index, which takes a heartbeat."""
        reply = asyncio.create_task(self.requests.serve(request))
        while not reply.done():
            await asyncio.sleep(0)
            self.run(0.1)
            self.settle()
        return await reply

    async def accept(self, text, tenant="tenant", keyed=False, **options):
        record = self.record(text, 1, tenant, **options)
        return 0, record.key_hash, (await self.requests.serve(Accept(0, record, keyed)))[0]
