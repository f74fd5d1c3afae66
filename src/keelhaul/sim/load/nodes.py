"""Connections to a cluster's nodes, used in turn, passing over those that do not answer."""

import asyncio
import random
import ssl
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any

import aiohttp

from keelhaul.sim.load.plan import LoadPlan

_SILENCE_S = 1.0
_PROBE_TIMEOUT = aiohttp.ClientTimeout(total=2.0)
_RECHECK_S = 0.25


class NodeSilent(aiohttp.ClientConnectionError):
    """The request was broken off, since its node had stopped answering."""


class NodeLink:
    def __init__(self, url: str, plan: LoadPlan) -> None:
        self.url = url.rstrip("/")
        self.usable = True
        self._heard_at = time.monotonic()
        self._breakers: set[asyncio.Timeout] = set()
        self._headers = {"Authorization": f"Bearer {plan.token}"} if plan.token else {}
        self._tls = ssl.create_default_context() if plan.authority else None
        if self._tls is not None:
            self._tls.load_verify_locations(plan.authority)
        self.session = self._open()

    def heard(self) -> None:
        self._heard_at = time.monotonic()

    @asynccontextmanager
    async def request(
        self, method: str, path: str, **options: Any
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        breaker = asyncio.timeout(None)
        self._breakers.add(breaker)
        try:
            async with breaker, self.session.request(method, self.url + path, **options) as reply:
                yield reply
        except TimeoutError:
            if breaker.expired():
                raise NodeSilent from None
            raise
        except RuntimeError:
            # A stream's reader can meet its closed session before the breaker has fired.
            if breaker not in self._breakers:
                raise NodeSilent from None
            raise
        finally:
            self._breakers.discard(breaker)

    async def watch(self) -> None:
        """A paused node holds long polls for ever, so break them off as a load balancer would."""
        while True:
            await asyncio.sleep(_RECHECK_S)
            asked_at = time.monotonic()
            if self.usable and asked_at - self._heard_at < _SILENCE_S:
                continue
            try:
                async with self.request("GET", "/readyz", timeout=_PROBE_TIMEOUT) as reply:
                    await reply.read()
                self.usable = reply.status == 200
                self.heard()
            except (aiohttp.ClientError, TimeoutError):
                if self._heard_at < asked_at:
                    self.usable = False
                    await self._start_afresh()

    async def _start_afresh(self) -> None:
        # Closing the session ends no attempt to connect, and aiohttp makes one to repeat a GET.
        while self._breakers:
            self._breakers.pop().reschedule(0)
        silent, self.session = self.session, self._open()
        await silent.close()

    def _open(self) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=4, ssl=self._tls or True),
            headers=self._headers,
            skip_auto_headers=("Accept", "Accept-Encoding"),
            cookie_jar=aiohttp.DummyCookieJar(),
        )


class Nodes:
    def __init__(self, plan: LoadPlan) -> None:
        self._links = [NodeLink(url, plan) for url in plan.urls]
        self._watchers = [asyncio.create_task(link.watch()) for link in self._links]
        self._turn = random.randrange(len(self._links))

    def next(self) -> NodeLink:
        self._turn += 1
        choices = [link for link in self._links if link.usable] or self._links
        return choices[self._turn % len(choices)]

    async def close(self) -> None:
        for watcher in self._watchers:
            watcher.cancel()
        for link in self._links:
            await link.session.close()
