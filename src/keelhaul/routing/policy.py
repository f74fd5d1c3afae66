"""The choices that make one router differ from another."""

from abc import ABC, abstractmethod
from collections.abc import Sequence

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import Choice, Draft, Job, Step
from keelhaul.routing.server_choice import placement
from keelhaul.routing.state import RouterState

# How long a job without a deadline may be expected to queue before it is refused.
DEFAULT_PATIENCE_S = 30.0


class Policy(ABC):
    """Every `choices` is not empty, is in the configured order, and holds only usable models."""

    # Whether a step's model is chosen late: not while all are full, and again if it waits long.
    reconsiders = False

    def __init__(self, state: RouterState) -> None:
        self.state = state

    @abstractmethod
    def choose(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        """The model for a step. The step waits in that model's queue if no slot is free."""

    def pick_server(self, now: float, step: Step, choice: Choice) -> Server | None:
        """One of the chosen model's servers that has a free slot, or None to wait."""
        return placement.pick(now, step, choice, self.state.rng)

    def priority(self, now: float, step: Step) -> float:
        """The step's place in a queue: the lowest goes first."""
        return step.job.due_at

    def is_content(self, step: Step) -> bool:
        """A quick way to say that `try_again` need not be asked."""
        return False

    def try_again(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice | None:
        """Having seen `step.drafts`, the model for another attempt, or None to commit."""
        return None

    def best_draft(self, step: Step) -> Draft:
        assert step.best is not None
        return step.best

    def queueing_s(self, now: float, job: Job) -> float:
        """How long a new job would queue in all, if it may use any model."""
        backlog = self.state.backlog
        return backlog.exposure(job.tenant) * backlog.wait_s()

    def patience_s(self, job: Job, service_s: float) -> float:
        """The longest predicted queueing with which a job that needs `service_s` is admitted."""
        return DEFAULT_PATIENCE_S

    def note_offer(self, job: Job) -> None:  # noqa: B027
        """Told of every job that is offered, before it is admitted or refused."""

    def sheds(self, now: float, job: Job) -> bool:
        """Whether to refuse a job that could bear its queueing, because an overload has lasted."""
        return False

    def note_verdict(self, now: float, job: Job, *, is_admitted: bool) -> None:  # noqa: B027
        """Told what became of the job that was last offered."""

    def price(self, model: ModelState) -> float:
        """How dear the model is now, for the operator."""
        return 0.0

    def tick(self, now: float) -> None:  # noqa: B027
        """Called every `TICK_S`."""
