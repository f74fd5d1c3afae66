"""Submitting a call of a session, with what its home knows of the calls before it.

No answer from the home is needed. Without one, the call goes by what stored jobs say.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any

import msgspec
from msgspec.structs import replace

from keelhaul.gateway.session_recall import SessionRecall
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.request import DEFAULT_TENANT, JobRequest
from keelhaul.jobs.sessions import MAX_EARLIER_STEPS
from keelhaul.jobs.view import CompletedStep, Job, Rendered, parts_of
from keelhaul.leader.sessions import CallReport, Ended, Standing, Unread, earlier_step
from keelhaul.peers.requests import JoinSession, ReportCall

# The submission itself must still have the time for a fail-over.
_JOIN_S, _READ_S, _REPORT_S = 1.5, 0.5, 0.5
_GONE = Ended(0.0, ())


async def submit_call(
    request: JobRequest,
    submit: Callable[[JobRequest], Awaitable[tuple[Rendered, bool]]],
    ask_home: Callable[[JoinSession | ReportCall], Awaitable[Any]],
    read: Callable[[str, str], Awaitable[Rendered]],
    recall: SessionRecall,
) -> tuple[Rendered, bool]:
    assert request.session is not None
    tenant, name = request.tenant or DEFAULT_TENANT, request.session.id
    deadline_s = request.session.deadline_s
    ended: dict[str, Ended] = {}

    async def join(idle_s: float | None) -> Standing:
        asked = ask_home(JoinSession(tenant, name, deadline_s, idle_s))
        return msgspec.convert(await asked, Standing)

    async def hear_of(calls: tuple[Unread, ...]) -> None:
        ended.clear()
        with suppress(TimeoutError):
            async with asyncio.timeout(_READ_S):
                for call in calls:
                    try:
                        if (job := await read(call.job_id, tenant)).ended:
                            ended[call.job_id] = _outcome(job, call.depth)
                    except Problem as problem:
                        if problem.code == "not_found":
                            ended[call.job_id] = _GONE

    async def report(job_id: str | None) -> None:
        if standing.serial:
            news = CallReport.of(standing.serial, request, ended, job_id)
            # The deadline in its stamp may be borrowed from a call that has since been refused.
            news = replace(news, deadline_s=deadline_s)
            with suppress(Problem, TimeoutError):
                async with asyncio.timeout(_REPORT_S):
                    await ask_home(ReportCall(tenant, name, news))

    try:
        async with asyncio.timeout(_JOIN_S):
            if not (standing := await join(None)).serial:
                await hear_of(standing.unread)
                standing = await join(standing.idle_s(ended))
    except (Problem, TimeoutError):
        standing = Standing(0, (), deadline_s, may_be_inherited=True)
    if standing.may_be_inherited:
        standing = await recall.restore(tenant, name, standing)
        if standing.has_begun:
            deadline_s = standing.deadline_s
    await hear_of(standing.unread)
    request = standing.stamp(request, ended)
    try:
        job, created = await submit(request)
    except Problem as problem:
        await report("" if problem.code == "outcome_unknown" else None)
        raise
    await report(job.id if created else None)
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
