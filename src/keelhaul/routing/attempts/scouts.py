"""Sends a few of a job's parallel steps ahead, and the rest once a server has survived one.

A step that crashes servers is stopped after about four. But items and parallel steps share most of
their prompts, so all at once they would take every server before the first crash was known.
"""

from collections.abc import Hashable
from dataclasses import dataclass, field

from keelhaul.routing.pool.crashes import MAX_CRASHES
from keelhaul.routing.pool.work import Step
from keelhaul.routing.server_choice import fitting
from keelhaul.routing.state import RouterState

# With two, one slow server does not hold the job up.
SCOUTS = 2


@dataclass(slots=True)
class _Party:
    """One job's steps at hand."""

    steps: set[Step] = field(default_factory=set)
    scouts: list[Step] = field(default_factory=list)
    # The first scout that a server has lost. It alone goes on, until it has some text.
    suspect: Step | None = None
    # See `_shared_prompt`.
    harmless: set[Hashable] = field(default_factory=set)
    waiting: dict[Hashable, dict[Step, None]] = field(default_factory=dict)

    def review(self) -> None:
        for step in self.scouts:
            if step.drafts or any(run.streamed_chars for run in step.runs):
                self.harmless.add(_shared_prompt(step))
        self.scouts = [
            step
            for step in self.scouts
            if step in self.steps
            and (step.runs or _was_lost(step))
            and _shared_prompt(step) not in self.harmless
        ]
        if self.suspect not in self.scouts:
            self.suspect = next(filter(_was_lost, self.scouts), None)

    @property
    def has_room(self) -> bool:
        return self.suspect is None and len(self.scouts) < SCOUTS


class Scouts:
    def __init__(self, state: RouterState) -> None:
        self._state = state
        # By job: all of them, and those in which a step has been held back.
        self._parties: dict[str, _Party] = {}
        self._delayed: dict[str, _Party] = {}

    def enter(self, step: Step) -> None:
        if not (task := step.job.task).progress.is_chain:
            self._parties.setdefault(task.id, _Party()).steps.add(step)

    def leave(self, step: Step) -> None:
        """Call while it still has its outputs."""
        if (party := self._parties.get(step.job.task.id)) is not None:
            party.steps.discard(step)
            party.review()
            if not party.steps:
                del self._parties[step.job.task.id]

    def holds_back(self, step: Step) -> bool:
        """Call just before a step is sent. One that is held back comes out of `due`."""
        if (party := self._parties.get(step.job.task.id)) is None or step.drafts:
            return False
        party.review()
        if (prompt := _shared_prompt(step)) in party.harmless:
            return False
        if step in party.scouts and party.suspect in (None, step):
            return False
        if party.has_room:
            party.scouts.append(step)
            return False
        models = fitting.allowed_models(step, self._state.models)
        if sum(len(model.servers) for model in models) <= MAX_CRASHES:
            return False
        party.waiting.setdefault(prompt, {})[step] = None
        self._delayed[step.job.task.id] = party
        return True

    def due(self, most: int) -> list[Step]:
        """Steps to route again. Some may have ended or been sent meanwhile."""
        due: list[Step] = []
        for job_id, party in list(self._delayed.items()):
            party.review()
            for prompt, steps in list(party.waiting.items()):
                while steps and len(due) < most and (party.has_room or prompt in party.harmless):
                    due.append(step := next(iter(steps)))
                    del steps[step]
                if not steps:
                    del party.waiting[prompt]
            if not party.waiting:
                del self._delayed[job_id]
        return due


def _shared_prompt(step: Step) -> Hashable:
    """The same for a step's items, and for steps that need the same outputs."""
    asked = step.request
    return step.index if asked.for_each is not None or asked.needs is None else asked.needs


def _was_lost(step: Step) -> bool:
    return bool(step.history.lost_on or step.history.crashes)
