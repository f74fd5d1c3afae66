"""Which servers have lately read the start of a prompt, and so probably have it cached.

A prompt is known by hashes of its first so many characters. That finds a job's earlier steps, a
conversation's earlier turns and a system prompt that many jobs share, all in the same way. Every
hash starts from the tenant's name, so that nothing is ever matched across tenants. A server
caches apart what it reads for each adapter, so an adapter's hashes differ from its base's.
"""

from __future__ import annotations

import itertools
from collections import OrderedDict
from typing import TYPE_CHECKING

from keelhaul.config.schema import Model
from keelhaul.jobs.affinity import SHORTEST_PREFIX_CHARS
from keelhaul.routing.interface import Task
from keelhaul.routing.pool.prefill import age_bin

if TYPE_CHECKING:
    from keelhaul.routing.pool.model import ModelState
    from keelhaul.routing.pool.server import Server

# The lengths at which a prompt is hashed: each a quarter more than the last, up to a megabyte.
LENGTHS = [int(SHORTEST_PREFIX_CHARS * 1.25**n) for n in range(32)]
# A short template can expand to a prompt that no model could take. That is never built here.
LONGEST_PROMPT_CHARS = 8 << 20
INDEXED_PREFIXES = 30_000
LATEST_HOLDERS = 2
# A sweep reads the whole index, so it waits until this many servers have gone.
GONE_A_SWEEP = 200

# The servers that read a prefix, latest last, each with its `chars_read` at the time.
Holders = dict["Server", float]


class PrefixIndex:
    """One model's most recently used prefixes."""

    def __init__(self) -> None:
        self._holders: OrderedDict[int, Holders] = OrderedDict()
        self._gone: set[Server] = set()

    def add(self, keys: list[int], server: Server) -> None:
        index = self._holders
        # The longest is entered first, so that it is also the first to be evicted.
        for key in reversed(keys):
            if (holders := index.get(key)) is None:
                index[key] = {server: server.chars_read}
            else:
                index.move_to_end(key)
                holders.pop(server, None)
                holders[server] = server.chars_read
        while len(index) > INDEXED_PREFIXES:
            index.popitem(last=False)

    def forget(self, server: Server) -> None:
        """A prefix in steady use is never evicted, so it would keep every server that it met."""
        gone = self._gone
        gone.add(server)
        if len(gone) >= GONE_A_SWEEP:
            for holders in self._holders.values():
                for each in gone.intersection(holders):
                    del holders[each]
            gone.clear()

    def find(self, keys: list[int]) -> list[tuple[int, Holders]]:
        """The known prefixes, by length, without those that a longer one has all the holders of."""
        found: list[tuple[int, Holders]] = []
        for chars, key in zip(LENGTHS, keys, strict=False):
            if (holders := self._holders.get(key)) is None:
                break
            if found and len(found[-1][1]) == len(holders):
                found.pop()
            found.append((chars, holders))
        return found


class Prefix:
    """The start of a job's next prompt, and of the later ones for as long as they extend it."""

    __slots__ = ("_adapters", "_found", "_keys", "_most", "_own", "_step")

    def __init__(self, task: Task) -> None:
        self._step = task.inputs.step
        self._keys = _hash(task.request.tenant, _text(task))
        # How much of it each server read for the job's own steps, and when.
        self._own: dict[Server, tuple[int, float]] = {}
        self._found: dict[ModelState, list[tuple[int, Holders]]] = {}
        self._most: dict[ModelState, float] = {}
        # For each model of which the job uses an adapter, the id that it is asked for by.
        self._adapters: dict[ModelState, str | None] = {}

    def aim(self, model: ModelState, asked: Model) -> None:
        """The next prompt would go to `asked`, which is `model` or one of its adapters."""
        if (adapter := asked.base and asked.asked_for) != self._adapters.get(model):
            self._adapters[model] = adapter
            self._own = {s: read for s, read in self._own.items() if s.model is not model}
            self._found.pop(model, None)
            self._most.pop(model, None)

    def is_extended(self, task: Task) -> bool:
        """Whether the prompt of the job's next step still starts with this prefix."""
        first, step = self._step, task.inputs.step
        is_default = first.prompt is None and step.prompt is None
        # The router forgets an open job while it waits, so all of its text must be in the index.
        return (
            is_default
            and step.system == first.system
            and not task.request.open
            and task.progress.is_chain
        )

    def match(self, server: Server) -> tuple[float, int, int]:
        """The characters that the server is expected to have cached, of how many, and their age."""
        rates, now = server.model.speed.prefill.hit_rates, server.chars_read
        best = (0.0, 0, 0)
        if own := self._own.get(server):
            age = age_bin(now - own[1])
            best = (own[0] * rates[age], own[0], age)
        for chars, holders in self._shared(server.model):
            if chars > best[0] and server in holders:
                age = age_bin(now - holders[server])
                best = max(best, (chars * rates[age], chars, age))
        return best

    def most_cached(self, model: ModelState) -> float:
        """The characters that the model's warmest server is expected to have cached."""
        if (most := self._most.get(model)) is None:
            most = 0.0
            for server in self.others_servers(model):
                most = max(most, self.match(server)[0])
            self._most[model] = most
        return most

    def own_servers(self, model: ModelState) -> list[Server]:
        """The healthy servers that have run the job's steps."""
        return [server for server in self._own if server.model is model and server.counted_slots]

    def others_servers(self, model: ModelState) -> list[Server]:
        """A few healthy servers that have lately read a part of it for other jobs."""
        return [
            server
            for _, holders in self._shared(model)
            for server in itertools.islice(reversed(holders), LATEST_HOLDERS)
            if server.counted_slots and server.model is model
        ]

    def shared_chars(self, model: ModelState) -> int:
        """The most that any server can have cached for other jobs."""
        shared = self._shared(model)
        return shared[-1][0] if shared else 0

    def note_read(self, server: Server, chars: int) -> None:
        """The server has been sent a prompt whose first `chars` the next step's will share."""
        model = server.model
        if self._keys and server not in self._own:
            model.prefixes.add(self._keys_on(model), server)
        self._own[server] = (chars, server.chars_read)
        self._most[model] = chars * model.speed.prefill.usual_hit_rate

    def _shared(self, model: ModelState) -> list[tuple[int, Holders]]:
        if (found := self._found.get(model)) is None:
            found = self._found[model] = model.prefixes.find(self._keys_on(model))
        return found

    def _keys_on(self, model: ModelState) -> list[int]:
        adapter = self._adapters.get(model)
        return self._keys if adapter is None else [hash((adapter, key)) for key in self._keys]


def _text(task: Task) -> str:
    """An approximation of the next prompt. Two begin alike exactly when the real prompts do."""
    request, step = task.request, task.inputs.step
    messages = request.messages or ()
    parts = [step.system, *[message.role[0] + message.identity for message in messages]]
    if step.prompt is None:
        parts += [request.input, *[result.output for result in task.inputs.earlier]]
    else:
        users = [n for n, message in enumerate(messages, 1) if message.role == "user"]
        del parts[users[-1] if users else len(parts) :]
        parts.append(request.template(step.prompt).expand(task.inputs.texts()))
    return "".join(parts)


def _hash(tenant: str | None, text: str) -> list[int]:
    keys, key, start = [], hash(tenant), 0
    for end in LENGTHS:
        if end > len(text):
            break
        key, start = hash((key, text[start:end])), end
        keys.append(key)
    return keys
