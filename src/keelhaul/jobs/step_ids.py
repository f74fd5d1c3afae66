"""The number by which records and orders name one thing that is run and committed by itself.

That is a step, or one of its items or rounds. A plain step's id is its index in the job, as in
every disk format, and so is that of a first round.
"""

StepId = int
NO_STEP: StepId = -1

# From the lowest bits up, an id holds the index, the round, and the item counted from 1.
_ROUND_AT, _ITEM_AT = 16, 21


def round_id(index: int, turn: int) -> StepId:
    return turn << _ROUND_AT | index


def item_id(index: int, item: int) -> StepId:
    return item + 1 << _ITEM_AT | index


def index_of(step: StepId) -> int:
    return step & (1 << _ROUND_AT) - 1


def round_of(step: StepId) -> int:
    return (step & (1 << _ITEM_AT) - 1) >> _ROUND_AT


def title_of(step: StepId) -> str:
    """For a message to a person, who counts from 1."""
    title = f"Step {index_of(step) + 1}"
    if (item := item_of(step)) is not None:
        return f"{title}, item {item + 1}"
    return f"{title}, round {round_of(step) + 1}" if round_of(step) else title


def item_of(step: StepId) -> int | None:
    return (step >> _ITEM_AT) - 1 if step >> _ITEM_AT else None
