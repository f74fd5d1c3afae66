"""Models that are no longer configured, and what stands in for each as a step's bound.

A name that a router's file lacks may be of a model that was removed, or of one that this machine
has yet to be told of. Only seeing it go tells which, so routers save that, and pass it on.
"""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from keelhaul.config.schema import Model
from keelhaul.routing.model_ids import asked_for

# Other machines may take jobs with the old name for this long. Later, the name has more likely come
# back, so the removal says nothing of those jobs.
ROLLOUT_S = 3600.0
# Nor does it while another machine has the name, which each that has it repeats every second.
DISPUTED_S = 5.0


class Removal(msgspec.Struct, frozen=True, array_like=True):
    # What replaces it as a `min_model` and as a `max_model`, if anything is sure to do.
    floor: str | None
    ceiling: str | None
    # When it went. In what is saved or sent, this counts from the time of writing.
    at: float


class KnownRemovals(msgspec.Struct, array_like=True):
    # Each configured model's name and the id that it is asked for by, weakest first.
    models: list[tuple[str, str]] = []
    gone: dict[str, Removal] = {}


class Removals:
    def __init__(self) -> None:
        self._models: list[tuple[str, str]] = []
        self._gone: dict[str, Removal] = {}
        # When another router last had each of those names, and whether this one has such a name.
        self._disputed_at: dict[str, float] = {}
        self._disputes = False
        # The latest time that the router has been told of.
        self.now = 0.0

    def __bool__(self) -> bool:
        """Whether other routers should be told what is known here."""
        return bool(self._gone) or self._disputes

    def of(self, name: str | None, accepted_at: float) -> Removal | None:
        """The removal of a model that a job names."""
        if name is None or (removal := self._gone.get(name)) is None:
            return None
        is_disputed = name in self._disputed_at and self.now - self._disputed_at[name] < DISPUTED_S
        until = removal.at if is_disputed else removal.at + ROLLOUT_S
        return removal if accepted_at <= until else None

    def configure(self, now: float, models: Sequence[Model]) -> None:
        before, self._models = self._models, [(model.name, asked_for(model)) for model in models]
        self.now, names = now, dict(self._models)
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
    before: list[tuple[str, str]],
    after: list[tuple[str, str]],
) -> dict[str, Removal]:
    """Only a removed model's old place says what else would do."""
    old, new, leaving = dict(before), dict(after), {}
    for place, (name, model_id) in enumerate(before):
        if name in new:
            continue
        same = [other for other, its_id in after if other not in old and its_id == model_id]
        if len(same) > 1 or list(old.values()).count(model_id) > 1:
            # Some engines answer to any id, so a shared one does not tell which model it is.
            same = []
        stronger = [other for other, _ in before[place:] if other in new]
        weaker = [other for other, _ in reversed(before[:place]) if other in new]
        leaving[name] = Removal(
            next(iter(same or stronger), None), next(iter(same or weaker), None), now
        )
    still_gone = {
        name: Removal(
            leaving[each.floor].floor if each.floor in leaving else each.floor,
            leaving[each.ceiling].ceiling if each.ceiling in leaving else each.ceiling,
            each.at,
        )
        for name, each in gone.items()
        if name not in new
    }
    return still_gone | leaving
