"""A response is a stored job, so a client can read it, end it and refer to it.

A request that refers to earlier responses is given a copy of their text before it is submitted.
So its job never depends on theirs.
"""

import asyncio
import re
from typing import Annotated, Any, Literal, NamedTuple

import msgspec
from aiohttp import web
from msgspec import Meta
from msgspec.structs import replace

from keelhaul.api import limits, replies
from keelhaul.api.access import acting_for
from keelhaul.api.call import Call
from keelhaul.api.chat_reply import Heading, Outcome, may_answer_with_earlier_calls
from keelhaul.api.chat_turns import asked_in
from keelhaul.api.protocols import Fields
from keelhaul.api.responses_reply import Response, ResponsesFormat, response_id
from keelhaul.api.responses_request import as_chat, has_references, is_reference, to_store
from keelhaul.api.submitting import all_rounds
from keelhaul.jobs.messages import Message, result_message
from keelhaul.jobs.problem import Problem, conflict, invalid, unavailable
from keelhaul.jobs.prompt_size import PromptSize
from keelhaul.jobs.request import DEFAULT_TENANT, JobRequest
from keelhaul.jobs.stored_response import StoredResponse
from keelhaul.jobs.view import Job

_RESPONSE_ID = r"(?P<response>(?P<job>job_[0-9a-f]{40,42})(?:-(?P<turn>[1-9][0-9]{0,5}))?)"
_RESPONSE, _ITEM = re.compile(_RESPONSE_ID), re.compile(rf"(?:msg|rs|fc)_{_RESPONSE_ID}(?:_\d+)?")
_READ_AT_ONCE = 16
# Of a request's 10 s. The rest is for its submit.
_COPYING_S = 5.0
_SHOWN_ID_CHARS = 80


class Deletion(msgspec.Struct):
    id: str
    object: Literal["response"] = "response"
    deleted: bool = True


class ResponseQuery(msgspec.Struct, forbid_unknown_fields=True):
    # Only a response that was made with `background` can be streamed again.
    stream: Literal["false", "true"] = "false"
    # The `sequence_number` of the last event that the client has.
    starting_after: Annotated[int, Meta(ge=0, lt=1 << 53)] | msgspec.UnsetType = msgspec.UNSET


class Restated(NamedTuple):
    """A call as a chat, with what its job must keep besides."""

    fields: Fields
    # Those of the responses whose text it has copied, so that erasing a tag finds every copy.
    tags: tuple[str, ...] = ()
    response: StoredResponse | None = None

    def onto(self, request: JobRequest) -> JobRequest:
        if not (self.tags or self.response):
            return request
        tags = tuple(dict.fromkeys([*request.tags, *self.tags]))
        if len(tags) > limits.CHAIN_TAGS:
            raise invalid(
                f"With those that it inherits, it would have over {limits.CHAIN_TAGS} tags."
            )
        return replace(request, tags=tags, response=self.response)


class Found(NamedTuple):
    """One turn of a job. See `chat_turns`."""

    job: Job
    turn: int
    stored: StoredResponse
    is_live: bool

    @property
    def is_answered(self) -> bool:
        return self.job.status == "completed" or asked_in(self.job, self.turn) is not None

    @property
    def has_ended(self) -> bool:
        return self.is_answered or self.job.status == "failed"

    @property
    def heading(self) -> Heading:
        return Heading(self.job.id, int(self.job.created_at), self.stored.model, self.turn)

    def shown(self) -> Response:
        """Its usage may fall short unless the job was read with its request."""
        job, form = self.job, ResponsesFormat(self.heading, self.stored)
        if not self.is_answered:
            return form.unanswered(job.error)
        prompts = [PromptSize(0)]
        if job.request is not msgspec.UNSET:
            request = msgspec.convert(job.request, JobRequest)
            prompts = [PromptSize.of(request, step) for step in request.steps]
        return form.whole(Outcome.of(job, prompts, self.turn))

    def output(self) -> list[Fields]:
        name = response_id(self.job.id, self.turn)
        if not self.has_ended:
            raise conflict(f"The response {name} is still in progress.")
        if not self.is_answered:
            raise invalid(f"The response {name} has failed, so nothing can follow it.")
        return self.shown().output

    def history(self) -> list[Fields]:
        """The messages before its output, without its instructions. It needs the job's request."""
        job = self.job
        assert job.request is not msgspec.UNSET
        messages: list[Fields] = job.request["messages"][self.stored.has_instructions :]
        results = {each.tool_call_id: each for each in job.tool_results or ()}
        for asked in filter(None, [asked_in(job, turn) for turn in range(self.turn)]):
            calls = tuple(asked.calls.values())
            said = Message("assistant", asked.text or None, None, calls, None, asked.reasoning)
            answers = [
                result_message(call.id, results[stored_id].output, results[stored_id].images)
                for stored_id, call in asked.calls.items()
            ]
            messages += msgspec.json.decode(msgspec.json.encode([said, *answers]))
        return messages


async def restate(call: Call, given: Fields) -> Restated:
    """Raises `not_found` if a response that it refers to is missing, or is not its tenant's."""
    items, previous = given.get("input"), given.get("previous_response_id")
    if not has_references(given):
        return Restated(as_chat(given), (), _to_store(given))
    named = given.get("tenant")
    tenant = acting_for(call.tenant, named if isinstance(named, str) else None) or DEFAULT_TENANT
    copier, history, output = _Copier(call, tenant), list[Fields](), list[Fields]()
    try:
        async with asyncio.timeout(_COPYING_S - call.taken_s):
            if isinstance(items, list):
                given = given | {"input": await copier.with_items(items)}
            if isinstance(previous, str):
                history, output = await copier.chain(previous)
    except TimeoutError:
        raise unavailable("The responses that it refers to could not be read in time.") from None
    fields = as_chat({"input": []} | given, history=history, output=output)
    return Restated(fields, tuple(copier.tags), _to_store(given))


def without_references(given: Fields) -> Fields:
    """A chat that stands in for the request, to find a repeat's job by the digest of its body."""
    return as_chat(given | {"input": "A repeat."})


def _to_store(given: Fields) -> StoredResponse | None:
    """`as_chat` has checked the body."""
    if given.get("store") is not False:
        return to_store(given)
    if given.get("background"):
        raise invalid("`background` needs a response that is stored, and `store` is false.")
    return None


class _Copier:
    """Gathers what one request refers to, within the limit on a body's size."""

    def __init__(self, call: Call, tenant: str) -> None:
        self.tags: dict[str, None] = {}
        self._call, self._tenant = call, tenant
        self._left_bytes = limits.BODY_BYTES - (call.http.content_length or 0)
        self._unclaimed_bytes = 0

    async def chain(self, name: str) -> tuple[list[Fields], list[Fields]]:
        """The response's history as messages, and its output as items."""
        found = await _find(self._call, name, self._tenant, with_request=True)
        output = found.output()
        self.tags |= dict.fromkeys(found.job.tags)
        self._count([history := found.history(), output])
        return history, output

    async def with_items(self, items: list[Any]) -> list[Any]:
        """With each item in the place of its reference."""
        wanted: dict[str, dict[str, list[int]]] = {}
        for place, item in enumerate(items):
            if is_reference(item):
                if (match := _ITEM.fullmatch(item["id"])) is None:
                    raise _missing("item", item["id"])
                wanted.setdefault(match["response"], {}).setdefault(item["id"], []).append(place)
        if len(wanted) > limits.REFERRED_RESPONSES:
            raise invalid(f"`input` refers to over {limits.REFERRED_RESPONSES} responses.")
        whole, names = list(items), list(wanted)
        for start in range(0, len(names), _READ_AT_ONCE):
            some = names[start : start + _READ_AT_ONCE]
            reads = [_find(self._call, name, self._tenant) for name in some]
            for name, found in zip(
                some, await asyncio.gather(*reads, return_exceptions=True), strict=True
            ):
                if isinstance(found, BaseException):
                    raise found
                self.tags |= dict.fromkeys(found.job.tags)
                output = {item["id"]: item for item in found.output()}
                for item_id, places in wanted[name].items():
                    # A stream numbers its reasoning if an earlier attempt's was lost.
                    item = output.get(f"rs_{name}" if item_id.startswith("rs_") else item_id)
                    if item is None:
                        raise _missing("item", item_id)
                    self._count(item, len(places))
                    for place in places:
                        whole[place] = item
        return whole

    def _count(self, text: object, copies: int = 1) -> None:
        size = copies * len(msgspec.json.encode(text))
        self._left_bytes -= size
        if self._left_bytes < 0:
            limit = f"{limits.BODY_BYTES >> 20} MiB"
            detail = f"With the responses that it refers to, the body passes the limit of {limit}."
            raise Problem(413, "too_large", detail)
        # A crowd of small bodies could otherwise fill the process with copies.
        self._unclaimed_bytes += size
        if self._unclaimed_bytes > limits.PIECE_BYTES:
            if not self._call.reserve_reply(self._unclaimed_bytes):
                raise unavailable("This key's share of the node's memory is in use.")
            self._unclaimed_bytes = 0


async def retrieve(call: Call) -> web.Response:
    return await _reply(call, await _find(call, call.id, call.tenant))


async def find_to_stream(call: Call) -> Found:
    """With its job's request."""
    found = await _find(call, call.id, call.tenant, with_request=True)
    if not found.stored.is_background:
        raise invalid("Only a response that was made with `background` can be streamed again.")
    return found


async def cancel(call: Call) -> web.Response:
    async with all_rounds(call.taken_s):
        if not (found := await _find(call, call.id, call.tenant)).has_ended:
            await call.service.cancel(found.job.id, call.tenant)
            found = await _find(call, call.id, call.tenant)
        return await _reply(call, found)


async def delete(call: Call) -> web.Response:
    async with all_rounds(call.taken_s):
        job = (await _find(call, call.id, call.tenant)).job
        if job.status not in ("completed", "failed"):
            await call.service.cancel(job.id, call.tenant)
        await call.service.delete(job.id, call.tenant)
    return replies.json(Deletion(call.id))


async def _reply(call: Call, found: Found) -> web.Response:
    if found.is_answered and found.job.request is msgspec.UNSET:
        # A poll does without the request, which may be megabytes.
        found = await _find(call, call.id, call.tenant, with_request=True)
    await call.confirm_key()
    return replies.json(found.shown())


async def _find(call: Call, name: str, tenant: str | None, *, with_request: bool = False) -> Found:
    if (match := _RESPONSE.fullmatch(name)) is None:
        raise _missing("response", name)
    try:
        read = await call.service.read(match["job"], tenant, with_request=with_request)
    except Problem as problem:
        raise _missing("response", name) if problem.code == "not_found" else problem from None
    job, turn = msgspec.json.decode(call.shown(read).json, type=Job), int(match["turn"] or 0)
    if read.response is None or turn > max([e.turn for e in job.tool_results or ()], default=0):
        raise _missing("response", name)
    if not with_request and job.status == "completed" and may_answer_with_earlier_calls(job):
        return await _find(call, name, tenant, with_request=True)
    return Found(job, turn, msgspec.json.decode(read.response, type=StoredResponse), read.live)


def _missing(kind: str, name: str) -> Problem:
    return Problem(404, "not_found", f"No stored {kind} has the id {name[:_SHOWN_ID_CHARS]!r}.")
