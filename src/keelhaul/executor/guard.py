"""Keeps a bug in routing from becoming an outage.

A router holds nothing that the log does not, so one that raises an error is thrown away.
"""

import traceback
from collections.abc import Callable
from typing import Any

from keelhaul.routing.interface import BackgroundRoom, Refusal, Router, Task

# What each method returns while there is no router. Methods that are not listed return None.
_WHILE_BROKEN: dict[str, object] = {
    "admit": Refusal("The router is restarting.", 1.0),
    "take_actions": (),
    "background_room": BackgroundRoom(),
    "server_loads": (),
    "model_loads": (),
    "save": b"",
}
# An error in one of these does not replace the router. A client can repeat these calls at will, and
# must not be able to restart everyone's steps that way.
_UNGUARDED = ("admit", "feedback")
# The attributes through which a router's own objects refer to their job.
_TOWARDS_TASK = ("task", "job", "step")


class RouterGuard:
    """Stands in for a `Router`, passing on every call."""

    def __init__(self, router: Router, on_broken: Callable[[Exception], None]) -> None:
        self.router: Router | None = router
        self._on_broken = on_broken

    def __getattr__(self, name: str) -> Callable[..., Any]:
        def guarded(*arguments: object) -> object:
            if self.router is not None:
                try:
                    return getattr(self.router, name)(*arguments)
                except Exception as error:
                    if name in _UNGUARDED:
                        raise
                    self.router = None
                    self._on_broken(error)
            return _WHILE_BROKEN.get(name)

        setattr(self, name, guarded)
        return guarded


def suspects(error: Exception) -> list[Task]:
    """The jobs that the router was working on where it raised the error.

    The call's own arguments would not do: one job's output frees a slot, and the router then goes
    on to route another.
    """
    for frame, _ in reversed(list(traceback.walk_tb(error.__traceback__))):
        values = [*frame.f_locals.values()]
        values += [member for value in values if isinstance(value, tuple) for member in value]
        found = map(_task_behind, values)
        if tasks := dict.fromkeys(task for task in found if task is not None):
            return list(tasks)
    return []


def _task_behind(value: object) -> Task | None:
    for _ in range(len(_TOWARDS_TASK) + 1):
        if isinstance(value, Task):
            return value
        value = next((v for n in _TOWARDS_TASK if (v := getattr(value, n, None)) is not None), None)
    return None
