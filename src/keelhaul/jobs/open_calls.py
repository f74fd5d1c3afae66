"""The tool calls that a job's steps have made, and which of them have no result yet.

A result is either posted to the job, and then serves every step, or is a step of the client's
with a `tool_call_id`, and then serves the steps that see that one. A set of steps is an int with a
bit for each index, as in `Graph`.
"""

from collections.abc import Iterable, Iterator

import msgspec

from keelhaul.jobs.messages import ImagePart, ToolCall
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.step_ids import StepId, index_of


class TextResult(msgspec.Struct, frozen=True):
    tool_call_id: str
    output: str


class ToolResult(TextResult, frozen=True, omit_defaults=True):
    # Only a chat can bring any, and a job shows them only with its request.
    images: tuple[ImagePart, ...] = ()

    def is_like(self, other: "ToolResult") -> bool:
        """A client's images are of a stricter type than stored ones, so `==` would not do."""
        own, others = ([part.identity for part in each.images] for each in (self, other))
        return self.output == other.output and own == others


class PostedResult(ToolResult, frozen=True, kw_only=True):
    # Which of the job's posts held it, counted from 1.
    turn: int


class OpenCalls:
    __slots__ = ("_answering_steps", "_unposted", "posted", "turns")

    def __init__(self) -> None:
        # By the call's id, in the order of the posts.
        self.posted: dict[str, PostedResult] = {}
        self.turns = 0
        # By the index of the step that made them, and then by id: each call, and its item or round.
        self._unposted: dict[int, dict[str, tuple[StepId, ToolCall]]] = {}
        # By the call's id: the set of committed steps that give its result.
        self._answering_steps: dict[str, int] = {}

    def add(self, step: StepId, calls: Iterable[ToolCall]) -> None:
        own = self._unposted.setdefault(index_of(step), {})
        own.update({call.id: (step, call) for call in calls})

    def note_answering_step(self, index: int, call_id: str) -> None:
        self._answering_steps[call_id] = self._answering_steps.get(call_id, 0) | 1 << index

    def post(self, results: Iterable[ToolResult]) -> None:
        self.turns += 1
        for result in results:
            call_id = result.tool_call_id
            self.posted[call_id] = PostedResult(
                call_id, result.output, result.images, turn=self.turns
            )
            for calls in self._unposted.values():
                calls.pop(call_id, None)

    def lacking(self, seen: int) -> Iterator[tuple[StepId, ToolCall]]:
        """The calls of this set of steps that have no result for a step which sees just those."""
        for index, calls in self._unposted.items():
            for step, call in calls.values() if seen >> index & 1 else ():
                if not self._answering_steps.get(call.id, 0) & seen:
                    yield step, call

    def results_for(self, result: StepResult) -> list[PostedResult]:
        """Those that were posted for the calls in this output."""
        return [self.posted[call.id] for call in result.tool_calls or () if call.id in self.posted]

    def text_of(self, result: StepResult) -> str:
        """What a step's name stands for: its own text, and then the results of its calls."""
        texts = [result.output, *[each.output for each in self.results_for(result)]]
        return "\n\n".join(filter(None, texts))
