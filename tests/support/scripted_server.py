"""A loopback HTTP server that plays exact bytes, and a harness around ModelClient."""

import asyncio
import json
import socket
import struct
from dataclasses import dataclass

from keelhaul.backends.client import ModelClient
from keelhaul.backends.probes import OPENING
from keelhaul.config.schema import Model
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Attempt, Task

HEAD = b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n"
DONE = b"data: [DONE]\n\n"
END = b"0\r\n\r\n"
# Besides bytes, a script holds seconds to sleep, events to wait for, and these.
CLOSE, RESET, HANG = "close", "reset", "hang"


def event(value):
    return b"data: " + json.dumps(value).encode() + b"\n\n"


def delta(content=None, **fields):
    return event({"choices": [{"delta": {"content": content, **fields}, "finish_reason": None}]})


def finish(reason="stop", **fields):
    return event({"choices": [{"delta": {}, "finish_reason": reason}], **fields})


def usage(output_tokens, prompt_tokens):
    counts = {"completion_tokens": output_tokens, "prompt_tokens": prompt_tokens}
    return event({"choices": [], "usage": counts})


def framed(data):
    return b"%x\r\n%b\r\n" % (len(data), data)


def streamed(*events):
    return [HEAD, *map(framed, events), END]


def answering(text):
    return streamed(delta(text), finish(), DONE)


def reply(status, body=b"", headers=b""):
    body = body if isinstance(body, bytes) else json.dumps(body).encode()
    head = b"HTTP/1.1 %d X\r\n%bContent-Length: %d\r\n\r\n" % (status, headers, len(body))
    return [head + body]


def is_probe(body):
    messages = isinstance(body, dict) and body.get("messages")
    return bool(messages) and str(messages[0].get("content")).startswith(OPENING)


@dataclass
class Request:
    method: str
    path: str
    headers: dict
    body: object


class ScriptedServer:
    """Plays the scripts in order, and the last one from then on. One may be a function.

    It answers probes itself, with no counts, and keeps them apart from `requests`. A test of probes
    sets `plays_probes`.
    """

    def __init__(self, *scripts, host="127.0.0.1", ssl=None):
        self.scripts = list(scripts)
        self.requests, self.probes, self.plays_probes = [], [], False
        self.accepted = 0
        self.handlers = set()
        self._host, self._ssl = host, ssl

    async def __aenter__(self):
        self._server = await asyncio.start_server(
            self._serve, self._host, 0, ssl=self._ssl, backlog=1024
        )
        self.port = self._server.sockets[0].getsockname()[1]
        host = f"[{self._host}]" if ":" in self._host else self._host
        self.url = f"{'https' if self._ssl else 'http'}://{host}:{self.port}/v1"
        return self

    async def __aexit__(self, *_):
        self._server.close()
        for handler in self.handlers:
            handler.cancel()
        await asyncio.gather(*self.handlers, return_exceptions=True)

    async def _serve(self, reader, writer):
        self.accepted += 1
        self.handlers.add(asyncio.current_task())
        try:
            while await self._play(await self._read(reader), reader, writer):
                pass
        except (OSError, RuntimeError, asyncio.IncompleteReadError, asyncio.CancelledError):
            pass
        finally:
            writer.close()
            self.handlers.discard(asyncio.current_task())

    async def _read(self, reader):
        first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        headers = {name.lower(): value for name, value in (x.split(": ", 1) for x in lines)}
        body = await reader.readexactly(int(headers.get("content-length", 0)))
        request = Request(*first.split()[:2], headers, json.loads(body) if body else None)
        (self.probes if is_probe(request.body) else self.requests).append(request)
        return request

    async def _play(self, request, reader, writer):
        if is_probe(request.body) and not self.plays_probes:
            script = answering("OK")
        else:
            script = self.scripts.pop(0) if len(self.scripts) > 1 else self.scripts[0]
        for item in script(request) if callable(script) else script:
            if isinstance(item, bytes):
                writer.write(item)
                await writer.drain()
            elif isinstance(item, float):
                await asyncio.sleep(item)
            elif isinstance(item, asyncio.Event):
                await item.wait()
            else:
                if item == HANG:
                    await reader.read()
                elif item == RESET:
                    linger = (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    writer.get_extra_info("socket").setsockopt(*linger)
                    writer.transport.abort()
                return False
        return True


class Harness:
    """An outcome is a Completion, or a fault and its message."""

    def __init__(self, configured=None):
        self.outcomes = {}
        self.failures = []
        self.client = ModelClient(self._record, self._record_failure)
        if configured is not None:
            self.client.check_models(configured)

    def _record_failure(self, attempt, failure):
        self.failures.append(failure)
        self._record(attempt, (failure.fault, failure.message))

    def _record(self, attempt, outcome):
        self.outcomes.setdefault(attempt, []).append(outcome)

    def send(self, url, task=None, **settings):
        task = task or Task("job_1", JobRequest("Question", (StepRequest("Answer."),)), 0.0)
        attempt = Attempt(task, "small", url, max_tokens=100)
        self.client.send(attempt, Model(name="small", servers=(url,), **settings))
        assert attempt not in self.outcomes
        return attempt

    async def outcome(self, attempt):
        await until(lambda: attempt in self.outcomes)
        return self.outcomes[attempt][0]

    async def run(self, url, task=None, **settings):
        return await self.outcome(self.send(url, task, **settings))

    async def play(self, script, **settings):
        async with ScriptedServer(script) as server:
            return await self.run(server.url, **settings)


async def until(condition, timeout_s=30):
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.002)
