"""Jobs that hold a tenant's data and call no model, and the ids that clients know them by."""

import asyncio
import random
import re
import struct
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any, Generic, Literal, TypeVar

import msgspec

from keelhaul.api.service import Service
from keelhaul.eventloop.request_context import PATIENCE_S, RELAY_S, RequestContext
from keelhaul.jobs.problem import FIND_ONLY, TURNED_AWAY, Problem
from keelhaul.jobs.request import BOOKKEEPING_TAG, JobRequest, StepRequest
from keelhaul.jobs.view import JobError, JobSummary, ListedStatus, Rendered

_T = TypeVar("_T")
_ID = re.compile(r"(?:file-|batch_)([0-9a-f]{1,42})([0-7][0-9a-f]{15})")
ID_PATTERN = f"^{_ID.pattern}$"
_TIME = struct.Struct(">d")
_PASSING = (*TURNED_AWAY, "quota_exceeded")
_LEAST_PAUSE_S, _MOST_PAUSE_S = 0.1, 2.0
_WAIT_S, _NO_VERSION = 30.0, 1 << 30
SWEPT_AT_ONCE = 250
# A note is read from its request, so nothing is lost if no executor ever completes it.
_NOTE_TIMEOUT_S = 600.0
_MARK = "batches/mark"


class _Step(msgspec.Struct):
    output: str = ""


class _Request(msgspec.Struct):
    input: str = ""
    steps: list[_Step] = []


class Note(msgspec.Struct, Generic[_T]):
    """A job that holds data, as it is read back."""

    id: str
    tenant: str
    created_at: float
    duration_s: float | None
    error: JobError | None
    tags: tuple[str, ...]
    metadata: _T
    request: _Request = msgspec.field(default_factory=_Request)


class Page(msgspec.Struct, Generic[_T]):
    data: list[_T]
    first_id: str | None
    last_id: str | None
    has_more: bool
    object: Literal["list"] = "list"


def note(workflow: str, tags: Iterable[str], text: str = "", **fields: Any) -> JobRequest:
    defaults: dict[str, Any] = {"steps": (StepRequest(output=""),), "timeout_s": _NOTE_TIMEOUT_S}
    return JobRequest(
        text, workflow=workflow, tags=tuple(tags), priority="background", **defaults | fields
    )


def public_id(prefix: str, job: Note[Any] | JobSummary) -> str:
    """It holds the job's time, so that a list can go on after a file that has been deleted."""
    return prefix + job.id.removeprefix("job_") + _TIME.pack(job.created_at).hex()


def place_of(name: str) -> tuple[float, str]:
    """The time and the id of the job behind a public id. No job has the id of a strange one."""
    if (match := _ID.fullmatch(name)) is None:
        return 0.0, ""
    return _TIME.unpack(bytes.fromhex(match[2]))[0], f"job_{match[1]}"


def missing(kind: str, name: str) -> Problem:
    return Problem(404, "not_found", f"No {kind} has the id {name[:80]!r}.")


async def unless_missing(work: Awaitable[_T]) -> _T | None:
    try:
        return await work
    except Problem as problem:
        if problem.code != "not_found":
            raise
    return None


async def each(work: Iterable[Awaitable[_T]]) -> list[_T]:
    """As `gather`, but nothing is left running after a failure."""
    tasks = [asyncio.ensure_future(one) for one in work]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def page_of(
    prefix: str, jobs: list[JobSummary], limit: int, show: Callable[[str], Awaitable[_T]]
) -> Page[_T]:
    """`jobs` has one more than `limit` if another page follows."""
    names = [public_id(prefix, job) for job in jobs[:limit]]
    shown = await each([unless_missing(show(name)) for name in names])
    first, last = (names[0], names[-1]) if names else (None, None)
    return Page([one for one in shown if one is not None], first, last, len(jobs) > limit)


@dataclass(frozen=True, slots=True)
class Store:
    """One tenant's jobs, or all for None. Every operation is safe to repeat."""

    service: Service
    tenant: str | None
    # For how long an operation is repeated while the cluster cannot serve it.
    patience_s: float = 0.0

    def of(self, job: Note[Any]) -> "Store":
        """For following the ids in a job, which a tenant may have written, only to its own jobs."""
        return Store(self.service, job.tenant, self.patience_s)

    async def retrying(self, work: Callable[[], Awaitable[_T]]) -> _T:
        now = asyncio.get_running_loop().time
        until = now() + self.patience_s
        while True:
            try:
                return await work()
            except Problem as problem:
                if problem.code not in _PASSING or now() >= until:
                    raise
                pause_s = min(max(problem.retry_after_s, _LEAST_PAUSE_S), _MOST_PAUSE_S)
            await asyncio.sleep(pause_s * random.uniform(0.5, 1))

    async def submit_once(self, key: str, request: JobRequest, follows: int = 0) -> str:
        """The id of the key's job. A repeat may differ, unless it has a `body_digest`."""
        digest = request.body_digest or b"batch"
        request = msgspec.structs.replace(request, tenant=self.tenant, body_digest=digest)
        context = RequestContext(PATIENCE_S + RELAY_S, self.tenant)
        return (await self.service.submit(request, key, follows, context))[0].id

    async def put(self, key: str, request: JobRequest) -> str:
        return await self.retrying(partial(self.submit_once, key, request))

    async def find(self, key: str, digest: bytes | None = None) -> str | None:
        try:
            return await self.submit_once(key, note("", (), body_digest=digest), FIND_ONLY)
        except Problem as problem:
            # Each of these says that no job has the key.
            if problem.code not in ("key_ended", "busy"):
                raise
        return None

    async def take(self, key: str, owner: str) -> bool:
        """Uses the key up with an empty job. False if another owner or a real job has had it."""
        mark = note(_MARK, (BOOKKEEPING_TAG,), owner, body_digest=owner.encode())
        try:
            job_id = await self.put(key, mark)
        except Problem as problem:
            if problem.code not in ("key_reused", "key_ended"):
                raise
            return False
        await self.cancel(job_id)
        return True

    async def take_first(self, name: str, owner: str) -> int:
        """The number of the first key of that name that can be taken, from 0."""
        number = 0
        while not await self.take(f"{name} {number}", owner):
            number += 1
        return number

    async def read(self, job_id: str, *, with_request: bool) -> Rendered:
        read = partial(self.service.read, job_id, self.tenant, with_request=with_request)
        return await self.retrying(read)

    async def get(self, job_id: str, shape: type[_T], *, with_request: bool) -> Note[_T]:
        """A job that does not have the shape, such as one of the tenant's own, is not found."""
        job = await self.read(job_id, with_request=with_request)
        try:
            return msgspec.json.decode(job.json, type=Note[shape])  # type: ignore[valid-type]
        except msgspec.ValidationError:
            raise missing("file or batch", job_id) from None

    async def wait(self, job_id: str) -> JobError | None:
        """Returns once the job has ended, with its error."""
        read = partial(self.service.read, job_id, self.tenant, _WAIT_S, _NO_VERSION)
        while not (job := await self.retrying(read)).ended:
            pass
        return msgspec.json.decode(job.json, type=Note[msgspec.Raw]).error

    async def cancel(self, job_id: str) -> None:
        await unless_missing(self.retrying(partial(self.service.cancel, job_id, self.tenant)))

    async def erase(self, job_id: str) -> None:
        await self.cancel(job_id)
        await unless_missing(self.retrying(partial(self.service.delete, job_id, self.tenant)))

    async def listed(
        self,
        tag: str,
        limit: int,
        status: ListedStatus | None = None,
        workflow: str | None = None,
        after: str = "",
    ) -> list[JobSummary]:
        before = place_of(after) if after else None
        wanted = self.tenant, status, before, limit, tag, workflow
        return await self.retrying(partial(self.service.list_jobs, *wanted))

    async def cancel_tag(self, tag: str) -> None:
        while jobs := await self.listed(tag, SWEPT_AT_ONCE, "unfinished"):
            await each([self.cancel(job.id) for job in jobs])
