"""Agents that drive their own loops, so that each job reaches the routers as a call for each step.

Each call goes to any router, and the routers share nothing, as if each had a partition of its own.
"""

from dataclasses import dataclass
from random import Random
from typing import Any, cast

from msgspec.structs import replace

from keelhaul.jobs.history import in_session
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.messages import Message
from keelhaul.jobs.records import Accepted, Call
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.sessions import SessionCall, pack_step, session_key
from keelhaul.leader.sessions import Sessions
from keelhaul.routing.interface import (
    Action,
    Attempt,
    Commit,
    Completion,
    Fail,
    Failure,
    Refusal,
    Router,
    Task,
)
from keelhaul_bench.routing.engine import Engine
from keelhaul_bench.routing.trial import OURS, Trial


@dataclass(frozen=True)
class Style:
    """How a job is sent."""

    is_whole: bool = False
    # Which of the headers are given: the session's id and deadline, and the two labels.
    has_session: bool = False
    has_labels: bool = False
    is_streamed: bool = False
    # Whether earlier outputs come back as the assistant's messages, and not within one text.
    has_turns: bool = False


STYLES = {
    "whole": Style(is_whole=True),
    "labelled": Style(has_session=True, has_labels=True),
    "session": Style(has_session=True),
    "bare": Style(),
    "session-turns": Style(has_session=True, has_turns=True),
    "bare-turns": Style(has_turns=True),
    "streamed-session": Style(has_session=True, has_labels=True, is_streamed=True),
    "streamed-bare": Style(is_streamed=True),
}


def set_up(trial: Trial, style: Style, router: str = OURS) -> Engine:
    engine = trial.set_up(router)
    engine.routers = [cast(Router, Agents([*engine.routers], style))]
    return engine


class Agents:
    """To the engine, this is one router of whole jobs."""

    def __init__(self, routers: list[Router], style: Style) -> None:
        self._routers, self._style = routers, style
        # The sessions' log, in which each record is committed at once.
        self.ledger, self.commit = Ledger(), 0
        self._sessions, self._rng = Sessions(self, ()), Random(0)
        # By job: the place of its latest call.
        self._places: dict[str, Call] = {}
        # By job: the whole, and its latest call.
        self._jobs: dict[str, tuple[Task, Task]] = {}
        self._router_of: dict[tuple[str, float], Router] = {}
        self._actions: list[Action] = []

    def admit(self, now: float, task: Task) -> Refusal | None:
        if self._style.is_whole:
            return self._offer(now, task, task)
        request = self._request(task)
        if not self._style.has_session:
            return self._offer(now, task, Task(task.id, request, now))
        tenant = request.tenant or ""
        key, kind = session_key(tenant, task.id), request.steps[-1].kind
        job = Accepted(
            b"", "", tenant, 0.0, b"", call=Call(key, task.request.deadline_s, True, kind)
        )
        job = self._sessions.place(now, job, None)
        refusal = self._offer(now, task, Task(task.id, in_session(request, job), now))
        if refusal is None:
            assert job.call is not None
            self._sessions.propose(now, self.commit, job, None)
            self.ledger.sessions.note_call(job, job.call, now)
            self._places[task.id] = job.call
        return refusal

    def advance(self, now: float, task: Task) -> None:
        call = self._jobs[task.id][1]
        if call is not task and task.results:
            call.commit(task.results[-1])
            self._router_of[_key(call)].advance(now, call)
            if (place := self._places.pop(task.id, None)) is not None:
                self._sessions.note_step(place, pack_step(place.kind, place.depth, call.results[0]))
                self.ledger.sessions.note_end(place, now)
            if task.progress.is_complete:
                return
            if refusal := self.admit(now, task):
                self._actions.append(Fail(task, "busy", refusal.cause))
                return
            call = self._jobs[task.id][1]
        self._router_of[_key(call)].advance(now, call)

    def drop(self, now: float, task: Task) -> None:
        call = self._jobs[task.id][1]
        self._router_of[_key(call)].drop(now, call)

    def feedback(self, now: float, task: Task, correct: bool) -> None:
        call = self._jobs[task.id][1]
        self._router_of[_key(call)].feedback(now, call, correct)

    def finished(self, now: float, attempt: Attempt, completion: Completion) -> None:
        self._router_of[_key(attempt.task)].finished(now, attempt, completion)

    def failed(self, now: float, attempt: Attempt, failure: Failure) -> None:
        self._router_of[_key(attempt.task)].failed(now, attempt, failure)

    def probed(self, now: float, server: str, alive: bool) -> None:
        for router in self._routers:
            router.probed(now, server, alive)

    def tick(self, now: float) -> None:
        for router in self._routers:
            router.tick(now)

    def share(self, now: float) -> None:
        return None

    def take_actions(self) -> list[Any]:
        actions, self._actions = self._actions, []
        actions += [action for router in self._routers for action in router.take_actions()]
        return [
            Commit(self._jobs[each.task.id][0], each.result) if isinstance(each, Commit) else each
            for each in actions
        ]

    def _offer(self, now: float, task: Task, call: Task) -> Refusal | None:
        self._jobs[task.id] = task, call
        self._router_of[_key(call)] = router = self._rng.choice(self._routers)
        return router.admit(now, call)

    def _request(self, task: Task) -> JobRequest:
        whole, style = task.request, self._style
        step = whole.steps[task.index]
        texts = [whole.input, *[result.output for result in task.results], step.instruction]
        turns = [Message("user", f"{whole.input}\n\n{whole.steps[0].instruction}")]
        for result, asked in zip(task.results, whole.steps[1:], strict=False):
            turns += [Message("assistant", result.output), Message("user", asked.instruction)]
        return JobRequest(
            "" if style.has_turns else "\n\n".join(texts),
            (replace(step, instruction="", kind=step.kind if style.has_labels else "chat"),),
            whole.workflow if style.has_labels else "auto",
            whole.tenant,
            messages=tuple(turns) if style.has_turns else None,
            live=style.is_streamed,
            session=SessionCall(task.id, shares_deadline=True) if style.has_session else None,
        )


def _key(call: Task) -> tuple[str, float]:
    """An earlier release's attempts name its own copy of the call."""
    return call.id, call.accepted_at
