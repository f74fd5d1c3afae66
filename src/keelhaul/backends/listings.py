"""What each server's list of models says that it runs.

SGLang runs its one model whatever id is asked for, and repeats that id in its reply. So only its
list shows that an address has passed to another model's server.
"""

import asyncio
import logging
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from keelhaul.backends.chunks import storable
from keelhaul.backends.connection import Connection
from keelhaul.backends.exchange import FetchError, fetch
from keelhaul.backends.pool import MAX_ROUTES, ConnectionPool, route
from keelhaul.config.schema import Model

TIMEOUT_S = 2.0
UNLISTED = "the server does not list the adapter"
# A server in use is asked again this often. No request goes out on a list older than `_TRUSTED_S`,
# which is less than any server takes to load a model.
_REFRESH_S, _TRUSTED_S = 2.0, 5.0
# A list that takes longer has waited for something.
_HELD_S = 0.25
_MAX_NAME_CHARS = 256
# A longer list is a gateway's, with many models.
_MOST_PARSED_BYTES = 256 << 10
# The owners, as their lists give them, of servers that may answer for an id which they lack.
_TAKE_ANY_ID = ("sglang", "llamacpp", None)
# llama-cpp-python's, whose list waits for any request that is running, and then ends that request.
_SERIAL_OWNER, _SERIAL_OWNER_IN_JSON = "me", b'"me"'
# Such a server is asked for this instead. Its 404 takes no lock, and is a sign of life.
_NO_PAGE = "/health"

logger = logging.getLogger(__name__)


class _Card(msgspec.Struct):
    id: str
    # Set for an adapter.
    parent: str | None = None
    owned_by: object = None


class _Listing(msgspec.Struct):
    data: list[_Card]


class Restarts(NamedTuple):
    """Counts of the signs that another process may have taken a server's address."""

    outages: int = 0
    # A weak sign, since some servers close every connection, and idle ones are closed here too.
    hang_ups: int = 0


class OtherModel(NamedTuple):
    """What a server's list says that it runs, in place of the model that is asked for."""

    id: str
    # Set if no reply can be from the right model, whatever id it has.
    objection: str | None = None


def _cards(listing: bytes) -> list[_Card]:
    if len(listing) > _MOST_PARSED_BYTES:
        return []
    try:
        return msgspec.json.decode(listing, type=_Listing).data
    except (ValueError, msgspec.DecodeError, RecursionError):
        return []


def _base_of_adapters(listing: bytes) -> str | None:
    """None if it has several ids, since the list does not show which of them its replies give."""
    cards = _cards(listing)
    bases = [card for card in cards if card.parent in (None, card.id)]
    return _short(bases[0].id) if len(bases) == 1 < len(cards) else None


def _card_of(cards: list[_Card], asked: str) -> _Card | None:
    # Ollama adds its default tag, and SGLang is asked for an adapter as `base:adapter`.
    ids = asked, f"{asked}:latest", asked.partition(":")[2]
    return next((card for card in cards if card.id in ids), None)


def other_model(listing: bytes, model: Model, configured: Iterable[Model]) -> OtherModel | None:
    cards, stem = _cards(listing), model.asked_for.partition(":")[0]
    ours = {each.name: each.asked_for for each in configured}
    if card := _card_of(cards, model.asked_for):
        return _misapplied_adapter(card, model, ours)
    bases = [card for card in cards if card.parent in (None, card.id)]
    if len(bases) == 1:
        objection = None if model.base is None else UNLISTED
        return OtherModel(_short(bases[0].id), objection)
    # A gateway takes ids that it does not list, such as one whose tag picks a route.
    if model.cost is not None or (model.base is None and any(c.id == stem for c in bases)):
        return None
    ids = (card.id for card in bases if card.id in ours.values() and card.owned_by in _TAKE_ANY_ID)
    return next((OtherModel(_short(each)) for each in ids), None)


def _misapplied_adapter(card: _Card, model: Model, ours: dict[str, str]) -> OtherModel | None:
    """`ours` has the id that each configured model is asked for, by its name."""
    if card.parent is None or card.parent == card.id:
        return None
    if card.owned_by == "sglang" and card.id == model.asked_for:
        return OtherModel(_short(card.parent), 'SGLang needs the adapter\'s model = "BASE:ADAPTER"')
    if model.base is not None and card.parent in {*ours.values()} - {ours.get(model.base)}:
        return OtherModel(_short(card.parent), "the server has the adapter on another model")
    return None


def _short(model_id: str) -> str:
    return storable(model_id[:_MAX_NAME_CHARS])


@dataclass(slots=True)
class _Server:
    listing: bytes = b""
    base_id: str | None = None
    # `other_model` of that, by the id that is asked for.
    others: dict[str, OtherModel | None] = field(default_factory=dict)
    checked_at: float = -math.inf
    # The connection that the list came on. While that is open, the same process has the address.
    witness: Connection | None = None
    asking: asyncio.Task[bool] | None = None
    failure: str | None = None
    # How often it has stopped or resumed answering, and how often that connection has closed.
    outages: int = 0
    hang_ups: int = 0
    # Whether a request for its list breaks off an answer.
    is_serial: bool = False
    # When each of those that are still unanswered was sent, and when the last slow one ended.
    asked_at: list[float] = field(default_factory=list)
    held_until: float = -math.inf


class Listings:
    def __init__(
        self,
        configured: Callable[[], Iterable[Model]],
        is_running: Callable[[str], bool] = lambda url: False,
    ) -> None:
        """`is_running` says whether a server has a request of this process's."""
        self._configured, self._is_running = configured, is_running
        self._pool = ConnectionPool()
        self._servers: dict[str, _Server] = {}

    async def probe(self, url: str, model: Model) -> bool:
        """Whether the server shows a sign of life."""
        server = self._server(url)
        if not server.is_serial:
            return await self._ask(url, server, model)
        # Another process may have a request there, so the list is asked for only before our own.
        return self._is_running(url) or await self._knock(url, server, model)

    def when_known(self, url: str, model: Model, then: Callable[[], None]) -> None:
        """Calls `then` once the server's list is recent or cannot be had, which is mostly now."""
        server = self._server(url)
        age_s = self._pool.loop.time() - server.checked_at
        if server.witness is not None and not server.witness.is_open:
            age_s = math.inf
        if age_s > _REFRESH_S and (server.asking is None or server.asking.done()):
            server.asking = self._pool.loop.create_task(self._ask(url, server, model))
        if age_s > _TRUSTED_S and server.asking is not None:
            server.asking.add_done_callback(lambda _: then())
        else:
            then()

    def other_model(self, url: str, model: Model) -> OtherModel | None:
        if (server := self._servers.get(url)) is None:
            return None
        if (asked := model.model or model.name) not in server.others:
            server.others[asked] = other_model(server.listing, model, self._configured())
        return server.others[asked]

    def names(self, url: str, model: Model) -> bool:
        """Whether its list has the model's id. An empty list has no `other_model` either."""
        return _card_of(_cards(self._server(url).listing), model.asked_for) is not None

    def base_id(self, url: str) -> str | None:
        """The model on which the server runs its adapters, if its list shows that."""
        server = self._servers.get(url)
        return None if server is None else server.base_id

    def must_be_left_alone(self, url: str) -> bool:
        """Whether any other request would break off the answer that the server is writing."""
        server = self._servers.get(url)
        return server is not None and server.is_serial and self._is_running(url)

    def note_early_end(self, url: str, sent_at: float) -> bool:
        """A reply has ended with its answer unfinished. True if asking for the list did that."""
        server, now = self._server(url), self._pool.loop.time()
        is_held = any(sent_at < at < now - _HELD_S for at in server.asked_at)
        is_cause = not server.is_serial and (is_held or server.held_until > sent_at + _HELD_S)
        server.is_serial |= is_cause
        return is_cause

    def has_answered(self, url: str) -> bool:
        """Whether the server showed a sign of life when it was last asked."""
        server = self._servers.get(url)
        return server is not None and server.failure is None

    def restarts(self, url: str) -> Restarts:
        server = self._servers.get(url)
        return Restarts() if server is None else Restarts(server.outages, server.hang_ups)

    def close(self) -> None:
        for server in self._servers.values():
            if server.asking is not None:
                server.asking.cancel()
        self._pool.close()

    def _server(self, url: str) -> _Server:
        if (server := self._servers.get(url)) is None:
            if len(self._servers) >= 2 * MAX_ROUTES:
                del self._servers[next(iter(self._servers))]
            server = self._servers[url] = _Server()
        return server

    async def _knock(self, url: str, server: _Server, model: Model) -> bool:
        target = route("GET", model.address(url), _NO_PAGE, model.api_key)
        try:
            return (await fetch(self._pool, target, None, TIMEOUT_S))[0] < 500
        except FetchError:
            # Another kind of server may be next to have the address.
            server.outages, server.is_serial = server.outages + 1, False
            return False

    async def _ask(self, url: str, server: _Server, model: Model) -> bool:
        began_at = self._pool.loop.time()
        if self.must_be_left_alone(url):
            return True
        if server.witness is not None and not server.witness.is_open:
            server.hang_ups += 1
        target = route("GET", model.address(url), "/models", model.api_key)
        server.asked_at.append(began_at)
        try:
            status, body = await fetch(self._pool, target, None, TIMEOUT_S, takes_part=True)
            # Any refusal is a sign of life: a key may be good for chats and not for this list.
            failure = None if status == 200 or 400 <= status < 500 else f"HTTP {status}"
        except FetchError as error:
            status, failure = 0, str(error)
        finally:
            server.asked_at.remove(began_at)
        if self._pool.loop.time() - began_at > _HELD_S:
            server.held_until = self._pool.loop.time()
        server.witness = self._pool.newest(target.origin) if status == 200 else None
        if status == 200:
            if _SERIAL_OWNER_IN_JSON in body:
                server.is_serial |= any(card.owned_by == _SERIAL_OWNER for card in _cards(body))
            server.listing, server.others = body[: _MOST_PARSED_BYTES + 1], {}
            server.base_id = _base_of_adapters(server.listing)
        now = self._pool.loop.time()
        # One that ignores the question is not waited for before every request.
        is_ignored = now - began_at > TIMEOUT_S / 2
        server.checked_at = now if failure is None or is_ignored else -math.inf
        if failure not in (None, server.failure):
            logger.warning("a probe failed", extra={"server": url, "cause": failure})
        if (failure is None) != (server.failure is None):
            server.outages += 1
        server.failure = failure
        return failure is None
