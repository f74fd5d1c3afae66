"""Following one job as it changes."""

import asyncio
import contextlib
import re
import time
from collections.abc import Iterator

import msgspec
from aiohttp import web

from keelhaul.api import limits, replies
from keelhaul.api.call import Call
from keelhaul.api.parsing import decode_query
from keelhaul.api.service import DraftWatcher
from keelhaul.api.shapes import EventsQuery
from keelhaul.jobs.problem import Lag, Problem
from keelhaul.jobs.step_ids import index_of, item_of, round_of
from keelhaul.jobs.transcript import TranscriptReader
from keelhaul.jobs.view import Rendered

HEARTBEAT = b": waiting\n\n"
# A fail-over is ridden out. After this long, the client is better off at another node.
_PATIENCE_S = 5.0
_PAUSE_S = 0.2
# No job reaches this version, so a read that waits for it returns only at the job's end.
_NO_VERSION = 1 << 62


class _Rest(msgspec.Struct):
    waiting: bool


async def next_change(
    call: Call,
    job_id: str,
    after_version: int = _NO_VERSION,
    from_step: int = 0,
    *,
    with_request: bool = False,
) -> Rendered | None:
    """The job once it has ended or passed that version, or None when a heartbeat is due."""
    job = await _wait_patiently(call, job_id, after_version, from_step, with_request=with_request)
    return job if job is None or job.ended or job.version > after_version else None


async def next_rest(call: Call, job_id: str) -> Rendered | None:
    """The job once it has ended or waits for its client, or None when a heartbeat is due."""
    job = await _wait_patiently(call, job_id, None, 0, with_request=False)
    if job is None or job.ended or msgspec.json.decode(job.json, type=_Rest).waiting:
        return job
    return None


async def _wait_patiently(
    call: Call, job_id: str, after_version: int | None, from_step: int, *, with_request: bool
) -> Rendered | None:
    failing_since, wait_s = None, limits.HEARTBEAT_S
    while True:
        try:
            return await call.wait_for(
                job_id, wait_s, after_version, with_request=with_request, from_step=from_step
            )
        except Problem as problem:
            failing_since = failing_since or time.monotonic()
            is_final = problem.status < 500 or problem.lag is Lag.HOPELESS
            if is_final or time.monotonic() - failing_since > _PATIENCE_S:
                raise
            # A cut-off node answers at once, which must not become a busy loop.
            await asyncio.sleep(_PAUSE_S)


async def report_steps_in_a_stop(call: Call, job_id: str) -> None:
    """Errors end this quietly, since the reader of the job itself will report them."""
    await call.shared.stop_began.wait()
    version, from_step = 0, 0
    with contextlib.suppress(Problem):
        while True:
            if (job := await next_change(call, job_id, version, from_step)) is None:
                continue
            if job.ended:
                return
            if version:
                call.shared.on_chat_step()
            # A job may be megabytes, so it is let go of before each wait.
            version, from_step, job = job.version, job.finished_steps, None
            await asyncio.sleep(_PAUSE_S)


async def confirm_key_patiently(call: Call) -> None:
    """For a watcher. The job's reader may ride out a doubt, and the text must then go on too."""
    while not call.service.settings.is_current:
        try:
            await call.service.settings.outwait_doubt()
        except Problem:
            await asyncio.sleep(_PAUSE_S)
    call.check_key()


@contextlib.contextmanager
def watching(call: Call, job_id: str, *, is_resumable: bool = False) -> Iterator[DraftWatcher]:
    """Errors end the block quietly, since the reader of the job itself will report them."""
    watcher = call.service.watch(job_id, call.tenant, is_resumable=is_resumable)
    with contextlib.suppress(ConnectionError, Problem), contextlib.closing(watcher):
        yield watcher


async def stream(call: Call) -> web.StreamResponse:
    seen = _last_event_id(call)
    query = decode_query(call.http.query, EventsQuery)
    call.need_room_to_wait()
    response = replies.event_stream(call.http)
    try:
        with call.waiting():
            await _follow(call, response, seen, query)
    except Problem:
        # Once the status line is gone, closing is the only way left to say "resume elsewhere".
        if not response.prepared:
            raise
    return response


async def _follow(call: Call, response: web.StreamResponse, seen: int, query: EventsQuery) -> None:
    """A job may be megabytes, so it is let go of before each wait."""
    from_step = query.from_step or 0
    job: Rendered | None = await call.read(call.id, from_step=from_step)
    await response.prepare(call.http)
    # A large job is written in pieces, and no draft may come between them.
    writing, version = asyncio.Lock(), 0
    with contextlib.ExitStack() as stack:
        if query.drafts:
            stack.callback(asyncio.create_task(_send_drafts(call, response, writing)).cancel)
        while True:
            async with writing:
                if job is None or job.version <= seen:
                    await response.write(HEARTBEAT)
                elif call.reserve_reply(size := len(job.json)):
                    await call.send(response, b"id: %d\ndata: " % job.version, job.json, b"\n\n")
                    if query.from_step is not msgspec.UNSET:
                        from_step = max(from_step, job.finished_steps)
                else:
                    version, job = job.version - 1, None
                    while not call.reserve_reply(size):
                        await asyncio.sleep(limits.STALLED_S / 2)
                        await response.write(HEARTBEAT)
            if job is not None:
                if job.ended:
                    return
                version, job = job.version, None
            await call.pace_next_look("events")
            job = await next_change(call, call.id, version, from_step)


async def _send_drafts(call: Call, response: web.StreamResponse, writing: asyncio.Lock) -> None:
    reader = TranscriptReader()
    with watching(call, call.id) as watcher:
        while True:
            draft = await watcher.next()
            await confirm_key_patiently(call)
            reader = reader if draft.offset else TranscriptReader()
            _, draft.text = reader.split(draft.text)
            if not draft.text:
                continue
            draft.offset = max(draft.offset - reader.text_offset, 0)
            draft.source, draft.item, draft.round = 0, item_of(draft.step), round_of(draft.step)
            draft.step = index_of(draft.step)
            data = msgspec.json.encode(draft)
            async with writing:
                await response.write(b"event: draft\ndata: %b\n\n" % data)


def _last_event_id(call: Call) -> int:
    text = call.http.headers.get("Last-Event-ID")
    if not text:
        return -1
    if not re.fullmatch(r"[0-9]{1,18}", text):
        raise Problem(400, "invalid_request", "Last-Event-ID must be a version of the job.")
    return int(text)
