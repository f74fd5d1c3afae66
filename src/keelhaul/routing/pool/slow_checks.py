"""Outputs whose check against a schema is taking so long that they have given up their slots.

A tenant's checks run one at a time, so its steps could make outputs faster than they are checked,
and fill the memory. Past a limit, its steps with a format wait until the checks have caught up.
"""

from collections import Counter
from collections.abc import Sequence
from itertools import islice

from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.tool_choice import strict_schemas
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Step

# A tenant may have one such output for each slot, and at least this many.
LEAST_OUTPUTS = 16
SLOW_CHECKS = "The checks of this tenant's outputs against their schemas have fallen behind."


def may_be_checked(step: StepRequest) -> bool:
    return step.response_format is not None or bool(strict_schemas(step.tools or ()))


class SlowChecks:
    def __init__(self, models: Sequence[ModelState]) -> None:
        self._models = models
        self._outputs = Counter[str]()
        # By tenant: the steps that wait, oldest first.
        self.waiting: dict[str, dict[Step, None]] = {}

    def begin(self, step: Step) -> None:
        self._outputs[step.job.tenant] += 1

    def end(self, step: Step) -> None:
        self._outputs[tenant := step.job.tenant] -= 1
        if not self._outputs[tenant]:
            del self._outputs[tenant]

    def holds_back(self, step: Step) -> bool:
        if not self._outputs or not may_be_checked(step.request):
            return False
        return self._outputs[step.job.tenant] >= self._limit

    def is_backed_up(self, tenant: str) -> bool:
        return tenant in self.waiting and len(self.waiting[tenant]) >= self._limit

    def join(self, step: Step) -> None:
        self.waiting.setdefault(step.job.tenant, {})[step] = None

    def leave(self, step: Step) -> None:
        if (steps := self.waiting.get(step.job.tenant)) is not None:
            steps.pop(step, None)
            if not steps:
                del self.waiting[step.job.tenant]

    def due(self, most: int) -> list[Step]:
        """The waiting steps for whose outputs there is room again, up to `most` a tenant."""
        return [
            step
            for tenant, steps in self.waiting.items()
            for step in islice(steps, min(max(self._limit - self._outputs[tenant], 0), most))
        ]

    @property
    def _limit(self) -> int:
        return max(sum([model.slots for model in self._models]), LEAST_OUTPUTS)
