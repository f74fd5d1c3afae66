"""One endpoint: how to serve it, and what the schema says about it."""

from collections.abc import Awaitable, Callable
from dataclasses import KW_ONLY, dataclass
from typing import Any, Literal

from aiohttp import web

from keelhaul.api.call import Call


@dataclass(frozen=True, slots=True)
class Route:
    method: str
    path: str
    handler: Callable[[Call], Awaitable[web.StreamResponse]]
    audience: Literal["anyone", "tenant", "operator"]
    # Empty for a route that the schema leaves out.
    summary: str = ""
    _: KW_ONLY
    query: type | None = None
    headers: tuple[str, ...] = ()
    body: Any = None
    body_media: str = "application/json"
    # The JSON reply, and any other type of content that a success may have.
    reply: type | None = None
    media: str | None = None
    successes: tuple[int, ...] = (200,)
    # Error statuses beyond those that every route can give.
    refusals: tuple[int, ...] = ()
    # The JSON of a refusal, if it is not an RFC 9457 problem.
    error: type | None = None
