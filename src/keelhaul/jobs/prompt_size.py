"""How large a step's prompt is, and the one estimate of tokens from that.

Sizes are in characters of plain text, by which routers also learn each model's own tokens and
speed. A part that is not text counts as the characters that would take as many tokens.
"""

import math
from collections import Counter
from collections.abc import Mapping

import msgspec

from keelhaul.jobs import template
from keelhaul.jobs.messages import CHARS_PER_TOKEN, last_user_message
from keelhaul.jobs.request import JobFields, StepRequest


def estimate_tokens(chars: float) -> int:
    return math.ceil(chars / CHARS_PER_TOKEN)


class PromptSize(msgspec.Struct, frozen=True, gc=False):
    """A step's prompt, measured without being built: a short template can make it enormous."""

    # Without the outputs of other steps.
    own_chars: int
    # How often its template names each of those. None for a default prompt, which holds them all.
    quotes: Counter[str] | None = None

    @classmethod
    def of(cls, request: JobFields, step: StepRequest) -> "PromptSize":
        chars = request.input_chars + len(step.system) + len(step.instruction)
        if step.tools:
            chars += step.tools_chars
        if step.prompt is None:
            return cls(chars)
        scanned = request.template(step.prompt)
        quotes = scanned.quotes.copy()
        replaced = (
            last_user_message(request.messages).content_chars
            if request.messages
            else len(request.input)
        )
        if copies := quotes.pop(template.INPUT, 0):
            chars += copies * len(request.input_text)
        return cls(chars - replaced + scanned.own_chars, quotes)

    def chars(self, earlier_chars: int, named_chars: Mapping[str, int]) -> int:
        """If the outputs that it sees are this large: in all, and by name."""
        if self.quotes is None:
            return self.own_chars + earlier_chars
        return self.own_chars + sum([named_chars.get(n, 0) * k for n, k in self.quotes.items()])
