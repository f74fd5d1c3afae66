"""Where and when each step runs. No I/O and no clock.

`router.PolicyRouter` holds the mechanics that any router needs; a `policy.Policy` makes its
choices.
"""

from keelhaul.routing.interface import Router


def create_router(seed: int) -> Router:
    # Imported here so that a module that needs only the interface does not load numpy.
    from keelhaul.routing.background.router import PriorityRouter

    return PriorityRouter(seed)
