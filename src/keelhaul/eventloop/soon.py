"""Work that many events of one turn of the loop can share."""

import asyncio
from collections.abc import Callable


def once_a_turn(work: Callable[[], None]) -> Callable[[], None]:
    """Gives a function that has `work` done soon, however often it is called until then."""
    call_soon, is_due = asyncio.get_running_loop().call_soon, False

    def do() -> None:
        nonlocal is_due
        is_due = False
        work()

    def ask() -> None:
        nonlocal is_due
        if not is_due:
            is_due = True
            call_soon(do)

    return ask
