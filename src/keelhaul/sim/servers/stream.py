"""One streamed answer, whole or spoiled."""

import random
import time
from collections.abc import Callable

from keelhaul.sim.servers import wire
from keelhaul.sim.servers.chat import Prompt
from keelhaul.sim.servers.connection import Connection
from keelhaul.sim.world import CHARS_PER_TOKEN, Answer
from keelhaul.sim.world.text import write_filler

_BROKEN_HALFWAY = {"reset", "error_event", "error_field", "no_finish_reason", "abort", "repetition"}
_UNUSABLE = {*_BROKEN_HALFWAY, "garbage", "endless", "reasoning_only"}
_THINKING_FIELDS = {
    "reasoning": b"reasoning",
    "reasoning_only": b"reasoning",
    "reasoning_content": b"reasoning_content",
    "think_tags": b"content",
}
_THOUGHT = "Let me think this through first. "
_THINKING_TOKENS = 40
_ENDLESS_CHARS = 8 << 20


class Stream:
    def __init__(
        self,
        connection: Connection,
        answer: Answer,
        *,
        model: str,
        prompt: Prompt,
        hides_reasoning: bool,
        with_usage: bool,
        counts_early: bool,
        tool: str,
        fault: str | None,
        on_end: Callable[["Stream", str], None],
    ) -> None:
        self.connection = connection
        self.prompt, self.cached_tokens = prompt, 0
        self.sent_tokens = 0
        # Unix seconds.
        self.first_token: float | None = None
        self._chunks = wire.Chunks(random.getrandbits(64), model)
        self._with_usage = with_usage and fault != "no_usage"
        self._early_count = prompt.tokens if counts_early and self._with_usage else None
        self._tool, self._fault = tool, fault
        self._on_end = on_end
        self._lost = False
        self._text, self.tokens = answer.text, answer.tokens
        self._finish_reason, self._score = answer.finish_reason, answer.score
        # The text starts with this many characters of thinking, which go in `_thinking_field`.
        self._thinking_chars, self._thinking_field = 0, b"content"
        self._sent_chars = 0
        self.reasoning_tokens, self._calls_tool = answer.reasoning_tokens, answer.calls_tool
        self._hidden_tokens = answer.reasoning_tokens if hides_reasoning else 0
        if thinking_chars := (answer.reasoning_tokens - self._hidden_tokens) * CHARS_PER_TOKEN:
            self._text = write_filler(0, thinking_chars, random.getrandbits(32)) + self._text
            self._thinking_chars, self._thinking_field = thinking_chars, b"reasoning_content"
        # On the monotonic clock.
        self.wrote_at = time.monotonic()
        if fault:
            self._spoil(fault)
        connection.on_lost = self._lose_client
        connection.write(wire.stream_head(keep_alive=connection.keep_alive))

    @property
    def sent_content(self) -> str:
        start = 0 if self._thinking_field == b"content" else self._thinking_chars
        return self._text[start : self._sent_chars]

    def reach(self, tokens: int) -> None:
        last, self.first_token = tokens == self.tokens, self.first_token or time.time()
        if not self._lost and (last or tokens > self._hidden_tokens):
            shown_chars = (tokens - self._hidden_tokens) * CHARS_PER_TOKEN
            data = self._events_until(len(self._text) if last else shown_chars)
            self.wrote_at = time.monotonic()
            if not last:
                self.connection.write(data)
            elif self._fault == "reset":
                self.connection.write(data)
                self.connection.reset()
            else:
                self.connection.finish(data + self._ending() + wire.STREAM_END)
        self.sent_tokens = tokens
        if last:
            self._on_end(self, "closed" if self._lost else self._outcome())

    def _spoil(self, fault: str) -> None:
        if fault in _BROKEN_HALFWAY:
            self.tokens = max(1, self.tokens // 2)
            self._text = self._text[: self.tokens * CHARS_PER_TOKEN]
        elif fault in _THINKING_FIELDS:
            if fault == "reasoning_only":
                self._text, self.tokens, self._finish_reason = "", 0, "length"
            thought = (_THOUGHT * _THINKING_TOKENS)[: _THINKING_TOKENS * CHARS_PER_TOKEN]
            if fault == "think_tags":
                thought = f"<think>{thought[: -len('<think></think>')]}</think>"
            self._text, self.tokens = thought + self._text, self.tokens + _THINKING_TOKENS
            self._thinking_chars, self._thinking_field = len(thought), _THINKING_FIELDS[fault]
        elif fault == "endless":
            self._text *= _ENDLESS_CHARS // len(self._text)
            self.tokens = len(self._text) // CHARS_PER_TOKEN
        elif fault == "no_score":
            self._score = None
        elif fault == "lying_score":
            self._score = 1.0

    def _events_until(self, end: int) -> bytes:
        start, self._sent_chars = self._sent_chars, end
        data = b"" if start else self._chunks.role(self._early_count)
        if self._fault == "garbage" and start <= len(self._text) // 2 < end:
            return data + wire.event(b'{"choices":[{"delta":{"content":"\xff')
        if start < self._thinking_chars:
            thought = self._text[start : min(end, self._thinking_chars)]
            data += self._chunks.text(self._thinking_field, thought)
            start += len(thought)
        if start < end:
            data += self._chunks.text(b"content", self._text[start:end])
        return data

    def _ending(self) -> bytes:
        match self._fault:
            case "error_event":
                return wire.error_event(b"data") + wire.DONE
            case "error_field":
                return wire.error_event(b"error") + wire.DONE
            case "no_finish_reason":
                return wire.DONE
        reason = self._fault if self._fault in ("abort", "repetition") else self._finish_reason
        data = b""
        if self._tool and reason == "stop":
            # A call that was forced has neither an id nor a finish reason of its own.
            call_id = f"call_{random.getrandbits(64):x}" if self._calls_tool else None
            data, reason = (
                self._chunks.call(self._tool, call_id),
                "tool_calls" if call_id else reason,
            )
        data += self._chunks.finish(reason, self._score)
        if self._with_usage:
            counts = self.prompt.tokens, self.cached_tokens, self.tokens, self.reasoning_tokens
            data += self._chunks.usage(*counts)
        return data + wire.DONE

    def _outcome(self) -> str:
        return self._fault if self._fault in _UNUSABLE else self._finish_reason

    def _lose_client(self) -> None:
        self._lost = True
        if self._fault != "ignores_cancel":
            self._on_end(self, "closed")
