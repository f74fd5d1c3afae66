"""The requests that a client makes for one piece of work, as the API would pass them on."""

from functools import cache
from typing import Any

from msgspec.structs import replace

from keelhaul.jobs.messages import FunctionCall, Message, ToolCall
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.sessions import MAX_EARLIER_STEPS, EarlierStep, SessionCall, earlier_step
from keelhaul.sim.world.text import write_filler
from keelhaul_bench.agents.traffic import SESSIONS, SYSTEM_TOKENS, TOOLS_TOKENS, Work

_CHAT = "chat"
_TOOLS = 12
# A simulated output begins with a marker, which is no longer than this.
_MARKER_CHARS = 48


def distinct_text(label: str, chars: float, nonce: int = 0) -> str:
    """Text of about that length, which begins like no text with another label."""
    return f"{label} {write_filler(0, max(round(chars) - len(label) - 1, 0), 7919 * nonce)}"


def tool_call(call_id: str) -> ToolCall:
    return ToolCall(call_id, "function", FunctionCall("tool_0", "{}"))


@cache
def _tools(tenant: str | None, chars_per_token: float) -> tuple[dict[str, Any], ...]:
    chars = TOOLS_TOKENS * chars_per_token / _TOOLS - 100
    return tuple(
        {
            "type": "function",
            "function": {
                "name": f"tool_{n}",
                "description": distinct_text(f"{tenant}", chars, n),
                "parameters": {"type": "object"},
            },
        }
        for n in range(_TOOLS)
    )


@cache
def _system(tenant: str | None, chars_per_token: float) -> Message:
    return Message("system", distinct_text(f"{tenant}", SYSTEM_TOKENS * chars_per_token))


class Conversation:
    """Work that is sent whole is a conversation of one call."""

    def __init__(self, name: str, work: Work, chars_per_token: float) -> None:
        self.name, self.work = name, work
        # The place in `work.steps` of the next call's first step.
        self.turn = 0
        self._chars_per_token = chars_per_token
        self._is_agent = work.kind == SESSIONS
        self._start = (_system(work.request.tenant, chars_per_token),) if self._is_agent else ()
        self._history: tuple[Message, ...] = ()
        self._earlier: tuple[EarlierStep, ...] = ()

    def request(self, elapsed_s: float) -> JobRequest:
        """The next call, this long after the first."""
        work, whole = self.work, self.work.request
        if not work.is_conversation:
            return replace(whole, input=self._added_text())
        tools = _tools(whole.tenant, self._chars_per_token) if self._is_agent else None
        models = (work.adapter,) if work.adapter else None
        request = replace(
            whole,
            input="",
            steps=(StepRequest(kind=_CHAT, tools=tools, models=models),),
            workflow="auto",
            messages=(*self._start, *self._with_added_text()),
            live=True,
        )
        if not work.has_session_id:
            return request
        call = SessionCall(
            self.name,
            whole.deadline_s,
            round(elapsed_s, 3),
            shares_deadline=work.states_deadline,
            has_begun=self.turn > 0,
            depth=self.turn,
            follows_kind=_CHAT if self.turn else "",
            pause_s=work.steps[self.turn].pause_s,
            earlier=self._earlier,
        )
        left_s = whole.deadline_s and (round(whole.deadline_s - elapsed_s, 3) or 0.001)
        return replace(request, session=call, deadline_s=left_s)

    def add_reply(self, result: StepResult) -> None:
        reply = Message("assistant", result.output, tool_calls=result.tool_calls)
        self._history = (*self._with_added_text(), reply)
        step = earlier_step(_CHAT, self.turn, result)
        self._earlier = (*self._earlier, step)[-MAX_EARLIER_STEPS:]
        self.turn += 1

    def _with_added_text(self) -> tuple[Message, ...]:
        history = () if self.work.steps[self.turn].restarts else self._history
        if history and (calls := history[-1].tool_calls):
            return *history, Message("tool", self._added_text(), tool_call_id=calls[0].id)
        return *history, Message("user", self._added_text())

    def _added_text(self) -> str:
        """It ends with the markers that tell a simulated server what is asked of it."""
        work, step, ending = self.work, self.work.steps[self.turn], ""
        if step.restarts:
            # As a summary would, this keeps the question and how the work stands.
            ending = self._history[-1].text[:_MARKER_CHARS]
        if step.restarts or not self.turn:
            ending += work.request.input
        asked = [self.turn] if work.is_conversation else range(len(work.steps))
        ending += "".join(work.ask(index).marker() for index in asked)
        chars = step.added_tokens * self._chars_per_token - len(ending)
        return distinct_text(f"{self.name}/{self.turn}", chars, self.turn) + ending
