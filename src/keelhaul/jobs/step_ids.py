"""The number by which records and orders name one thing that is run and committed by itself.

That is a step, or one of its parts, which are its items or its rounds. A plain step's id is its
index in the job, as in every disk format.
"""

StepId = int
NO_STEP: StepId = -1

_INDEX_BITS = 16


def step_id(index: int, part: int = 0) -> StepId:
    return part << _INDEX_BITS | index


def index_of(step: StepId) -> int:
    return step & (1 << _INDEX_BITS) - 1


def part_of(step: StepId) -> int:
    return step >> _INDEX_BITS
