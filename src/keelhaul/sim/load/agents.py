"""Coding agents' sessions: each call sends the whole history again, with a little more.

The sizes follow the recorded sessions that the agents benchmark is fitted to. The text is cut from
Python's own source, since filler would compress ten times better than an agent's history does.
"""

import math
import random
import sysconfig
from collections import deque
from functools import cache
from pathlib import Path
from typing import Any

import msgspec

from keelhaul.jobs.request import JobRequest
from keelhaul.sim.load.chat import SeenChat
from keelhaul.sim.load.plan import LoadPlan
from keelhaul.sim.world import CHARS_PER_TOKEN, Grade, Kind, World
from keelhaul.sim.world.asks import Ask
from keelhaul.sim.world.exchange import checksum_after, flaw_in

# Its servers need a context that is somewhat longer.
_LONGEST_PROMPT_CHARS = 1_000_000
_TURN = Kind("turn", 260, difficulty=0.0, harm=0.0)
_MEAN_TURNS = 50
_MOST_CROWDING = 1.5
_TOOLS, _TOOL_CHARS, _SYSTEM_CHARS = 12, 2000, 16_000


@cache
def source_text() -> str:
    modules = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    # One wider character would double the size of the whole string, and of every piece cut from it.
    return "".join(path.read_bytes().decode("ascii", "ignore") for path in modules)


def _excerpt(rng: random.Random, chars: float) -> str:
    start = rng.randrange(len(source_text()) - round(chars))
    return source_text()[start : start + round(chars)]


def _lognormal(rng: random.Random, median: float, spread: float, most: float) -> float:
    return min(median * math.exp(spread * rng.gauss()), most)


@cache
def _shared_by(tenant: str | None) -> tuple[msgspec.Raw, str]:
    """The tools and the system prompt of all of a tenant's sessions."""
    rng, parameters = random.Random(f"agents of {tenant}"), {"type": "object"}
    functions = [
        {"name": f"tool_{n}", "description": _excerpt(rng, _TOOL_CHARS), "parameters": parameters}
        for n in range(_TOOLS)
    ]
    tools = [{"type": "function", "function": function} for function in functions]
    return msgspec.Raw(msgspec.json.encode(tools)), _excerpt(rng, _SYSTEM_CHARS)


class Agent:
    """A session that is under way. `request` gives its tenant and its question."""

    def __init__(self, request: JobRequest, model: str, rng: random.Random) -> None:
        self._request, self._model, self._rng = request, model, rng
        self._tools, system = _shared_by(request.tenant)
        # Each is encoded once, or the generator would spend its time on that.
        self._messages: list[msgspec.Raw] = []
        self._turn = self._checksum = 0
        self._last_text: str | None = None
        self.prompt_chars = len(self._tools)
        self._add(system, role="system")
        # What an ideal cache would hold of the prompt.
        self.repeated_chars = self.prompt_chars
        self._add(request.input, role="user")
        history_chars = CHARS_PER_TOKEN * _lognormal(rng, 75_000, 0.5, 200_000)
        while self.prompt_chars < history_chars:
            self._add_call(_excerpt(rng, CHARS_PER_TOKEN * self._output_tokens()), self._call_id())
            self._add(self._tool_output(), role="tool", tool_call_id=self._pending_id)
        self._add(self._ask(), role="user")

    def body(self) -> bytes:
        fields = {"model": self._model, "tenant": self._request.tenant, "stream": True}
        return msgspec.json.encode(fields | {"tools": self._tools, "messages": self._messages})

    def grade(self, world: World, chat: SeenChat) -> Grade:
        if chat.error:
            return Grade(False)
        (step,), ending = chat.as_job(world).steps, self._last_text or ""
        flaw = flaw_in(world, self._request, step.output, step.model, self._checksum, ending)
        if len(chat.call_ids) != 1:
            flaw = flaw or f"has {len(chat.call_ids)} tool calls"
        return Grade(flaw is None, flaw and f"an agent's turn {flaw}")

    def go_on(self, chat: SeenChat) -> bool:
        """Adds a right answer and its tool's output. Returns whether the session has more turns."""
        self._turn, self.repeated_chars = self._turn + 1, self.prompt_chars
        self._add_call("".join(chat.pieces), chat.call_ids[0])
        self._add(self._tool_output() + self._ask(), role="tool", tool_call_id=self._pending_id)
        return self.prompt_chars < _LONGEST_PROMPT_CHARS and self._rng.random() > 1 / _MEAN_TURNS

    def _add(self, text: str, **fields: Any) -> None:
        if self._last_text is not None:
            self._checksum = checksum_after([self._last_text], self._checksum)
        self._last_text = text
        self.prompt_chars += len(text)
        self._messages.append(msgspec.Raw(msgspec.json.encode(fields | {"content": text})))

    def _add_call(self, text: str, call_id: str) -> None:
        self._pending_id = call_id
        function = {"name": "tool_0", "arguments": "{}"}
        call = {"id": call_id, "type": "function", "function": function}
        self._add(text, role="assistant", tool_calls=[call])

    def _call_id(self) -> str:
        return f"call_{self._rng.getrandbits(64):x}"

    def _tool_output(self) -> str:
        return _excerpt(self._rng, CHARS_PER_TOKEN * _lognormal(self._rng, 330, 1.6, 20_000) + 1)

    def _output_tokens(self) -> float:
        return max(30, _lognormal(self._rng, _TURN.median_tokens, 0.9, 6000))

    def _ask(self) -> str:
        return Ask(self._turn, _TURN, self._output_tokens(), calls_tool=True).marker()


class Agents:
    """One process's sessions. The one that has paused longest makes the next call.

    So calls come at the plan's rate while the cluster keeps up. If every session is waiting for an
    answer, one more begins, but only up to a bound: new sessions find nothing cached, so they would
    make a slow pool slower without end.
    """

    def __init__(self, plan: LoadPlan, process: int) -> None:
        self._models, self._names_models = plan.world().models, plan.agents == "named"
        self._sessions = plan.sessions_a_process()
        self._rng = random.Random(f"agents {plan.seed} {process}")
        self._paused: deque[Agent] = deque()
        self._begun = 0
        source_text()

    def next(self, request: JobRequest) -> Agent | None:
        if self._paused and self._begun >= self._sessions:
            return self._paused.popleft()
        if self._begun >= _MOST_CROWDING * self._sessions:
            return None
        self._begun += 1
        (model,) = self._rng.choices(self._models, [each.servers for each in self._models])
        return Agent(request, model.name if self._names_models else "auto", self._rng)

    def give_back(self, agent: Agent, answer: SeenChat | None) -> None:
        """Without an answer, the session will make the same call again."""
        if answer is None or agent.go_on(answer):
            self._paused.append(agent)
        else:
            self._begun -= 1
