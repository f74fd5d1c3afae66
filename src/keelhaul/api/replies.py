"""Turning results and refusals into HTTP responses."""

import math
import random
from http import HTTPStatus

import msgspec
import xxhash
from aiohttp import HttpVersion11, web

from keelhaul.api.messages_reply import MessagesError
from keelhaul.api.shapes import ProblemDetails
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.view import JobError

_UNSHARED = {"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"}
_JSON = {"Content-Type": "application/json", **_UNSHARED}
_PROBLEM = {"Content-Type": "application/problem+json", **_UNSHARED}
_EVENTS = {"Content-Type": "text/event-stream", "X-Accel-Buffering": "no", **_UNSHARED}
_TITLES = {status.value: status.phrase for status in HTTPStatus}


def encoded(body: bytes, status: int = 200) -> web.Response:
    return web.Response(body=body, status=status, headers=_JSON)


def unless_unchanged(request: web.BaseRequest, body: bytes) -> web.Response:
    """304 for a caller that has this very body already."""
    etag = xxhash.xxh3_128_hexdigest(body)
    is_known = any(known.value in (etag, "*") for known in request.if_none_match or ())
    response = web.Response(status=304, headers=_UNSHARED) if is_known else encoded(body)
    response.headers["ETag"] = f'"{etag}"'
    return response


def json(value: object) -> web.Response:
    return encoded(msgspec.json.encode(value))


def refusal(problem: Problem) -> web.Response:
    # It may quote a header, whose bytes need not be UTF-8.
    status, detail = problem.status, problem.detail.encode(errors="replace").decode()
    error = JobError(problem.code, detail)
    details = ProblemDetails(
        "about:blank",
        _TITLES[status],
        status,
        problem.code,
        detail,
        detail,
        error,
        **problem.members,
    )
    response = web.Response(body=msgspec.json.encode(details), status=status, headers=_PROBLEM)
    if status in (429, 503):
        # Clients refused together must not all come back in the same second.
        spread = max(problem.retry_after_s, 0.75) * random.uniform(1, 2)
        response.headers["Retry-After"] = str(math.ceil(spread))
    elif status == 401:
        response.headers["WWW-Authenticate"] = "Bearer"
    return response


def reword_for_anthropic(response: web.StreamResponse) -> None:
    """A refusal keeps its status and headers."""
    if isinstance(response, web.Response) and isinstance(response.body, bytes):
        said = msgspec.json.decode(response.body, type=ProblemDetails)
        error = MessagesError.of(said.status, said.code, said.detail, said.follows)
        response.body, response.content_type = msgspec.json.encode(error), "application/json"


def forbid_keyless_retry(request: web.BaseRequest, response: web.Response) -> None:
    """OpenAI's clients repeat every 5xx unless told otherwise, and send no key of their own."""
    if "Idempotency-Key" not in request.headers:
        response.headers["X-Should-Retry"] = "false"


def download(size: int) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Type": "application/octet-stream", **_UNSHARED})
    response.content_length = size
    return response


def event_stream(request: web.BaseRequest) -> web.StreamResponse:
    response = web.StreamResponse(headers=_EVENTS)
    if request.version < HttpVersion11:
        response.force_close()  # Without chunks, nothing else can end it.
    return response
