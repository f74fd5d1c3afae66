"""OpenAI chat messages, as a job holds them. Each encodes to just what a model server is sent.

A message's content is a list of parts. Each kind of part says what it weighs in a prompt and what
tells it from others, and no other code needs to know the kinds.
"""

from collections.abc import Iterable, Sequence
from functools import cached_property
from typing import Any, Literal

import msgspec
from xxhash import xxh3_128_hexdigest

from keelhaul.jobs.images import image_tokens

CHARS_PER_TOKEN = 4
Role = Literal["system", "developer", "user", "assistant", "tool"]


class TextPart(msgspec.Struct, frozen=True, omit_defaults=True, tag="text"):
    text: str

    @property
    def chars(self) -> int:
        """Its size in a prompt. See `prompt_size`."""
        return len(self.text)

    @property
    def identity(self) -> str:
        """Two parts' begin alike as far as a server's cache would serve one for the other."""
        return self.text


class ImageUrl(msgspec.Struct, frozen=True, omit_defaults=True):
    url: str
    detail: str | None = None


class ImagePart(msgspec.Struct, frozen=True, omit_defaults=True, tag="image_url", dict=True):
    image_url: ImageUrl

    @cached_property
    def chars(self) -> int:
        return CHARS_PER_TOKEN * image_tokens(self.image_url.url)

    @property
    def identity(self) -> str:
        """As long as the image weighs, so that a shared one is worth that much of a prefix."""
        return (self._digest * (self.chars // len(self._digest) + 1))[: self.chars]

    @cached_property
    def _digest(self) -> str:
        return xxh3_128_hexdigest(f"{self.image_url.detail} {self.image_url.url}".encode())


Part = TextPart | ImagePart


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
    def has_images(self) -> bool:
        parts = self.content
        return isinstance(parts, tuple) and any(isinstance(part, ImagePart) for part in parts)

    @property
    def images(self) -> tuple[ImagePart, ...]:
        parts = self.content if isinstance(self.content, tuple) else ()
        return tuple([part for part in parts if isinstance(part, ImagePart)])

    def without_images(self) -> "Message":
        if not isinstance(self.content, tuple):
            return self
        texts = tuple([part for part in self.content if isinstance(part, TextPart)])
        return msgspec.structs.replace(self, content=texts)

    @property
    def content_chars(self) -> int:
        if isinstance(self.content, tuple):
            return sum([part.chars for part in self.content]) + max(len(self.content) - 1, 0)
        return len(self.content or "")

    @property
    def chars(self) -> int:
        # An agent's call has hundreds of messages, so the usual one costs no further call.
        chars = len(self.content) if type(self.content) is str else self.content_chars
        chars += len(self.reasoning_content or "")
        for call in self.tool_calls or ():
            chars += len(call.function.name) + len(call.function.arguments)
        return chars

    @property
    def doubtful_chars(self) -> int:
        """Those of its `chars` that stand for images or indentation."""
        parts = self.content if isinstance(self.content, tuple) else ()
        images = sum([part.chars for part in parts if not isinstance(part, TextPart)])
        return images + indentation_chars(self.text)


class MeasuredMessages(tuple[Message, ...]):
    """Keeps what has been worked out about them, for each copy of a request and for the next turn.

    An agent's call has hundreds, and one pass over them takes about 0.3 ms.
    """

    # Only routers read it. It is about the first so many, so it also holds for a later turn's.
    hashed: Any = None

    @classmethod
    def of(cls, messages: tuple[Message, ...] | None) -> "MeasuredMessages":
        return messages if isinstance(messages, cls) else cls(messages or ())

    @cached_property
    def chars(self) -> int:
        return sum([message.chars for message in self])

    @cached_property
    def call_ids(self) -> frozenset[str]:
        return frozenset([call.id for message in self for call in message.tool_calls or ()])

    def followed_by(self, later: Iterable[Message]) -> "MeasuredMessages":
        added = MeasuredMessages(later)
        whole = MeasuredMessages(self + added)
        whole.chars, whole.call_ids = self.chars + added.chars, self.call_ids | added.call_ids
        whole.hashed = self.hashed
        return whole


def result_message(call_id: str, text: str, images: Sequence[ImagePart]) -> Message:
    parts: list[Part] = [TextPart(text)] if text else []
    return Message("tool", (*parts, *images) if images else text, tool_call_id=call_id)


def indentation_chars(text: str) -> int:
    """Leaves out each line's first level, since indentation of any depth takes a token."""
    return sum([len(run) * (text.count(run) - text.count("\n" + run)) for run in ("    ", "\t\t")])


def last_user_message(messages: Sequence[Message]) -> Message:
    """An empty one if there is none."""
    return next((each for each in reversed(messages) if each.role == "user"), _NO_MESSAGE)


_NO_MESSAGE = Message("user", "")
