"""A job's outcome, or a refusal, in the shape of Anthropic's Messages API."""

from typing import Any, ClassVar, Literal

import msgspec

from keelhaul.api.chat_reply import Heading, Outcome, Place
from keelhaul.jobs.messages import ToolCall
from keelhaul.jobs.problem import Problem

PATH = "/v1/messages"
_Block = dict[str, Any]
_ERROR_TYPES = {
    401: "authentication_error",
    403: "permission_error",
    404: "not_found_error",
    413: "request_too_large",
    429: "rate_limit_error",
    503: "overloaded_error",
    504: "timeout_error",
}
# Clients take a block with no signature for another provider's, and send it back as plain text,
# even in a user's turn. Nothing checks this one.
_SIGNATURE = "unsigned"
_read_members = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


class MessageUsage(msgspec.Struct):
    # Without those that were read from a cache.
    input_tokens: int = 0
    output_tokens: int = 0
    cache_read_input_tokens: int = 0
    cache_creation_input_tokens: int = 0


class AssistantMessage(msgspec.Struct, kw_only=True):
    """`id` is the job's."""

    id: str
    type: Literal["message"] = "message"
    role: Literal["assistant"] = "assistant"
    model: str | None
    content: list[_Block] = []
    stop_reason: Literal["end_turn", "max_tokens", "tool_use", "stop_sequence"] | None = None
    stop_sequence: str | None = None
    usage: MessageUsage = msgspec.field(default_factory=MessageUsage)


class TokenCount(msgspec.Struct):
    input_tokens: int


class ErrorCause(msgspec.Struct):
    type: str
    message: str
    # The code again, where Anthropic's clients look for it.
    details: dict[str, str]


class MessagesError(msgspec.Struct, omit_defaults=True):
    """Anthropic's error, with the `code` and `follows` that any other endpoint would give."""

    type: Literal["error"]
    error: ErrorCause
    code: str
    follows: str = ""

    @classmethod
    def of(cls, status: int, code: str, detail: str, follows: str = "") -> "MessagesError":
        kind = _ERROR_TYPES.get(status, "api_error" if status >= 500 else "invalid_request_error")
        return cls("error", ErrorCause(kind, detail, {"error_code": code}), code, follows)


class MessagesFormat:
    has_fixed_frame: ClassVar = True

    def __init__(self, heading: Heading, *, shows_thinking: bool) -> None:
        self._heading = heading
        self.place, self.streams_reasoning = Place(), shows_thinking

    def whole(self, outcome: Outcome) -> AssistantMessage:
        message, usage = self._begun(), outcome.usage
        if outcome.reasoning and self.streams_reasoning:
            thought = {"type": "thinking", "thinking": outcome.reasoning, "signature": _SIGNATURE}
            message.content.append(thought)
        if outcome.text:
            message.content.append({"type": "text", "text": outcome.text})
        message.content += map(_tool_use, outcome.tool_calls)
        if outcome.truncated:
            message.stop_reason = "max_tokens"
        elif outcome.tool_calls:
            message.stop_reason = "tool_use"
        else:
            message.stop_reason = "stop_sequence" if outcome.stop_sequence else "end_turn"
            message.stop_sequence = outcome.stop_sequence
        fresh = max(usage.prompt_tokens - usage.cached_tokens, 0)
        message.usage = MessageUsage(fresh, usage.completion_tokens, usage.cached_tokens)
        return message

    def opening(self) -> bytes:
        return _event("message_start", message=self._begun())

    def reasoning(self, text: str) -> bytes:
        index, events = self.place.reasoning_blocks, b""
        if not self.place.is_in_reasoning:
            self.place.is_in_reasoning = True
            events = _start(index, type="thinking", thinking="", signature="")
        return events + _delta(index, type="thinking_delta", thinking=text)

    def end_reasoning(self, whole: str | None) -> bytes:
        index, self.place.is_in_reasoning = self.place.reasoning_blocks, False
        self.place.reasoning_blocks += 1
        return _delta(index, type="signature_delta", signature=_SIGNATURE) + _stop(index)

    def text(self, text: str) -> bytes:
        index, events = self.place.reasoning_blocks, b""
        if not self.place.is_in_text:
            self.place.is_in_text = True
            events = _start(index, type="text", text="")
        return events + _delta(index, type="text_delta", text=text)

    def heartbeat(self) -> bytes:
        return _event("ping")

    def closing(self, outcome: Outcome) -> bytes:
        message, index = self.whole(outcome), self.place.reasoning_blocks
        events = [_stop(index)] if self.place.is_in_text else []
        # Reasoning that came only after the text had begun has yet to be sent.
        sent = ("text", "thinking") if index else ("text",)
        rest = [block for block in message.content if block["type"] not in sent]
        for number, block in enumerate(rest, index + len(events)):
            events += _block_events(number, block)
        ending = {"stop_reason": message.stop_reason, "stop_sequence": message.stop_sequence}
        events.append(_event("message_delta", delta=ending, usage=message.usage))
        return b"".join(events) + _event("message_stop")

    def error(self, problem: Problem) -> bytes:
        error = MessagesError.of(problem.status, problem.code, problem.detail)
        return _event("error", error=error.error, code=error.code)

    def _begun(self) -> AssistantMessage:
        return AssistantMessage(id=self._heading.id, model=self._heading.model)


def _tool_use(call: ToolCall) -> _Block:
    # The values stay as the model wrote them, however large or precise.
    given = _read_members(call.function.arguments)
    return {"type": "tool_use", "id": call.id, "name": call.function.name, "input": given}


def _block_events(index: int, block: _Block) -> list[bytes]:
    if block["type"] == "thinking":
        begun = block | {"thinking": "", "signature": ""}
        deltas = [
            {"type": "thinking_delta", "thinking": block["thinking"]},
            {"type": "signature_delta", "signature": block["signature"]},
        ]
    else:
        begun = block | {"input": {}}
        arguments = msgspec.json.encode(block["input"]).decode()
        deltas = [{"type": "input_json_delta", "partial_json": arguments}]
    return [_start(index, **begun), *[_delta(index, **delta) for delta in deltas], _stop(index)]


def _start(index: int, **block: Any) -> bytes:
    return _event("content_block_start", index=index, content_block=block)


def _delta(index: int, **delta: Any) -> bytes:
    return _event("content_block_delta", index=index, delta=delta)


def _stop(index: int) -> bytes:
    return _event("content_block_stop", index=index)


def _event(kind: str, /, **fields: Any) -> bytes:
    data = msgspec.json.encode({"type": kind} | fields)
    return b"event: %b\ndata: %b\n\n" % (kind.encode(), data)
