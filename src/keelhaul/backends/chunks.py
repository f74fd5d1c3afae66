"""Decode a batch of server-sent events into chat completion chunks."""

import json
import re
from typing import Any

import msgspec

from keelhaul.backends.faults import AttemptError
from keelhaul.routing.interface import Fault


class FunctionFragment(msgspec.Struct, gc=False):
    name: str | None = None
    # Text, except from servers that send the whole object at once.
    arguments: Any = None


class CallFragment(msgspec.Struct, gc=False):
    index: int | None = None
    id: str | None = None
    function: FunctionFragment | None = None


class Delta(msgspec.Struct, gc=False):
    content: str | None = None
    reasoning: str | None = None
    reasoning_content: str | None = None
    refusal: Any = None
    tool_calls: list[CallFragment] | None = None


class _Part(msgspec.Struct):
    type: str = "text"
    text: str = ""
    thinking: "str | list[str | _Part]" = ""

    @property
    def answer_text(self) -> str:
        return self.text if self.type in ("text", "output_text") else ""


class TokenChance(msgspec.Struct, gc=False):
    logprob: float | None = None


class Logprobs(msgspec.Struct, gc=False):
    content: list[TokenChance] | None = None


class Choice(msgspec.Struct, gc=False):
    delta: Delta | None = None
    finish_reason: str | None = None
    logprobs: Logprobs | None = None
    token_ids: Any = None
    native_finish_reason: Any = None
    # The stop string or token that ended the text, from vLLM and from SGLang. Others send neither.
    stop_reason: Any = msgspec.UNSET
    matched_stop: Any = msgspec.UNSET
    error: Any = None


class Chunk(msgspec.Struct, gc=False):
    choices: list[Choice] | None = None
    # Untyped, so that nonsense in one of these does not cost a good answer.
    usage: Any = None
    quality_score: Any = None
    error: Any = None
    # Older versions of vLLM and SGLang send an error's members with nothing around them.
    message: Any = None
    code: Any = None
    timings: Any = None
    model: Any = None


class NamedChunk(Chunk, gc=False):
    """Every chunk repeats this, so only a stream's first ones are decoded with it."""

    system_fingerprint: Any = None


_DECODERS = {shape: msgspec.json.Decoder(shape) for shape in (Chunk, NamedChunk)}
decode_text = msgspec.json.Decoder(str).decode
_MALFORMED = (msgspec.DecodeError, ValueError, RecursionError)
_LINE_END = re.compile(rb"\r\n|\r(?!\Z)")
_DONE = b"data: [DONE]\n\n"


def storable(text: str) -> str:
    """Join surrogate pairs that came in two chunks. A lone half cannot be stored."""
    if text.isascii():
        return text
    return text.encode("utf-16", "surrogatepass").decode("utf-16", "replace")


def take_events(buffer: bytearray) -> bytearray:
    """Remove the whole events from the front of `buffer`, and return them."""
    if b"\r" in buffer:
        buffer[:] = _LINE_END.sub(b"\n", buffer)
    end = buffer.rfind(b"\n\n")
    if end < 0:
        return bytearray()
    events = buffer[: end + 2]
    del buffer[: end + 2]
    return events


def decode_events(events: bytearray, shape: type[Chunk]) -> tuple[list[Chunk], bool]:
    """The chunks, and whether `[DONE]` followed them."""
    if events.startswith(b"data:"):
        # Nearly every batch is plain `data:` lines, which one call decodes. JSON holds no raw
        # line break, so the replacement cannot touch the text. One of the same length is quickest.
        done = events.endswith(_DONE)
        lines = events[5 : -len(_DONE)] if done else events[5:]
        try:
            return _DECODERS[shape].decode_lines(lines.replace(b"\ndata:", b"\n     ")), done
        except _MALFORMED:
            pass
    return _decode_each(events)


def _decode_each(events: bytearray) -> tuple[list[Chunk], bool]:
    """The whole event format: comments, other fields, and data over several lines."""
    chunks: list[Chunk] = []
    for event in events.removeprefix(b"\xef\xbb\xbf").split(b"\n\n"):
        fields: dict[bytes, list[bytes]] = {}
        for line in bytes(event).split(b"\n"):
            name, _, value = line.partition(b":")
            fields.setdefault(name, []).append(value.strip())
        data = b"\n".join(fields.get(b"data", ())).strip()
        if b"error" in fields or fields.get(b"event") == [b"error"]:
            error = b"\n".join(fields.get(b"error", ())) or data
            return [*chunks, Chunk(error=error.decode(errors="replace") or "unexplained")], False
        if data == b"[DONE]":
            return chunks, True
        if data:
            chunks.append(_decode_leniently(data))
    return chunks, False


def _decode_leniently(data: bytes) -> Chunk:
    """Unlike msgspec, `json` takes NaN, and half of a surrogate pair whose rest comes later."""
    try:
        chunk = json.loads(data, object_hook=_with_plain_content)
        _drop_odd_logprobs(chunk)
        return msgspec.convert(chunk, NamedChunk)
    except _MALFORMED:
        # An event that cannot be decoded fails the attempt, since skipping it could leave a hole in
        # the text.
        raise AttemptError(Fault.BROKEN, "the stream held a malformed chunk") from None


def _with_plain_content(members: dict[str, Any]) -> dict[str, Any]:
    """Some servers send a delta's content as a list of parts, with reasoning among them."""
    delta = members.get("delta")
    if isinstance(delta, dict) and isinstance(delta.get("content"), list):
        parts = msgspec.convert(delta["content"], list[str | _Part])
        delta["content"] = _text_of(parts)
        thoughts = [part.thinking for part in parts if isinstance(part, _Part)]
        if reasoning := "".join(map(_text_of, thoughts)):
            delta["reasoning"] = reasoning
    return members


def _drop_odd_logprobs(chunk: object) -> None:
    """They only make a score, so another shape must not cost the answer."""
    choices = chunk.get("choices") if isinstance(chunk, dict) else None
    for choice in choices if isinstance(choices, list) else ():
        if isinstance(choice, dict):
            try:
                msgspec.convert(choice.get("logprobs"), Logprobs)
            except msgspec.ValidationError:
                choice["logprobs"] = None


def _text_of(parts: "str | list[str | _Part]") -> str:
    texts = (part if isinstance(part, str) else part.answer_text for part in parts)
    return "".join(texts)
