"""Spares a timer from working out again what follows from objects that seldom change."""

from collections.abc import Callable
from typing import Generic, TypeVar, TypeVarTuple

_Arguments = TypeVarTuple("_Arguments")
_T = TypeVar("_T")


class LastResult(Generic[*_Arguments, _T]):
    """Calls a function only if some argument differs from the last call's.

    The standard caches hash their arguments, which for a config would cost more than it saves.
    """

    def __init__(self, function: Callable[[*_Arguments], _T]) -> None:
        self._function = function
        self._last: tuple[tuple[*_Arguments], _T] | None = None

    def __call__(self, *arguments: *_Arguments) -> _T:
        last = self._last
        result = last[1] if last and last[0] == arguments else self._function(*arguments)
        # These very objects are kept, since comparing an object with itself takes no time.
        self._last = arguments, result
        return result
