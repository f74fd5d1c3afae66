"""Which servers are being left alone, so that they still are once their slots have moved."""

from collections.abc import Iterable, Mapping

from keelhaul.routing.interface import Failure, Fault
from keelhaul.routing.pool.server import Refused, Server

# A holder repeats its news every second, and its slots move within a few of its last word.
_BELIEVED_S = 15.0
_THROTTLED = Failure(Fault.OVERLOADED, "it sent Retry-After")
_DENIED = Failure(Fault.DENIED, "it denied the requests of its last holder")

# For how much longer a server is throttled, and for which requests, and how much longer degraded.
# Then the failed jobs of each tenant, if it is out of service for denying them.
_Rest = tuple[float, Refused, float, dict[str, int]]
RestNews = dict[str, _Rest]


def news(now: float, servers: Iterable[Server]) -> RestNews:
    return {
        server.url: (
            (server.throttled_until or now) - now,
            server.refused,
            (server.degraded_until or now) - now,
            server.breaker.denied_jobs,
        )
        for server in servers
        if server.is_resting or server.breaker.denied_jobs
    }


class Rests:
    def __init__(self) -> None:
        self._heard: dict[str, tuple[float, _Rest]] = {}

    def hear(self, now: float, news: RestNews) -> None:
        if news:
            kept = {url: each for url, each in self._heard.items() if now - each[0] < _BELIEVED_S}
            self._heard = kept | {url: (now, rest) for url, rest in news.items()}

    def obey(self, now: float, news: RestNews, held: Mapping[str, Server]) -> None:
        """A `Retry-After` binds every router that has slots on the server."""
        for url, (throttled_s, refused, *_) in news.items():
            server = held.get(url)
            if throttled_s > 0 and server is not None and server.throttled_until is None:
                server.throttle(now, now + throttled_s, _THROTTLED, refused)

    def resume(self, now: float, server: Server) -> None:
        """The router has just been given slots on the server."""
        if (heard := self._heard.pop(server.url, None)) is None or now - heard[0] >= _BELIEVED_S:
            return
        at, (throttled_s, refused, degraded_s, denied_jobs) = heard
        if at + throttled_s > now:
            server.throttle(now, at + throttled_s, _THROTTLED, refused)
        if at + degraded_s > now:
            server.degrade(at + degraded_s)
        if denied_jobs:
            server.breaker.inherit(now, denied_jobs, _DENIED)
