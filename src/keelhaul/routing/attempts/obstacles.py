"""Clears each task's `obstacle` once it no longer holds the step up."""

from keelhaul.routing.pool.work import Step
from keelhaul.routing.state import RouterState

_REVIEW_S = 1.0
# An error is the reason for the back-off that follows it, which is shorter than this.
_ERROR_LASTS_S = 10.0


class Obstacles:
    def __init__(self, state: RouterState) -> None:
        self._state = state
        self._review_at = 0.0

    def tick(self, now: float) -> None:
        if now < self._review_at:
            return
        self._review_at = now + _REVIEW_S
        for backlog in self._state.backlog, self._state.background:
            for task, job in backlog.jobs.items():
                if task.obstacle and not (job.step and _is_held_up(now, job.step)):
                    task.obstacle = ""


def _is_held_up(now: float, step: Step) -> bool:
    if step.drafts or any(
        run.last_heard_at is not None and not run.is_overdue for run in step.runs
    ):
        return False
    is_blocked = step.ticket is not None and step.ticket.is_blocked
    is_stalled = any(run.is_overdue for run in step.runs)
    return is_blocked or is_stalled or now - step.history.last_failure_at < _ERROR_LASTS_S
