"""Find the branches of a union that a value may be meant for."""

import math
import operator
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from keelhaul.backends.schema_reader import TYPE_NAMES, Schema, SchemaReader, key_of, mapping
from keelhaul.backends.string_formats import may_be_taken_for

# Whether a value certainly breaks these keywords of the tool's schema.
Breaks = Callable[[object, Schema], bool]

_BOUNDS: dict[str, Callable[[Any, Any], bool]] = {
    "minimum": operator.ge,
    "maximum": operator.le,
    "exclusiveMinimum": operator.gt,
    "exclusiveMaximum": operator.lt,
}
# The keywords that can take any time, by the types of value that they are about.
_COSTLY: dict[str, tuple[type, ...]] = {
    "pattern": (str,),
    "multipleOf": (int, float),
    "not": (object,),
}
_SIZES: dict[type, str] = {str: "Length", list: "Items", dict: "Properties"}
_TYPES = (*TYPE_NAMES.values(), "string", "number", "integer", "boolean")
_TRUTH_WORDS = frozenset(("0", "1", "t", "f", "y", "n", "true", "false", "yes", "no", "on", "off"))
# No longer text is taken for a number, or for another spelling of a listed value.
_MOST_WORD_CHARS = 100


class Branch(NamedTuple):
    choice: object
    required: set[str]
    # None if it admits members that it does not name.
    allowed: set[str] | None

    def has_names_of(self, value: object) -> bool:
        if not isinstance(value, dict):
            return True
        return self.required <= value.keys() and (not self.allowed or self.allowed >= value.keys())


class _Index:
    """A union's branches for one type of value. Each is known by its place."""

    def __init__(self) -> None:
        self.branches: list[Branch] = []
        # By a member's name: those that list its values, and those that list each value.
        self.tagged = defaultdict[str, set[int]](set)
        self.listing = defaultdict[tuple[str, object], set[int]](set)


class Unions:
    def __init__(self, reader: SchemaReader, breaks: Breaks | None) -> None:
        self._reader, self._budget, self._breaks = reader, reader.budget, breaks
        # By the id of each union, and the type of value.
        self._indexes: dict[tuple[int, type], _Index] = {}
        # By the id of each schema that lists its values.
        self._spellings: dict[int, set[object]] = {}
        # By the ids of a union and a value. Without this a recursive union takes exponential time.
        self._fewest: dict[tuple[int, int], int] = {}

    def forget_values(self) -> None:
        self._fewest = {}

    def meant(self, choices: list[object], value: object) -> list[Branch]:
        """Those that its type and tags leave. The ones that have its members' names come first."""
        if (index := self._indexes.get((id(choices), type(value)))) is None:
            index = self._indexes[id(choices), type(value)] = self._index(choices, type(value))
        places = set(range(len(index.branches)))
        self._budget.steps_left -= len(places) // 32
        if isinstance(value, dict) and len(places) > 1:
            self._budget.steps_left -= len(value) // 4
            for name, member in value.items():
                # A value that no branch lists tells none apart.
                if type(member) not in TYPE_NAMES and (name, member) in index.listing:
                    if not self._budget.take_step():
                        break
                    self._budget.steps_left -= len(index.branches) // 32
                    places -= index.tagged[name] - index.listing[name, member]
        branches = [index.branches[place] for place in sorted(places)] or index.branches
        self._budget.steps_left -= len(branches) * (1 + _size(value) // 16) // 4
        if self._budget.steps_left < 0:
            return []
        return sorted(branches, key=lambda branch: not branch.has_names_of(value))

    def misfits(self, value: object, schema: object, depth: int) -> int:
        """How many parts of the value the schema rules out. A null stands for what is left out."""
        if value is None or not self._budget.take_step(depth):
            return 0
        if not isinstance(schema, dict):
            return int(schema is False)
        if (listed := self._reader.listed(schema)) is not None:
            if not self._is_listed(value, schema, listed):
                return 1
            if type(value) not in TYPE_NAMES:
                return 0
        count = 0
        for part in self._reader.parts(schema):
            if not self._is_of_type(value, part) or not _is_in_bounds(value, part):
                return 1
            if not may_be_taken_for(part.get("format"), value) or self._breaks_costly(value, part):
                return 1
            count += sum(self._fewest_in(each, value, depth) for each in self._reader.unions(part))
            for _, inner, its_schema in self._reader.contents(value, part):
                count += self.misfits(inner, its_schema, depth + 1)
            if not self._budget.take_step():
                break
        return count

    def _breaks_costly(self, value: object, part: Schema) -> bool:
        costly = {k: part[k] for k in _COSTLY if k in part and isinstance(value, _COSTLY[k])}
        if costly and self._breaks is not None:
            return self._breaks(value, costly)
        self._budget.has_given_up |= bool(costly)
        return False

    def _fewest_in(self, choices: list[object], value: object, depth: int) -> int:
        if (key := (id(choices), id(value))) not in self._fewest:
            self._fewest[key] = 0  # For a schema that comes back to itself.
            counts = []
            for branch in self.meant(choices, value):
                counts.append(self.misfits(value, branch.choice, depth + 1))
                if not counts[-1]:
                    break
            self._fewest[key] = min(counts, default=1)
        return self._fewest[key]

    def _is_listed(self, value: object, schema: Schema, listed: set[object]) -> bool:
        if key_of(value) in listed:
            return True
        if id(schema) not in self._spellings:
            self._budget.steps_left -= len(listed)
            self._spellings[id(schema)] = set(map(_spelling, listed))
        return _spelling(key_of(value)) in self._spellings[id(schema)]

    def _is_of_type(self, value: object, part: Schema) -> bool:
        if not isinstance(named := part.get("type"), list) and named not in _TYPES:
            return True  # A name such as "int" is none of the standard's, and rules nothing out.
        return any(self._reader.admits(part, name) for name in _types_taken_for(value, part))

    def _index(self, choices: list[object], kind: type) -> _Index:
        index, reader = _Index(), self._reader
        for choice in choices:
            for schema in self._alternatives(choice):
                parts, listed = reader.parts(schema), reader.listed(schema)
                is_admitted = kind not in (dict, list) or (
                    all(reader.admits(part, TYPE_NAMES[kind]) for part in parts)
                    and (listed is None or kind in listed)
                )
                if is_admitted:
                    self._add(index, choice, parts if kind is dict else [])
        return index

    def _add(self, index: _Index, choice: object, parts: list[Schema]) -> None:
        place, required, allowed = len(index.branches), set[str](), None
        for part in parts:
            required |= self._reader.required(part)
            properties = mapping(part, "properties")
            for name, schema in properties.items():
                if not self._budget.take_step():
                    return
                if (listed := self._reader.listed(schema)) is not None:
                    self._budget.steps_left -= len(listed)
                    index.tagged[name].add(place)
                    for key in listed:
                        index.listing[name, key].add(place)
            if part.get("additionalProperties") is False and "patternProperties" not in part:
                allowed = set(properties)
        index.branches.append(Branch(choice, required, allowed))

    def _alternatives(self, choice: object) -> Iterator[object]:
        """A branch, or each of its own branches if it is only a union too."""
        waiting, seen = [choice], set[int]()
        while waiting and self._budget.take_step():
            if (schema := waiting.pop()) is False or id(schema) in seen:
                continue
            seen.add(id(schema))
            parts = self._reader.parts(schema)
            inner = [each for p in parts for union in self._reader.unions(p) for each in union]
            self._budget.steps_left -= len(inner) // 8
            if inner and not any(part.get("nullable") or "properties" in part for part in parts):
                waiting += inner
            else:
                yield schema


def _size(value: object) -> int:
    return len(value) if isinstance(value, dict) else 0


def _spelling(key: object) -> object:
    """A caller's library may take "eur" for "EUR", and "1" for 1."""
    if isinstance(key, str):
        return key.casefold() if len(key) <= _MOST_WORD_CHARS else key
    return str(key).lower() if isinstance(key, int | float) else key


def _types_taken_for(value: object, schema: Schema) -> Iterator[str]:
    """Its own type, and those that a caller's library, such as pydantic, may convert it to."""
    if type(value) in TYPE_NAMES:
        yield TYPE_NAMES[type(value)]
        return
    # A number may stand for a time or a duration.
    if isinstance(value, str) or "format" in schema:
        yield "string"
    if isinstance(value, str) and len(value) <= _MOST_WORD_CHARS:
        if value.lower() in _TRUTH_WORDS:
            yield "boolean"
        try:
            value = float(value)
        except ValueError:
            return
    if isinstance(value, int | float):
        yield "number"
        if value % 1 == 0:
            yield "integer"
        if value in (0, 1):
            yield "boolean"


def _is_in_bounds(value: Any, schema: Schema) -> bool:
    if type(value) in (int, float):
        bounds = ((holds, _bound(schema, keyword)) for keyword, holds in _BOUNDS.items())
        return all(bound is None or holds(value, bound) for holds, bound in bounds)
    if (unit := _SIZES.get(type(value))) is None:
        return True
    least, most = _bound(schema, f"min{unit}"), _bound(schema, f"max{unit}")
    return (least or 0) <= len(value) <= (math.inf if most is None else most)


def _bound(schema: Schema, keyword: str) -> float | None:
    return bound if type(bound := schema.get(keyword)) in (int, float) else None
