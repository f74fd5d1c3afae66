"""Says which job a router was working on when it raised an error.

The driver cannot tell by its own call: one job's output frees a slot, and the router then goes on
to route another.
"""

from collections.abc import Callable
from functools import wraps
from typing import Concatenate, ParamSpec, TypeVar

from keelhaul.routing.interface import TaskError
from keelhaul.routing.pool.work import Run, Step

_Self = TypeVar("_Self")
_Work = TypeVar("_Work", Step, Run)
_Rest = ParamSpec("_Rest")
_Result = TypeVar("_Result")


def works_on_step(
    method: Callable[Concatenate[_Self, float, _Work, _Rest], _Result],
) -> Callable[Concatenate[_Self, float, _Work, _Rest], _Result]:
    """The innermost method that has this names the job."""

    @wraps(method)
    def naming_the_job(
        self: _Self, now: float, work: _Work, /, *rest: _Rest.args, **named: _Rest.kwargs
    ) -> _Result:
        try:
            return method(self, now, work, *rest, **named)
        except TaskError:
            raise
        except Exception as error:
            raise TaskError(work.task if isinstance(work, Run) else work.job.task, error) from error

    return naming_the_job
