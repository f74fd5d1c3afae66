"""All that a request passes through on its way to the log and back, wired together.

It opens no socket or file itself, so the fault simulator runs this very assembly.
"""

from collections.abc import Callable
from typing import Any

import msgspec

from keelhaul.admission.controller import Controller
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.request import Append, JobRequest
from keelhaul.leader.leader import Leader
from keelhaul.node import requests
from keelhaul.node.disk.archiver import Archiver
from keelhaul.node.lane_peers import LanePeers
from keelhaul.node.serving.condition import Condition
from keelhaul.node.serving.confirmations import Confirmations
from keelhaul.node.serving.ended_jobs import EndedJobs
from keelhaul.node.serving.front import Front
from keelhaul.node.serving.listing import list_jobs
from keelhaul.node.serving.local_jobs import LocalJobs
from keelhaul.node.serving.owner import Owner
from keelhaul.node.serving.owner_calls import OwnerCalls
from keelhaul.node.serving.results import Results
from keelhaul.replication.outbox import Event
from keelhaul.replication.replica import Replica
from keelhaul.runtime.bugs import request_failed


class JobPath:
    def __init__(
        self,
        replica: Replica,
        leader: Leader,
        archiver: Archiver,
        peers: LanePeers,
        condition: Condition,
        admission: Controller,
        *,
        disk_trouble: Callable[[], str],
        pump: Callable[[], None],
    ) -> None:
        self._replica = replica
        self._condition = condition
        self._archived = EndedJobs(replica, archiver, peers.mesh, peers.calls)
        self._jobs = jobs = LocalJobs(replica, self._archived)
        self.confirmations = confirmations = Confirmations(replica, condition.unusable, pump)
        self._owner = Owner(replica, leader, jobs, confirmations, admission, disk_trouble, pump)
        self._owners = OwnerCalls(replica, self._owner, peers.mesh, peers.calls, condition.unusable)
        self._results = Results(replica, jobs, self._archived, confirmations)
        self.front = Front(replica, jobs, self._owners, condition, confirmations)

    async def serve(self, request: requests.JobsRequest) -> Any:
        try:
            return await self._serve(request)
        except Problem:
            raise
        except Exception as error:
            raise request_failed(error) from None

    async def _serve(self, request: requests.JobsRequest) -> Any:
        match request:
            case requests.Read():
                return await self.front.read(request)
            case requests.Submit():
                job = msgspec.json.decode(request.json, type=JobRequest)
                return await self.front.submit(request.slot, job, keyed=request.keyed)
            case requests.IsTaken():
                return await self.front.is_taken(request.slot)
            case requests.Stop():
                return await self.front.cancel(request.job)
            case requests.Extend():
                append = msgspec.json.decode(request.json, type=Append)
                return await self.front.append(request.job, append)
            case requests.ReadDraft():
                return await self.front.read_draft(request)
            case requests.Delete():
                return await self.front.delete(request.job)
            case requests.Feedback():
                return await self.front.feedback(request)
            case requests.ListJobs():
                return await list_jobs(request, self._replica, self._archived, self.confirmations)
            case requests.ReadFeed():
                return await self._results.feed(request)
            case requests.SumUp():
                return await self._results.sums(request)
            case requests.ReadArchive():
                return await self._archived.serve(request)
            case _:
                return await self._owner.serve(request)

    def handle(self, event: Event) -> None:
        self._jobs.handle(event)

    def review(self) -> None:
        """Wake the requests that what the replica has just heard may have settled."""
        self._owner.review()
        self._owners.notice_new_owners()
        self.confirmations.review()

    def tick(self) -> None:
        if self._condition.tick():
            self._jobs.wake_jobs()

    def end_waits(self) -> None:
        self.front.closing = True
        self._jobs.wake_jobs()
