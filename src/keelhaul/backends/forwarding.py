"""Passing embedding and rerank requests on to a model's servers. Nothing of them is stored.

Each process chooses among all of a model's servers by the text that it has in flight on each.
"""

import asyncio
import math
import random
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from keelhaul.backends.exchange import FetchError, UnreachableError, fetch
from keelhaul.backends.faults import AttemptError, status_error
from keelhaul.backends.listings import Listings
from keelhaul.backends.pool import ConnectionPool, route
from keelhaul.backends.usage import count
from keelhaul.config.schema import Model
from keelhaul.routing.interface import Fault

MOST_REPLY_BYTES = 64 << 20
MOST_TRIES = 3
# A request waits this long for a slot, and then gets `busy`.
QUEUE_S = 2.0
# A server gets this long for a request, and more for each character.
_TIMEOUT_S, _CHAR_S = 30.0, 1e-4
# After a failure a server is tried last for this long, which doubles up to the most.
_FIRST_REST_S, _LONGEST_REST_S = 1.0, 30.0
_SILENT = "the server does not list its models"
_OTHER_ID = (
    "its servers run different models, or some are down and the rest do not list the id in `model`"
)
_decode_index, _decode_score = msgspec.json.Decoder(int).decode, msgspec.json.Decoder(float).decode


class Forwarded(NamedTuple):
    """A request, without its `model`."""

    fields: dict[str, object]
    # How many inputs or documents it has, and the size of all its text.
    items: int
    chars: int


# A vector or a score with its index. Its members stay encoded, since they are only passed on.
Item = dict[str, msgspec.Raw]


class Answered(NamedTuple):
    items: list[Item]
    prompt_tokens: int | None


class NoSlotError(Exception):
    """Every server has as many of this process's requests as the model's `slots` allows."""


class _Reply(msgspec.Struct):
    model: str | None = None
    data: list[Item] | None = None
    results: list[Item] | None = None
    usage: dict[str, object] | None = None


@dataclass(slots=True)
class _Server:
    requests: int = 0
    chars: int = 0
    rest_s: float = 0.0
    rests_until: float = -math.inf


@dataclass(slots=True)
class _Pool:
    """One model's servers."""

    servers: dict[str, _Server] = field(default_factory=dict)
    waiting: deque[asyncio.Future[None]] = field(default_factory=deque)
    # The id of the model that its servers have been found to run.
    model_id: str | None = None


class Forwarder:
    def __init__(self, configured: Callable[[], Iterable[Model]]) -> None:
        self._connections, self._listings = ConnectionPool(), Listings(configured)
        self._pools: dict[tuple[str, str], _Pool] = {}

    def close(self) -> None:
        self._listings.close()
        self._connections.close()

    async def forward(self, model: Model, request: Forwarded) -> Answered:
        """Raises NoSlotError, or the AttemptError of a server that was tried."""
        if not self._pools:
            _keep_freed_memory()
        pool = self._pools.setdefault((model.name, model.asked_for), _Pool())
        untried = [url for url in model.servers if url not in (*model.draining, *model.locked)]
        body = msgspec.json.encode({"model": model.asked_for, **request.fields})
        failure, tries = AttemptError(Fault.UNREACHABLE, "it has no server"), 0
        while untried and tries < MOST_TRIES:
            untried.remove(url := await self._take_slot(pool, model, untried))
            server = pool.servers[url]
            server.chars += request.chars
            try:
                await self._require_same_model(pool, url, model)
                if untried and not self._listings.has_answered(url):
                    raise AttemptError(Fault.UNREACHABLE, _SILENT)
                answered = await self._ask(pool, url, model, request, body)
            except AttemptError as error:
                if error.fault is Fault.REJECTED:
                    raise
                # That one server is down must not hide why the others were passed over.
                if (failure.fault, error.fault) != (Fault.WRONG_MODEL, Fault.UNREACHABLE):
                    failure = error.with_traceback(None)
                # Passing over a server that is down or runs another model costs next to nothing.
                tries += error.fault not in (Fault.UNREACHABLE, Fault.WRONG_MODEL)
                server.rest_s = min(2 * server.rest_s or _FIRST_REST_S, _LONGEST_REST_S)
                server.rests_until = self._connections.loop.time() + server.rest_s
            else:
                server.rest_s, server.rests_until = 0.0, -math.inf
                return answered
            finally:
                server.requests, server.chars = server.requests - 1, server.chars - request.chars
                _wake_next(pool)
        raise failure

    async def _take_slot(self, pool: _Pool, model: Model, urls: list[str]) -> str:
        loop = self._connections.loop
        until, is_first = loop.time() + QUEUE_S, not pool.waiting
        while not (is_first and (url := self._emptiest(pool, model, urls))):
            turn = loop.create_future()
            (pool.waiting.appendleft if is_first else pool.waiting.append)(turn)
            try:
                async with asyncio.timeout_at(until):
                    await turn
            except TimeoutError:
                raise NoSlotError from None
            finally:
                with suppress(ValueError):
                    pool.waiting.remove(turn)
            is_first = True
        pool.servers[url].requests += 1
        if pool.waiting and self._emptiest(pool, model, urls):
            _wake_next(pool)
        return url

    def _emptiest(self, pool: _Pool, model: Model, urls: list[str]) -> str | None:
        """A server that has lately failed gets a request only if all of these have."""
        now, servers = self._connections.loop.time(), pool.servers
        for url in urls:
            if url not in servers:
                servers[url] = _Server()
        sound = [url for url in urls if servers[url].rests_until <= now] or urls
        free = [url for url in sound if servers[url].requests < model.slots]
        # Processes that are equally idle must not all pick the same server.
        return min(free, key=lambda url: (servers[url].chars, random.random()), default=None)

    async def _ask(
        self, pool: _Pool, url: str, model: Model, request: Forwarded, body: bytes
    ) -> Answered:
        target = route("POST", model.address(url), f"/{model.serves}", model.api_key)
        timeout_s = _TIMEOUT_S + _CHAR_S * request.chars
        try:
            status, content = await fetch(
                self._connections, target, body, timeout_s, most_bytes=MOST_REPLY_BYTES
            )
        except FetchError as error:
            fault = Fault.UNREACHABLE if isinstance(error, UnreachableError) else Fault.BROKEN
            raise AttemptError(fault, "the server gave no answer", str(error)) from None
        if status != 200:
            raise status_error(status, content)
        reply, items = _checked(content, model, request)
        known = None, "", model.asked_for, f"{model.asked_for}:latest", pool.model_id
        if reply.model not in known and "changing_ids" not in model.vouched_for:
            raise AttemptError(Fault.WRONG_MODEL, "the reply names another model", str(reply.model))
        usage = reply.usage or {}
        tokens = count(usage.get("prompt_tokens")) or count(usage.get("total_tokens"))
        return Answered(items, tokens)

    async def _require_same_model(self, pool: _Pool, url: str, model: Model) -> None:
        """Two models' vectors cannot be compared, and some servers answer to any model's name."""
        own = await self._listed_id(url, model)
        if own == model.asked_for != pool.model_id and self._listings.has_answered(url):
            if pool.model_id is None or self._listings.names(url, model):
                pool.model_id = own
        elif own != model.asked_for and pool.model_id is None:
            # llama.cpp lists its file unless it has an alias, which will do if all list the same.
            # A server that is down may be the only one that runs the right model.
            alive = await asyncio.gather(*[self._listings.probe(s, model) for s in model.servers])
            if all(alive) and {self._id_on(each, model) for each in model.servers} == {own}:
                pool.model_id = pool.model_id or own
        if own != (pool.model_id or model.asked_for):
            if not self._listings.has_answered(url):
                raise AttemptError(Fault.UNREACHABLE, _SILENT)
            raise AttemptError(Fault.WRONG_MODEL, _OTHER_ID, own)

    async def _listed_id(self, url: str, model: Model) -> str:
        known: asyncio.Future[None] = self._connections.loop.create_future()
        self._listings.when_known(url, model, lambda: _settle(known))
        await known
        return self._id_on(url, model)

    def _id_on(self, url: str, model: Model) -> str:
        other = self._listings.other_model(url, model)
        return model.asked_for if other is None else other.id


def _keep_freed_memory() -> None:
    """glibc keeps free memory up to twice the size of the largest block that it has unmapped.

    Without a large one, the copies of each reply are given back to the kernel, and the next reply's
    page faults take longer than reading it does. See journal/embeddings.md.
    """
    bytes(4 << 20)


def _settle(future: asyncio.Future[None]) -> None:
    if not future.done():
        future.set_result(None)


def _wake_next(pool: _Pool) -> None:
    if (turn := next((each for each in pool.waiting if not each.done()), None)) is not None:
        turn.set_result(None)


def _checked(content: bytes, model: Model, request: Forwarded) -> tuple[_Reply, list[Item]]:
    """A vector or a score that went to the wrong input would be a wrong answer."""
    try:
        reply = msgspec.json.decode(content, type=_Reply)
        items = (reply.data if model.serves == "embeddings" else reply.results) or []
        places = [_decode_index(each["index"]) for each in items]
        if model.serves == "embeddings":
            # The shortest that is no `null` or `[]`.
            answers = sum(len(each["embedding"]) > len("null") for each in items)
        else:
            answers = len([_decode_score(each["relevance_score"]) for each in items])
    except (msgspec.DecodeError, KeyError, ValueError, RecursionError) as error:
        raise AttemptError(Fault.UNUSABLE, "the reply has another shape", str(error)) from None
    top_n = request.fields.get("top_n")
    is_whole = answers >= min(request.items, top_n if isinstance(top_n, int) else math.inf)
    if not is_whole or len(set(range(request.items)).intersection(places)) != len(places):
        raise AttemptError(Fault.UNUSABLE, "the reply does not answer each input once")
    return reply, items
