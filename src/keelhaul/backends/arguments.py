"""Whether a tool call's arguments are ones that its tool could be run with."""

from collections.abc import Iterator
from itertools import chain, repeat
from typing import Any

import msgspec

from keelhaul.backends.references import References

# The schema is a tenant's, and this runs on the event loop. Past these, another process checks it.
_MOST_STEPS, _MOST_DEPTH = 20_000, 64
_UNIONS = ("anyOf", "oneOf")
_TYPE_NAMES: dict[type, str] = {dict: "object", list: "array", type(None): "null"}


def parse(arguments: str) -> dict[str, Any] | None:
    """None unless they are a JSON object, which servers demand of the calls in a history."""
    try:
        return msgspec.json.decode(arguments, type=dict[str, Any])
    except (msgspec.DecodeError, ValueError, RecursionError):
        return None


class Requirements:
    """Finds a required member that is missing, or is null though its type cannot be.

    Other faults are left to the caller, whose library may well take "5" for a number.
    """

    def __init__(self, most_steps: float = _MOST_STEPS, most_depth: int = _MOST_DEPTH) -> None:
        # Whether those limits have left anything unchecked.
        self.has_given_up = False
        self._steps_left, self._most_depth = most_steps, most_depth
        self._root: object = None
        # By the id of each tool's schema.
        self._references: dict[int, References] = {}

    def are_unmet(self, arguments: dict[str, Any], parameters: object) -> bool:
        self._root = parameters
        return self._lacks(arguments, parameters, 0)

    def _lacks(self, value: object, schema: object, depth: int) -> bool:
        if not isinstance(schema, dict) or type(value) not in _TYPE_NAMES:
            return False
        if self._steps_left <= 0 or depth > self._most_depth:
            self.has_given_up = True
            return False
        self._steps_left -= 1
        if value is None and schema.get("nullable"):
            return False
        if value is None and not self._admits(schema, value):
            return True
        branches = [self._list(schema, keyword) for keyword in _UNIONS]
        for choices in filter(None, branches):
            fitting = self._meant(choices, value)
            # A value of the wrong type is the caller's to judge, unless it is null.
            is_judged = bool(fitting) or value is None
            if is_judged and all(self._lacks(value, each, depth + 1) for each in fitting):
                return True
        parts = [(value, each) for each in (*self._list(schema, "allOf"), self._target(schema))]
        if isinstance(value, list):
            self._steps_left -= len(value) // 8
            # Older drafts give a tuple's schemas as `items`.
            leading = self._list(schema, "prefixItems") or self._list(schema, "items")
            schemas = chain(leading, repeat(schema.get("items")))
            parts += [pair for pair in zip(value, schemas, strict=False) if pair[0] is not None]
        elif isinstance(value, dict):
            required = {name for name in self._list(schema, "required") if isinstance(name, str)}
            if not required <= value.keys():
                return True
            self._steps_left -= len(value) // 8
            properties = found if isinstance(found := schema.get("properties"), dict) else {}
            # Which members a pattern covers is too costly to find out here.
            others = None if "patternProperties" in schema else schema.get("additionalProperties")
            given = (name for name in value if name in required or value[name] is not None)
            parts += [(value[name], properties.get(name, others)) for name in given]
        return any(self._lacks(part, its_schema, depth + 1) for part, its_schema in parts)

    def _meant(self, choices: list[object], value: object) -> list[object]:
        """The branches of a union that the value may be meant for, by its type and its tags."""
        fitting = [
            (choice, parts)
            for choice in choices
            for parts in self._alternatives(choice)
            if self._all_admit(parts, value)
        ]
        if isinstance(value, dict) and len(fitting) > 1:
            tags = [self._tags(parts, value) for _, parts in fitting]
            # A value that no branch lists tells none apart, and is the caller's to judge.
            listed = {name for each in tags for name, is_listed in each.items() if is_listed}
            fitting = [
                pair
                for pair, each in zip(fitting, tags, strict=True)
                if all(is_listed or name not in listed for name, is_listed in each.items())
            ] or fitting
        return list({id(choice): choice for choice, _ in fitting}.values())

    def _alternatives(self, choice: object) -> Iterator[list[dict[str, Any]]]:
        """The parts of a branch, or of each of its own branches if it is a union too."""
        waiting, seen = [choice], set[int]()
        while waiting and self._take_step():
            if (schema := waiting.pop()) is False or id(schema) in seen:
                continue
            seen.add(id(schema))
            parts = self._parts(schema)
            inner = [each for p in parts for key in _UNIONS for each in self._list(p, key)]
            if inner and not any(part.get("nullable") or "properties" in part for part in parts):
                waiting += inner
            else:
                yield parts
        if waiting:
            yield []  # What was left unread may admit anything.

    def _parts(self, schema: object) -> list[dict[str, Any]]:
        """The schema, and all that it takes in by `$ref` and `allOf`."""
        waiting, found = [schema], dict[int, dict[str, Any]]()
        while waiting:
            part = waiting.pop()
            if isinstance(part, dict) and id(part) not in found and self._take_step():
                found[id(part)] = part
                waiting += [*self._list(part, "allOf"), self._target(part)]
        return list(found.values())

    def _all_admit(self, parts: list[dict[str, Any]], value: object) -> bool:
        if value is None:
            # `_lacks` follows a null through the parts, in the order that `nullable` needs.
            return True
        return all(self._admits(part, value) for part in parts) and all(
            type(value) in map(type, listed) for listed in self._enums(parts)
        )

    def _tags(self, parts: list[dict[str, Any]], value: dict[str, Any]) -> dict[str, bool]:
        """For each plain member that has a `const` or an `enum`: whether that lists its value."""
        tags: dict[str, bool] = {}
        for part in parts:
            if not isinstance(properties := part.get("properties"), dict) or not self._take_step():
                continue
            self._steps_left -= min(len(properties), len(value)) // 8
            for name in properties.keys() & value.keys():
                if type(value[name]) not in _TYPE_NAMES:
                    for listed in self._enums(self._parts(properties[name])):
                        tags[name] = tags.get(name, True) and value[name] in listed
        return tags

    def _enums(self, parts: list[dict[str, Any]]) -> Iterator[list[object]]:
        lists = ([part["const"]] if "const" in part else self._list(part, "enum") for part in parts)
        return filter(None, lists)

    def _take_step(self) -> bool:
        self._steps_left -= 1
        self.has_given_up |= self._steps_left < 0
        return self._steps_left >= 0

    def _admits(self, schema: object, value: object) -> bool:
        if not isinstance(schema, dict) or "type" not in schema:
            return True
        if value is None and schema.get("nullable"):
            return True
        name = _TYPE_NAMES[type(value)]
        return schema["type"] == name or name in self._list(schema, "type")

    def _list(self, schema: dict[str, Any], keyword: str) -> list[object]:
        members = found if isinstance(found := schema.get(keyword), list) else []
        self._steps_left -= len(members)
        return members

    def _target(self, schema: dict[str, Any]) -> object:
        if not isinstance(schema.get("$ref"), str):
            return None
        known = self._references.get(id(self._root))
        references = known or References(self._root, self._steps_left)
        if known is None and references.steps > self._steps_left:
            self.has_given_up, self._steps_left = True, 0
            return None
        self._references[id(self._root)] = references
        target = references.target(schema)
        self._steps_left -= references.steps
        references.steps = 0
        return target
