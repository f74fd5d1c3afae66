"""OpenAI chat messages, as a job holds them. Each encodes to just what a model server is sent."""

from collections.abc import Sequence
from typing import Annotated, Any, ClassVar, Literal

import msgspec
from msgspec import Meta
from msgspec.structs import force_setattr

Role = Literal["system", "developer", "user", "assistant", "tool"]
Ignored = Annotated[Any, Meta(description="Accepted and dropped.")]


class _Echoed(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Clients send earlier replies back with bookkeeping of their own, which no model reads."""

    ignored: ClassVar[tuple[str, ...]] = ()

    def __post_init__(self) -> None:
        for name in self.ignored:
            force_setattr(self, name, None)


class TextPart(_Echoed, frozen=True):
    type: Literal["text"]
    text: str
    annotations: Ignored = None
    cache_control: Ignored = None
    id: Ignored = None
    index: Ignored = None
    prompt_cache_breakpoint: Ignored = None

    ignored: ClassVar = ("annotations", "cache_control", "id", "index", "prompt_cache_breakpoint")


class FunctionCall(_Echoed, frozen=True):
    name: str
    arguments: str
    parsed_arguments: Ignored = None

    ignored: ClassVar = ("parsed_arguments",)


class ToolCall(_Echoed, frozen=True):
    id: str
    type: Literal["function"]
    function: FunctionCall
    index: Ignored = None

    ignored: ClassVar = ("index",)


class Message(_Echoed, frozen=True):
    role: Role
    content: str | tuple[TextPart, ...] | None = None
    name: str | None = None
    tool_calls: tuple[ToolCall, ...] | None = None
    tool_call_id: str | None = None
    # Servers have two names for an assistant's reasoning. It is kept under the first.
    reasoning_content: str | None = None
    reasoning: str | None = None
    # These would carry meaning that cannot be passed on, so only null is taken.
    refusal: None = None
    audio: None = None
    function_call: None = None
    annotations: Ignored = None
    cache_control: Ignored = None
    id: Ignored = None
    parsed: Ignored = None
    status: Ignored = None

    ignored: ClassVar = ("annotations", "cache_control", "id", "parsed", "status")

    def __post_init__(self) -> None:
        super().__post_init__()
        if not self.tool_calls:
            # Servers refuse an empty list of calls.
            force_setattr(self, "tool_calls", None)
        if self.reasoning is not None:
            force_setattr(self, "reasoning_content", self.reasoning_content or self.reasoning)
            force_setattr(self, "reasoning", None)
        if self.content is None and self.role != "assistant":
            raise ValueError(f"A {self.role} message needs `content`")

    @property
    def text(self) -> str:
        if isinstance(self.content, tuple):
            return "\n".join(part.text for part in self.content)
        return self.content or ""

    @property
    def chars(self) -> int:
        calls = (call.function for call in self.tool_calls or ())
        called = sum(len(call.name) + len(call.arguments) for call in calls)
        return len(self.text) + len(self.reasoning_content or "") + called


def last_user_text(messages: Sequence[Message]) -> str:
    return next((message.text for message in reversed(messages) if message.role == "user"), "")
