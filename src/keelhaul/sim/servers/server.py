"""One simulated model server."""

import asyncio
import random
import time
from typing import Annotated, Any

import msgspec

from keelhaul.jobs.messages import ImageUrl
from keelhaul.sim.servers import wire
from keelhaul.sim.servers.batch import Batch
from keelhaul.sim.servers.condition import Condition
from keelhaul.sim.servers.connection import KEEP_ALIVE_S, Connection
from keelhaul.sim.servers.counters import LiveCounters
from keelhaul.sim.servers.record import Arrival, Recorder
from keelhaul.sim.servers.spec import Placement
from keelhaul.sim.servers.stream import Stream
from keelhaul.sim.world import World, answer, count_tokens
from keelhaul.sim.world.images import caption

_REFUSALS = {"loading": 503, "http_429": 429, "http_500": 500, "http_503": 503}
_PROBES = (b"/v1/models", b"/health")


class _Part(msgspec.Struct, gc=False):
    text: str = ""
    image_url: ImageUrl | None = None


class _Message(msgspec.Struct, gc=False):
    # A message that calls tools may have no content.
    content: str | list[_Part] | None = None

    @property
    def text(self) -> str:
        if isinstance(self.content, list):
            return "".join(
                caption(part.image_url.url) if part.image_url else part.text
                for part in self.content
            )
        return self.content or ""


class _Function(msgspec.Struct, gc=False):
    name: str = ""


class _Tool(msgspec.Struct, gc=False):
    function: _Function = msgspec.field(default_factory=_Function)


class _Chat(msgspec.Struct, gc=False):
    messages: list[_Message]
    stream: bool = False
    max_tokens: Annotated[int, msgspec.Meta(ge=1)] | None = None
    stream_options: dict[str, Any] | None = None
    stream_interval: Annotated[int, msgspec.Meta(ge=1)] | None = None
    tools: tuple[_Tool, ...] = ()
    tool_choice: str | _Tool = "auto"

    @property
    def forced_tool(self) -> str:
        """A simulated model calls a tool only if it must."""
        if isinstance(self.tool_choice, _Tool):
            return self.tool_choice.function.name
        return self.tools[0].function.name if self.tools and self.tool_choice == "required" else ""


_decode_chat = msgspec.json.Decoder(_Chat).decode


class ModelServer:
    def __init__(
        self,
        world: World,
        placement: Placement,
        *,
        listen: str,
        tokens_per_chunk: int,
        counters: LiveCounters,
        recorder: Recorder | None,
    ) -> None:
        self.url = placement.url
        self.frozen = False
        self.connections: set[Connection] = set()
        self._world, self._model = world, placement.model
        self._takes_interval = placement.takes_interval
        self._address = listen, placement.port
        self._counters, self._recorder = counters, recorder
        self._condition = Condition()
        self._loop = asyncio.get_running_loop()
        self._listener: asyncio.Server | None = None
        self._batch = Batch(self._model, tokens_per_chunk)
        self._streams: dict[Stream, Arrival] = {}

    async def become(self, condition: Condition) -> None:
        """Sets the server's condition, which also starts it.

        Raises `OSError` if its port is taken.
        """
        self._condition = condition
        self.frozen = condition.fault == "frozen"
        self._batch.set_speed(0.0 if condition.fault in ("frozen", "stuck") else condition.speed)
        if condition.fault == "dead":
            self.shut_down("dead")
        elif self._listener is None:
            self._listener = await self._loop.create_server(
                self._accept, *self._address, backlog=1024
            )
        if not self.frozen:
            for connection in list(self.connections):
                connection.read_on()
        self._count_streams()

    def shut_down(self, outcome: str) -> None:
        if self._listener:
            self._listener.close()
            self._listener = None
        for connection in list(self.connections):
            connection.reset()
        for stream in list(self._streams):
            self._end(stream, outcome)

    def sweep(self) -> None:
        """Call about once a second."""
        if self.frozen:
            return
        stale = self._loop.time() - KEEP_ALIVE_S
        for connection in self.connections:
            if connection.idle_since is not None and connection.idle_since < stale:
                connection.close()
        if self._condition.fault == "stuck":
            for stream in self._streams:
                stream.connection.write(wire.PING)

    def handle(self, connection: Connection, method: bytes, path: bytes, body: bytes) -> None:
        if method == b"POST" and path == b"/v1/chat/completions":
            self._chat(connection, body)
        elif method == b"GET" and path in _PROBES:
            self._probe(connection)
        else:
            connection.finish(wire.error_reply(404, "There is no such route.", "not_found"))

    def _accept(self) -> Connection:
        self._counters.connections += 1
        return Connection(self)

    def _probe(self, connection: Connection) -> None:
        self._counters.probes += 1
        if self._condition.fault == "loading":
            reply = wire.error_reply(503, "Loading model.")
        else:
            models = [{"id": self._model.name, "object": "model", "owned_by": "simulator"}]
            reply = wire.reply(200, {"object": "list", "data": models})
        if self._condition.probe_delay_s:
            self._loop.call_later(self._condition.probe_delay_s, connection.finish, reply)
        else:
            connection.finish(reply)

    def _chat(self, connection: Connection, body: bytes) -> None:
        started = time.time()
        self._counters.requests += 1
        try:
            chat = _decode_chat(body)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            connection.finish(wire.error_reply(400, str(error), "invalid_request_error"))
            return
        prompt = "\n\n".join(message.text for message in chat.messages)
        arrival = Arrival(started, prompt, connection.held_since)
        prompt_tokens = count_tokens(prompt)
        fault = self._condition.fault if random.random() < self._condition.share else None
        if refusal := self._refuse(connection, chat, prompt_tokens, fault):
            self._record(arrival, refusal, "")
            return
        room = self._model.context_tokens - prompt_tokens
        result = answer(
            self._world,
            self._model.name,
            prompt,
            nonce=random.getrandbits(32),
            max_tokens=min(chat.max_tokens or room, room),
            skill_drop=self._condition.worsen,
        )
        stream = Stream(
            connection,
            result,
            model=self._model.name,
            prompt=prompt,
            with_usage=bool(chat.stream_options and chat.stream_options.get("include_usage")),
            tool=chat.forced_tool,
            fault=fault,
            on_end=self._end,
        )
        self._streams[stream] = arrival
        self._batch.add(stream, chat.stream_interval if self._takes_interval else None)
        self._count_streams()

    def _refuse(
        self, connection: Connection, chat: _Chat, prompt_tokens: int, fault: str | None
    ) -> str | None:
        """Answer a request that will not run, and return why not."""
        if fault == "reset_on_reuse" and connection.answered:
            connection.reset()
            return fault
        key, window = self._condition.api_key, self._model.context_tokens
        wanted = prompt_tokens + (chat.max_tokens or 1)
        if key and connection.authorization != f"Bearer {key}".encode():
            outcome, reply = "unauthorized", wire.error_reply(401, "Unauthorized", "auth_error")
        elif fault in _REFUSALS:
            outcome, reply = fault, wire.error_reply(_REFUSALS[fault], "The server cannot answer.")
        elif not chat.stream:
            message = "Simulated servers only stream: set stream to true."
            outcome, reply = "invalid", wire.error_reply(400, message, "invalid_request_error")
        elif wanted > window and fault == "overflow_500":
            message = "the request exceeds the available context size, try increasing it"
            outcome, reply = "overflow", wire.error_reply(500, message, "exceed_context_size_error")
        elif wanted > window:
            message = f"This model's maximum context length is {window} tokens. "
            message += f"However, you requested {wanted} tokens ({prompt_tokens} in the messages)."
            outcome, reply = "overflow", wire.error_reply(400, message, "BadRequestError")
        else:
            return None
        connection.finish(reply)
        return outcome

    def _end(self, stream: Stream, outcome: str) -> None:
        arrival = self._streams.pop(stream)
        self._batch.remove(stream)
        self._count_streams()
        self._counters.tokens += stream.sent_tokens
        if outcome in ("stop", "length"):
            self._counters.finished += 1
            self._counters.prompt_tokens += count_tokens(stream.prompt)
            self._counters.cached_tokens += stream.cached_tokens
        elif outcome == "closed":
            self._counters.closed += 1
        if self._recorder:
            self._record(
                arrival._replace(first_token=stream.first_token), outcome, stream.sent_content
            )

    def _count_streams(self) -> None:
        self._counters.set_streams(len(self._streams), self._batch.running)

    def _record(self, arrival: Arrival, outcome: str, text: str) -> None:
        if self._recorder:
            self._recorder.write(self.url, self._model.name, arrival, outcome, text)
