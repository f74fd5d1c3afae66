"""What all rivals share: our predictors and mechanics, and an admission limit to tune."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import ClassVar

from keelhaul.bench.routing.engine import Engine
from keelhaul.jobs.request import DEFAULT_DEADLINE_S
from keelhaul.routing.cell import Cell
from keelhaul.routing.policy import Policy
from keelhaul.routing.pool.work import Choice, Job

Settings = dict[str, float]


@dataclass(frozen=True)
class Knob:
    start: float
    values: tuple[float, ...]


@dataclass(frozen=True)
class Brief:
    """What a rival is told and ours is not."""

    settings: Mapping[str, float]
    # The share of the case's usual load that each model could carry alone.
    could_carry: Sequence[float]
    # The truth. Only the bound looks at it.
    engine: Engine


class Rival(Policy):
    knobs: ClassVar[dict[str, Knob]] = {
        # The predicted queueing at which a job is refused, as a share of its deadline.
        "patience": Knob(0.3, (0.001, 0.005, 0.02, 0.05, 0.1, 0.2, 0.3, 0.45, 0.7, 100)),
    }
    # Far-apart settings that tuning tries first, because small moves get stuck.
    openings: ClassVar[Sequence[Settings]] = ({"patience": 100}, {"patience": 0.05})

    def __init__(self, cell: Cell, brief: Brief) -> None:
        super().__init__(cell)
        self.brief = brief
        self.settings = {name: knob.start for name, knob in self.knobs.items()} | {**brief.settings}

    def patience_s(self, job: Job, service_s: float) -> float:
        return self.settings["patience"] * (job.task.request.deadline_s or DEFAULT_DEADLINE_S)


def occupancy(choice: Choice) -> float:
    """Running and waiting steps for each slot."""
    return (choice.tier.running + len(choice.tier.waiting)) / choice.tier.slots
