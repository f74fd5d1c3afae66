"""A job of one step as a live chat: its request, and what its stream held."""

import time
from dataclasses import dataclass, field

import aiohttp
import msgspec

from keelhaul.jobs.request import JobRequest
from keelhaul.sim.load.verdict import SeenError, SeenJob, SeenStep
from keelhaul.sim.world import World, markers


class _Call(msgspec.Struct, gc=False):
    id: str | None = None


class _Delta(msgspec.Struct, gc=False):
    content: str | None = None
    tool_calls: list[_Call] | None = None


class _Choice(msgspec.Struct, gc=False):
    delta: _Delta


class _Chunk(msgspec.Struct, gc=False):
    id: str = ""
    choices: list[_Choice] = []
    error: SeenError | None = None


_decode = msgspec.json.Decoder(_Chunk).decode


def chat_body(request: JobRequest) -> bytes:
    """The server gets the prompt that the job would have given it, so the same grade applies."""
    (step,) = request.steps
    message = {"role": "user", "content": f"{request.input}\n\n{step.instruction}"}
    fields = {"tenant": request.tenant, "deadline_s": request.deadline_s}
    return msgspec.json.encode({"model": "auto", "messages": [message], "stream": True} | fields)


@dataclass(slots=True)
class SeenChat:
    id: str = ""
    pieces: list[str] = field(default_factory=list)
    call_ids: list[str] = field(default_factory=list)
    error: SeenError | None = None
    # On the monotonic clock.
    first_text_at: float | None = None
    last_text_at: float | None = None
    longest_pause_s: float = 0.0

    async def read(self, reply: aiohttp.ClientResponse) -> "SeenChat":
        rest = b""
        async for data in reply.content.iter_any():
            *events, rest = (rest + data).split(b"\n\n")
            now, count, is_done = time.monotonic(), len(self.pieces), b"data: [DONE]" in events
            for event in events[:-1] if is_done else events:
                if not event.startswith(b":"):
                    self._add(_decode(event.removeprefix(b"data:")))
            if len(self.pieces) > count:
                self.first_text_at = self.first_text_at or now
                self.longest_pause_s = max(self.longest_pause_s, now - (self.last_text_at or now))
                self.last_text_at = now
            if is_done or self.error:
                await reply.read()
                return self
        raise aiohttp.ClientPayloadError("The stream stopped before its end.")

    def _add(self, chunk: _Chunk) -> None:
        self.id, self.error = self.id or chunk.id, chunk.error
        for delta in (each.delta for each in chunk.choices):
            self.pieces += [delta.content] if delta.content else []
            self.call_ids += [call.id for call in delta.tool_calls or () if call.id]

    def as_job(self, world: World) -> SeenJob:
        if self.error is not None:
            return SeenJob(self.id, "failed", [SeenStep("pending")], error=self.error)
        # A chat does not say which model answered, but its text does.
        fields = markers.OUTPUT.last_in(text := "".join(self.pieces))
        model = world.models[fields[1] if fields else 0].name
        return SeenJob(self.id, "completed", [SeenStep("completed", text, model)], text)
