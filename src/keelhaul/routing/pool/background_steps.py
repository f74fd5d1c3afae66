"""The background steps that wait for room, apart from every queue of normal steps."""

from collections import defaultdict
from collections.abc import Iterable

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.step_queue import StepQueue
from keelhaul.routing.pool.work import Step


class BackgroundSteps:
    """A step is in the queue of each model that it could use, and takes the first that has room."""

    def __init__(self) -> None:
        # In the order in which they were last routed, each with its models.
        self.steps: dict[Step, tuple[ModelState, ...]] = {}
        self.queues = defaultdict[ModelState, StepQueue](StepQueue)

    def join(self, step: Step, models: Iterable[ModelState]) -> None:
        self.steps[step] = tuple(models)
        for model in self.steps[step]:
            # The oldest job goes first, so that few jobs are half done at any time.
            self.queues[model].join(step, step.job.task.accepted_at)

    def leave(self, step: Step) -> None:
        for model in self.steps.pop(step, ()):
            self.queues[model].leave(step)
            if not self.queues[model].places:
                del self.queues[model]
