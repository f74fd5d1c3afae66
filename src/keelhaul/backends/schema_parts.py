"""Walk the parts of a schema that some value could be checked against."""

from collections.abc import Iterator
from typing import Any

import referencing.jsonschema
from jsonschema_specifications import REGISTRY as META_SCHEMAS  # type: ignore[import-untyped]

# Keywords that hold a schema or a list of them, and those that hold schemas by name.
_DIRECT = (
    *("allOf", "anyOf", "oneOf", "not", "if", "then", "else"),
    *("items", "prefixItems", "additionalItems", "unevaluatedItems", "contains"),
    *("additionalProperties", "unevaluatedProperties", "propertyNames"),
)
_NAMED = ("properties", "patternProperties", "dependentSchemas", "dependencies")


def reachable_parts(schema: dict[str, Any], draft_id: str) -> Iterator[tuple[dict[str, Any], Any]]:
    """Each with the resolver of its references. Raises if one of those leads nowhere."""
    resource_of = referencing.jsonschema.specification_with(draft_id).create_resource
    root = META_SCHEMAS.resolver_with_root(resource_of(schema))
    waiting: list[tuple[object, Any]] = [(schema, root)]
    seen = set()
    while waiting:
        part, resolver = waiting.pop()
        if not isinstance(part, dict) or id(part) in seen:
            continue
        seen.add(id(part))
        yield part, resolver
        for name in ("$ref", "$dynamicRef"):
            if isinstance(part.get(name), str):
                target = resolver.lookup(part[name])
                # The standard's meta-schemas are sound, and each is read by its own draft's rules.
                if part[name].partition("#")[0] not in META_SCHEMAS:
                    waiting.append((target.contents, target.resolver))
        for child in _children(part):
            if isinstance(child, dict):
                waiting.append((child, resolver.in_subresource(resource_of(child))))


def _children(part: dict[str, Any]) -> Iterator[object]:
    for name, member in part.items():
        if name in _NAMED and isinstance(member, dict):
            yield from member.values()
        elif name in _DIRECT:
            yield from member if isinstance(member, list) else [member]
