"""Whether a tool call's arguments are ones that its tool could be run with."""

from typing import Any

import msgspec

_MOST_REFS = 8


def parse(arguments: str) -> dict[str, Any] | None:
    """None unless they are a JSON object, which servers demand of the calls in a history."""
    try:
        return msgspec.json.decode(arguments, type=dict[str, Any])
    except (msgspec.DecodeError, ValueError, RecursionError):
        return None


def lacks_required(arguments: dict[str, Any], parameters: object) -> bool:
    """Follows only `properties`, `items` and local `$ref`, so its time is linear in the sizes."""
    parts: dict[int, tuple[frozenset[str], dict[str, Any], object]] = {}
    pending: list[tuple[object, object]] = [(arguments, parameters)]
    while pending:
        value, schema = pending.pop()
        if not isinstance(value, dict | list) or not isinstance(schema, dict):
            continue
        if id(schema) not in parts:
            parts[id(schema)] = _parts(schema, parameters)
        required, properties, items = parts[id(schema)]
        if isinstance(value, list):
            pending += [(item, items) for item in value]
        elif required <= value.keys():
            pending += [(member, properties.get(name)) for name, member in value.items()]
        else:
            return True
    return False


def _parts(schema: Any, root: object) -> tuple[frozenset[str], dict[str, Any], object]:
    for _ in range(_MOST_REFS):
        if not (isinstance(ref := schema.get("$ref"), str) and ref.startswith("#")):
            break
        target = root
        for name in ref.split("/")[1:]:
            target = target.get(name) if isinstance(target, dict) else None
        schema = target if isinstance(target, dict) else {}
    required, properties = schema.get("required"), schema.get("properties")
    names = required if isinstance(required, list) else ()
    return (
        frozenset(name for name in names if isinstance(name, str)),
        properties if isinstance(properties, dict) else {},
        schema.get("items"),
    )
