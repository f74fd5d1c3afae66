"""The clients of the `agents` scenario. They behave as on the virtual clock, over real HTTP.

Every answer is checked: it must be one request's whole text, for exactly the prompt that was due.
"""

import asyncio
import itertools
import time
import uuid
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import aiohttp
import msgspec

from keelhaul.jobs.messages import Message
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.result import StepResult
from keelhaul.sim.load.verdict import SeenJob
from keelhaul.sim.world import World, grade, markers
from keelhaul.sim.world.asks import LONGEST_OUTPUT_TOKENS
from keelhaul.sim.world.exchange import checksum_after, flaw_in
from keelhaul_bench.agents.conversations import Conversation, tool_call
from keelhaul_bench.agents.engine import CLIENT_RETRIES
from keelhaul_bench.agents.rules import Rule
from keelhaul_bench.agents.schedule import Arrival
from keelhaul_bench.agents.traffic import PATIENCE
from keelhaul_bench.cluster.figures import WrongResult
from keelhaul_bench.routing.arrivals import Fate

_JSON = {"Content-Type": "application/json"}
_NOT_FOUND, _TOO_MANY, _TRY_ANOTHER_NODE = 404, 429, (503, 504)
_AGAIN_S, _CANCEL_S = 0.02, 5.0


class CallFailed(Exception):
    def __init__(self, fate: Fate, cause: str, retry_after_s: float = 1.0) -> None:
        super().__init__(cause)
        self.fate, self.retry_after_s = fate, retry_after_s


class _Call(msgspec.Struct):
    id: str | None = None


class _Delta(msgspec.Struct, gc=False):
    content: str | None = None
    tool_calls: list[_Call] | None = None


class _Choice(msgspec.Struct, gc=False):
    delta: _Delta
    finish_reason: str | None = None


class _Chunk(msgspec.Struct, gc=False):
    choices: list[_Choice] = []
    error: dict[str, Any] | None = None


_decode_chunk = msgspec.json.Decoder(_Chunk).decode


@dataclass(slots=True)
class Reply:
    pieces: list[str] = field(default_factory=list)
    call_ids: list[str] = field(default_factory=list)
    finish_reason: str | None = None
    # On the monotonic clock. Reasoning does not count, since not every system passes it on.
    first_text_at: float | None = None

    @property
    def text(self) -> str:
        return "".join(self.pieces)

    async def read(self, response: aiohttp.ClientResponse) -> "Reply":
        await _require_success(response)
        rest = b""
        async for data in response.content.iter_any():
            *lines, rest = (rest + data).split(b"\n")
            for line in lines:
                if line.startswith(b"data: {"):
                    self._add(_decode_chunk(line[len(b"data:") :]))
        if self.finish_reason is None:
            raise CallFailed(Fate.FAILED, "a stream with no end")
        return self

    def _add(self, chunk: _Chunk) -> None:
        if chunk.error:
            raise CallFailed(Fate.FAILED, f"{chunk.error.get('code')}")
        for choice in chunk.choices:
            delta, self.finish_reason = choice.delta, self.finish_reason or choice.finish_reason
            self.pieces += [delta.content] if delta.content else []
            self.call_ids += [call.id for call in delta.tool_calls or () if call.id]
            if delta.content:
                self.first_text_at = self.first_text_at or time.monotonic()


async def _is_busy(response: aiohttp.ClientResponse) -> bool:
    """A full pool refuses with 503, as does a node that has no leader, so only the code tells."""
    return response.status == _TOO_MANY or (not response.ok and b'"busy"' in await response.read())


async def _require_success(response: aiohttp.ClientResponse) -> None:
    if await _is_busy(response):
        raise CallFailed(Fate.REFUSED, "busy", float(response.headers.get("Retry-After", 1)))
    if not response.ok:
        raise CallFailed(Fate.FAILED, f"{response.status} {(await response.text())[:120]}")


def _chat_body(request: JobRequest, model: str, **more: Any) -> bytes:
    fields: dict[str, Any] = {"model": model, "messages": request.messages, "stream": True}
    fields |= {"tools": request.steps[0].tools, **more}
    return msgspec.json.encode({name: each for name, each in fields.items() if each is not None})


class Target(ABC):
    """Where the clients send their work."""

    @abstractmethod
    async def chat(self, http: aiohttp.ClientSession, request: JobRequest) -> Reply: ...

    @abstractmethod
    async def job(self, http: aiohttp.ClientSession, request: JobRequest) -> list[tuple[str, str]]:
        """Each step's output, and the model that is said to have written it."""


class Nodes(Target):
    """A cluster, whose nodes take the calls in turn. `speed` divides the times that are stated."""

    def __init__(self, urls: Sequence[str], speed: float) -> None:
        self._urls, self._speed = itertools.cycle(urls), speed

    async def chat(self, http: aiohttp.ClientSession, request: JobRequest) -> Reply:
        headers, fields = dict(_JSON), self._fields(request)
        if session := request.session:
            headers["Keelhaul-Session"], fields["deadline_s"] = session.id, None
            if session.deadline_s:
                headers["Keelhaul-Deadline"] = f"{session.deadline_s / self._speed:.3f}"
        body = _chat_body(request, (request.steps[0].models or ["auto"])[0], **fields)
        while True:
            url = f"{next(self._urls)}/v1/chat/completions"
            try:
                async with http.post(url, data=body, headers=headers) as response:
                    return await Reply().read(response)
            except aiohttp.ClientConnectorError:
                await asyncio.sleep(_AGAIN_S)
            except aiohttp.ClientError as error:
                raise CallFailed(Fate.FAILED, "a connection that broke") from error

    async def job(self, http: aiohttp.ClientSession, request: JobRequest) -> list[tuple[str, str]]:
        fields = {"input": request.input, "steps": request.steps, "workflow": request.workflow}
        fields |= {name: each for name, each in self._fields(request).items() if each}
        headers = _JSON | {"Idempotency-Key": uuid.uuid4().hex}
        job = await self._call(http, "POST", "", data=msgspec.json.encode(fields), headers=headers)
        try:
            while not job.ended:
                job = await self._call(http, "GET", f"/{job.id}?wait=60")
        except asyncio.CancelledError:
            async with asyncio.timeout(_CANCEL_S):
                await self._call(http, "POST", f"/{job.id}/cancel")
            raise
        if job.error:
            raise CallFailed(Fate.FAILED, job.error.code)
        return [(step.output, step.model or "") for step in job.steps]

    async def _call(
        self, http: aiohttp.ClientSession, verb: str, path: str, **sent: Any
    ) -> SeenJob:
        """Each call of the job API is safe to repeat, so it goes on until a node has answered."""
        while True:
            with suppress(aiohttp.ClientError):
                async with http.request(verb, f"{next(self._urls)}/v1/jobs{path}", **sent) as reply:
                    if reply.status == _NOT_FOUND:
                        raise WrongResult("A job was acknowledged and then lost.")
                    if reply.status not in _TRY_ANOTHER_NODE or await _is_busy(reply):
                        await _require_success(reply)
                        return msgspec.json.decode(await reply.read(), type=SeenJob)
            await asyncio.sleep(_AGAIN_S)

    def _fields(self, request: JobRequest) -> dict[str, Any]:
        times = {"deadline_s": request.deadline_s, "timeout_s": request.timeout_s}
        return {"tenant": request.tenant} | {n: s and s / self._speed for n, s in times.items()}


class Servers(Target):
    """No scheduler: the clients follow a rule, and call the model servers themselves."""

    def __init__(self, rule: Rule, speed: float) -> None:
        self._rule, self._speed = rule, speed

    async def chat(self, http: aiohttp.ClientSession, request: JobRequest) -> Reply:
        return (await self._call(http, request, request.messages or ()))[0]

    async def job(self, http: aiohttp.ClientSession, request: JobRequest) -> list[tuple[str, str]]:
        steps: list[tuple[str, str]] = []
        for step in request.steps:
            texts = request.input, *[output for output, _ in steps], step.instruction
            reply, model = await self._call(http, request, [Message("user", t) for t in texts])
            steps.append((reply.text, model))
        return steps

    async def _call(
        self, http: aiohttp.ClientSession, request: JobRequest, messages: Sequence[Message]
    ) -> tuple[Reply, str]:
        texts = [message.text for message in messages]
        model, server = self._rule.open(self._speed * time.monotonic(), request, texts)
        body = _chat_body(request, model, messages=messages, max_tokens=LONGEST_OUTPUT_TOKENS)
        try:
            url = f"{server}/chat/completions"
            async with http.post(url, data=body, headers=_JSON) as response:
                return await Reply().read(response), model
        finally:
            self._rule.close(self._speed * time.monotonic(), request, server)


class Clients:
    """Times in an `Arrival` are the world's, which pass `speed` times as fast as real ones."""

    def __init__(
        self, http: aiohttp.ClientSession, target: Target, world: World, speed: float
    ) -> None:
        self._http, self._target, self._world, self._speed = http, target, world, speed
        self._began = time.monotonic()
        self.checked_answers = 0
        # Of calls that were refused or failed.
        self.causes: Counter[str] = Counter()

    @property
    def now(self) -> float:
        return (time.monotonic() - self._began) * self._speed

    async def bring(self, arrival: Arrival) -> None:
        """Raises `WrongResult` if an answer is not what a server wrote for this work."""
        work = arrival.work
        await asyncio.sleep((arrival.at_s - self.now) / self._speed)
        conversation = Conversation(arrival.name, work, chars_per_token=4)
        try:
            async with asyncio.timeout(PATIENCE * work.deadline_s / self._speed):
                if work.is_conversation:
                    is_right = await self._converse(arrival, conversation)
                else:
                    is_right = await self._submit(conversation.request(0.0))
            arrival.took_s = self.now - arrival.at_s
            fate = Fate.HIT if is_right else Fate.WRONG
        except CallFailed as failure:
            self.causes[str(failure)] += 1
            fate = failure.fate
        except aiohttp.ClientError as error:
            self.causes[type(error).__name__] += 1
            fate = Fate.FAILED
        except TimeoutError:
            fate = Fate.LATE
        arrival.fate = Fate.LATE if self.now - arrival.at_s > work.deadline_s else fate

    async def _submit(self, request: JobRequest) -> bool:
        outputs, models = zip(*await self._target.job(self._http, request), strict=True)
        verdict = grade(self._world, request, outputs, models)
        if verdict.violation:
            raise WrongResult(f"A job's {verdict.violation}.")
        self.checked_answers += len(outputs)
        return verdict.right

    async def _converse(self, arrival: Arrival, conversation: Conversation) -> bool:
        for step in arrival.work.steps:
            await asyncio.sleep(step.pause_s / self._speed)
            asked_at, request = time.monotonic(), conversation.request(self.now - arrival.at_s)
            reply = await self._chat(request, CLIENT_RETRIES if conversation.turn else 0)
            if reply.first_text_at:
                arrival.first_tokens_s.append((reply.first_text_at - asked_at) * self._speed)
            if reply.finish_reason == "length":
                return False
            lives = self._check(arrival, request, reply)
            calls = tuple(map(tool_call, reply.call_ids)) or None
            conversation.add_reply(StepResult(reply.text, "", None, 0, "", 1, tool_calls=calls))
        return lives > 0

    async def _chat(self, request: JobRequest, retries: int) -> Reply:
        for _ in range(retries):
            try:
                return await self._target.chat(self._http, request)
            except CallFailed as failure:
                self.causes[str(failure)] += 1
                await asyncio.sleep(failure.retry_after_s)
        return await self._target.chat(self._http, request)

    def _check(self, arrival: Arrival, request: JobRequest, reply: Reply) -> int:
        """Returns the work's lives. A chat does not say which model answered, but its text does."""
        *earlier, last = [message.text for message in request.messages or ()]
        fields = markers.OUTPUT.last_in(reply.text) or (0, 0, 0)
        model, seen = self._world.models[fields[1]].name, checksum_after(earlier)
        if flaw := flaw_in(self._world, arrival.work.request, reply.text, model, seen, last):
            raise WrongResult(f"A turn of {arrival.name} {flaw}.")
        if len(reply.call_ids) != arrival.work.ask(fields[0]).calls_tool:
            raise WrongResult(f"A turn of {arrival.name} has {len(reply.call_ids)} tool calls.")
        self.checked_answers += 1
        return int(fields[2])
