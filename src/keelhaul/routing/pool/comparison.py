"""What is needed to compare the final answers of one step's outputs."""

from typing import NamedTuple


class Rates(NamedTuple):
    """Where a step's rates have their weights: the kind's, and its own within its workflow."""

    answered: tuple[int, int]
    coinciding: tuple[int, int]
    agreeing: int
    reworded: int


class Vote(NamedTuple):
    model: int
    # Rounded, and with all that the output showed by itself.
    margin: int
    # A hash of the final answer.
    answer: int


class Comparison(NamedTuple):
    kind: int
    rates: Rates
    # The chances that an output has an answer, and that two wrong answers are the same.
    answered: float
    collision: float
    # By model: the chance that it merely repeats its answer, as it does at a temperature of 0.
    repeats: dict[int, float]
    # Whether agreement has been seen to mean something here.
    is_trusted: bool
    # Whether models word equal answers differently, so that one text twice is only one opinion.
    is_reworded: bool
