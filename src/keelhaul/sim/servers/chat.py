"""A chat request, as a simulated server reads it."""

from dataclasses import dataclass
from typing import Annotated, Any

import msgspec

from keelhaul.jobs.messages import ImageUrl
from keelhaul.sim.world import count_tokens
from keelhaul.sim.world.images import caption
from keelhaul.sim.world.prefill import block_keys


class _Part(msgspec.Struct, gc=False):
    text: str = ""
    image_url: ImageUrl | None = None


class _Message(msgspec.Struct, gc=False):
    # A message that calls tools may have no content.
    content: str | list[_Part] | None = None
    reasoning_content: str | None = None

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


class Chat(msgspec.Struct, gc=False):
    messages: list[_Message]
    model: str = ""
    stream: bool = False
    max_tokens: Annotated[int, msgspec.Meta(ge=1)] | None = None
    stream_options: dict[str, Any] | None = None
    stream_interval: Annotated[int, msgspec.Meta(ge=1)] | None = None
    tools: tuple[dict[str, Any], ...] = ()
    tool_choice: str | _Tool = "auto"
    temperature: float | None = None
    # These three are vLLM's.
    cache_salt: str | None = None
    continue_final_message: bool = False
    add_generation_prompt: bool = True

    def tool_to_call(self, *, wants_to: bool) -> str:
        """Unless its prompt asks for a call, a simulated model makes one only if it must."""
        if isinstance(self.tool_choice, _Tool):
            return self.tool_choice.function.name
        if self.tools and self.tool_choice in ("required", "auto" if wants_to else None):
            return str(self.tools[0].get("function", {}).get("name", ""))
        return ""


decode_chat = msgspec.json.Decoder(Chat).decode


@dataclass(frozen=True, slots=True)
class Prompt:
    """All that a server reads before it writes."""

    # The messages, with a blank line between two.
    text: str
    # Their JSON, which comes before the messages.
    tools: str = ""
    # The start of the answer, if the request is to continue one.
    stem: str = ""
    # A prompt shares nothing in a cache with those of other adapters, or with another salt.
    adapter: str | None = None
    salt: str | None = None
    # A part of `text` that counts for just as many tokens as it would as a stem.
    last_answer: str = ""
    # What led to the stem.
    reasoning: str = ""

    @property
    def tokens(self) -> int:
        parts = self.tools, self.text[len(self.last_answer) :], self.last_answer, self.stem
        return sum(map(count_tokens, parts)) + count_tokens(self.reasoning)

    def block_keys(self) -> list[int]:
        scope = f"{self.adapter} {self.salt}" if self.adapter or self.salt else ""
        return block_keys(self.tools + self.text + self.reasoning + self.stem, scope)
