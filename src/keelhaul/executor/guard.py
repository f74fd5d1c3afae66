"""Keeps a bug in routing from becoming an outage.

A router holds nothing that the log does not, so one that raises an error is thrown away.
"""

from collections.abc import Callable
from typing import Any

from keelhaul.routing.interface import Attempt, BackgroundRoom, Refusal, Router, Task, TaskError

# What each method returns while there is no router. Methods that are not listed return None.
_WHILE_BROKEN: dict[str, object] = {
    "admit": Refusal("The router is restarting.", 1.0),
    "take_actions": (),
    "background_room": BackgroundRoom(),
    "kept_slots": {},
    "steps_left": {},
    "server_loads": (),
    "model_loads": (),
    "steps_by_model": {},
    "save": b"",
}
# An error in one of these does not replace the router. A client can repeat these calls at will, and
# must not be able to restart everyone's steps that way.
_UNGUARDED = ("admit", "feedback")


class RouterGuard:
    """Stands in for a `Router`, passing on every call."""

    def __init__(self, router: Router, on_broken: Callable[[Exception, Task | None], None]) -> None:
        """`on_broken` is given the error, and the job that it is about, if any."""
        self.router: Router | None = router
        self._on_broken = on_broken

    def __getattr__(self, name: str) -> Callable[..., Any]:
        def guarded(*arguments: object) -> object:
            if self.router is not None:
                try:
                    return getattr(self.router, name)(*arguments)
                except TaskError as error:
                    self._break(error.cause, error.task)
                except Exception as error:
                    if name in _UNGUARDED:
                        raise
                    self._break(error, _task_among(arguments))
            return _WHILE_BROKEN.get(name)

        setattr(self, name, guarded)
        return guarded

    def _break(self, error: Exception, task: Task | None) -> None:
        self.router = None
        self._on_broken(error, task)


def _task_among(arguments: tuple[object, ...]) -> Task | None:
    for argument in arguments:
        if isinstance(argument, Task | Attempt):
            return argument if isinstance(argument, Task) else argument.task
    return None
