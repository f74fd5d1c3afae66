"""OpenAI chat messages, as a job holds them. Each encodes to just what a model server is sent.

A message's content is a list of parts. Each kind of part says what it weighs in a prompt and what
tells it from others, and no other code needs to know the kinds.
"""

from collections.abc import Sequence
from typing import Literal

import msgspec

Role = Literal["system", "developer", "user", "assistant", "tool"]


class TextPart(msgspec.Struct, frozen=True, omit_defaults=True):
    type: Literal["text"]
    text: str

    @property
    def chars(self) -> int:
        """Its size in a prompt. See `prompt_size`."""
        return len(self.text)

    @property
    def identity(self) -> str:
        """Two parts' begin alike as far as a server's cache would serve one for the other."""
        return self.text


Part = TextPart


class FunctionCall(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    arguments: str


class ToolCall(msgspec.Struct, frozen=True, omit_defaults=True):
    id: str
    type: Literal["function"]
    function: FunctionCall


class Message(msgspec.Struct, frozen=True, omit_defaults=True):
    role: Role
    # A string is short for one part of text.
    content: str | tuple[Part, ...] | None = None
    name: str | None = None
    tool_calls: tuple[ToolCall, ...] | None = None
    tool_call_id: str | None = None
    reasoning_content: str | None = None

    @property
    def text(self) -> str:
        """Only its text, so never build a prompt or measure one by this."""
        if isinstance(self.content, tuple):
            return "\n".join(part.text for part in self.content if isinstance(part, TextPart))
        return self.content or ""

    @property
    def identity(self) -> str:
        if isinstance(self.content, tuple):
            return "\n".join(part.identity for part in self.content)
        return self.content or ""

    @property
    def content_chars(self) -> int:
        if isinstance(self.content, tuple):
            return sum([part.chars for part in self.content]) + max(len(self.content) - 1, 0)
        return len(self.content or "")

    @property
    def chars(self) -> int:
        calls = (call.function for call in self.tool_calls or ())
        called = sum(len(call.name) + len(call.arguments) for call in calls)
        return self.content_chars + len(self.reasoning_content or "") + called


def last_user_message(messages: Sequence[Message]) -> Message:
    """An empty one if there is none."""
    return next((each for each in reversed(messages) if each.role == "user"), _NO_MESSAGE)


_NO_MESSAGE = Message("user", "")
