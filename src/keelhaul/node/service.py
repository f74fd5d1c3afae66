"""The API's way into a node: sends each request to the worker whose lane has its job."""

import asyncio
from typing import Any, TypeVar, cast

import msgspec

from keelhaul.api.service import NodeState, WorkerReport
from keelhaul.config.schema import Config
from keelhaul.jobs.problem import Problem, not_found, outcome_unknown, unavailable
from keelhaul.jobs.request import DEFAULT_TENANT, JobRequest
from keelhaul.jobs.view import JobSummary, Rendered, Status
from keelhaul.node import requests
from keelhaul.node.formation import Formation
from keelhaul.node.identity import Charter
from keelhaul.node.serving.listing import newest
from keelhaul.node.serving.naming import lane_of, random_slot, slot_of_id, slot_of_key
from keelhaul.node.serving.owner_calls import PATIENCE_S
from keelhaul.node.worker import Worker
from keelhaul.peers.calls import Interrupted
from keelhaul.telemetry.tally import Tally

_T = TypeVar("_T")
_STATES_WORST_FIRST = ("down", "recovering", "up")


class NodeService:
    def __init__(self, name: str, lane: int, config: Config) -> None:
        self.name = name
        self.config = config
        self.tally = Tally()
        # Set in turn as the node starts.
        self.formation: Formation | None = None
        self.charter: Charter | None = None
        self.worker: Worker | None = None
        self._lane = lane

    async def submit(self, request: JobRequest, key: str | None) -> tuple[Rendered, bool]:
        worker, charter = self._started()
        tenant = request.tenant or DEFAULT_TENANT
        slot = random_slot() if key is None else slot_of_key(charter.id, tenant, key)
        if (lane := lane_of(slot, charter.workers)) == self._lane:
            return await worker.path.front.submit(slot, request, keyed=key is not None)
        submit = requests.Submit(slot, key is not None, msgspec.json.encode(request))
        return await self._ask(lane, submit, tuple[Rendered, bool], changes=True)

    async def read(
        self, job_id: str, tenant: str | None, wait_s: float = 0, after_version: int | None = None
    ) -> Rendered:
        lane, job = self._locate(job_id, tenant)
        read = requests.Read(job.slot, job_id, tenant, wait_s, after_version)
        return await self._ask(lane, read, Rendered, wait_s=wait_s)

    async def cancel(self, job_id: str, tenant: str | None) -> Rendered:
        lane, job = self._locate(job_id, tenant)
        return await self._ask(lane, requests.Stop(job), Rendered, changes=True)

    async def delete(self, job_id: str, tenant: str | None) -> None:
        lane, job = self._locate(job_id, tenant)
        await self._ask(lane, requests.Delete(job), object, changes=True)

    async def feedback(self, job_id: str, tenant: str | None, correct: bool) -> None:
        lane, job = self._locate(job_id, tenant)
        await self._ask(lane, requests.Feedback(job, correct), object, changes=True)

    async def list_jobs(
        self,
        tenant: str | None,
        status: Status | None,
        before: tuple[float, str] | None,
        limit: int,
    ) -> list[JobSummary]:
        query = requests.ListJobs(tenant, status, before, limit)
        jobs = []
        for page in await self._ask_every_lane(query, list[JobSummary]):
            if isinstance(page, Problem):
                raise page
            jobs += page
        return newest(jobs, limit)

    async def reports(self, *, whole_cluster: bool) -> list[WorkerReport]:
        if whole_cluster:
            if (cause := self._started()[0].condition.outnumbered()) is not None:
                raise unavailable(cause)
        elif self.worker is None:
            return []
        lanes = await self._ask_every_lane(requests.Report(whole_cluster), list[WorkerReport])
        return [report for lane in lanes if not isinstance(lane, Problem) for report in lane]

    async def nodes(self) -> list[NodeState]:
        order = [node.name for node in self.config.nodes]
        return sorted((await self._health())[1], key=lambda node: order.index(node.name))

    async def unready(self) -> str | None:
        return (await self._health())[0]

    async def _health(self) -> tuple[str | None, list[NodeState]]:
        """A node is only as well as its worst worker."""
        cause, views = None, []
        if self.worker is not None:
            for lane in await self._ask_every_lane(
                requests.Health(), tuple[str | None, list[NodeState]]
            ):
                if isinstance(lane, Problem):
                    cause = "One of this node's workers is starting or does not answer."
                else:
                    cause = cause or lane[0]
                    views.append(lane[1])
        if not views:
            return self._starting(), [self._before_start(n.name) for n in self.config.nodes]
        return cause, [
            min(states, key=lambda node: (_STATES_WORST_FIRST.index(node.state), not node.detail))
            for states in zip(*views, strict=True)
        ]

    def _before_start(self, name: str) -> NodeState:
        if name == self.name:
            return NodeState(name, "recovering", self._starting())
        heard = self.formation is not None and name in self.formation.heard_from
        return NodeState(name, "recovering" if heard else "down")

    def _starting(self) -> str:
        forming = self.formation is not None and self.charter is None
        waiting_for = self.formation.waiting_for if forming and self.formation else "its disk"
        return f"This node is starting, and waits for {waiting_for}."

    def _started(self) -> tuple[Worker, Charter]:
        if self.worker is None or self.charter is None:
            raise unavailable(self._starting())
        # Every request passes here, and a flood of them makes for long turns of the loop.
        self.worker.show_life()
        return self.worker, self.charter

    def _locate(self, job_id: str, tenant: str | None) -> tuple[int, requests.Read]:
        if (slot := slot_of_id(job_id)) is None:
            raise not_found()
        return lane_of(slot, self._started()[1].workers), requests.Read(slot, job_id, tenant)

    async def _ask_every_lane(
        self, request: requests.Request, result: type[_T]
    ) -> list[_T | Problem]:
        async def ask(lane: int) -> _T | Problem:
            try:
                return await self._ask(lane, request, result)
            except Problem as problem:
                return problem

        return await asyncio.gather(*map(ask, range(self._started()[1].workers)))

    async def _ask(
        self,
        lane: int,
        request: requests.Request,
        result: type[_T],
        *,
        wait_s: float = 0.0,
        changes: bool = False,
    ) -> _T:
        worker = self._started()[0]
        answer: Any
        if lane == self._lane:
            answer = await worker.serve(request)
        elif (link := worker.peers.sibling(lane)) is None:
            raise unavailable("One of this node's workers is starting.")
        else:
            try:
                async with asyncio.timeout(wait_s + PATIENCE_S + 1):
                    raw = await worker.peers.calls.call(link, request)
            except (Interrupted, TimeoutError):
                silent = unavailable("One of this node's workers does not answer.")
                raise outcome_unknown() if changes else silent from None
            answer = msgspec.msgpack.decode(raw, type=result)
        return cast(_T, answer)
