"""The table of checks, each with the promises that it covers."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from keelhaul_chaos.stories.checks.history import History

Judge = Callable[[History], Iterator[str]]


class Check(NamedTuple):
    promises: str
    run: Judge


CHECKS: dict[str, Check] = {}


def covers(promises: str) -> Callable[[Judge], Judge]:
    def register(function: Judge) -> Judge:
        CHECKS[function.__name__] = Check(promises, function)
        return function

    return register
