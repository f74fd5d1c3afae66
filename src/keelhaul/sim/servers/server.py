"""One simulated model server."""

import asyncio
import random
import time
from dataclasses import replace

import msgspec

from keelhaul.sim import kv
from keelhaul.sim.servers import wire
from keelhaul.sim.servers.batch import Batch
from keelhaul.sim.servers.chat import Chat, Prompt, decode_chat
from keelhaul.sim.servers.condition import Condition
from keelhaul.sim.servers.connection import KEEP_ALIVE_S, Connection
from keelhaul.sim.servers.counters import LiveCounters
from keelhaul.sim.servers.kv_batch import KvBatch
from keelhaul.sim.servers.record import Arrival, Recorder
from keelhaul.sim.servers.spec import Placement
from keelhaul.sim.servers.stream import Stream
from keelhaul.sim.world import Answer, World, answer
from keelhaul.sim.world.exchange import CONTINUED_NONCES, count_tokens, rest_of_answer
from keelhaul.sim.world.spec import CHARS_PER_TOKEN

_REFUSALS = {"loading": 503, "http_429": 429, "http_500": 500, "http_503": 503}
_FEWER_TOKENS_THAN_A_MARKER = 8
_PROBES = (b"/v1/models", b"/health")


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
        self._serving, self._continues = self._model.serving, placement.continues
        self._adapters = self._serving.adapters if self._serving else ()
        self._batch = (
            KvBatch(self._serving, tokens_per_chunk)
            if self._serving
            else Batch(self._model, tokens_per_chunk)
        )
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
        keeps_alive = self._serving is not None and self._serving.sends_keep_alives
        now = time.monotonic()
        for stream in self._streams:
            is_due = keeps_alive and now - stream.wrote_at >= kv.KEEP_ALIVE_S
            if is_due or self._condition.fault == "stuck":
                stream.connection.write(wire.PING)
                stream.wrote_at = now

    def handle(self, connection: Connection, method: bytes, path: bytes, body: bytes) -> None:
        if method == b"POST" and path == b"/v1/chat/completions":
            self._chat(connection, body)
        elif method == b"GET" and path in _PROBES:
            self._probe(connection)
        elif (method, path) == (b"GET", b"/metrics") and (page := self._metrics()):
            connection.finish(wire.page(200, page))
        else:
            connection.finish(wire.error_reply(404, "There is no such route.", "not_found"))

    def _accept(self) -> Connection:
        self._counters.connections += 1
        return Connection(self)

    def _metrics(self) -> bytes | None:
        if isinstance(self._batch, KvBatch) and self._serving and self._serving.publishes:
            return self._batch.metrics(self._model.name)
        return None

    def _probe(self, connection: Connection) -> None:
        self._counters.probes += 1
        if self._condition.fault == "loading":
            reply = wire.error_reply(503, "Loading model.")
        else:
            card = {"id": self._model.name, "object": "model", "owned_by": "simulator"}
            models = [card, *[card | {"id": each, "parent": card["id"]} for each in self._adapters]]
            reply = wire.reply(200, {"object": "list", "data": models})
        if self._condition.probe_delay_s:
            self._loop.call_later(self._condition.probe_delay_s, connection.finish, reply)
        else:
            connection.finish(reply)

    def _chat(self, connection: Connection, body: bytes) -> None:
        started = time.time()
        self._counters.requests += 1
        try:
            chat = decode_chat(body)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            connection.finish(wire.error_reply(400, str(error), "invalid_request_error"))
            return
        prompt = self._prompt(chat)
        arrival = Arrival(started, prompt.text, connection.held_since)
        fault = self._condition.fault if random.random() < self._condition.share else None
        if refusal := self._refuse(connection, chat, prompt.tokens, fault):
            self._record(arrival, refusal, "")
            return
        result, options = self._answer(chat, prompt), chat.stream_options or {}
        stream = Stream(
            connection,
            result,
            model=prompt.adapter or self._model.name,
            prompt=prompt,
            hides_reasoning=bool(self._serving and self._serving.hides_reasoning),
            with_usage=bool(options.get("include_usage")),
            counts_early=bool(options.get("continuous_usage_stats")),
            tool=chat.tool_to_call(wants_to=result.calls_tool),
            fault=fault,
            on_end=self._end,
        )
        self._streams[stream] = arrival
        self._batch.add(stream, chat.stream_interval if self._takes_interval else None)
        self._count_streams()

    def _prompt(self, chat: Chat) -> Prompt:
        texts = [message.text for message in chat.messages]
        stem = texts.pop() if texts and self._continues and chat.continue_final_message else ""
        return Prompt(
            "\n\n".join(texts),
            msgspec.json.encode(chat.tools).decode() if chat.tools else "",
            stem,
            chat.model if chat.model in self._adapters else None,
            chat.cache_salt,
            texts[-2] if self._continues and len(texts) > 2 else "",
            (chat.messages[-1].reasoning_content or "") if stem else "",
        )

    def _answer(self, chat: Chat, prompt: Prompt) -> Answer:
        world, name = self._world, self._model.name
        room = self._model.context_tokens - prompt.tokens
        limit, nonce = min(chat.max_tokens or room, room), random.getrandbits(32)
        if prompt.reasoning and chat.temperature == 0 and limit <= _FEWER_TOKENS_THAN_A_MARKER:
            # A check, whose stem may begin no answer. Each token need only follow from its place.
            places = range(start := count_tokens(prompt.stem), start + limit)
            return Answer("".join(f" {n % 1000:03}" for n in places), limit, "length", None)
        if prompt.stem:
            return rest_of_answer(world, name, prompt.text, prompt.stem, max_tokens=limit)
        if self._continues:
            nonce = 0 if chat.temperature == 0 else nonce % CONTINUED_NONCES
        worsen = self._condition.worsen
        whole = answer(world, name, prompt.text, nonce=nonce, max_tokens=limit, skill_drop=worsen)
        if self._continues and limit <= _FEWER_TOKENS_THAN_A_MARKER:
            # A probe sends this text back, and expects it to count for as many tokens as here.
            return replace(whole, text=whole.text[: limit * CHARS_PER_TOKEN])
        return whole

    def _refuse(
        self, connection: Connection, chat: Chat, prompt_tokens: int, fault: str | None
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
        elif self._continues and chat.continue_final_message and chat.add_generation_prompt:
            message = "To continue the final message, set add_generation_prompt to false."
            outcome, reply = "invalid", wire.error_reply(400, message, "BadRequestError")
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
            self._counters.prompt_tokens += stream.prompt.tokens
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
