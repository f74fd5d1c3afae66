"""Read a loose tool's schema, which may be malformed, within a budget of steps."""

from collections.abc import Iterator
from itertools import chain, repeat
from typing import Any

from keelhaul.backends.references import References

Schema = dict[str, Any]

UNIONS = ("anyOf", "oneOf")
# The types of the values that can lack something.
TYPE_NAMES: dict[type, str] = {dict: "object", list: "array", type(None): "null"}


def key_of(value: object) -> object:
    """What stands for it in a set of listed values. A container goes by its type alone."""
    return type(value) if isinstance(value, dict | list) else value


def mapping(schema: Schema, keyword: str) -> Schema:
    return found if isinstance(found := schema.get(keyword), dict) else {}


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


class SchemaReader:
    """What it says is of no use once the budget's steps have run out."""

    def __init__(self, root: object, budget: Budget) -> None:
        self.budget, self._root = budget, root
        self._references: References | None = None
        # By the id of each schema.
        self._parts: dict[int, list[Schema]] = {}
        self._listed: dict[int, set[object] | None] = {}

    def array(self, schema: Schema, keyword: str) -> list[object]:
        members = found if isinstance(found := schema.get(keyword), list) else []
        self.budget.steps_left -= len(members)
        return members

    def unions(self, schema: Schema) -> list[list[object]]:
        """These cost nothing yet, since a value is seldom tried against every branch."""
        return [found for key in UNIONS if (found := schema.get(key)) and isinstance(found, list)]

    def required(self, schema: Schema) -> set[str]:
        return {name for name in self.array(schema, "required") if isinstance(name, str)}

    def contents(self, value: object, schema: Schema) -> Iterator[tuple[object, object, object]]:
        """The name or index of each member or item, its value and its schema."""
        if isinstance(value, list):
            self.budget.steps_left -= len(value) // 8
            # Older drafts give a tuple's schemas as `items`.
            leading = self.array(schema, "prefixItems") or self.array(schema, "items")
            schemas = chain(leading, repeat(schema.get("items")))
            return zip(range(len(value)), value, schemas, strict=False)
        if not isinstance(value, dict):
            return iter(())
        self.budget.steps_left -= len(value) // 8
        properties = mapping(schema, "properties")
        # Which members a pattern covers is too costly to find out here.
        others = None if "patternProperties" in schema else schema.get("additionalProperties")
        return ((name, member, properties.get(name, others)) for name, member in value.items())

    def admits(self, schema: Schema, type_name: str) -> bool:
        if "type" not in schema or schema["type"] == type_name:
            return True
        return type_name in self.array(schema, "type")

    def parts(self, schema: object) -> list[Schema]:
        """The schema, and all that it takes in by `$ref` and `allOf`."""
        if id(schema) not in self._parts:
            waiting, found = [schema], dict[int, Schema]()
            while waiting:
                part = waiting.pop()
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
