"""What each server's list of models says that it runs.

SGLang runs its one model whatever id is asked for, and repeats that id in its reply. So only its
list shows that an address has passed to another model's server.
"""

import asyncio
import logging
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import msgspec

from keelhaul.backends.chunks import storable
from keelhaul.backends.connection import Connection
from keelhaul.backends.exchange import FetchError, fetch
from keelhaul.backends.pool import MAX_ROUTES, ConnectionPool, route
from keelhaul.config.schema import Model

TIMEOUT_S = 2.0
# A server in use is asked again this often. No request goes out on a list older than `_TRUSTED_S`,
# which is less than any server takes to load a model.
_REFRESH_S, _TRUSTED_S = 2.0, 5.0
_MAX_NAME_CHARS = 256
# A longer list is a gateway's, with many models.
_MOST_PARSED_BYTES = 256 << 10

logger = logging.getLogger(__name__)


class _Card(msgspec.Struct):
    id: str
    # Set for an adapter.
    parent: str | None = None


class _Listing(msgspec.Struct):
    data: list[_Card]


def other_model(listing: bytes, model: Model, configured: Iterable[Model]) -> str | None:
    """What a server that does not list this model runs: its only one, or another of ours.

    A gateway lists many models, and may take ids that it does not list.
    """
    if len(listing) > _MOST_PARSED_BYTES:
        return None
    try:
        cards = msgspec.json.decode(listing, type=_Listing).data
    except (ValueError, msgspec.DecodeError, RecursionError):
        return None
    asked = model.model or model.name
    # Ollama adds its default tag, and SGLang is asked for an adapter as `base:adapter`.
    names = asked, f"{asked}:latest", asked.partition(":")[2]
    bases = [card.id for card in cards if card.parent in (None, card.id)]
    if any(card.id in names for card in cards):
        return None
    if len(bases) > 1:
        ours = {each.model or each.name for each in configured}
        bases = [base for base in bases if base in ours]
    return storable(bases[0][:_MAX_NAME_CHARS]) if bases else None


@dataclass(slots=True)
class _Server:
    listing: bytes = b""
    # `other_model` of that, by the id that is asked for.
    others: dict[str, str | None] = field(default_factory=dict)
    checked_at: float = -math.inf
    # The connection that the list came on. While that is open, the same process has the address.
    witness: Connection | None = None
    asking: asyncio.Task[bool] | None = None
    failure: str | None = None


class Listings:
    def __init__(self, configured: Callable[[], Iterable[Model]]) -> None:
        self._configured = configured
        self._pool = ConnectionPool()
        self._servers: dict[str, _Server] = {}

    async def probe(self, url: str, model: Model) -> bool:
        """Whether the server shows a sign of life."""
        return await self._ask(url, self._server(url), model)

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

    def other_model(self, url: str, model: Model) -> str | None:
        if (server := self._servers.get(url)) is None:
            return None
        if (asked := model.model or model.name) not in server.others:
            server.others[asked] = other_model(server.listing, model, self._configured())
        return server.others[asked]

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

    async def _ask(self, url: str, server: _Server, model: Model) -> bool:
        began_at = self._pool.loop.time()
        target = route("GET", model.address(url), "/models", model.api_key)
        try:
            status, body = await fetch(self._pool, target, None, TIMEOUT_S)
            # Any refusal is a sign of life: a key may be good for chats and not for this list.
            failure = None if status == 200 or 400 <= status < 500 else f"HTTP {status}"
        except FetchError as error:
            status, failure = 0, str(error)
        server.witness = self._pool.newest(target.origin) if status == 200 else None
        if status == 200:
            server.listing, server.others = body[: _MOST_PARSED_BYTES + 1], {}
        now = self._pool.loop.time()
        # One that ignores the question is not waited for before every request.
        is_ignored = now - began_at > TIMEOUT_S / 2
        server.checked_at = now if failure is None or is_ignored else -math.inf
        if failure not in (None, server.failure):
            logger.warning("a probe failed", extra={"server": url, "cause": failure})
        server.failure = failure
        return failure is None
