"""A job's prompt as a prefix cache sees it, and what each server has of it.

Every hash starts from the tenant's name, so that nothing is ever matched across tenants. A server
caches apart what it reads for each adapter, so an adapter's hashes differ from its base's.
"""

from __future__ import annotations

from bisect import bisect_right
from itertools import islice
from typing import TYPE_CHECKING, NamedTuple

import msgspec

from keelhaul.config.schema import Model
from keelhaul.jobs.messages import MeasuredMessages, Message
from keelhaul.routing.interface import Task
from keelhaul.routing.pool.memory import CERTAIN
from keelhaul.routing.pool.prefill import age_bin
from keelhaul.routing.pool.prefixes import EDGES, Path

if TYPE_CHECKING:
    from keelhaul.routing.pool.claims import Conversation
    from keelhaul.routing.pool.model import ModelState
    from keelhaul.routing.pool.server import Server

LATEST_HOLDERS = 2
# Once a prefix has this many requests on each of its servers, a further copy costs the step that
# makes it only half, since the requests after it gain too.
HOT_REQUESTS = 3.0


class Match(msgspec.Struct, frozen=True, gc=False):
    """What one server has of a prompt, in characters."""

    # What it has read and not been seen to evict, and what it is expected to have of that.
    kept: int = 0
    cached: float = 0.0
    # The age of the last part of it. See `prefill.age_bin`.
    age: int = 0
    # The same as `cached`, with hot prefixes counted for less.
    scarce: float = 0.0
    # What its running requests hold, and what either those or claims do.
    running: int = 0
    wanted: float = 0.0


NO_MATCH = Match()


class _Hashed(NamedTuple):
    """A `Prefix` as it was after so many of a conversation's messages."""

    # The hash of the tenant, and of what came before the messages.
    start: int
    messages: int
    keys: tuple[int, ...]
    rest: str
    chars: int


class Prefix:
    """The start of a job's next prompt, and of the later ones for as long as they extend it."""

    __slots__ = (
        "_adapters",
        "_outputs",
        "_rest",
        "_step",
        "chars",
        "conversation",
        "keys",
        "settled_blocks",
    )

    def __init__(self, task: Task) -> None:
        self._step, self._outputs = task.inputs.step, len(task.inputs.earlier)
        # The hash of each whole block, and the text after those.
        self.keys: list[int] = []
        self._rest, self.chars = "", 0
        request, step, messages = task.request, self._step, task.request.messages or ()
        # Chat templates put the tools at the start.
        opening = (msgspec.json.encode(step.tools).decode() if step.tools else "") + step.system
        # This approximates the prompt. Two begin alike exactly when the real prompts do.
        if step.prompt is None:
            self._append_messages(task, opening, messages)
            text = request.input + "".join([each.output for each in task.inputs.earlier])
            last = len(text) + len(_identity(messages[-1])) if messages else 0
        else:
            users = [n for n, message in enumerate(messages) if message.role == "user"]
            self._append_messages(task, opening, messages[: users[-1]] if users else messages)
            text = request.template(step.prompt).expand(task.inputs.texts())
            last = len(text) if messages else 0
        self._append(task, text)
        # The blocks before its last message, which a client may yet rewrite.
        self.settled_blocks = bisect_right(EDGES, self.chars - last) - 1
        # `Claims.begin` sets it, before the prompt is matched or sent.
        self.conversation: Conversation
        # For each model of which the job uses an adapter, the id that it is asked for by.
        self._adapters: dict[ModelState, str | None] = {}

    def extend(self, task: Task) -> bool:
        """Goes on to the job's next step, if that step's prompt starts with this one."""
        first, step, earlier = self._step, task.inputs.step, task.inputs.earlier
        is_default = first.prompt is None and step.prompt is None
        is_alike = step.system == first.system and step.tools == first.tools
        if not (is_default and is_alike and task.progress.is_chain):
            return False
        self._append(task, "".join([result.output for result in earlier[self._outputs :]]))
        self._outputs, self.settled_blocks = len(earlier), len(self.keys)
        return True

    def aim(self, model: ModelState, asked: Model) -> None:
        """The next prompt would go to `asked`, which is `model` or one of its adapters."""
        self._adapters[model] = asked.base and asked.asked_for

    def keys_on(self, model: ModelState) -> list[int]:
        adapter = self._adapters.get(model) if self._adapters else None
        return self.keys if adapter is None else [hash((adapter, key)) for key in self.keys]

    def path(self, model: ModelState) -> Path:
        return model.prefixes.find(self.keys_on(model))

    def match(self, path: Path, server: Server) -> Match:
        rates, read = server.model.speed.prefill.hit_rates, server.memory.chars_read
        kept = age = running = 0
        cached = scarce = wanted = 0.0
        for segment, chars in path:
            if (holding := segment.holders.get(server)) is None:
                break
            held = min(holding.chars, chars)
            if holding.running:
                running, wanted = running + held, wanted + held
            elif holding.claims:
                wanted += held * min(holding.claims / CERTAIN, 1.0)
            if kept == EDGES[segment.first_block] and (chars := min(holding.kept_chars, chars)):
                age = 0 if holding.running else age_bin(read - holding.used_at_chars)
                heat = segment.running / len(segment.holders) / HOT_REQUESTS
                kept, cached = kept + chars, cached + chars * rates[age]
                scarce += chars * rates[age] / (1 + heat**4)
        if not (kept or wanted):
            return NO_MATCH
        last = self.conversation
        if last.server is server and kept == EDGES[last.blocks]:
            # The server also has the end of the last prompt, which was too short for a block.
            rest = min(last.chars, self.chars) - kept
            kept, cached, scarce = (
                kept + rest,
                cached + rest * rates[age],
                scarce + rest * rates[age],
            )
        return Match(kept, cached, age, scarce, running, wanted)

    def _append_messages(self, task: Task, opening: str, messages: tuple[Message, ...]) -> None:
        """Goes on from the hashes that an earlier turn left with the messages, if any fit."""
        start, known = hash((task.request.tenant, opening)), getattr(messages, "hashed", None)
        if known is not None and known.start == start:
            self.keys, self._rest, self.chars = list(known.keys), known.rest, known.chars
            self._append(task, "".join(map(_identity, messages[known.messages :])))
        else:
            self._append(task, "".join([opening, *map(_identity, messages)]))
        if isinstance(messages, MeasuredMessages):
            keys = tuple(self.keys)
            messages.hashed = _Hashed(start, len(messages), keys, self._rest, self.chars)

    def _append(self, task: Task, text: str) -> None:
        keys = self.keys
        self.chars += len(text)
        text, block = self._rest + text, len(keys)
        key, offset = keys[-1] if keys else hash(task.request.tenant), EDGES[block]
        while block + 1 < len(EDGES) and EDGES[block + 1] <= self.chars:
            key = hash((key, text[EDGES[block] - offset : EDGES[block + 1] - offset]))
            keys.append(key)
            block += 1
        self._rest = text[EDGES[block] - offset :]


def holders(path: Path, model: ModelState) -> list[Server]:
    """A few healthy servers for each part of a prompt, those with most of it first."""
    return [
        server
        for segment, _ in reversed(path)
        for server in islice(reversed(segment.holders), LATEST_HOLDERS)
        if server.counted_slots and server.model is model
    ]


def _identity(message: Message) -> str:
    text = message.role[0] + message.identity
    if message.tool_calls is None and message.reasoning_content is None:
        return text
    calls = [call.function.name + call.function.arguments for call in message.tool_calls or ()]
    return "".join([message.reasoning_content or "", text, *calls])
