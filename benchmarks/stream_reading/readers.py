"""Ways to read streams. Each takes ModelClient's callbacks and returns something with `send`."""

import asyncio
import math
import os
import select
import socket
import time
import types

import aiohttp
import httptools
import msgspec

from keelhaul.backends import client, pacing, pool
from keelhaul.backends.answer import Answer
from keelhaul.backends.chunks import Chunk
from keelhaul.backends.client import ModelClient
from keelhaul.backends.connection import Connection
from keelhaul.backends.prompt import chat_body
from keelhaul.routing.interface import Completion


class Aiohttp:
    """The cheapest plain use of it: whole reads, and msgspec for each line."""

    def __init__(self, on_finished, on_failed):
        self._on_finished, self._tasks = on_finished, set()
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        self._decode = msgspec.json.Decoder(Chunk).decode

    def send(self, attempt, model):
        task = asyncio.create_task(self._run(attempt, model))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _run(self, attempt, model):
        pieces, rest, clock = [], b"", asyncio.get_running_loop().time
        url = attempt.server + "/chat/completions"
        async with self._session.post(url, data=chat_body(attempt, model)) as response:
            async for data in response.content.iter_any():
                *events, rest = (rest + data).split(b"\n\n")
                for event in events:
                    if event != b"data: [DONE]":
                        for choice in self._decode(event[6:]).choices:
                            pieces.append(choice.delta.content)
                            attempt.streamed_chars += len(choice.delta.content)
                            attempt.last_heard_at = clock()
        self._on_finished(attempt, Completion("".join(pieces), "stop", 0))


def decode_each_read(*callbacks):
    class Eager(Connection):
        eager = property(lambda _: True, lambda *_: None)

    pool.Connection = Eager
    return ModelClient(*callbacks)


def decode_at_end(*callbacks):
    """A floor for decoding: it reports no progress, so it cannot be used."""
    client.SWEEP_S = 3600
    return ModelClient(*callbacks)


def polled(period_s):
    """All sockets in a second epoll set, which a timer reads."""

    def build(*callbacks):
        loop, poller, connections = asyncio.get_running_loop(), select.epoll(), {}

        class Polled(Connection):
            descriptor = None

            def send(self, request, reader):
                super().send(request, reader)
                if self.descriptor is None:
                    self._transport.pause_reading()
                    self.descriptor = self._transport.get_extra_info("socket").fileno()
                    connections[self.descriptor] = self.data_received
                    poller.register(self.descriptor, select.EPOLLIN)

            def close(self):
                if not self._closed and self.descriptor is not None:
                    poller.unregister(self.descriptor)
                super().close()

        def poll():
            loop.call_later(period_s, poll)
            for descriptor, _ in poller.poll(0):
                connections[descriptor](os.read(descriptor, 16384))

        pool.Connection = Polled
        poll()
        return ModelClient(*callbacks)

    return build


def napping(nap_s):
    """The whole loop sleeps between its turns."""

    def build(*callbacks):
        loop = asyncio.get_running_loop()

        def nap():
            time.sleep(nap_s)
            loop.call_soon(nap)

        nap()
        return ModelClient(*callbacks)

    return build


def batching(always, build=ModelClient):
    """Overrule the client's own choice between keep-alive and a kernel low-water mark."""

    def overruled(*callbacks):
        pacing.CONNECTION_COST_READS = -math.inf if always else math.inf
        return build(*callbacks)

    return overruled


class BareSockets:
    """A floor for batching: no transports, and nothing that loopback does not need."""

    def __init__(self, on_finished, on_failed):
        self._on_finished, self._open = on_finished, {}
        self._loop = asyncio.get_running_loop()
        self._sweep()

    def send(self, attempt, model):
        chat = pool.route("POST", attempt.server, "/chat/completions", None)
        sock = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        sock.connect_ex(chat.origin[:2])
        sock.send(chat.request(chat_body(attempt, model), closing=True))
        body = bytearray()
        parser = httptools.HttpResponseParser(types.SimpleNamespace(on_body=body.extend))
        self._open[sock] = (attempt, Answer(model), parser, body)
        self._loop.add_reader(sock.fileno(), self._read, sock)

    def _read(self, sock):
        attempt, answer, parser, body = self._open[sock]
        try:
            parser.feed_data(sock.recv(32768))
        except BlockingIOError:
            return
        answer.read(body)
        if answer.done:
            self._loop.remove_reader(sock.fileno())
            sock.close()
            del self._open[sock]
            self._on_finished(attempt, answer.completion())
        elif answer.chars and not attempt.streamed_chars:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 32768)
            attempt.streamed_chars = answer.chars

    def _sweep(self):
        self._loop.call_later(pacing.SWEEP_S, self._sweep)
        for sock in list(self._open):
            self._read(sock)


READERS = {
    "aiohttp": Aiohttp,
    "decode-each-read": batching(False, decode_each_read),
    "never-batched": batching(False),
    "decode-at-end": batching(False, decode_at_end),
    "polled-4ms": batching(False, polled(0.004)),
    "always-batched": batching(True),
    "bare-sockets": BareSockets,
    "shipped": ModelClient,
    "shipped-napping": napping(0.002),
}
