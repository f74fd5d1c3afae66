"""A new job's way to its leader, from whichever process took the request."""

import msgspec
from msgspec.structs import replace

from keelhaul.eventloop.request_context import RequestContext
from keelhaul.gateway.caller import Caller
from keelhaul.gateway.naming import new_job_id
from keelhaul.jobs.affinity import affinity
from keelhaul.jobs.history import JobState
from keelhaul.jobs.packing import pack_request
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.records import Accepted
from keelhaul.jobs.request import DEFAULT_TENANT, JobRequest
from keelhaul.jobs.sizes import MAX_OBJECT_BYTES, object_bytes, too_many_values
from keelhaul.jobs.view import Rendered
from keelhaul.peers.requests import Accept, Read, ReadRepeat


async def submit(
    caller: Caller,
    context: RequestContext,
    key_hash: bytes,
    request: JobRequest,
    *,
    keyed: bool,
    follows: int = 0,
) -> tuple[Rendered, bool]:
    """The key hash's job, and whether this call created it."""
    record, own_ids = _record(key_hash, request), set[str]()
    accept = Accept(0, record, keyed, affinity(request), follows, request.continues_a_session)

    def next_try() -> Accept:
        # An earlier try's job may be erased or expired by now, and its id must not return.
        own_ids.add(job_id := new_job_id(key_hash))
        return replace(accept, record=replace(record, job_id=job_id))

    while True:
        try:
            job_id, created_at = await caller.call(next_try, tuple[str, float], context)
        except Problem as problem:
            if keyed or context.in_doubt or problem.code != "key_ended":
                raise
            # The leader lacks rows. No try is in doubt, so this job cannot be among them.
            accept = replace(accept, follows=int(problem.members["follows"]))
            continue
        if job_id in own_ids:
            accepted = replace(record, job_id=job_id, created_at=created_at)
            return JobState(accepted, request).render(), True
        # This try found another's job, and so did nothing.
        context.doubtful_tries -= 1
        repeat = ReadRepeat(Read(key_hash, job_id, record.tenant), msgspec.json.encode(request))
        try:
            return await caller.call(repeat, Rendered, context), False
        except Problem as problem:
            # Then the job was erased just now, which the next try will be told.
            if problem.code != "not_found":
                raise


def _record(key_hash: bytes, request: JobRequest) -> Accepted:
    """Each try gives it an id, and the leader gives it its time."""
    if (objects := object_bytes(request.steps)) > MAX_OBJECT_BYTES:
        raise too_many_values()
    return Accepted(
        key_hash,
        "",
        request.tenant or DEFAULT_TENANT,
        0.0,
        pack_request(request),
        *request.time_limits_s,
        len(request.steps) if request.open else 0,
        request.listed_tags,
        request.is_background,
        request.workflow,
        objects,
        any(step.needs is not None or step.for_each for step in request.steps),
    )
