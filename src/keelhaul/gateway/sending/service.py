"""The API's way into a node: sends each request to the process that keeps its partition."""

import asyncio
import math
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractContextManager
from datetime import date
from functools import partial
from typing import Generic, TypeVar, cast

import msgspec

from keelhaul.admission.door import likeness
from keelhaul.admission.refusal import Refusal
from keelhaul.api.service import (
    ClusterHealth,
    DrawnKey,
    Growth,
    HiddenKey,
    MembershipChange,
    Mending,
    NodeState,
    SettingsAccess,
    Upgrade,
    WantedMending,
    WantedNodes,
    WorkerReport,
)
from keelhaul.config.permitted import may_see_images, models_named_by
from keelhaul.config.schema import Config, Model
from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.eventloop.request_context import RequestContext
from keelhaul.eventloop.rounds import Rounds
from keelhaul.gateway.naming import (
    hash_call,
    hash_key,
    in_conversation,
    key_hash_of_id,
    random_key_hash,
)
from keelhaul.gateway.sending import submission
from keelhaul.gateway.sending.attending import Leases
from keelhaul.gateway.sending.budget_check import budget_refusal, needs_money
from keelhaul.gateway.sending.cursor import Place, read_cursor, write_cursor
from keelhaul.gateway.sending.draft_feed import Watcher
from keelhaul.gateway.sending.earlier_sessions import Exhausted, SessionPast
from keelhaul.gateway.sending.host import Host
from keelhaul.gateway.sending.intake import Intake, sender_of
from keelhaul.gateway.sending.merged_page import merged_page
from keelhaul.gateway.sending.secret_check import SecretCheck
from keelhaul.gateway.serving.listing import TimedPage, newest
from keelhaul.gateway.serving.outcomes import OutcomePage
from keelhaul.gateway.serving.read_barrier import all_of
from keelhaul.gateway.serving.results import PAGE_BYTES, FeedPart
from keelhaul.gateway.summing import add_up, report_rows
from keelhaul.gateway.text_window import TextWindow
from keelhaul.gateway.traffic import TrafficSampler, pool_of
from keelhaul.gateway.unpacking import unpacked
from keelhaul.jobs.aggregates import Dimension, ReportRow, Sums
from keelhaul.jobs.conversation import conversation_of
from keelhaul.jobs.full_disks import gravest, stops_only_new_jobs
from keelhaul.jobs.open_calls import ToolResult
from keelhaul.jobs.packing import pack_request
from keelhaul.jobs.problem import OUTGROWN, Problem, in_doubt, not_found, unavailable
from keelhaul.jobs.records import generation_of_id
from keelhaul.jobs.request import DEFAULT_TENANT, AllowedAppend, Append, JobRequest
from keelhaul.jobs.spans import Timing, Unsettled
from keelhaul.jobs.tag_bounds import TagBound
from keelhaul.jobs.trials import draw_trial, is_sampled
from keelhaul.jobs.view import JobSummary, ListedStatus, Rendered
from keelhaul.leader.attendance import LEASE_S
from keelhaul.membership.generations import Generations, partition_of
from keelhaul.membership.waiting import Waiting
from keelhaul.money.usage import UsageRow
from keelhaul.peers import requests
from keelhaul.planning.scale_down import ScaleDownGuard
from keelhaul.planning.traces import Traffic
from keelhaul.telemetry.counters import Counters
from keelhaul.telemetry.vitals import VitalsRecorder

_T = TypeVar("_T")
_Worker = TypeVar("_Worker", bound=Host)
# No further partition is asked for a page after this long.
_FEED_S = 1.0
_FEED_MOST_S = 7.5
_SLOW_FEED = "The feed could not be read in time."
# News of more partitions reaches every sound process well within this time.
_NEWS_S = 2.0
# For each partition, since a round asks them all. Anyone may ask for the health, at any rate.
_HEALTH_GAP_S = 0.025
_READS_FIRST = Refusal("This node needs its CPU for reads of the jobs that it has accepted.", 2.0)
_BUDGET_UNKNOWN = Refusal("This node has yet to hear what is left of the `budget_per_day`.", 2.0)
_STATES_WORST_FIRST = ("down", "recovering", "up")


def _is_given(key: str | None) -> bool:
    return key is not None and not isinstance(key, DrawnKey)


class NodeService(Generic[_Worker]):
    def __init__(
        self, name: str, config: Config, settings: SettingsAccess, *, is_runner: bool
    ) -> None:
        self.name = name
        self.config = config
        # The models that run no step. They are left out until the settings are known.
        self.forwarded: tuple[Model, ...] = ()
        self.settings = settings
        self.counters = Counters()
        self.scale_down_guard = ScaleDownGuard()
        self.vitals = VitalsRecorder(self.counters)
        self._is_runner = is_runner
        # These are set one after the other as the node starts.
        self.waiting: Waiting | None = None
        self.worker: _Worker | None = None
        self._intake = Intake(lambda: self.worker.load.turn_s if self.worker else 0.0)
        self._exhausted = Exhausted()
        self._leases: dict[int, Leases] = {}
        self._cpu_at_start = CpuQueue()
        self._secrets = SecretCheck(partial(self.reports, whole_cluster=True))
        self._health_rounds = Rounds(self._ask_health, self._health_gap_s)

    @property
    def cpu(self) -> CpuQueue:
        return self._cpu_at_start if self.worker is None else self.worker.cpu

    @property
    def _settings_version(self) -> int:
        return 0 if self.settings.committed is None else self.settings.committed.version

    async def is_key_taken(self, tenant: str, key: str, context: RequestContext) -> bool:
        async with context:
            return await submission.is_taken(self._started(), context, self._hash(tenant, key))

    def note_turned_away(self, tenant: str, key: str | None) -> None:
        self.vitals.refusals.note(time.time(), self._hash(tenant, key))

    def _hash(self, tenant: str, key: str | None) -> bytes:
        return (
            random_key_hash()
            if key is None
            else hash_key(self._started().layout.key_id, tenant, key)
        )

    def _place(
        self, request: JobRequest, key: str | None, context: RequestContext
    ) -> tuple[bytes, SessionPast | None]:
        """The request's key hash, and what finds its session's past."""
        worker, tenant = self._started(), request.tenant or DEFAULT_TENANT
        layout, past = worker.layout, None
        key_hash = self._hash(tenant, key)
        if request.session is not None:
            name, unscoped = request.session.id, key_hash if _is_given(key) else None
            shards = layout.shards or len(layout.founders)
            key_hash = hash_call(layout.key_id, tenant, name, key, shards)
            past = SessionPast(worker, self._exhausted, context, tenant, name, key_hash, unscoped)
        elif (key is None or isinstance(key, HiddenKey)) and (talk := conversation_of(request)):
            # A client's own key must find its job whatever the body, to refuse another one.
            key_hash = in_conversation(key_hash, layout.key_id, tenant, talk)
        return key_hash, past

    async def claim_key(
        self, request: JobRequest, key: str, follows: int, job_id: str, context: RequestContext
    ) -> bool:
        key_hash, past = self._place(request, key, context)
        async with context:
            _, is_claimed = await submission.submit(
                self._started(),
                context,
                key_hash,
                request,
                keyed=True,
                follows=follows,
                session=past,
                continues=job_id,
            )
        return is_claimed

    async def submit(
        self, request: JobRequest, key: str | None, follows: int, context: RequestContext
    ) -> tuple[Rendered, bool]:
        worker, keyed = self._started(), _is_given(key)
        key_hash, past = self._place(request, key, context)
        if trials := self.config.trials:
            tenant, call = request.tenant or DEFAULT_TENANT, request.session
            session = None if call is None else self._hash(tenant, f"\ntrial {call.id}")
            trial = draw_trial(trials, session)
            sampled = is_sampled(trials, trial)
            request = msgspec.structs.replace(request, trial=trial, is_sampled=sampled)
        tried = request.trial.split if request.trial is not None else ()
        if models := models_named_by(request.steps, self.config.models, tried):
            request = msgspec.structs.replace(request, model_lists=((0, models),))
        request = msgspec.structs.replace(request, settings_version=self._settings_version)
        partition = partition_of(key_hash, worker.generations.partitions)
        send = partial(
            submission.submit,
            worker,
            context,
            key_hash,
            request,
            keyed=keyed,
            follows=follows,
            own=worker.profile,
            session=past,
            models=self.config.models,
        )
        is_taken = partial(submission.is_taken, worker, context, key_hash, past)
        funds, refusal = worker.funds, None
        if not funds.balances and needs_money(request, self.config):
            # The other half of the time is for the submit, or for the search for a repeat's job.
            await worker.wait_for_balances(context.left_s / 2)
            refusal = _BUDGET_UNKNOWN
        if funds.balances:
            refusal = budget_refusal(request, self.config, funds)
        if self._secrets.is_needed(self.config):
            refusal = await self._secrets.refusal(request) or refusal
        reads_first = self.cpu.are_reads_at_risk(context.tenant)
        try:
            async with context:
                judged = request
                if past is not None:
                    judged = await self._as_judged(request, partition, past, reads_first)
                if refusal is None and reads_first and not judged.continues_a_session:
                    refusal = _READS_FIRST
                return await self._intake.submit(
                    partition,
                    sender_of(judged),
                    send,
                    is_taken,
                    keyed=keyed,
                    likeness=likeness(judged),
                    left_s=context.left_s,
                    refusal=refusal,
                    is_large=lambda: len(pack_request(request)) >= TextWindow.SMALL_BYTES,
                )
        except Problem as problem:
            if problem.code == "busy" and not request.is_background:
                self.vitals.refusals.note(time.time(), key_hash)
            raise

    async def _as_judged(
        self, request: JobRequest, partition: int, past: SessionPast, reads_first: bool
    ) -> JobRequest:
        """A session's call as this process's guards see it. They spare sessions that have begun.

        Finding that out takes a message, so it is asked only if a new session might be held back.
        """
        call = request.session
        assert call is not None
        if call.shares_deadline and call.deadline_s is not None:
            request = msgspec.structs.replace(request, deadline_s=call.deadline_s)
        if reads_first or not self._intake.is_calm(
            partition, sender_of(request), likeness(request)
        ):
            call = msgspec.structs.replace(call, has_begun=await past.has_begun())
        return msgspec.structs.replace(request, session=call)

    async def read(
        self,
        job_id: str,
        tenant: str | None,
        wait_s: float = 0,
        after_version: int | None = None,
        *,
        with_request: bool = False,
        from_step: int = 0,
    ) -> Rendered:
        partition, job = self._locate(job_id, tenant)
        wanted = job.key_hash, job_id, tenant, wait_s, after_version, with_request
        read = requests.Read(*wanted, from_step=from_step, unpacks_itself=True)
        answer = await self._ask(partition, read, Rendered, wait_s=wait_s)
        return await unpacked(self.cpu, read, answer)

    def watch(self, job_id: str, tenant: str | None, *, is_resumable: bool = False) -> Watcher:
        partition, job = self._locate(job_id, tenant)
        return self._started().drafts(partition).watch(job, is_resumable=is_resumable)

    async def append(
        self, job_id: str, tenant: str | None, append: Append, from_step: int = 0
    ) -> Rendered:
        partition, job = self._locate(job_id, tenant)
        job = msgspec.structs.replace(job, from_step=from_step)
        models = models_named_by(append.steps, self.config.models)
        # Only the job's partition knows whether it has images.
        text_only = tuple(
            place
            for place, step in enumerate(append.steps)
            if not may_see_images(step, self.config.models, self.config.models_of(tenant))
        )
        allowed = AllowedAppend(
            append.after, append.steps, append.close, models, text_only, self._settings_version
        )
        return await self._ask(
            partition, requests.Extend(job, msgspec.json.encode(allowed)), Rendered
        )

    async def deletion_of(self, job_id: str) -> int:
        partition, job = self._locate(job_id, None)
        found = await self._ask(partition, requests.LookBack(job.key_hash, 0), object)
        return found if isinstance(found, int) else 0

    async def post_results(
        self, job_id: str, tenant: str | None, results: Sequence[ToolResult], from_step: int = 0
    ) -> Rendered:
        partition, job = self._locate(job_id, tenant)
        job = msgspec.structs.replace(job, from_step=from_step)
        return await self._ask(partition, requests.PostResults(job, results), Rendered)

    async def cancel(
        self, job_id: str, tenant: str | None, *, through: Sequence[TagBound] = ()
    ) -> Rendered:
        partition, job = self._locate(job_id, tenant, through)
        return await self._ask(partition, requests.Stop(job), Rendered)

    def attending(self, job_id: str, attendant: int) -> AbstractContextManager[None]:
        partition, job = self._locate(job_id, None)
        lease = requests.Lease(job.key_hash, job_id, attendant, LEASE_S)
        return self._leases_in(partition).holding(lease)

    def leave(self, job_id: str, attendant: int, after_s: float) -> None:
        partition, job = self._locate(job_id, None)
        self._leases_in(partition).send([requests.Lease(job.key_hash, job_id, attendant, after_s)])

    async def let_go(self, job_id: str, tenant: str | None) -> bool:
        partition, job = self._locate(job_id, None)
        self._started().give_up(job.key_hash)
        request = requests.LetGo(job.key_hash, job_id, tenant)
        return await self._started().ask_any_node(partition, request, bool)

    def _leases_in(self, partition: int) -> Leases:
        if partition not in self._leases:
            ask = partial(self._started().ask_any_node, partition, result=object)
            self._leases[partition] = Leases(ask)
        return self._leases[partition]

    async def is_flowing(self, job_id: str) -> bool:
        partition, job = self._locate(job_id, None)
        inquiry = requests.ReadUnsettled(0, job.key_hash)
        return (await self._ask(partition, inquiry, Unsettled)).is_flowing

    async def timing(self, job_id: str, tenant: str | None) -> Timing:
        partition, job = self._locate(job_id, tenant)
        return await self._ask(partition, requests.ReadTiming(job), Timing)

    async def delete(
        self, job_id: str, tenant: str | None, *, through: Sequence[TagBound] = ()
    ) -> None:
        partition, job = self._locate(job_id, tenant, through)
        await self._ask(partition, requests.Delete(job), object)

    async def feedback(self, job_id: str, tenant: str | None, correct: bool) -> None:
        partition, job = self._locate(job_id, tenant)
        await self._ask(partition, requests.Feedback(job, correct), object)

    async def list_jobs(
        self,
        tenant: str | None,
        status: ListedStatus | None,
        before: tuple[float, str] | None,
        limit: int,
        tag: str | None = None,
        workflow: str | None = None,
        created_since: float = 0.0,
        *,
        through: Sequence[TagBound] = (),
    ) -> list[JobSummary]:
        query = requests.ListJobs(tenant, status, before, limit, tag, workflow, created_since)
        return await self._list(query, through)

    async def list_outcomes(
        self,
        tenant: str | None,
        status: ListedStatus | None,
        before: tuple[float, str] | None,
        limit: int,
        tag: str | None,
        workflow: str | None,
        created_since: float,
        *,
        late: bool | None,
        correct: bool | None,
    ) -> tuple[list[JobSummary], tuple[float, str] | None]:
        among = requests.ListJobs(tenant, status, before, limit, tag, workflow, created_since)

        def ask(known: Generations) -> Awaitable[list[OutcomePage]]:
            query = requests.ListOutcomes(among, late, correct, known.newest)
            return all_of([self._ask(p, query, OutcomePage) for p in range(known.partitions)])

        pages = await self._scan(ask)
        before = max([page.before for page in pages if page.before], default=None)
        jobs = [job for page in pages for job in page.jobs]
        reached = [job for job in jobs if before is None or (job.created_at, job.id) >= before]
        return newest(reached, limit), before

    async def _list(
        self, query: requests.ListJobs, through: Sequence[TagBound] = ()
    ) -> list[JobSummary]:
        return await self._scan(partial(self._page, query, through))

    async def tag_bounds(self, tenant: str, tag: str) -> list[TagBound]:
        async def newest_job(partition: int, query: requests.ListJobs) -> tuple[float, TimedPage]:
            page = await self._ask(partition, query, TimedPage)
            return float(page.jobs[0].created_at) if page.jobs else 0.0, page

        async def exact(partition: int, query: requests.ListJobs) -> TagBound:
            created_at, page = await newest_job(partition, query)
            return TagBound(created_at, page.logged_s)

        async def from_memory(partition: int, query: requests.ListJobs) -> TagBound:
            unfinished = msgspec.structs.replace(query, status="unfinished")
            created_at, page = await newest_job(partition, unfinished)
            return TagBound(max(created_at, float(page.last_created_at)), page.logged_s)

        def bounds(
            find: Callable[[int, requests.ListJobs], Awaitable[TagBound]], known: Generations
        ) -> Awaitable[list[TagBound]]:
            query = requests.ListJobs(
                tenant, None, None, 1, tag, generation=known.newest, with_log_times=True
            )
            return all_of([find(partition, query) for partition in range(known.partitions)])

        try:
            return await self._scan(partial(bounds, exact))
        except Problem:
            # It may be in a bucket that is down, which must not keep running jobs from being
            # cancelled. The partition's newest job is as good a bound.
            return await self._scan(partial(bounds, from_memory))

    async def _page(
        self, query: requests.ListJobs, through: Sequence[TagBound], known: Generations
    ) -> list[JobSummary]:
        bounds = _by_partition(through, known) if through else []

        def page_of(partition: int, part: requests.ListJobs) -> Awaitable[list[JobSummary]]:
            before = part.before
            if bounds:
                bound = math.nextafter(bounds[partition].created_at, math.inf), ""
                before = min(before or bound, bound)
            own = msgspec.structs.replace(part, before=before, generation=known.newest)
            return self._ask(partition, own, list[JobSummary])

        return await merged_page(query, known.partitions, page_of)

    async def ended(
        self, tenant: str | None, cursor: str, limit: int
    ) -> tuple[list[Rendered], str, bool]:
        began = asyncio.get_running_loop().time()
        return await self._scan(partial(self._ended, tenant, cursor, limit, began))

    async def _ended(
        self, tenant: str | None, cursor: str, limit: int, began: float, known: Generations
    ) -> tuple[list[Rendered], str, bool]:
        layout = self._started().layout
        places, behind = read_cursor(layout, known, tenant, cursor), list(range(known.partitions))
        jobs: list[Rendered] = []
        size = 0

        async def read_on(partition: int, most: int, most_bytes: int | None = None) -> None:
            nonlocal size
            positions, terms = places[partition]
            read = requests.ReadFeed(tenant, positions, most, most_bytes, terms, known.newest)
            part = await self._ask(partition, read, FeedPart)
            jobs.extend(part.jobs)
            places[partition], size = Place(part.positions, part.terms), size + part.size
            if part.is_at_end:
                behind.remove(partition)

        try:
            async with asyncio.timeout_at(began + _FEED_MOST_S):
                # Each partition takes a read index, so one after another, many would never reach
                # the end. They first get a share of the page each, all at once.
                if (count := len(behind)) > 1:
                    await all_of([read_on(p, limit // count, PAGE_BYTES // count) for p in behind])
                until = time.monotonic() + _FEED_S
                # In a new order each time, so that a partition with a backlog starves no other.
                for partition in random.sample(behind, len(behind)):
                    if len(jobs) == limit or size >= PAGE_BYTES or time.monotonic() > until:
                        break
                    await read_on(partition, limit - len(jobs))
        except (Problem, TimeoutError) as error:
            if not jobs:
                raise error if isinstance(error, Problem) else unavailable(_SLOW_FEED) from None
        return jobs, write_cursor(layout, tenant, places), not behind

    async def report(
        self, tenant: str | None, by: Dimension, since_s: float, until_s: float = -math.inf
    ) -> list[ReportRow]:
        def ask(known: Generations) -> Awaitable[list[dict[str, Sums]]]:
            query = requests.SumUp(tenant, by, since_s, known.newest, until_s)
            return all_of([self._ask(p, query, dict[str, Sums]) for p in range(known.partitions)])

        totals: dict[str, Sums] = {}
        for sums in await self._scan(ask):
            await add_up(totals, sums.items())
            sums.clear()
        return await report_rows(totals)

    def check_quota(self, tenant: str) -> None:
        if (problem := self._started().quota_refusal(tenant)) is not None:
            raise problem

    def count_forwarded(self, tenant: str, model: str, tokens: int) -> None:
        self._started().count_forwarded(tenant, model, tokens)

    async def usage(
        self, tenant: str | None, first_day: date, last_day: date, *, is_for_tenant: bool
    ) -> list[UsageRow]:
        query = requests.ReadUsage(tenant, str(first_day), str(last_day), is_for_tenant)
        return await self._ask(0, query, list[UsageRow])

    async def traffic(self, until: float) -> Traffic:
        reports = await self.reports(whole_cluster=True)
        refused = [report.vitals.refusals for report in reports]
        found = await self._scan(lambda now: TrafficSampler(self._ask, now).sample(refused, until))
        found.models = pool_of(self.config, reports, self.vitals, found)
        return found

    async def reports(self, *, whole_cluster: bool) -> list[WorkerReport]:
        if self.worker is None and not whole_cluster:
            return []
        query = requests.Report(None if whole_cluster else self.name)
        answers = await self._ask_every_partition(query, list[WorkerReport])
        answered = [answer for answer in answers if not isinstance(answer, Problem)]
        if whole_cluster and not answered:
            raise cast(Problem, answers[0])
        return [report for answer in answered for report in answer]

    async def finalize(self) -> Upgrade:
        return await self._ask(0, requests.Finalize(), Upgrade)

    async def adopt_bucket(self) -> None:
        for answer in await self._ask_every_partition(requests.AdoptBucket(), type(None)):
            if answer is not None:
                raise answer

    async def mend_bucket(self, wanted: WantedMending) -> Mending:
        total = Mending(done=True)
        for answer in await self._ask_every_partition(requests.MendBucket(wanted), Mending):
            if isinstance(answer, Problem):
                # Other partitions may have begun.
                raise in_doubt(answer)
            total += answer
        return total

    async def repartition(self, partitions: int) -> Growth:
        return await self._ask(0, requests.Repartition(partitions), Growth)

    @property
    def partitions(self) -> int:
        return 0 if self.worker is None else self.worker.generations.partitions

    async def reconfigure(self, wanted: WantedNodes) -> MembershipChange:
        return await self._ask(0, requests.Reconfigure(wanted), MembershipChange)

    async def health(self) -> ClusterHealth:
        return await self._health_rounds()

    def _health_gap_s(self) -> float:
        return _HEALTH_GAP_S * (self.worker.generations.partitions if self.worker else 0)

    async def _ask_health(self) -> ClusterHealth:
        """A node is only as well as its worst worker."""
        causes: list[str] = []
        views, runners = [], set()
        if self.worker is not None:
            for answer in await self._ask_every_partition(
                requests.Health(), tuple[str | None, list[NodeState], list[str]]
            ):
                if isinstance(answer, Problem):
                    silent = "One of this node's workers is starting or does not answer."
                    causes.insert(0, self.starting() if self._is_runner else silent)
                else:
                    causes.append(answer[0] or "")
                    views.append(answer[1])
                    runners.update(answer[2])
        if not views:
            unheard = [self._before_start(node.name) for node in self.config.nodes]
            return ClusterHealth(self.starting(), unheard, [])
        # During a change of membership the partitions' lists differ, and the first one's is newest.
        nodes = [
            min(
                (state for view in views for state in view if state.name == node.name),
                key=lambda each: (
                    _STATES_WORST_FIRST.index(each.state),
                    each.saves,
                    not each.detail,
                ),
            )
            for node in views[0]
        ]
        order = {node.name: place for place, node in enumerate(self.config.nodes)}
        nodes.sort(key=lambda node: order.get(node.name, len(order)))
        causes.append(self.settings.trouble())
        # Otherwise an orchestrator would count this node toward a majority, and stop another.
        # Disks fill together, so a full one is left to the alerts.
        own = [state for view in views for state in view if state.name == self.name]
        causes += [s.detail for s in own if not (s.saves or stops_only_new_jobs(s.detail))]
        return ClusterHealth(gravest(*causes) or None, nodes, sorted(runners))

    def _before_start(self, name: str) -> NodeState:
        if name == self.name:
            return NodeState(name, "recovering", self.starting())
        heard = self.waiting is not None and name in self.waiting.introductions.heard
        return NodeState(name, "recovering" if heard else "down")

    def starting(self) -> str:
        if self._is_runner:
            return "This runner reaches no node of its cluster."
        waiting_for = self.waiting.waiting_for if self.waiting else "its disk"
        return f"This node is starting, and waits for {waiting_for}."

    def _started(self) -> Host:
        if self.worker is None:
            raise unavailable(self.starting())
        # Every request passes here, and a flood of them makes for long turns of the loop.
        self.worker.stir(asyncio.get_running_loop().time())
        return self.worker

    def _locate(
        self, job_id: str, tenant: str | None, through: Sequence[TagBound] = ()
    ) -> tuple[int, requests.Read]:
        if (key_hash := key_hash_of_id(job_id)) is None:
            raise not_found()
        known = self._started().generations
        home = known.home(key_hash, generation_of_id(job_id))
        logged_s = _by_partition(through, known)[home].logged_s if through else ()
        read = requests.Read(key_hash, job_id, tenant, accepted_by_s=logged_s)
        # The first partition knows whether there is such a one.
        return home if home < known.opened else 0, read

    async def _scan(self, scan: Callable[[Generations], Awaitable[_T]]) -> _T:
        """Repeats a request to every partition if there prove to be more."""
        until = time.monotonic() + _NEWS_S
        while True:
            known = self._started().generations
            try:
                try:
                    return await scan(known)
                except Problem as problem:
                    if problem.status == 400:
                        # Its cursor or bound may be from a process that knows of more.
                        probe = requests.ListJobs(
                            None, "unfinished", None, 1, generation=known.newest
                        )
                        await self._ask(0, probe, list[JobSummary])
                    raise
            except Problem as problem:
                if problem.code != OUTGROWN:
                    raise
                if time.monotonic() > until:
                    raise unavailable(problem.detail) from None
            await asyncio.sleep(_NEWS_S / 20)

    async def _ask_every_partition(
        self, request: requests.Request, result: type[_T]
    ) -> list[_T | Problem]:
        async def ask(partition: int) -> _T | Problem:
            try:
                return await self._ask(partition, request, result)
            except Problem as problem:
                return problem

        return await asyncio.gather(*map(ask, range(self._started().generations.partitions)))

    def _ask(
        self,
        partition: int,
        request: requests.Request,
        result: type[_T],
        *,
        wait_s: float = 0.0,
    ) -> Awaitable[_T]:
        return self._started().ask(partition, request, result, wait_s)


def _by_partition(through: Sequence[TagBound], known: Generations) -> list[TagBound]:
    # A partition that was added since then had no job.
    if (bounds := known.spread(through, TagBound(0.0))) is None:
        raise Problem(400, "invalid_request", "`through` is not from a reply of this cluster.")
    return bounds
