"""The endpoints under /v1/files."""

import asyncio
import codecs
import secrets
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Annotated, Literal, TypeVar

import msgspec
from aiohttp import BodyPartReader, web
from aiohttp.http_exceptions import HttpProcessingError
from msgspec import UNSET, Meta, UnsetType

from keelhaul.api import limits, replies
from keelhaul.api.access import acting_for
from keelhaul.api.batch.lines import LineCutter
from keelhaul.api.batch.record import Record
from keelhaul.api.batch.store import ID_PATTERN, Store, page_of, public_id
from keelhaul.api.batch.stored_files import (
    PIECE_BYTES,
    PREFIX,
    TAG,
    FileWriter,
    Head,
    Purpose,
    erase_file,
    find_file,
    read_file,
    workflow_of,
)
from keelhaul.api.call import Call, no_room_for_reply, too_many_uploads
from keelhaul.api.parsing import decode_query
from keelhaul.api.session_headers import tags_of
from keelhaul.api.submitting import all_rounds
from keelhaul.jobs.problem import Problem, conflict, in_doubt, invalid, unavailable
from keelhaul.jobs.request import DEFAULT_TENANT, MAX_LABEL_CHARS

_T = TypeVar("_T")
_Tenant = Annotated[str, Meta(min_length=1, max_length=MAX_LABEL_CHARS)]
# A transfer that has begun outlasts a fail-over, or a short lack of room for background jobs.
_PATIENCE_S = 20.0
_DISCARD_S = 5.0
_FORM_BYTES = 64 << 10
# A piece is held as bytes, as text and packed. An upload also holds its unfinished line.
_TRANSFER_BYTES = 4 * PIECE_BYTES
_MOST_LISTED = 100
_OTHER_FORMATS = {
    (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE, b"{\0"): "UTF-16 text",
    (b"\x1f\x8b", b"PK\x03\x04"): "compressed",
}


class Upload(msgspec.Struct, forbid_unknown_fields=True):
    """Sent as multipart/form-data."""

    file: Annotated[str, Meta(min_length=1, extra_json_schema={"format": "binary"})]
    purpose: Literal["batch"]


class UploadQuery(msgspec.Struct, forbid_unknown_fields=True):
    tenant: _Tenant | UnsetType = UNSET


class PageQuery(UploadQuery, forbid_unknown_fields=True):
    after: Annotated[str, Meta(pattern=ID_PATTERN)] | UnsetType = UNSET
    # A page has at most 100, whatever is asked for.
    limit: Annotated[int, Meta(ge=1, le=10_000)] = _MOST_LISTED

    @property
    def size(self) -> int:
        return min(self.limit, _MOST_LISTED)


class FilesQuery(PageQuery, forbid_unknown_fields=True):
    purpose: Purpose | UnsetType = UNSET
    order: Literal["desc"] = "desc"


class File(msgspec.Struct):
    id: str
    bytes: int
    created_at: int
    expires_at: int
    filename: str
    purpose: Purpose
    object: Literal["file"] = "file"
    status: Literal["processed"] = "processed"


class FileDeletion(msgspec.Struct):
    id: str
    object: Literal["file"] = "file"
    deleted: bool = True


def use_tag(file_id: str) -> str:
    """The records of the batches that read the file have it."""
    return f"\0{file_id}"


def _shown(call: Call, head: Head) -> File:
    heading = head.metadata
    times = int(head.created_at), int(heading.begun_at + call.service.config.cluster.retention_s)
    return File(public_id(PREFIX, head), heading.bytes, *times, heading.filename, heading.purpose)


async def upload(call: Call) -> web.Response:
    query = decode_query(call.http.query, UploadQuery)
    tenant = acting_for(call.tenant, query.tenant or None) or DEFAULT_TENANT
    _check_size((call.http.content_length or 0) - _FORM_BYTES)
    if call.http.content_type != "multipart/form-data":
        raise invalid("Send `file` and `purpose` as multipart/form-data.")
    call.service.check_quota(tenant)
    # No header holds a line break, so this is no caller's key.
    key = f"\nfile\n{secrets.token_hex(16)}"
    writer = FileWriter(Store(call.service, tenant, _PATIENCE_S), key, tags_of(call.http))
    try:
        with call.arriving(limits.FILE_TOTAL_S) as next_by:
            filename, lines = await _receive(call, writer, next_by)
            await writer.flush()
        await call.confirm_key()
        call.need_caller()
    except Problem as problem:
        if problem.status < 500:
            # Pieces that this leaves behind belong to no file, and go with the retention.
            with suppress(Problem, TimeoutError):
                await asyncio.wait_for(writer.discard(), _DISCARD_S)
        if problem.code == "outcome_unknown":
            raise unavailable("The file could not be saved.") from None
        raise
    try:
        return replies.json(_shown(call, await writer.close(filename, "batch", lines)))
    except Problem as problem:
        raise in_doubt(problem) from None


async def _receive(
    call: Call, writer: FileWriter, next_by: Callable[[], asyncio.Timeout]
) -> tuple[str, int]:
    """The file's name, and how many lines it has."""
    cutter, given = LineCutter(), dict[str, str]()

    async def in_time(reading: Awaitable[_T]) -> _T:
        try:
            async with next_by():
                return await reading
        except (ValueError, RuntimeError, HttpProcessingError):
            raise Problem(400, "malformed_http", "The body's form is broken or cut.") from None

    form = await in_time(call.http.multipart())
    while (part := await in_time(form.next())) is not None:
        name = getattr(part, "name", None) or ""
        if name in given or name not in ("file", "purpose") or not isinstance(part, BodyPartReader):
            raise invalid(f"`{name[:80]}` cannot be given. Send one `file` and its `purpose`.")
        given[name], value = (part.filename or name)[:MAX_LABEL_CHARS], b""
        while not part.at_eof():
            data = await in_time(part.read_chunk(limits.PIECE_BYTES))
            if len(value) < _FORM_BYTES:
                value += data
                _check_start(name, value, is_whole=part.at_eof())
            if data and name == "file":
                _check_size(writer.size + len(data))
                cutter.cut(data)
                if not call.reserve_reply(_TRANSFER_BYTES + cutter.held_bytes):
                    raise too_many_uploads()
                await writer.write(data)
    for name in {"file", "purpose"} - given.keys():
        raise invalid(f"`{name}` is required.")
    cutter.cut(b"\n")
    if not cutter.count:
        raise invalid("`file` is empty.")
    return given["file"].encode(errors="replace").decode(), cutter.count


def _check_start(name: str, value: bytes, *, is_whole: bool) -> None:
    if name == "purpose" and not (value == b"batch" if is_whole else b"batch".startswith(value)):
        raise invalid("`purpose` must be `batch`. Files serve only batches.")
    for starts, kind in _OTHER_FORMATS.items():
        if value.startswith(starts):
            raise invalid(f"`file` is {kind}. Send plain UTF-8, with a JSON object on each line.")


def _check_size(size: int) -> None:
    if size > limits.FILE_BYTES:
        detail = f"The file passes the size limit of {limits.FILE_BYTES >> 20} MiB."
        raise Problem(413, "too_large", detail)


async def read(call: Call) -> web.Response:
    head = await find_file(Store(call.service, call.tenant), call.id)
    await call.confirm_key()
    return replies.json(_shown(call, head))


async def list_recent(call: Call) -> web.Response:
    query = decode_query(call.http.query, FilesQuery)
    store = Store(call.service, acting_for(call.tenant, query.tenant or None))
    workflow = workflow_of(query.purpose) if query.purpose else None

    async def show(name: str) -> File:
        return _shown(call, await find_file(store, name))

    jobs = await store.listed(TAG, query.size + 1, None, workflow, query.after or "")
    page = await page_of(PREFIX, jobs, query.size, show)
    await call.confirm_key()
    return replies.json(page)


async def content(call: Call) -> web.StreamResponse:
    head = await find_file(Store(call.service, call.tenant), call.id, with_pieces=True)
    response = replies.download(head.metadata.bytes)
    try:
        with call.delaying_a_stop():
            async for data in read_file(Store(call.service, call.tenant, _PATIENCE_S), head):
                await call.confirm_key()
                if not call.reserve_reply(_TRANSFER_BYTES):
                    raise no_room_for_reply(None)
                await response.prepare(call.http)
                await call.send(response, data)
                await call.pace_next_look("reads")
    except Problem:
        if not response.prepared:
            raise
        # The client sees that the body is shorter than its Content-Length.
        call.connection.abort()
    return response


async def delete(call: Call) -> web.Response:
    store = Store(call.service, call.tenant)
    async with all_rounds(call.taken_s):
        store = store.of(await find_file(store, call.id))
        for job in await store.listed(use_tag(call.id), _MOST_LISTED, "unfinished"):
            if (record := await Record.read(store, job.id)).progress.ending is None:
                raise conflict(f"The batch {record.id} needs this file until it has ended.")
        try:
            await erase_file(store, call.id)
        except Problem as problem:
            raise in_doubt(problem) if problem.status >= 500 else problem from None
    return replies.json(FileDeletion(call.id))
