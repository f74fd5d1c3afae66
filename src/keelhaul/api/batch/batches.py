"""The endpoints under /v1/batches."""

import secrets
import time
from collections.abc import AsyncIterator
from typing import Annotated, Literal

import msgspec
from aiohttp import web
from msgspec import Meta

from keelhaul.api import replies
from keelhaul.api.access import acting_for
from keelhaul.api.batch.files import PageQuery, use_tag
from keelhaul.api.batch.lines import Endpoint
from keelhaul.api.batch.record import (
    PREFIX,
    SWITCH_WORKFLOW,
    TAG,
    WORKFLOW,
    Order,
    Progress,
    Record,
)
from keelhaul.api.batch.store import SWEPT_AT_ONCE, Store, each, note, page_of, unless_missing
from keelhaul.api.batch.stored_files import Head, find_file
from keelhaul.api.call import Call
from keelhaul.api.parsing import decode_body, decode_query
from keelhaul.api.session_headers import tags_of
from keelhaul.api.submitting import all_rounds
from keelhaul.jobs.problem import Problem, in_doubt, invalid, not_ended
from keelhaul.jobs.repeated_requests import digest_body
from keelhaul.jobs.request import BOOKKEEPING_TAG, DEFAULT_TENANT, MAX_TIMEOUT_S, Label
from keelhaul.jobs.sessions import is_session_tag
from keelhaul.jobs.view import JobError, JobSummary

_WINDOW_S = 86_400.0
# A batch stops this long before its input would expire, or a tenth of the retention if that is
# less, so that there is time to copy its answers.
_COPYING_S = 900.0
_Metadata = Annotated[
    dict[Annotated[str, Meta(max_length=64)], Annotated[str, Meta(max_length=512)]],
    Meta(max_length=16),
]


class BatchRequest(msgspec.Struct, forbid_unknown_fields=True):
    input_file_id: Label
    endpoint: Endpoint
    completion_window: Literal["24h"]
    metadata: _Metadata | None = None


class RequestCounts(msgspec.Struct):
    total: int
    completed: int
    failed: int


class BatchErrors(msgspec.Struct):
    data: list[JobError]
    object: Literal["list"] = "list"


class Batch(msgspec.Struct):
    id: str
    status: Literal[
        "in_progress", "finalizing", "cancelling", "completed", "failed", "cancelled", "expired"
    ]
    input_file_id: str
    endpoint: Endpoint
    metadata: dict[str, str] | None
    request_counts: RequestCounts
    output_file_id: str | None
    error_file_id: str | None
    errors: BatchErrors | None
    created_at: int
    in_progress_at: int
    expires_at: int
    completed_at: int | None = None
    failed_at: int | None = None
    cancelled_at: int | None = None
    expired_at: int | None = None
    completion_window: Literal["24h"] = "24h"
    object: Literal["batch"] = "batch"


async def _shown(store: Store, record: Record) -> Batch:
    order, progress, created_at = record.order, record.progress, int(record.job.created_at)
    batch = Batch(
        record.id,
        progress.ending or "in_progress",
        order.input_file_id,
        order.endpoint,
        order.metadata,
        RequestCounts(order.lines, progress.completed, progress.failed),
        progress.output_file_id,
        progress.error_file_id,
        BatchErrors([progress.error]) if progress.error else None,
        created_at,
        created_at,
        int(order.expires_at),
    )
    if progress.ending is not None:
        setattr(batch, f"{progress.ending}_at", progress.ended_at)
    elif (stop := await record.stop(store)) is not None:
        # A feeder also ends the switch, once it has noted the batch's end.
        if (record := await Record.read(store, record.job.id)).progress.ending is not None:
            return await _shown(store, record)
        batch.status = "finalizing" if stop == "expired" else "cancelling"
    return batch


async def create(call: Call) -> web.Response:
    asked = decode_body(await call.body(), BatchRequest, call.body_marks)
    key, tags = call.idempotency_key() or call.proxy_key(), tags_of(call.http)
    digest = digest_body("batch", msgspec.to_builtins(asked))
    store, job_id = Store(call.service, call.tenant or DEFAULT_TENANT), None
    async with all_rounds(call.taken_s):
        try:
            head = await find_file(Store(call.service, call.tenant), asked.input_file_id)
            store, window_s = Store(call.service, head.tenant), _window_s(call, head)
            job_id = key and await store.find(str(key), digest)
        except Problem as problem:
            # The file may have been there for an earlier try.
            if problem.status >= 500 or not (job_id := key and await store.find(str(key), digest)):
                raise
        if not job_id:
            call.service.check_quota(head.tenant)
            tags = tuple(dict.fromkeys([*tags, *[t for t in head.tags if not is_session_tag(t)]]))
            own_key, expires_at = f"\nbatch\n{secrets.token_hex(16)}", time.time() + window_s
            # The switch has no `BOOKKEEPING_TAG`, so that load can refuse a new batch.
            switch = note(SWITCH_WORKFLOW, tags, open=True, timeout_s=window_s)
            switch_id = await store.put(f"{own_key} switch", switch)
            wanted = asked.input_file_id, asked.endpoint, asked.metadata, head.metadata.lines
            record = note(
                WORKFLOW,
                (TAG, BOOKKEEPING_TAG, use_tag(asked.input_file_id), *tags),
                steps=(Progress().as_step(),),
                open=True,
                timeout_s=MAX_TIMEOUT_S,
                metadata=msgspec.to_builtins(Order(*wanted, expires_at, switch_id)),
                body_digest=digest,
            )
            job_id = await store.submit_once(str(key or own_key), record, call.follows())
        try:
            return replies.json(await _shown(store, await Record.read(store, job_id)))
        except Problem as problem:
            raise in_doubt(problem) from None


def _window_s(call: Call, head: Head) -> float:
    """The input and the first answers must still be there when the batch ends."""
    if head.metadata.purpose != "batch":
        raise invalid("`input_file_id` must name a file whose `purpose` is `batch`.")
    retention_s = call.service.config.cluster.retention_s
    left_s = head.metadata.begun_at + retention_s - time.time() - min(_COPYING_S, retention_s / 10)
    if left_s < min(_WINDOW_S, retention_s) / 2:
        raise invalid("`input_file_id` names a file that expires too soon. Upload it again.")
    return min(left_s, _WINDOW_S)


async def read(call: Call) -> web.Response:
    store = Store(call.service, call.tenant)
    batch = await _shown(store, await Record.find(store, call.id))
    await call.confirm_key()
    return replies.json(batch)


async def list_recent(call: Call) -> web.Response:
    query = decode_query(call.http.query, PageQuery)
    store = Store(call.service, acting_for(call.tenant, query.tenant or None))

    async def show(name: str) -> Batch:
        return await _shown(store, await Record.find(store, name))

    jobs = await store.listed(TAG, query.size + 1, after=query.after or "")
    page = await page_of(PREFIX, jobs, query.size, show)
    await call.confirm_key()
    return replies.json(page)


async def cancel(call: Call) -> web.Response:
    store = Store(call.service, call.tenant)
    async with all_rounds(call.taken_s):
        record = await Record.find(store, call.id)
        await store.of(record.job).cancel(record.order.switch)
        try:
            return replies.json(await _shown(store, record))
        except Problem as problem:
            raise in_doubt(problem) from None


async def record_of(call: Call, job: JobSummary) -> Record | None:
    """If the job is a batch's record. A call on a tag must leave that to its feeder to end."""
    if job.workflow != WORKFLOW:
        return None
    return await unless_missing(Record.read(Store(call.service, job.tenant), job.id))


async def erase(call: Call, record: Record) -> AsyncIterator[int]:
    """Erases the jobs that the batch has made, even after a tag's bound, and yields their numbers.

    It raises `not_ended` while the feeder may yet make more.
    """
    store = Store(call.service, record.job.tenant)
    await store.erase(record.order.switch)
    while jobs := await store.listed(record.id, SWEPT_AT_ONCE):
        await each([store.erase(job.id) for job in jobs])
        yield len(jobs)
    if record.job.duration_s is None:
        raise not_ended()
