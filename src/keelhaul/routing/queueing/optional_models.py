"""The models that normal steps would go without, rather than wait for, if they had no slot here.

Such a step takes another model or goes ungraded, so no count of waiting steps shows its need.
"""

from keelhaul.routing.pool.work import Step
from keelhaul.routing.server_choice import fitting
from keelhaul.routing.state import RouterState

# A step may be over before a lent slot is back, so one step speaks for those that follow it.
_REMEMBERED_S = 60.0


class OptionalModels:
    def __init__(self, state: RouterState) -> None:
        self._state = state
        self._seen_at: dict[str, float] = {}

    def note(self, now: float, step: Step) -> None:
        models = fitting.permitted_models(step.job, step.index, self._state.models)
        for model in models:
            if len(models) > 1:
                self._seen_at[model.name] = now
            if model.judge is not None and model.judge is not model:
                self._seen_at[model.judge.name] = now

    def recent(self, now: float) -> list[str]:
        for job in self._state.backlog.jobs.values():
            if job.step is not None:
                self.note(now, job.step)
        self._seen_at = {name: at for name, at in self._seen_at.items() if now - at < _REMEMBERED_S}
        return list(self._seen_at)
