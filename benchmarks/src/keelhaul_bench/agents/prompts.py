"""A step's prompt as a server's cache sees it."""

import math

import msgspec

from keelhaul.jobs.inputs import Inputs
from keelhaul.sim.kv import Segment

# A cache loses a long message a part at a time.
_LONGEST_SEGMENT_TOKENS = 4096


class Tokenizer:
    def __init__(self, chars_per_token: float) -> None:
        self._chars_per_token = chars_per_token
        # By tenant, whose sessions all have the same tools.
        self._tools: dict[str | None, str] = {}

    def segments(self, inputs: Inputs, adapter: str | None) -> list[Segment]:
        """Tools come first, as in most chat templates."""
        request, texts = inputs.request, list[str]()
        if tools := inputs.step.tools:
            if request.tenant not in self._tools:
                self._tools[request.tenant] = msgspec.json.encode(tools).decode()
            texts.append(self._tools[request.tenant])
        texts += [message.text for message in request.messages or ()]
        texts += [request.input, *[each.output for each in inputs.earlier], inputs.step.instruction]
        segments, key = [], hash(adapter or "")
        for text in texts:
            tokens = math.ceil(len(text) / self._chars_per_token)
            while tokens > 0:
                key = hash((key, text))
                segments.append((key, min(tokens, _LONGEST_SEGMENT_TOKENS)))
                tokens -= _LONGEST_SEGMENT_TOKENS
        return segments
