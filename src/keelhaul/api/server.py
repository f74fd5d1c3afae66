"""Starting and stopping the HTTP API."""

import asyncio
import contextlib
import math
import resource
import socket
import ssl
import sys
from collections.abc import Callable
from typing import cast

from aiohttp import web

from keelhaul.api import limits
from keelhaul.api.arrivals import Arrivals
from keelhaul.api.call import Shared
from keelhaul.api.capacity import Capacity
from keelhaul.api.connection import Connection
from keelhaul.api.dispatch import RequestDispatcher
from keelhaul.api.listener import Listener
from keelhaul.api.repeated_refusals import ShedHeads
from keelhaul.api.service import Service
from keelhaul.config.schema import split_address
from keelhaul.eventloop.sockets import bind
from keelhaul.jobs.problem import Problem, unavailable

_KEY_CHECK_S = 0.5
# How long a stopping node at least goes on listening, for load balancers to see /readyz fail.
NOTICE_S = 1.0
_DRAIN_POLL_S = 0.05
_ARRIVAL_S = 0.5
_GRACE_S = 3.0
# A caller's `?wait=` loses nothing by going on at another node, so it holds no stop up for longer.
_POLLS_S = 22.0
_FLOW_S, _ASKED_AT_ONCE = 2.0, 64


def _connection_limit() -> int:
    """Clients may take two thirds of the descriptors. Peers, servers and disks need the rest."""
    allowed, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    if allowed == resource.RLIM_INFINITY:
        return limits.CONNECTIONS
    return min(limits.CONNECTIONS, allowed * 2 // 3)


class ApiServer:
    def __init__(self, service: Service) -> None:
        self._service = service
        self.shared = Shared(service, Capacity(_connection_limit()))
        self._arrivals, self._shed_heads = Arrivals(), ShedHeads()
        self._dispatcher = RequestDispatcher(self.shared)
        # Handlers are not cancelled when a client leaves: a submission must run to its end.
        self._server = web.Server(self._dispatcher.handle, handler_cancellation=False)
        self._listener = Listener([], self._connect, None, 0)
        self._key_watch = asyncio.create_task(self._watch_keys())

    async def listen(self, address: str, *, reuse_port: bool, tls: ssl.SSLContext | None) -> None:
        host, port = split_address(address)
        sockets = bind(host, port, reuse_port=reuse_port)
        if sys.platform == "linux":
            for listening in sockets:
                unread_ms = limits.UNREAD_S * 1000
                listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, unread_ms)
        most_connections = self.shared.capacity.connections.limit
        self._listener = Listener(sockets, self._connect, tls, most_connections)

    async def drain(self, timeout_s: float, added_s: Callable[[], float] = lambda: 0.0) -> None:
        """Fail /readyz, take no new waits, streams or chats, and let those under way finish.

        Other requests are still served. The node must keep answering reads until this returns.
        `added_s` gives the time by which the timeout has grown since.
        """
        self.shared.stop_began.set()
        now = asyncio.get_running_loop().time
        deadline, polls_end = now() + timeout_s, now() + _POLLS_S
        await asyncio.sleep(NOTICE_S)
        # Later uploads are not waited for, or steady traffic would hold every stop to the end.
        uploads = set(self.shared.uploading)
        while now() < deadline + added_s() and (
            self.shared.waiting
            or uploads & self.shared.uploading
            # The request that follows the last stream would cross the closing of its connection.
            or now() < self.shared.kept_alive_at + _ARRIVAL_S
        ):
            if now() > polls_end:
                polls_end = math.inf
                for call in self.shared.waiting:
                    if "wait" in call.http.query:
                        call.interrupt(unavailable("This node is stopping."))
            await asyncio.sleep(_DRAIN_POLL_S)

    async def report_flow(self, after_s: float, on_flow: Callable[[], None]) -> None:
        """Calls back while a model writes the answer of any stream, even if that is hidden."""
        await asyncio.sleep(after_s)
        while streams := self.shared.streams:
            jobs = list(streams.values())
            for start in range(0, len(jobs), _ASKED_AT_ONCE):
                asked = map(self._is_flowing, jobs[start : start + _ASKED_AT_ONCE])
                if any(await asyncio.gather(*asked)):
                    on_flow()
                    break
            await asyncio.sleep(_FLOW_S)

    async def _is_flowing(self, job_id: str) -> bool:
        with contextlib.suppress(Problem, TimeoutError):
            async with asyncio.timeout(_FLOW_S):
                return await self._service.is_flowing(job_id)
        return False

    async def stop(self, within_s: float = math.inf) -> None:
        """Stop listening, end the waiters, and give other requests a few seconds to finish."""
        self.shared.stop_began.set()
        self._listener.close()
        self._key_watch.cancel()
        # At once, or a chat would see its step start again elsewhere, and blame that.
        self._end_waits()
        # Lets requests that have already arrived reach their handlers.
        await asyncio.sleep(0.01)
        self._end_waits()
        await self._end_arrivals()
        self._server.pre_shutdown()
        # aiohttp waits this long twice: before it cancels a handler, and after.
        grace_s = min(_GRACE_S, max(within_s / 2 - _ARRIVAL_S / 2, _DRAIN_POLL_S))
        timer = asyncio.get_running_loop().call_later(1.5 * grace_s, self._end_requests)
        await self._server.shutdown(grace_s)
        timer.cancel()
        self.shared.forwarder.close()
        await self.shared.schemas.aclose()

    def _end_waits(self) -> None:
        for call in self.shared.waiting:
            call.interrupt(unavailable("This node is stopping."))

    def _end_requests(self) -> None:
        for limit in self.shared.time_limits:
            limit.reschedule(0)

    async def _end_arrivals(self) -> None:
        """aiohttp reads nothing once it shuts down, so a request in mid-arrival gets no reply."""
        shared, now = self.shared, asyncio.get_running_loop().time
        deadline = now() + _ARRIVAL_S
        while now() < deadline and (
            shared.uploading
            or self._arrivals.waiting
            or self._listener.is_opening
            or any(cast(Connection, each).is_new for each in self._server.connections)
        ):
            await asyncio.sleep(_DRAIN_POLL_S)
        shared.is_reading = False
        for call in shared.uploading:
            call.interrupt(unavailable("This node is stopping."))

    def _connect(self) -> Connection:
        limit = self.shared.capacity.connections
        return Connection(
            self._server, limit, self._arrivals, self._shed_heads, self._dispatcher.refuse
        )

    async def _watch_keys(self) -> None:
        """End each wait, stream and chat whose key has been removed."""
        while True:
            await asyncio.sleep(_KEY_CHECK_S)
            # A call may begin to wait only after the keys have changed, so each look covers all.
            for call in self.shared.waiting:
                try:
                    call.check_key()
                except Problem as problem:
                    call.interrupt(problem)
