"""Gives each model a permanent id, and finds the model that a file's entry stands for.

A model has three marks: its name, what its servers are asked for, and where they are. It keeps its
id while one mark changes at a time. A change that can be read in two ways gives a new id, since a
step would rather wait than run on a model that it ruled out. See journal/model-identity.md.
"""

import hashlib
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from keelhaul.config.schema import Model
from keelhaul.settings.queries import base_of
from keelhaul.settings.schema import KnownModel, Settings

_FORMER_LOCATIONS = 32
# Release 0.6.0 counted its ids up from 1, and never got this far.
_LOWEST_ID = 1 << 32


class _Marks(NamedTuple):
    id: int
    name: str
    asked_for: str
    locations: frozenset[str]

    def overlaps(self, other: "_Marks") -> bool:
        return not self.locations.isdisjoint(other.locations)

    def is_called_like(self, other: "_Marks") -> bool:
        return self.name == other.name and self.asked_for == other.asked_for

    def is_unchanged(self, other: "_Marks") -> bool:
        return self.is_called_like(other) and self.overlaps(other)

    def shares_two_marks(self, other: "_Marks") -> bool:
        if self.name != other.name and self.asked_for != other.asked_for:
            return False
        return self.is_called_like(other) or self.overlaps(other)


# Known models, and the test of whether an entry is one of them.
_Round = tuple[Sequence[_Marks], Callable[[_Marks, _Marks], bool]]


def locations(model: Model) -> frozenset[str]:
    """Its listed servers, and the sources of its discovered ones."""
    found = {
        f"{base_of(url)}?{model.queries[url]}" if model.queries.get(url) else url
        for url in model.servers
    }
    if model.servers_file is not None:
        found.add(f"file:{model.servers_file}")
    if model.servers_dns is not None:
        found.add(f"dns:{model.servers_dns}")
    return frozenset(found)


def with_ids(
    settings: Settings, wanted: Sequence[Model], own: Sequence[Model] = ()
) -> tuple[Model, ...]:
    """The `wanted` models, with the ids that they get if they replace those of the settings.

    `own` has the entries of this machine's file, whose paths and queries may be newer than the
    committed ones.
    """
    models = settings.entries.models
    present, former = _marks(models), _former_marks(settings.former_models)
    own_ids = ids_of_entries(own, models, settings.former_models)
    here = {own_ids[each.name]: each.locations for each in _marks(own) if each.name in own_ids}
    present = [_also_at(each, here.get(each.id, frozenset())) for each in present]
    entries = _marks(wanted)
    ids = _successors(entries, present, former)
    taken = {each.id for each in (*present, *former)}
    for entry in entries:
        if entry.name not in ids:
            ids[entry.name] = _new_id(entry, taken)
            taken.add(ids[entry.name])
    return tuple(replace(model, id=ids[model.name]) for model in wanted)


def former_models(before: Settings, models: Sequence[Model]) -> tuple[KnownModel, ...]:
    """What to remember once `models`, which have their ids, replace those of the settings."""
    now = {each.id: each for each in _marks(models)}
    known = (*_marks(before.entries.models), *_former_marks(before.former_models))
    records = (
        KnownModel(m.id, m.name, m.asked_for, tuple(sorted(m.locations)[:_FORMER_LOCATIONS]))
        for m in known
        if m.id not in now or not m.is_unchanged(now[m.id])
    )
    return tuple(dict.fromkeys(records))


def returning_models(settings: Settings, wanted: Sequence[Model]) -> set[str]:
    """The names of those, among models with ids, that the cluster has had and no longer has."""
    present = {model.id for model in settings.entries.models}
    former = _former_marks(settings.former_models)
    removed = [each for each in former if each.id not in present]
    return {
        entry.name
        for entry in _marks(wanted)
        if entry.id not in present
        and (any(map(entry.shares_two_marks, removed)) or any(map(entry.is_unchanged, former)))
    }


def earlier_names(last: Sequence[Model], read: Sequence[Model]) -> dict[str, str]:
    """By the name of an entry in the file just `read`: that of the `last` one which it edits."""
    numbered = [each._replace(id=place) for place, each in enumerate(_marks(last))]
    places = _successors(_marks(read), numbered, ())
    names = {name: last[place].name for name, place in places.items()}
    unpaired = {model.name for model in last} - set(names.values())
    return {model.name: model.name for model in read if model.name in unpaired} | names


def ids_of_entries(
    file: Sequence[Model], models: Sequence[Model], former: Iterable[KnownModel]
) -> dict[str, int]:
    """By name: the id of the model, present or removed, that each of a file's entries stands for.

    The file may be older or newer than the committed `models`. No two entries get one id.
    """
    entries, present, earlier = _marks(file), _marks(models), _former_marks(former)
    names, present_names = {each.name for each in entries}, {each.name for each in present}
    present_ids = {each.id for each in present}
    changed = [each for each in earlier if each.id in present_ids]
    listed = {url for model in file for url in model.servers}
    unnamed = {each.id for each in present if each.name not in names}

    def is_at_its_servers(entry: _Marks, known: _Marks) -> bool:
        if not (entry.overlaps(known) and entry.shares_two_marks(known)):
            return False
        # Paths and queries are a machine's own, so it may give one to another model by itself.
        is_anothers_name = entry.name != known.name and entry.name in present_names
        return not is_anothers_name or not listed.isdisjoint(entry.locations & known.locations)

    return _paired(
        entries,
        (present, _Marks.is_unchanged),
        (changed, _Marks.is_unchanged),
        (present, is_at_its_servers),
        (earlier, _Marks.is_unchanged),
        ([each for each in earlier if each.id in unnamed], _Marks.is_called_like),
        (present, _Marks.is_called_like),
        # With a query or a path of its own, a machine's entry is at no committed location.
        (changed, _Marks.is_called_like),
    )


def _successors(
    entries: Sequence[_Marks], present: Sequence[_Marks], former: Sequence[_Marks]
) -> dict[str, int]:
    present_ids = {each.id for each in present}
    removed = [each for each in former if each.id not in present_ids]

    def is_renamed(entry: _Marks, known: _Marks) -> bool:
        return (
            entry.asked_for == known.asked_for
            and entry.locations <= known.locations
            and not any(map(entry.is_called_like, present))
        )

    def has_one_change(entry: _Marks, known: _Marks) -> bool:
        if entry.name != known.name:
            return is_renamed(entry, known)
        rivals = [
            each
            for each in (*present, *former)
            if each.id != known.id and each.asked_for == entry.asked_for
        ]
        if entry.asked_for != known.asked_for:
            return entry.locations <= known.locations and not rivals
        # Some engines answer to any id, so servers that change hands may keep their model.
        takes_servers = any(map(entry.overlaps, (*present, *rivals)))
        return not (takes_servers or any(map(known.overlaps, entries)))

    return _paired(
        entries,
        (present, _Marks.is_unchanged),
        (removed, _Marks.is_unchanged),
        (present, has_one_change),
        (former, _Marks.is_unchanged),
        (removed, is_renamed),
    )


def _paired(entries: Sequence[_Marks], *rounds: _Round) -> dict[str, int]:
    """In each round, pairs those entries and ids that are left and fit only each other."""
    ids: dict[str, int] = {}
    for known, is_it in rounds:
        taken = set(ids.values())
        fits = {
            (entry.name, each.id)
            for entry in entries
            if entry.name not in ids
            for each in known
            if each.id not in taken and is_it(entry, each)
        }
        claims = Counter(side for pair in fits for side in pair)
        ids |= {name: its_id for name, its_id in fits if claims[name] == claims[its_id] == 1}
    return ids


def _new_id(entry: _Marks, taken: Collection[int]) -> int:
    """A count would start again if a recovery lost the settings, while jobs still held its ids."""
    marks = msgspec.json.encode((entry.name, entry.asked_for, sorted(entry.locations)))
    new = _LOWEST_ID + int.from_bytes(hashlib.blake2b(marks, digest_size=6).digest())
    while new in taken:
        new += 1
    return new


def _also_at(known: _Marks, own: frozenset[str]) -> _Marks:
    """Adds the locations that a machine may change with no commit."""
    added = {each for each in own if "?" in each or each.startswith(("file:", "dns:"))}
    return known._replace(locations=known.locations | added)


def _marks(models: Sequence[Model]) -> list[_Marks]:
    """An adapter is where its base is."""
    at = {model.name: locations(model) for model in models}
    return [_Marks(m.id, m.name, m.asked_for, at.get(m.base or m.name, at[m.name])) for m in models]


def _former_marks(former: Iterable[KnownModel]) -> list[_Marks]:
    return [_Marks(m.id, m.name, m.asked_for, frozenset(m.servers)) for m in former]
