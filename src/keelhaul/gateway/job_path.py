"""All that a request passes through on its way to the log and back, wired together.

It opens no socket or file itself, so the fault simulator runs this very assembly.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from keelhaul.admission.controller import Controller
from keelhaul.consensus.outbox import Event
from keelhaul.consensus.replica import Replica
from keelhaul.disk.archiver import Archiver
from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.eventloop.request_context import in_time
from keelhaul.gateway.caller import Caller, Lead
from keelhaul.gateway.leading.leader_requests import LeaderRequests
from keelhaul.gateway.leading.part_keeper import PartKeeper
from keelhaul.gateway.leading.unstored_jobs import UnstoredJobs
from keelhaul.gateway.naming import shard_of
from keelhaul.gateway.serving.condition import Condition
from keelhaul.gateway.serving.ended_jobs import EndedJobs
from keelhaul.gateway.serving.front import Front
from keelhaul.gateway.serving.listing import list_jobs, room_for_lists, with_log_times
from keelhaul.gateway.serving.local_jobs import LocalJobs
from keelhaul.gateway.serving.outcomes import Outcomes
from keelhaul.gateway.serving.parked_wait import ParkedWait
from keelhaul.gateway.serving.read_barrier import ReadBarrier
from keelhaul.gateway.serving.results import Results
from keelhaul.gateway.serving.session_answers import SessionAnswers
from keelhaul.gateway.text_window import TextWindow
from keelhaul.gateway.traffic import read_traces
from keelhaul.jobs.problem import Lag, Problem, outgrown
from keelhaul.jobs.records import generation_of_id
from keelhaul.jobs.request import AllowedAppend, JobRequest
from keelhaul.jobs.view import JobSummary, Rendered
from keelhaul.leader.leader import Leader
from keelhaul.peers import requests
from keelhaul.peers.calls import Calls
from keelhaul.peers.mesh import Mesh

_log = logging.getLogger(__name__)


class JobPath:
    def __init__(
        self,
        replica: Replica,
        leader: Leader,
        archiver: Archiver,
        mesh: Mesh,
        calls: Calls,
        caller: Caller,
        condition: Condition,
        admission: Controller,
        cpu: CpuQueue | None = None,
        *,
        disk_trouble: Callable[[], str],
        pump: Callable[[], None],
        tell_lead: Callable[[Lead], None],
        quota_refusal: Callable[[str], Problem | None] = lambda _: None,
    ) -> None:
        """`tell_lead` must reach `caller`, and those of the partition's guests."""
        # Has another node serve a request. It is given the result's type and the request's wait.
        self.pass_on: Callable[[requests.Request, type, float], Awaitable[Any]] | None = None
        self._replica = replica
        self._condition = condition
        self._archived = EndedJobs(replica, archiver, mesh, calls)
        self._jobs = jobs = LocalJobs(replica, self._archived, cpu)
        self.read_barrier = read_barrier = ReadBarrier(replica, condition.unreadable, pump)
        self._leading = LeaderRequests(
            replica, leader, jobs, read_barrier, admission, disk_trouble, pump, quota_refusal
        )
        self._caller, self._tell_lead = caller, tell_lead
        self._lead: Lead | None = None
        self._results = Results(replica, jobs, self._archived, read_barrier)
        self._new_text = TextWindow(lambda: replica.sync_allowance_s)
        self._lists = room_for_lists()
        self.front = Front(replica, jobs, caller, condition, read_barrier)
        self._unstored = UnstoredJobs(replica, self.serve)
        self._parts = PartKeeper(replica, leader, jobs, pump)
        self._sessions = SessionAnswers(replica, jobs, self.front, read_barrier, self._list_jobs)

    def serve_peer(
        self, request: requests.Request, serve: Callable[[Any], Coroutine[Any, Any, Any]]
    ) -> Awaitable[Any]:
        """What `serve` would give, but with no task for the most frequent requests."""
        at_once: Awaitable[Any] | None = None
        try:
            if type(request) is requests.Accept:
                at_once = self._accept_at_once(request)
            elif type(request) is requests.Read and request.wait_s:
                at_once = ParkedWait.of(self.front, request, serve)
        except Exception as error:
            _log.error("a request raised an error", exc_info=error)
        return at_once or serve(request)

    async def serve(self, request: requests.JobsRequest) -> Any:
        began_at = asyncio.get_running_loop().time()
        try:
            result = await self._serve(request)
            # A scan has taken a read index, so this knows of any job that it must show.
            if isinstance(request, requests.Scan) and request.generation < self._generation:
                raise outgrown()
            return result
        except Problem as problem:
            onward = _onward(request, began_at) if problem.lag is Lag.NO_ROOM else None
            if onward is None or self.pass_on is None:
                raise
        except Exception as error:
            # If this stopped the process, the request's retry would stop the next one too.
            _log.error("a request raised an error", exc_info=error)
            detail = "The node met an error, which its log describes. The outcome is unknown."
            raise Problem(500, "internal", detail) from None
        return await self.pass_on(onward, Rendered, getattr(onward, "wait_s", 0.0))

    @property
    def _generation(self) -> int:
        return self._replica.shards[0].membership.generation

    async def _serve(self, request: requests.JobsRequest) -> Any:
        match request:
            case requests.Read():
                return await self.front.read(request)
            case requests.ReadRepeat():
                job = msgspec.json.decode(request.json, type=JobRequest)
                return await self.front.read_repeat(request.job, job)
            case requests.IsTaken():
                return await self.front.is_taken(request.key_hash, request.generation)
            case requests.ReadClaim():
                return await self.front.claim(request.key_hash, request.name)
            case requests.LookBack():
                return await self.front.look_back(request.key_hash, request.generation)
            case requests.FindSession():
                return await self._sessions.session(request)
            case requests.FindUnscoped():
                return await self._sessions.unscoped_job(request.key_hash)
            case requests.FindEarlierCalls():
                return await self._sessions.earlier_calls(request)
            case requests.Stop():
                return await self.front.cancel(request.job)
            case requests.Extend():
                append = msgspec.json.decode(request.json, type=AllowedAppend)
                return await self.front.append(request.job, append)
            case requests.PostResults():
                return await self.front.post_results(request.job, request.results)
            case requests.Forward():
                # Its sender keeps the time limit and the doubt.
                return await self._caller.call(request.request, object, in_time(), once=True)
            case requests.Accept():
                return await (self._accept_at_once(request) or self._accept(request))
            case requests.AddSteps():
                return await self._add_steps(request)
            case requests.ReadTiming():
                return await self.front.timing(request.job)
            case requests.Delete():
                return await self.front.delete(request.job)
            case requests.Feedback():
                return await self.front.feedback(request)
            case requests.ListJobs():
                page = await self._list_jobs(request)
                return with_log_times(page, self._replica) if request.with_log_times else page
            case requests.ListOutcomes():
                return await Outcomes(self._replica, self._jobs, self._list_jobs).page(request)
            case requests.ReadFeed():
                return await self._results.feed(request)
            case requests.SumUp():
                return await self._results.sums(request)
            case requests.ReadTraces():
                shards = len(self._replica.shards)
                return await read_traces(request.job_ids, self._jobs, shards, self.read_barrier)
            case requests.ReadArchive():
                return await self._archived.serve(request)
            case _:
                return await self._leading.serve(request)

    def _list_jobs(self, query: requests.ListJobs) -> Awaitable[list[JobSummary]]:
        return list_jobs(query, self._replica, self._archived, self.read_barrier, self._lists)

    def _accept_at_once(self, accept: requests.Accept) -> Awaitable[object] | None:
        if len(self._replica.shards) > 1:
            return None
        if len(accept.record.body) < TextWindow.SMALL_BYTES:
            return self._leading.accept_at_once(accept)
        commit = partial(self._leading.accept_at_once, accept)
        return self._new_text.admit_at_once(accept.record, commit)

    def _accept(self, accept: requests.Accept) -> Awaitable[object]:
        record = accept.record
        if (shards := len(self._replica.shards)) > 1:
            accept = replace(accept, shard=shard_of(record.key_hash, shards))
        if len(record.body) < TextWindow.SMALL_BYTES:
            return self._leading.serve(accept)
        is_repeat = partial(self.front.is_taken, record.key_hash, generation_of_id(record.job_id))
        commit = partial(self._leading.serve, accept)
        return self._new_text.admit(record.tenant, len(record.body), commit, is_repeat)

    def _add_steps(self, request: requests.AddSteps) -> Awaitable[object]:
        commit = partial(self._leading.serve, request)
        return self.front.append_within(self._new_text, request, commit)

    def handle(self, event: Event) -> None:
        self._jobs.handle(event)

    def review(self) -> None:
        """Wake the requests that what the replica has just heard may have settled."""
        self._leading.review()
        lead = self._lead
        if lead is None or lead.trouble or lead.term != self._replica.following[0]:
            self._review_lead()
        self.read_barrier.review()

    def tick(self) -> None:
        self._leading.clock.read()
        self._unstored.tick()
        self._parts.tick()
        if self._condition.tick():
            self._jobs.wake_jobs()
        self._review_lead()

    def _review_lead(self) -> None:
        replica, trouble = self._replica, self._condition.unusable()
        node = replica.leader_of(0) if replica.up else None
        leader = None if node is None else replica.membership.members.get(node)
        lead = Lead(replica.following[0], leader.name, trouble) if leader else Lead(0, "", trouble)
        if lead != self._lead:
            self._lead = lead
            self._tell_lead(lead)

    def end_waits(self) -> None:
        self._review_lead()
        self.front.closing = True
        self._unstored.close()
        self._parts.close()
        self._jobs.wake_jobs()


def _onward(request: requests.JobsRequest, began_at: float) -> requests.Request | None:
    """What is left for another node of a request that a chat, a stream or a wait depends on."""
    if isinstance(request, requests.Read) and not request.is_passed_on:
        left_s = began_at + request.wait_s - asyncio.get_running_loop().time()
        return replace(request, wait_s=max(left_s, 0.0), is_passed_on=True)
    if isinstance(request, requests.Stop) and not request.job.is_passed_on:
        return replace(request, job=replace(request.job, is_passed_on=True))
    return None
