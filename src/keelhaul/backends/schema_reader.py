"""Read a loose tool's schema, which may be malformed, within a budget of steps."""

from collections.abc import Iterator
from typing import Any, Protocol

from keelhaul.backends.references import References

Schema = dict[str, Any]
# By their names or indexes, some of an object's members or of an array's items.
Members = dict[Any, object]

UNIONS = ("anyOf", "oneOf")
# The types of the values that can lack something.
TYPE_NAMES: dict[type, str] = {dict: "object", list: "array", type(None): "null"}
_ADMITS_NOTHING: Schema = {"type": []}
_DEPENDENTS = ("dependentRequired", "dependentSchemas", "dependencies")
_UNEVALUATED: dict[type, str] = {dict: "unevaluatedProperties", list: "unevaluatedItems"}
_MAY_EVALUATE_ANY = ("contains", "$dynamicRef", "$recursiveRef")


def key_of(value: object) -> object:
    """What stands for it in a set of listed values. A container goes by its type alone."""
    return type(value) if isinstance(value, dict | list) else value


def mapping(schema: Schema, keyword: str) -> Schema:
    return found if isinstance(found := schema.get(keyword), dict) else {}


def members_of(value: object) -> Members:
    if isinstance(value, list):
        return dict(enumerate(value))
    return value if isinstance(value, dict) else {}


class Validator(Protocol):
    """Reads the keywords that can take any time."""

    def breaks(self, value: object, keywords: Schema) -> bool:
        """Whether it certainly does."""

    def matches(self, pattern: str, text: str) -> bool | None:
        """None if that is in doubt."""


class Budget:
    def __init__(self, most_steps: float, most_depth: int) -> None:
        self.steps_left, self._most_depth = most_steps, most_depth
        # Whether those limits have left anything unchecked.
        self.has_given_up = False

    def take_step(self, depth: int = 0) -> bool:
        self.steps_left -= 1
        is_within = self.steps_left >= 0 and depth <= self._most_depth
        self.has_given_up |= not is_within
        return is_within

    def covers(self, steps: int) -> bool:
        """Takes them, and says whether there were so many."""
        self.steps_left -= steps
        return self.steps_left >= 0


class SchemaReader:
    """What it says is of no use once the budget's steps have run out."""

    def __init__(self, root: object, budget: Budget, validator: Validator | None) -> None:
        self.budget, self._root, self._validator = budget, root, validator
        self._references: References | None = None
        # By the id of each schema.
        self._parts: dict[int, list[Schema]] = {}
        self._listed: dict[int, set[object] | None] = {}
        # By the id of each `patternProperties`, and a member's name.
        self._matched: dict[tuple[int, str], list[object]] = {}

    def array(self, schema: Schema, keyword: str) -> list[object]:
        members = found if isinstance(found := schema.get(keyword), list) else []
        self.budget.steps_left -= len(members)
        return members

    def unions(self, schema: Schema) -> list[list[object]]:
        """These cost nothing yet, since a value is seldom tried against every branch."""
        return [found for key in UNIONS if (found := schema.get(key)) and isinstance(found, list)]

    def required(self, schema: Schema) -> set[str]:
        return {name for name in self.array(schema, "required") if isinstance(name, str)}

    def required_of(self, value: object, schema: Schema) -> set[str]:
        """With the members that its other members ask for."""
        if not isinstance(value, dict):
            return set()
        required = self.required(schema)
        for names in self.dependents(value, schema):
            if isinstance(names, list):
                required |= self.required({"required": names})
        return required

    def dependents(self, value: object, schema: Schema) -> Iterator[object]:
        """The schemas and lists of names that hold because it has some member."""
        for keyword in _DEPENDENTS if isinstance(value, dict) else ():
            if by_name := mapping(schema, keyword):
                self.budget.steps_left -= len(by_name) // 8
                members = members_of(value)
                yield from (each for name, each in by_name.items() if members.get(name) is not None)

    def validator(self) -> Validator | None:
        """If there is none, the budget notes that something was left unchecked."""
        self.budget.has_given_up |= self._validator is None
        return self._validator

    def breaks(self, value: object, keywords: Schema) -> bool:
        """Whether it certainly does."""
        return (validator := self.validator()) is not None and validator.breaks(value, keywords)

    def contents(
        self, value: object, schema: Schema, *, skips_scalars: bool = False
    ) -> Iterator[tuple[object, object, object]]:
        """The name or index of a member or item, its value and a schema, for each that it has."""
        if not isinstance(value, dict | list) or not self.budget.covers(len(value) // 8):
            return
        members = members_of(value)
        if skips_scalars:
            members = {key: each for key, each in members.items() if type(each) in TYPE_NAMES}
        yield from self._described(type(value), members, schema)
        if members and (keyword := _UNEVALUATED[type(value)]) in schema:
            for key, member in self._unevaluated(type(value), members, schema).items():
                yield key, member, schema[keyword]

    def _described(
        self, kind: type, members: Members, schema: Schema
    ) -> Iterator[tuple[object, object, object]]:
        if kind is list:
            # Older drafts give a tuple's schemas as `items`.
            leading = self.array(schema, "prefixItems") or self.array(schema, "items")
            if isinstance(rest := schema.get("items"), list):
                rest = schema.get("additionalItems")
            for index, item in members.items():
                yield index, item, leading[index] if index < len(leading) else rest
            return
        properties, patterns = mapping(schema, "properties"), mapping(schema, "patternProperties")
        for name, member in members.items():
            found = self._matching(name, patterns) if patterns else []
            if name in properties:
                found.append(properties[name])
            for each in found or [schema.get("additionalProperties")]:
                yield name, member, each

    def _matching(self, name: str, patterns: Schema) -> list[object]:
        """The schemas of the patterns that it matches. One that it only may match admits all."""
        if (validator := self.validator()) is None:
            return [True]
        if (key := (id(patterns), name)) not in self._matched:
            matches = ((validator.matches(p, name), each) for p, each in patterns.items())
            self._matched[key] = [each if m else True for m, each in matches if m is not False]
        return list(self._matched[key])

    def _unevaluated(self, kind: type, members: Members, schema: Schema) -> Members:
        """Those that no part describes, whichever of its branches and conditions hold."""
        left, waiting, seen = dict(members), list[object]([schema]), set[int]()
        while waiting and left and self.budget.take_step():
            if not isinstance(part := waiting.pop(), dict) or id(part) in seen:
                continue
            seen.add(id(part))
            self.budget.steps_left -= len(left) // 2
            is_unknown = "$ref" in part and self.target(part) is None
            is_closed = part is not schema and _UNEVALUATED[kind] in part
            if is_unknown or is_closed or any(keyword in part for keyword in _MAY_EVALUATE_ANY):
                return {}
            for key, _, its_schema in list(self._described(kind, left, part)):
                if its_schema is not None:
                    left.pop(key, None)
            waiting += [self.target(part), *map(part.get, ("if", "then", "else"))]
            waiting += [each for key in ("allOf", *UNIONS) for each in self.array(part, key)]
            dependents = [each for key in _DEPENDENTS for each in mapping(part, key).values()]
            self.budget.steps_left -= len(dependents)
            waiting += dependents
        return left

    def admits(self, schema: Schema, type_name: str) -> bool:
        if "type" not in schema or schema["type"] == type_name:
            return True
        return type_name in self.array(schema, "type")

    def parts(self, schema: object) -> list[Schema]:
        """The schema, and all that it takes in by `$ref` and `allOf`."""
        if id(schema) not in self._parts:
            waiting, found = [schema], dict[int, Schema]()
            while waiting:
                if (part := waiting.pop()) is False:
                    part = _ADMITS_NOTHING
                if isinstance(part, dict) and id(part) not in found and self.budget.take_step():
                    found[id(part)] = part
                    waiting += [*self.array(part, "allOf"), self.target(part)]
            self._parts[id(schema)] = list(found.values())
        self.budget.steps_left -= len(self._parts[id(schema)]) // 2
        return self._parts[id(schema)]

    def listed(self, schema: object, depth: int = 0) -> set[object] | None:
        """The keys of the only values but null that it admits. None if it does not list them."""
        if id(schema) not in self._listed and self.budget.take_step(depth):
            self._listed[id(schema)] = None  # For a schema that comes back to itself.
            lists = [each for part in self.parts(schema) for each in self._lists(part, depth)]
            self.budget.steps_left -= sum(map(len, lists)) // 8
            self._listed[id(schema)] = set.intersection(*lists) if lists else None
        return self._listed.get(id(schema))

    def _lists(self, part: Schema, depth: int) -> Iterator[set[object]]:
        if values := [part["const"]] if "const" in part else self.array(part, "enum"):
            yield set(map(key_of, values))
        if part.get("type") == "null":
            yield set()
        for choices in self.unions(part):
            values_of_all = set[object]()
            for choice in choices:
                if (listed := self.listed(choice, depth + 1)) is None:
                    break
                self.budget.steps_left -= 1 + len(listed) // 8
                if not self.budget.take_step():
                    break
                values_of_all |= listed
            else:
                yield values_of_all

    def target(self, schema: Schema) -> object:
        if not isinstance(schema.get("$ref"), str):
            return None
        if self._references is None:
            references = References(self._root, self.budget.steps_left)
            if references.steps > self.budget.steps_left:
                self.budget.steps_left = -1
                return None
            self._references = references
        target = self._references.target(schema)
        self.budget.steps_left -= self._references.steps
        self._references.steps = 0
        return target
