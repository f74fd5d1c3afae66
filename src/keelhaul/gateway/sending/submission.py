"""A new job's way to its leader, from whichever process took the request."""

import asyncio
from collections.abc import Sequence
from typing import Any, cast

import msgspec
from msgspec.structs import replace

from keelhaul.config.schema import Model
from keelhaul.eventloop.request_context import RequestContext
from keelhaul.gateway.caller import RETRY_S
from keelhaul.gateway.naming import Named, key_hash_of_id, new_job_id
from keelhaul.gateway.sending.earlier_sessions import Partitions, SessionPast
from keelhaul.gateway.sending.homes import home_of
from keelhaul.jobs.history import JobState
from keelhaul.jobs.packing import pack_with_turns
from keelhaul.jobs.problem import FIND_ONLY, LACKS_TURNS, OUTGROWN, Problem, key_ended, key_reused
from keelhaul.jobs.records import Accepted, Call, Claim, generation_of_id
from keelhaul.jobs.request import DEFAULT_TENANT, JobRequest, may_use_tokens
from keelhaul.jobs.sessions import session_key
from keelhaul.jobs.sizes import MAX_OBJECT_BYTES, object_bytes, too_many_values
from keelhaul.jobs.view import Rendered
from keelhaul.leader.protocol import Profile
from keelhaul.membership.generations import Generations
from keelhaul.peers.requests import Accept, IsTaken, LookBack, Read, ReadClaim, ReadRepeat

_FOUND: Any = Named | int
_HELD: Any = Claim | bool


async def submit(
    partitions: Partitions,
    context: RequestContext,
    key_hash: bytes,
    request: JobRequest,
    *,
    keyed: bool,
    follows: int = 0,
    own: Profile | None = None,
    session: SessionPast | None = None,
    continues: str | None = None,
    models: Sequence[Model] = (),
) -> tuple[Rendered, bool]:
    """The key hash's job, and whether this call created it. `own` is this process.

    A request that `continues` a job creates none. It claims the key, and gets only that job's id.
    """
    body, turns = pack_with_turns(request, may_omit=True)
    record, own_ids = _record(key_hash, request, body), set[str]()
    may_use = may_use_tokens(request.steps)
    accept = Accept(
        0, record, keyed, home_of(request, models), follows, turns=turns, may_use_tokens=may_use
    )
    if continues is not None:
        claim = Claim(request.body_digest or b"", continues)
        accept = replace(accept, record=replace(record, body=b""), claim=claim, turns=[])
    # A client with a key may resume elsewhere, so it gains nothing from an executor beside it.
    if request.live and not keyed:
        accept = replace(accept, watcher=own)

    async def offer(known: Generations, inherited: int) -> Named:
        """The leader knows nothing of an `inherited` deletion, so to it that one is named 0."""
        named = 0 if follows == inherited else follows or FIND_ONLY
        now = asyncio.get_running_loop().time
        former = None if session is None else await session.elsewhere(known)
        found_at = now()

        def next_try() -> Accept:
            # An earlier try's job may be erased or expired by now, and its id must not return.
            own_ids.add(job_id := new_job_id(key_hash, known.newest))
            aged = former and former.shifted(found_at - now())
            own_record = replace(accept.record, job_id=job_id)
            return replace(accept, record=own_record, follows=named, former=aged)

        caller = partitions.caller(known.home(key_hash, known.newest))
        found = await caller.call(next_try, Named, context)
        # A try that found another's job did nothing.
        context.doubtful_tries -= found.job_id not in own_ids
        return found

    unheld = set[int]()
    while True:
        known = partitions.generations
        # A key hash that was drawn has a past only if a try of this very call may have made one.
        has_past = (known.newest or session) and (keyed or context.in_doubt)
        past = await _look_back(partitions, known, context, key_hash, session) if has_past else 0
        try:
            job = await offer(known, past) if isinstance(past, int) else past
        except Problem as problem:
            if problem.code == OUTGROWN:
                await asyncio.sleep(RETRY_S)
                continue
            if problem.code == LACKS_TURNS:
                body, turns = pack_with_turns(request)
                accept = replace(accept, record=replace(record, body=body), turns=turns)
                continue
            if problem.code != "key_ended":
                raise
            follows, asked = int(problem.members["follows"]) or cast(int, past), follows
            if not keyed and not context.in_doubt:
                # The leader lacks rows. No try is in doubt, so this job cannot be among them.
                continue
            held = not (keyed and follows) or await _held(
                partitions, known, context, key_hash, follows
            )
            if held is False and follows not in unheld:
                # The key may have been used again since. If the name comes again, it is of a
                # deletion elsewhere, such as that of an earlier release's job.
                unheld.add(follows)
                follows = asked
                continue
            if isinstance(held, Claim) and held.body_digest == request.body_digest:
                if continues is not None:
                    return Rendered(continues, 0, False, b""), True
                if asked != FIND_ONLY:
                    # The job could not take this request's results, so a new one has the key.
                    continue
            elif isinstance(held, Claim) and await _is_kept(
                partitions, known, context, held.job_id
            ):
                raise key_reused() from None
            raise key_ended(follows) from None
        if job.job_id in own_ids:
            return _shown(record, request, job), True
        job_hash = key_hash_of_id(job.job_id) or key_hash
        read = Read(job_hash, job.job_id, record.tenant)
        caller = partitions.caller(known.home(job_hash, generation_of_id(job.job_id)))
        try:
            repeat = ReadRepeat(read, msgspec.json.encode(request))
            return await caller.call(repeat, Rendered, context), False
        except Problem as problem:
            # Then the job was erased just now, which the next try will be told.
            if problem.code != "not_found":
                raise


async def is_taken(
    partitions: Partitions,
    context: RequestContext,
    key_hash: bytes,
    session: SessionPast | None = None,
) -> bool:
    """Whether a job may have the key hash. A no is as good as the leader's own."""
    known = partitions.generations
    if not isinstance(await _look_back(partitions, known, context, key_hash, session), int):
        return True
    caller = partitions.caller(known.home(key_hash, known.newest))
    return await caller.call(IsTaken(key_hash, known.newest), bool, context)


async def _held(
    partitions: Partitions, known: Generations, context: RequestContext, key_hash: bytes, name: int
) -> Claim | bool:
    """As `Front.claim`, in any of the key's places."""
    question = ReadClaim(key_hash, name)
    for home in reversed(known.homes(key_hash)):
        held: Claim | bool = await partitions.caller(home).call(question, _HELD, context)
        if held:
            return held
    return False


async def _is_kept(
    partitions: Partitions, known: Generations, context: RequestContext, job_id: str
) -> bool:
    key_hash = cast(bytes, key_hash_of_id(job_id))
    caller = partitions.caller(known.home(key_hash, generation_of_id(job_id)))
    return await caller.call(IsTaken(key_hash, known.newest), bool, context)


async def _look_back(
    partitions: Partitions,
    known: Generations,
    context: RequestContext,
    key_hash: bytes,
    session: SessionPast | None,
) -> Named | int:
    """The key's job in its earlier places, or else the name of its last deletion there."""
    question = LookBack(key_hash, known.newest)
    for home in reversed(known.homes(key_hash)[:-1]):
        # Whatever a partition has of the key came after all that earlier ones had was gone.
        found: Named | int = await partitions.caller(home).call(question, _FOUND, context)
        if found:
            return found
    return 0 if session is None else await session.unscoped_job(known)


def _shown(record: Accepted, request: JobRequest, job: Named) -> Rendered:
    accepted = replace(record, job_id=job.job_id, created_at=job.created_at)
    if job.left_s is not None:
        request = replace(request, deadline_s=job.left_s)
    return JobState(accepted, request).render()


def _record(key_hash: bytes, request: JobRequest, body: bytes) -> Accepted:
    """Each try gives it an id, and the leader gives it its time."""
    if (objects := object_bytes(request.steps)) > MAX_OBJECT_BYTES:
        raise too_many_values()
    tenant, call = request.tenant or DEFAULT_TENANT, None
    if (asked := request.session) is not None:
        kind = request.steps[-1].kind if request.steps else ""
        call = Call(session_key(tenant, asked.id), asked.deadline_s, asked.shares_deadline, kind)
    return Accepted(
        key_hash,
        "",
        tenant,
        0.0,
        body,
        *request.time_limits_s,
        len(request.steps) if request.open else 0,
        request.listed_tags,
        request.is_background,
        request.workflow,
        objects,
        any(step.needs is not None or step.for_each for step in request.steps),
        is_attended=request.attended,
        has_scoped_key=True,
        call=call,
        is_unstored=request.is_unstored,
    )
