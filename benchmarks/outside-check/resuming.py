"""The ways to read a stream over several connections. Each also drops its own, at random."""

import asyncio
import contextlib
import json
import ssl

import anthropic
import httpx2
import openai
from clients import NO_REPLY, PASSING
from cluster import key_of
from protocols import PROTOCOLS

from keelhaul.client import sdk

MOST_CONNECTIONS = 500
# It is never used, but each transport would otherwise take the time to make its own.
TLS = ssl.create_default_context()


async def connections(clients, answer, tenant, request, read):
    """Opens `request()` at any machine until the stream has ended. Gives the last status."""
    for _ in range(MOST_CONNECTIONS):
        with contextlib.suppress(*NO_REPLY):
            async with clients.open(clients.any_machine(), tenant, *request(), 30) as reply:
                if reply.status == 200:
                    answer.connections += 1
                    await read(lines_of(reply, clients))
                elif reply.status not in PASSING:
                    answer.error = await reply.text()
                    return reply.status
        if answer.is_whole or answer.error:
            return 200
        await asyncio.sleep(clients.random.choice([0, 0.05, 0.5]))
    return None


async def lines_of(reply, clients):
    async for line in reply.content:
        if not line.endswith(b"\n") or clients.drops_now():
            return
        yield line.decode().rstrip("\n")


async def by_cursor(clients, call, body, headers, answer):
    protocol, cursor = PROTOCOLS[call["protocol"]], "start"

    async def read(lines):
        nonlocal cursor
        events = []
        async for line in lines:
            if line.startswith("data: {"):
                events.append(json.loads(line[6:]))
            elif line.startswith((": at ", ": end")):
                cursor = line.removeprefix(": at ")
                while events:
                    protocol.read(answer, events.pop(0))

    def request():
        return "POST", protocol.path, body, headers | {"Keelhaul-Resume": cursor}

    return await connections(clients, answer, call["tenant"], request, read)


async def by_sequence_number(clients, call, body, headers, answer):
    protocol = PROTOCOLS["responses"]

    async def read(lines):
        async for line in lines:
            if line.startswith("data: {"):
                protocol.read(answer, json.loads(line[6:]))

    def request():
        if not answer.id:
            return "POST", protocol.path, body | {"background": True}, headers
        query = f"stream=true&starting_after={answer.sequence[-1]}"
        return "GET", f"{protocol.path}/{answer.id}?{query}", None, None

    return await connections(clients, answer, call["tenant"], request, read)


class Dropping(httpx2.AsyncHTTPTransport):
    def __init__(self, clients, answer):
        super().__init__(verify=TLS)
        self.clients, self.answer = clients, answer

    async def handle_async_request(self, request):
        response = await super().handle_async_request(request)
        if response.status_code == 200:
            self.answer.connections += 1
            response.stream = DroppingStream(response.stream, self.clients)
        return response


class DroppingStream(httpx2.AsyncByteStream):
    def __init__(self, stream, clients):
        self.stream, self.clients, self.aclose = stream, clients, stream.aclose

    async def __aiter__(self):
        async for piece in self.stream:
            if self.clients.drops_now():
                yield piece[: self.clients.random.randrange(len(piece) + 1)]
                raise httpx2.ReadError("dropped")
            yield piece


async def by_sdk(clients, call, body, headers, answer):
    """The SDKs' helpers, which put a whole reply together, and fail on events out of order."""
    name, cluster = call["protocol"], clients.cluster
    urls = list(map(cluster.url, clients.random.sample(cluster.machines, len(cluster.machines))))
    http = sdk.async_http_client(urls[1:], transport=Dropping(clients, answer))
    options = {"api_key": key_of(call["tenant"]), "http_client": http, "default_headers": headers}
    fields = {
        key: value for key, value in body.items() if key not in ("stream", "include_reasoning")
    }
    if name == "messages":
        helper = anthropic.AsyncAnthropic(base_url=urls[0], **options).messages
    else:
        client = openai.AsyncOpenAI(base_url=f"{urls[0]}/v1", **options)
        helper = client.responses if name == "responses" else client.chat.completions
    if "include_reasoning" in body:
        fields["extra_body"] = {"include_reasoning": True}
    try:
        async with http, helper.stream(**fields) as stream:
            async for event in stream:
                if name != "chat":
                    PROTOCOLS[name].read(answer, event.to_dict(warnings=False))
                elif event.type == "chunk":
                    PROTOCOLS[name].read(answer, event.chunk.to_dict(warnings=False))
    except (openai.APIError, anthropic.APIError, httpx2.TransportError) as error:
        answer.error = f"{error!r} {getattr(error, 'body', '')}"
        return 200 if answer.id else getattr(error, "status_code", None)
    except Exception as error:
        clients.record("aborted", error=f"The SDK failed on {answer.job}: {error!r}")
    return 200
