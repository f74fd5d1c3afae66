"""Keeps a bug in routing from becoming an outage.

A job that crashed its owner would move to the next owner and crash that too. A router holds nothing
that the log does not, so it is thrown away instead, and only the job at hand fails.
"""

import logging
import random
from collections.abc import Callable
from typing import Any

from keelhaul.routing.interface import Attempt, Refusal, Router, Task

_log = logging.getLogger(__name__)

# What a broken router answers. Methods that are not listed return None.
_WHILE_BROKEN: dict[str, object] = {
    "admit": Refusal("The router is restarting.", 1.0),
    "take_actions": (),
    "server_loads": (),
    "model_loads": (),
    "save": b"",
}


class RouterGuard:
    """Stands in for a `Router`, passing on every call."""

    def __init__(
        self, create: Callable[[int], Router], on_broken: Callable[[Task | None], object]
    ) -> None:
        self._create = create
        self._on_broken = on_broken
        self._router: Router | None = None
        self.replace()

    def replace(self) -> None:
        self._router = self._create(random.getrandbits(32))

    def __getattr__(self, name: str) -> Callable[..., Any]:
        def guarded(*arguments: object) -> object:
            if self._router is not None:
                try:
                    return getattr(self._router, name)(*arguments)
                except Exception:
                    _log.exception("the router failed, and will be replaced")
                    self._router = None
                    self._on_broken(_task_among(arguments))
            return _WHILE_BROKEN.get(name)

        setattr(self, name, guarded)
        return guarded


def _task_among(arguments: tuple[object, ...]) -> Task | None:
    for argument in arguments:
        if isinstance(argument, Attempt):
            return argument.task
        if isinstance(argument, Task):
            return argument
    return None
