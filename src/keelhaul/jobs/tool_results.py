"""Which tool call each of a job's tool results answers.

Submits, appends, executors and prompts all ask here, so they cannot disagree.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from keelhaul.jobs.graph import Graph
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.result import SKIPPED, StepResult
from keelhaul.jobs.step_ids import StepId, index_of


@dataclass(frozen=True, slots=True)
class ToolResults:
    # These may end in steps that are yet to be accepted.
    steps: Sequence[StepRequest]
    graph: Graph
    finished: Mapping[int, StepResult]
    # By a call's id: what made it, in the order of the commits. Only a job that 0.6.0 or an earlier
    # release ran has several.
    callers: Mapping[str, Sequence[StepId]]

    def caller(self, index: int) -> StepId | None:
        """What made the call that this step answers: the latest among all that the step sees."""
        seen = self._seen_callers(index)
        return seen[-1] if seen else None

    def objection(self, index: int) -> str | None:
        """Why the step's `tool_call_id` is wrong, if what is committed already shows that."""
        call_id = self.steps[index].tool_call_id
        if call_id is None:
            return None
        if call_id not in self.callers:
            return (
                None if self._awaits_a_model(index) else "names no tool call that a step has made"
            )
        if not (seen := self._seen_callers(index)):
            title = self._title(index_of(self.callers[call_id][-1]))
            return f"names a call of {title}, which is not among its `needs` or theirs"
        *others, latest = map(index_of, seen)
        if not all(self._precedes(other, latest) for other in others):
            return "names the calls of several parallel steps or items. Let it need only one"
        for earlier in self.graph.seen_by(index):
            is_rival = self.steps[earlier].tool_call_id == call_id and self._is_given(earlier)
            if is_rival and self._sees(earlier, latest):
                return f"names a call that {self._title(earlier)} has answered"
        return None

    def _seen_callers(self, index: int) -> list[StepId]:
        call_id = self.steps[index].tool_call_id
        callers = () if call_id is None else self.callers.get(call_id, ())
        return [caller for caller in callers if self._sees(index, index_of(caller))]

    def _awaits_a_model(self, index: int) -> bool:
        return any(
            self.steps[earlier].output is None and earlier not in self.finished
            for earlier in self.graph.seen_by(index)
        )

    def _is_given(self, index: int) -> bool:
        """Whether a client's step is sure not to be skipped."""
        if index in self.finished:
            return self.finished[index].finish_reason != SKIPPED
        return self.steps[index].skip_if is None

    def _precedes(self, earlier: int, later: int) -> bool:
        return self._sees(later, earlier) or earlier in self.graph.loops.get(later, ())

    def _sees(self, index: int, earlier: int) -> bool:
        return bool(self.graph.sees[index] >> earlier & 1)

    def _title(self, index: int) -> str:
        name = self.steps[index].name
        return f"the job's step {index + 1}" if name is None else f"the step {name[:80]!r}"
