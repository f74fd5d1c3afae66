"""Models that are no longer configured, and what stands in for each as a step's bound.

A step is stored with the models that it was accepted with, and those say what may stand in for a
name that a router's file lacks. Unless it was renamed, the model was either removed, or this
machine has yet to be told of it. Only seeing it go tells which, so routers save that, and pass it
on.
"""

import math
from collections.abc import Sequence
from functools import lru_cache

import msgspec
from msgspec.structs import replace

from keelhaul.config.permitted import model_list
from keelhaul.config.schema import Model
from keelhaul.jobs.request import JobRequest, ModelList, StepRequest
from keelhaul.routing.interface import Task

# Other machines may take jobs with the old name for this long. Later, the name has more likely come
# back, so the removal says nothing of those jobs.
ROLLOUT_S = 3600.0
# Nor does it while another machine has the name, which each that has it repeats every second.
DISPUTED_S = 5.0
# A step that may be newer than the removal waits this long for such news.
NEWS_S = 3.0


class Removal(msgspec.Struct, frozen=True, array_like=True):
    # What replaces it as a `min_model` and as a `max_model`, if anything is sure to do.
    floor: str | None
    ceiling: str | None
    # When it went. In what is saved or sent, this counts from the time of writing.
    at: float


class KnownRemovals(msgspec.Struct, array_like=True):
    models: ModelList = ()
    gone: dict[str, Removal] = {}


class Removals:
    def __init__(self) -> None:
        self._models: ModelList = ()
        self._gone: dict[str, Removal] = {}
        # When another router last had each of those names, and whether this one has such a name.
        self._disputed_at: dict[str, float] = {}
        self._disputes = False
        # The latest time that the router has been told of.
        self.now = 0.0
        self._began_at = math.inf

    def __bool__(self) -> bool:
        """Whether other routers should be told what is known here."""
        return bool(self._gone) or self._disputes

    def with_stand_ins(self, task: Task, index: int) -> StepRequest:
        """The step, with each bound that was renamed or removed replaced by one sure to do."""
        step, (_, then) = task.request.steps[index], _accepted_with(task.request, index)

        def stand_ins(name: str | None) -> tuple[str | None, str | None]:
            gone = self._lost(name, task, index)
            if name is None or name not in dict(then):
                # The step was stored without its models, by an earlier release.
                return (gone.floor, gone.ceiling) if gone else (None, None)
            floor, ceiling = _stand_ins(name, then, self._models)
            if floor is not None and floor == ceiling:
                # Its model is here. What was removed may be a later one of that name.
                return floor, ceiling
            if gone and _asked_at(task, index) <= gone.at:
                # Only the removal knows the place of a model that came after the step.
                floor = gone.floor if gone.floor not in (None, *dict(then)) else floor
                ceiling = gone.ceiling if gone.ceiling not in (None, *dict(then)) else ceiling
            # If this file may be the older one, the name's neighbours may be other models here.
            return (floor, ceiling) if gone else (None, None)

        return replace(
            step,
            min_model=stand_ins(step.min_model)[0] or step.min_model,
            max_model=stand_ins(step.max_model)[1] or step.max_model,
        )

    def has_lost_a_bound(self, task: Task, index: int) -> bool:
        """Whether the step names a model that was removed, so that no reload is to be awaited."""
        step = task.request.steps[index]
        return any(self._lost(name, task, index) for name in (step.min_model, step.max_model))

    def _lost(self, name: str | None, task: Task, index: int) -> Removal | None:
        if name not in self._gone:
            return None
        (_, then), asked_at = _accepted_with(task.request, index), _asked_at(task, index)
        has_waited = not then or self.now - max(asked_at, self._began_at) >= NEWS_S
        gone = self._of(name, asked_at)
        return gone if gone and (has_waited or asked_at <= gone.at) else None

    def _of(self, name: str | None, accepted_at: float) -> Removal | None:
        if name is None or (removal := self._gone.get(name)) is None:
            return None
        is_disputed = name in self._disputed_at and self.now - self._disputed_at[name] < DISPUTED_S
        until = removal.at if is_disputed else removal.at + ROLLOUT_S
        return removal if accepted_at <= until else None

    def configure(self, now: float, models: Sequence[Model]) -> None:
        before, self._models = self._models, model_list(models)
        self.now, self._began_at, names = now, min(self._began_at, now), dict(self._models)
        self._disputes |= not self._gone.keys().isdisjoint(names)
        self._gone = _after_change(now, self._gone, before, self._models)

    def known(self) -> KnownRemovals:
        gone = {name: replace(each, at=each.at - self.now) for name, each in self._gone.items()}
        return KnownRemovals(self._models, gone)

    def merge(self, known: KnownRemovals, *, is_earlier: bool) -> None:
        """With `is_earlier`, it is this machine's own, so the models that it lacks now are gone."""
        gone = {name: replace(each, at=each.at + self.now) for name, each in known.gone.items()}
        self._disputes |= any(name in gone for name, _ in self._models)
        if is_earlier:
            gone = _after_change(self.now, gone, known.models, self._models)
        elif known.models != self._models:
            self._disputed_at |= dict.fromkeys(self._disputed_by(dict(known.models)), self.now)
            # With another file, its stand-ins may be other models here.
            return
        for name, removal in gone.items():
            if name not in self._gone or removal.at > self._gone[name].at + ROLLOUT_S:
                self._gone[name] = removal

    def _disputed_by(self, ids: dict[str, str]) -> list[str]:
        """The removed names that another file has, unless it has only missed their renaming."""
        own = dict(self._models)
        return [
            name
            for name, gone in self._gone.items()
            if name in ids and (gone.floor in ids or own.get(gone.floor or "") != ids[name])
        ]


def _after_change(
    now: float,
    gone: dict[str, Removal],
    before: ModelList,
    after: ModelList,
) -> dict[str, Removal]:
    new = dict(after)
    present = {name: Removal(*_stand_ins(name, before, after), now) for name, _ in before}
    still_gone = {
        name: Removal(
            present[each.floor].floor if each.floor in present else each.floor,
            present[each.ceiling].ceiling if each.ceiling in present else each.ceiling,
            each.at,
        )
        for name, each in gone.items()
        if name not in new
    }
    return still_gone | {name: each for name, each in present.items() if name not in new}


@lru_cache(256)
def _stand_ins(name: str, then: ModelList, now: ModelList) -> tuple[str | None, str | None]:
    """What a model of `then` comes to in `now`, as a `min_model` and as a `max_model`."""
    old, renamed = list(dict(then)), _renames(then, now)
    kept = dict(now).keys() - renamed.values()
    names = [renamed.get(former, former if former in kept else None) for former in old]
    place = old.index(name)
    return next(filter(None, names[place:]), None), next(filter(None, names[place::-1]), None)


def _renames(then: ModelList, now: ModelList) -> dict[str, str]:
    """A model was renamed if its id has gone to a new name, or to one that a rename has freed.

    If another model has its own name now, the name of one that is gone counts as free too.
    """
    old, new, renamed = dict(then), dict(now), dict[str, str]()
    # Some engines answer to any id, so a shared one does not tell which model it is.
    ids = list(old.values())
    moved = [name for name, its_id in then if new.get(name) != its_id and ids.count(its_id) == 1]
    retired = {name for name, its_id in then if its_id not in new.values()}
    for _ in moved:
        for former in moved:
            taken = old.keys() - renamed.keys() - (retired if former in new else set())
            same = [name for name, its_id in now if its_id == old[former] and name not in taken]
            if len(same) == 1:
                renamed[former] = same[0]
    return renamed


def _accepted_with(request: JobRequest, index: int) -> tuple[int, ModelList]:
    """The first step of the submit or append that brought this one, and the models at that time."""
    return next((each for each in reversed(request.model_lists) if each[0] <= index), (0, ()))


def _asked_at(task: Task, index: int) -> float:
    """When the submit or append that brought the step came."""
    first, _ = _accepted_with(task.request, index)
    return task.accepted_at + (task.appends.get(first, task.appended_after_s) if first else 0.0)
