"""Submitting a call of a session, with what its home knows of the calls before it.

A call that gets no answer from the home is refused, since its deadline would be a guess.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import Any

import msgspec
from msgspec.structs import replace

from keelhaul.eventloop.request_context import RequestContext
from keelhaul.gateway.session_recall import SessionRecall
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.request import DEFAULT_TENANT, JobRequest
from keelhaul.jobs.sessions import MAX_EARLIER_STEPS
from keelhaul.jobs.view import CompletedStep, Job, Rendered, parts_of
from keelhaul.leader.sessions import CallReport, Ended, Standing, Unread, earlier_step
from keelhaul.peers.requests import JoinSession, ReportCall

_READ_S, _REPORT_S = 0.5, 0.5
_GONE = Ended(0.0, ())

Home = Callable[[JoinSession | ReportCall], Awaitable[Any]]


async def submit_call(
    request: JobRequest,
    key_hash: bytes,
    submit: Callable[[JobRequest], Awaitable[tuple[Rendered, bool]]],
    homes: Sequence[Home],
    read: Callable[[str, str], Awaitable[Rendered]],
    recall: SessionRecall,
    context: RequestContext,
) -> tuple[Rendered, bool]:
    """`homes` are those that the session has had, ending with its present one."""
    assert request.session is not None
    tenant, name = request.tenant or DEFAULT_TENANT, request.session.id
    deadline_s = request.session.deadline_s
    ended: dict[str, Ended] = {}
    asked_at = asyncio.get_running_loop().time()
    is_at_former_home = False

    async def join(home: Home, offer_s: float | None) -> Standing:
        # A closure that called itself would be a cycle, and keep each call's state in memory.
        idle_s, jobs = None, None
        while True:
            question = JoinSession(tenant, name, offer_s, idle_s, key_hash=key_hash, jobs=jobs)
            if (found := msgspec.convert(await home(question), Standing)).serial:
                return found
            if found.unheard_calls:
                jobs = await recall.count_jobs(tenant, name, found, asked_at)
            elif found.outage_s is not None:
                idle_s = await recall.idle_s(tenant, name, found)
            else:
                # Release 0.6.0 cannot say when a job ended, so one that is gone may just have.
                await hear_of(found.unread)
                idle_s = found.idle_s({k: each for k, each in ended.items() if each is not _GONE})

    async def inherit() -> Standing:
        nonlocal is_at_former_home
        found = standing
        for home in reversed(homes[:-1]):
            former = await join(home, None)
            await home(ReportCall(tenant, name, CallReport.of(former.serial, request, {}, None)))
            former = await recall.without_refused(former, asked_at)
            is_whole = not (former.needs_search or former.is_presumed)
            if former.needs_search:
                former = await recall.restore(tenant, name, former)
            if former.has_begun:
                found = replace(former, serial=standing.serial, is_contended=standing.is_contended)
                found = replace(found, deadline_s=former.deadline_s or standing.deadline_s)
                if former.is_successor or not former.is_presumed:
                    is_at_former_home = is_whole and not at_home.has_begun
                    return found
            elif former.is_successor:
                if found.has_begun:
                    return await search() if found is standing else found
                # Its jobs would bring back the session that has ended.
                return replace(standing, may_lack_deadline=standing.is_contended)
        return await (recall.restore(tenant, name, found) if found.is_presumed else search())

    async def search() -> Standing:
        return (
            await recall.restore(tenant, name, standing) if standing.may_be_inherited else standing
        )

    async def hear_of_one(call: Unread) -> None:
        try:
            if (job := await read(call.job_id, tenant)).ended:
                ended[call.job_id] = _outcome(job, call.depth)
        except Problem as problem:
            if problem.code == "not_found":
                ended[call.job_id] = _GONE

    async def hear_of(calls: tuple[Unread, ...]) -> None:
        ended.clear()
        with suppress(TimeoutError):
            async with asyncio.timeout(_READ_S):
                # A session that may be idle can have hundreds, too many to read in turn.
                await asyncio.gather(*map(hear_of_one, calls))

    async def report(job_id: str | None) -> None:
        news = CallReport.of(standing.serial, request, ended, job_id)
        # A home on 0.6.0 may stamp it with the deadline of a call that has since been refused.
        news = replace(news, deadline_s=deadline_s, elapsed_s=standing.elapsed_s)
        news = replace(news, corrects_start=at_home is not joined)
        if is_inherited:
            news = replace(
                news,
                inherited_calls=standing.accepted_calls,
                inherited_unread=standing.unread,
                inherited_unheard=standing.unheard_calls,
            )
        # An accepted call waits until the home has saved it, through a fail-over if need be.
        patience_s = max(context.left_s, _REPORT_S) if news.counts else _REPORT_S
        with suppress(Problem, TimeoutError):
            async with asyncio.timeout(patience_s):
                await homes[-1](ReportCall(tenant, name, news))

    async with context:
        standing = at_home = joined = await join(homes[-1], deadline_s)
    is_inherited = False
    try:
        async with context:
            standing = at_home = await recall.without_refused(joined, asked_at)
            is_known = standing.is_successor or (standing.has_begun and not standing.is_presumed)
            standing = await (search() if is_known else inherit())
            is_inherited = standing.has_begun and standing != at_home
            if standing.has_begun:
                deadline_s = standing.deadline_s
            await hear_of(standing.latest)
        request = standing.stamp(request, ended)
        job, created = await submit(request)
    except Problem as problem:
        await report("" if problem.code == "outcome_unknown" else None)
        raise
    if not created and is_at_former_home:
        # To bring the session along, a repeat would have to count. The next call will bring it.
        is_inherited = False
    if not created and not is_inherited and standing.may_lack_deadline:
        # The node that took the first try, or the home, may have died before that was saved.
        found = await recall.restore_from(job.id, tenant, name, standing, context.left_s)
        if found is not None:
            standing, deadline_s, is_inherited = found, found.deadline_s, True
    await report(job.id if created else "" if is_inherited else None)
    return job, created


def _outcome(rendered: Rendered, depth: int) -> Ended:
    job = msgspec.json.decode(rendered.json, type=Job)
    parts = [part for step in job.steps for part in parts_of(step)][-MAX_EARLIER_STEPS:]
    steps = [
        earlier_step(part.kind, depth, part)
        for part in parts
        if isinstance(part, CompletedStep) and part.model is not None
    ]
    return Ended(job.duration_s or 0.0, tuple(steps))
