"""What is needed to compare the final answers of one step's outputs."""

from dataclasses import dataclass, field
from typing import NamedTuple


class Rates(NamedTuple):
    """Where a step's rates have their weights: the kind's, and its own within its workflow."""

    answered: tuple[int, int]
    coinciding: tuple[int, int]
    agreeing: int


class Vote(NamedTuple):
    model: int
    margin: float
    # A hash of the final answer.
    answer: int
    # How much likelier the output's other signals are if it is right.
    evidence: float


@dataclass(slots=True)
class Comparison:
    kind: int
    rates: Rates
    # The chances that an output has an answer, and that two wrong answers are the same.
    answered: float
    collision: float
    # Whether agreement has been seen to mean something here.
    is_trusted: bool
    # Each distinct answer's number.
    groups: dict[int, int] = field(default_factory=dict)
