"""An `http_client` for the OpenAI and Anthropic SDKs, with which a call outlasts its node.

It gives each call an idempotency key, and resumes a cut stream at another node. It needs `httpx2`,
which either SDK brings along. docs/live-streams.md is its manual.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import suppress

import httpx2

from keelhaul.client._resuming import Call, Nodes

_PATIENCE_S = 30.0
# As the SDKs' own clients have them.
_LIMITS = httpx2.Limits(max_connections=1000, max_keepalive_connections=100)
_CUT = "The stream was cut, and no node went on with it."


def http_client(
    nodes: Sequence[str] = (),
    *,
    session: str | None = None,
    patience_s: float = _PATIENCE_S,
    transport: httpx2.BaseTransport | None = None,
) -> httpx2.Client:
    """`nodes` are tried when the SDK's `base_url` fails. `transport` may bring TLS settings."""
    inner = transport or httpx2.HTTPTransport(limits=_LIMITS)
    adapter = _Adapter(inner, Nodes(nodes), patience_s)
    return httpx2.Client(transport=adapter, headers=_naming(session))


def async_http_client(
    nodes: Sequence[str] = (),
    *,
    session: str | None = None,
    patience_s: float = _PATIENCE_S,
    transport: httpx2.AsyncBaseTransport | None = None,
) -> httpx2.AsyncClient:
    """As `http_client`, for `AsyncOpenAI` and `AsyncAnthropic`."""
    inner = transport or httpx2.AsyncHTTPTransport(limits=_LIMITS)
    adapter = _AsyncAdapter(inner, Nodes(nodes), patience_s)
    return httpx2.AsyncClient(transport=adapter, headers=_naming(session))


def _naming(session: str | None) -> dict[str, str]:
    return {} if session is None else {"Keelhaul-Session": session}


class _Adapter(httpx2.BaseTransport):
    def __init__(self, inner: httpx2.BaseTransport, nodes: Nodes, patience_s: float) -> None:
        self._inner, self._nodes, self._patience_s = inner, nodes, patience_s

    def handle_request(self, request: httpx2.Request) -> httpx2.Response:
        request.read()
        call = Call(request, self._nodes, self._patience_s)
        while True:
            try:
                response = self._inner.handle_request(call.request())
            except httpx2.TransportError:
                if call.tries_next_node(None):
                    continue
                raise
            if call.is_resumable(response):
                stream = _Stream(self._inner, call, response)
                return httpx2.Response(200, headers=response.headers, stream=stream)
            if not call.tries_next_node(response):
                return response
            response.close()

    def close(self) -> None:
        self._inner.close()


class _Stream(httpx2.SyncByteStream):
    def __init__(self, inner: httpx2.BaseTransport, call: Call, first: httpx2.Response) -> None:
        self._inner, self._call, self._response = inner, call, first

    def __iter__(self) -> Iterator[bytes]:
        call, is_first = self._call, True
        while True:
            refusal = None
            with suppress(httpx2.TransportError):
                if not is_first:
                    self._response = self._inner.handle_request(call.request())
                if call.is_resumable(self._response):
                    yield from filter(None, map(call.take, self._response.iter_raw()))
                else:
                    refusal = self._response
            self._response.close()
            if call.has_ended:
                return
            if (pause_s := call.pause_s(refusal)) is None:
                raise httpx2.ReadError(_CUT)
            time.sleep(pause_s)
            is_first = False

    def close(self) -> None:
        self._response.close()
        if (request := self._call.cancellation()) is not None:
            with suppress(httpx2.TransportError):
                self._inner.handle_request(request).close()


class _AsyncAdapter(httpx2.AsyncBaseTransport):
    def __init__(self, inner: httpx2.AsyncBaseTransport, nodes: Nodes, patience_s: float) -> None:
        self._inner, self._nodes, self._patience_s = inner, nodes, patience_s

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        await request.aread()
        call = Call(request, self._nodes, self._patience_s)
        while True:
            try:
                response = await self._inner.handle_async_request(call.request())
            except httpx2.TransportError:
                if call.tries_next_node(None):
                    continue
                raise
            if call.is_resumable(response):
                stream = _AsyncStream(self._inner, call, response)
                return httpx2.Response(200, headers=response.headers, stream=stream)
            if not call.tries_next_node(response):
                return response
            await response.aclose()

    async def aclose(self) -> None:
        await self._inner.aclose()


class _AsyncStream(httpx2.AsyncByteStream):
    def __init__(
        self, inner: httpx2.AsyncBaseTransport, call: Call, first: httpx2.Response
    ) -> None:
        self._inner, self._call, self._response = inner, call, first

    async def __aiter__(self) -> AsyncIterator[bytes]:
        call, is_first = self._call, True
        while True:
            refusal = None
            with suppress(httpx2.TransportError):
                if not is_first:
                    self._response = await self._inner.handle_async_request(call.request())
                if call.is_resumable(self._response):
                    async for data in self._response.aiter_raw():
                        if events := call.take(data):
                            yield events
                else:
                    refusal = self._response
            await self._response.aclose()
            if call.has_ended:
                return
            if (pause_s := call.pause_s(refusal)) is None:
                raise httpx2.ReadError(_CUT)
            await asyncio.sleep(pause_s)
            is_first = False

    async def aclose(self) -> None:
        await self._response.aclose()
        if (request := self._call.cancellation()) is not None:
            with suppress(httpx2.TransportError):
                await (await self._inner.handle_async_request(request)).aclose()
