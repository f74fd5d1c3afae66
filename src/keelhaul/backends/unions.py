"""Find the branches of a union that a value may be meant for."""

import math
import operator
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from keelhaul.backends.schema_reader import TYPE_NAMES, Schema, SchemaReader, key_of, mapping
from keelhaul.backends.string_formats import may_be_taken_for

_BOUNDS: dict[str, Callable[[Any, Any], bool]] = {
    "minimum": operator.ge,
    "maximum": operator.le,
    "exclusiveMinimum": operator.gt,
    "exclusiveMaximum": operator.lt,
}
# Keywords that are left to the validator, by the types of value that they are about.
_COSTLY: dict[str, tuple[type, ...]] = {
    "not": (object,),
    "const": (dict, list),
    "enum": (dict, list),
}
_SIZES: dict[type, str] = {str: "Length", list: "Items", dict: "Properties"}
_TYPES = (*TYPE_NAMES.values(), "string", "number", "integer", "boolean")
_TRUTH_WORDS = frozenset(("0", "1", "t", "f", "y", "n", "true", "false", "yes", "no", "on", "off"))
# No longer text is taken for a number, or for another spelling of a listed value.
_MOST_WORD_CHARS = 100


class Faults(NamedTuple):
    """What a schema has against a value. The worse kinds come first."""

    # The parts of the value that it rules out.
    misfits: int = 0
    # The objects that lack a required member.
    gaps: int = 0
    # The arrays with a forbidden repeat, which a caller's library may drop.
    repeats: int = 0


_NO_FAULTS, _MISFIT, _GAP, _REPEAT = Faults(), Faults(misfits=1), Faults(gaps=1), Faults(repeats=1)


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
    def __init__(self, reader: SchemaReader) -> None:
        self._reader, self._budget = reader, reader.budget
        # By the id of each union, and the type of value.
        self._indexes: dict[tuple[int, type], _Index] = {}
        # By the id of each schema that lists its values.
        self._spellings: dict[int, set[object]] = {}
        # By the ids of a schema or union, and of a value. Without this a recursive one takes
        # exponential time.
        self._known: dict[tuple[int, int], Faults] = {}

    def forget_values(self) -> None:
        self._known = {}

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

    def faults(self, value: object, schema: object, depth: int) -> Faults:
        """A valid value has none. A null stands for what is left out."""
        if value is None or not self._budget.take_step(depth):
            return _NO_FAULTS
        if not isinstance(schema, dict):
            return _MISFIT if schema is False else _NO_FAULTS
        if (key := (id(schema), id(value))) not in self._known:
            self._known[key] = _NO_FAULTS  # For a schema that comes back to itself.
            self._known[key] = self._faults_anew(value, schema, depth)
        return self._known[key]

    def _faults_anew(self, value: object, schema: Schema, depth: int) -> Faults:
        reader = self._reader
        if (listed := reader.listed(schema)) is not None:
            if not self._is_listed(value, schema, listed):
                return _MISFIT
            if type(value) not in TYPE_NAMES:
                return _NO_FAULTS
        found: list[Faults] = []
        for part in reader.parts(schema):
            if not self._is_of_type(value, part) or not _is_in_bounds(value, part):
                return _MISFIT
            if not may_be_taken_for(part.get("format"), value) or self._breaks_costly(value, part):
                return _MISFIT
            if self._misses_pattern(value, part.get("pattern")):
                return _MISFIT
            for choices in reader.unions(part):
                found.append(self._fewest_in(choices, value, depth))
            for each in self.conditionals(value, part, depth):
                found.append(self.faults(value, each, depth + 1))
            if isinstance(value, dict):
                found += self._object_faults(value, part, depth)
            elif isinstance(value, list):
                found += self._array_faults(value, part, depth)
            for _, inner, its_schema in reader.contents(value, part):
                if (faults := self.faults(inner, its_schema, depth + 1)) is not _NO_FAULTS:
                    found.append(faults)
            if not self._budget.take_step():
                break
        return Faults(*map(sum, zip(*found, strict=True))) if found else _NO_FAULTS

    def conditionals(self, value: object, part: Schema, depth: int) -> Iterator[object]:
        """The further schemas that hold for this value, such as a `then`."""
        yield from self._reader.dependents(value, part)
        if "if" not in part or value is None or self._reader.validator() is None:
            return
        # A value that meets the condition only once it is converted is held to neither.
        if self._has_other_tag(value, part["if"]) or any(self.faults(value, part["if"], depth + 1)):
            yield part.get("else")
        elif "then" in part and self._reader.breaks(value, {"if": part["if"], "then": False}):
            yield part["then"]

    def named_members(self, value: object, schema: object) -> set[tuple[int, object]]:
        """Those that it names at any depth, each as the id of its object and its name."""
        waiting, seen, named = [(value, schema)], set[tuple[int, int]](), set[tuple[int, object]]()
        while waiting and self._budget.take_step():
            value, schema = waiting.pop()
            for part in self._reader.parts(schema):
                if (key := (id(part), id(value))) in seen:
                    continue
                seen.add(key)
                for choices in self._reader.unions(part):
                    waiting += [(value, branch.choice) for branch in self.meant(choices, value)]
                waiting += [(value, each) for each in self.conditionals(value, part, 0)]
                for name, inner, its_schema in self._reader.contents(value, part):
                    if name in mapping(part, "properties"):
                        named.add((id(value), name))
                    waiting.append((inner, its_schema))
        return named

    def _object_faults(self, value: Schema, part: Schema, depth: int) -> Iterator[Faults]:
        if not self._reader.required_of(value, part) <= value.keys():
            yield _GAP
        if "propertyNames" in part and self._budget.covers(len(value) // 8):
            names = (name for name, member in value.items() if member is not None)
            yield from (self.faults(name, part["propertyNames"], depth + 1) for name in names)

    def _array_faults(self, items: list[object], part: Schema, depth: int) -> Iterator[Faults]:
        may_repeat = part.get("uniqueItems") is True and len(items) > 1
        if may_repeat and self._reader.breaks(items, {"uniqueItems": True}):
            yield _REPEAT
        if "contains" not in part or not self._budget.covers(len(items)):
            return
        wanted, least = part["contains"], _bound(part, "minContains")
        fitting = sum(not any(self.faults(item, wanted, depth + 1)) for item in items)
        if fitting < (1 if least is None else least):
            yield _MISFIT
        elif (most := _bound(part, "maxContains")) is not None and fitting > most:
            # Some may fit only once they are converted.
            limit = {"contains": wanted, "minContains": 0, "maxContains": most}
            yield _MISFIT if self._reader.breaks(items, limit) else _NO_FAULTS

    def _breaks_costly(self, value: object, part: Schema) -> bool:
        costly = {k: part[k] for k in _COSTLY if k in part and isinstance(value, _COSTLY[k])}
        return bool(costly) and self._reader.breaks(value, costly)

    def _misses_pattern(self, value: object, pattern: object) -> bool:
        if not (isinstance(value, str) and isinstance(pattern, str)):
            return False
        validator = self._reader.validator()
        return validator is not None and validator.matches(pattern, value) is False

    def _has_other_tag(self, value: object, condition: object) -> bool:
        """A short cut, since a schema may have a condition for each of many tags."""
        if not (isinstance(value, dict) and isinstance(condition, dict)):
            return False
        for name, schema in mapping(condition, "properties").items():
            if not self._budget.take_step():
                break
            listed, member = self._reader.listed(schema), value.get(name)
            if listed and member is not None and not self._is_listed(member, schema, listed):
                return True
        return False

    def _fewest_in(self, choices: list[object], value: object, depth: int) -> Faults:
        if (key := (id(choices), id(value))) not in self._known:
            self._known[key] = _NO_FAULTS  # For a schema that comes back to itself.
            found = []
            for branch in self.meant(choices, value):
                found.append(self.faults(value, branch.choice, depth + 1))
                if not any(found[-1]):
                    break
            self._known[key] = min(found, default=_MISFIT)
        return self._known[key]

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
        is_within = all(bound is None or holds(value, bound) for holds, bound in bounds)
        return is_within and _is_near_multiple(value, _bound(schema, "multipleOf"))
    if (unit := _SIZES.get(type(value))) is None:
        return True
    least, most = _bound(schema, f"min{unit}"), _bound(schema, f"max{unit}")
    # A schema does not show that a text is stripped first.
    shortest = value.strip() if isinstance(value, str) else value
    return (least or 0) <= len(value) and (most is None or len(shortest) <= most)


def _is_near_multiple(value: float, unit: float | None) -> bool:
    """Libraries allow for rounding, as in 0.1 + 0.2."""
    try:
        return not unit or math.isclose(value - math.remainder(value, unit), value, abs_tol=1e-9)
    except (OverflowError, ValueError):
        return True


def _bound(schema: Schema, keyword: str) -> float | None:
    return bound if type(bound := schema.get(keyword)) in (int, float) else None
