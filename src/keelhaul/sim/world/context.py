"""What precedes the question in a long input: a shared prefix, a document and earlier turns."""

import math
import random
from dataclasses import dataclass
from functools import cache
from zlib import crc32

from keelhaul.sim.world.spec import CHARS_PER_TOKEN, Context, Tenant, Workflow
from keelhaul.sim.world.text import write_filler

_OPEN_CONVERSATIONS = 150
_LONGEST_CONVERSATION_CHARS = 12_000 * CHARS_PER_TOKEN
_REPLY_CHARS = 200 * CHARS_PER_TOKEN
_LENGTH_SPREAD = 0.5


@dataclass(slots=True)
class Conversation:
    tenant: Tenant
    workflow: Workflow
    topic: int
    text: str = ""


class Conversations:
    """Follow-ups quote a made-up reply, so that the traffic is the same under every router."""

    def __init__(self, context: Context, rng: random.Random) -> None:
        self._context, self._rng = context, rng
        self._popularity = [1 / rank for rank in range(1, context.prefixes + 1)]
        self._open: list[Conversation] = []

    def resume(self) -> Conversation | None:
        """The conversation that the next job continues, if it continues one."""
        if len(self._open) < _OPEN_CONVERSATIONS:
            return None
        return self._open.pop(self._rng.randrange(len(self._open)))

    def ask(self, conversation: Conversation, question: str) -> str:
        """The job's whole input."""
        text = (conversation.text or self._opening(conversation)) + question
        if (
            self._rng.random() < self._context.follow_ups
            and len(text) < _LONGEST_CONVERSATION_CHARS
        ):
            reply = write_filler(conversation.topic, _REPLY_CHARS, self._rng.getrandbits(32))
            conversation.text = f"{text}\nAssistant:{reply}\nUser: "
            self._open.append(conversation)
        return text

    def _opening(self, conversation: Conversation) -> str:
        context, rng, text = self._context, self._rng, ""
        if context.prefix_tokens:
            [number] = rng.choices(range(context.prefixes), self._popularity)
            text = _prefix(
                f"Handbook {number} of {conversation.tenant.name}", context.prefix_tokens
            )
        if context.document_tokens:
            title = f"Document {rng.getrandbits(48)}"
            text += _passage(title, conversation.topic, context.document_tokens, rng)
        return text


@cache
def _prefix(title: str, median_tokens: int) -> str:
    return _passage(title, 0, median_tokens, random.Random(crc32(title.encode())))


def _passage(title: str, topic: int, median_tokens: int, rng: random.Random) -> str:
    tokens = median_tokens * math.exp(_LENGTH_SPREAD * min(2.5, rng.gauss()))
    return f"{title}:{write_filler(topic, round(tokens * CHARS_PER_TOKEN), rng.getrandbits(32))}\n"
