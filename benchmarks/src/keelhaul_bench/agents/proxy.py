"""A rival rule in a router's place, on the virtual clock."""

from keelhaul.jobs.result import StepResult
from keelhaul.routing.interface import (
    Action,
    Attempt,
    Close,
    Commit,
    Completion,
    Fail,
    Failure,
    Send,
    Task,
)
from keelhaul.sim.world.asks import LONGEST_OUTPUT_TOKENS
from keelhaul_bench.agents.rules import Rule


class Proxy:
    """The part of `Router` that the engine calls. It sends each step once, and has no limits."""

    def __init__(self, rule: Rule) -> None:
        self._rule = rule
        self._attempts: dict[str, Attempt] = {}
        self._actions: list[Action] = []

    def hold(self, *_: object) -> None:
        pass

    def tick(self, now: float) -> None:
        pass

    def admit(self, now: float, task: Task) -> None:
        pass

    def advance(self, now: float, task: Task) -> None:
        if task.progress.is_complete:
            return
        request, inputs = task.request, task.inputs
        texts = [message.text for message in request.messages or ()]
        texts += [request.input, *[each.output for each in inputs.earlier], inputs.step.instruction]
        model, server = self._rule.open(now, request, texts)
        self._attempts[task.id] = Attempt(task, model, server, LONGEST_OUTPUT_TOKENS)
        self._actions.append(Send(self._attempts[task.id]))

    def drop(self, now: float, task: Task) -> None:
        if attempt := self._attempts.get(task.id):
            self._end(now, attempt, Close(attempt))

    def finished(self, now: float, attempt: Attempt, completion: Completion) -> None:
        result = StepResult(
            completion.text,
            attempt.model,
            completion.quality_score,
            completion.output_tokens,
            completion.finish_reason,
            1,
            tool_calls=completion.tool_calls,
        )
        self._end(now, attempt, Commit(attempt.task, result))

    def failed(self, now: float, attempt: Attempt, failure: Failure) -> None:
        self._end(now, attempt, Fail(attempt.task, "step_failed", failure.message))

    def take_actions(self) -> list[Action]:
        actions, self._actions = self._actions, []
        return actions

    def _end(self, now: float, attempt: Attempt, action: Action) -> None:
        del self._attempts[attempt.task.id]
        self._rule.close(now, attempt.task.request, attempt.server)
        self._actions.append(action)
