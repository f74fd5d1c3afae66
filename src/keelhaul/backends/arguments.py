"""Whether a tool call's arguments are ones that its tool could be run with."""

from typing import Any

import msgspec


def parse(arguments: str) -> dict[str, Any] | None:
    """None unless they are a JSON object, which servers demand of the calls in a history."""
    try:
        return msgspec.json.decode(arguments, type=dict[str, Any])
    except (msgspec.DecodeError, ValueError, RecursionError):
        return None


def required_members(parameters: object) -> set[str]:
    """Those of the top level. The caller's library judges the rest, unless the tool is `strict`."""
    if not isinstance(parameters, dict):
        return set()
    return _required(parameters) | _required(_definition(parameters))


def _required(schema: object) -> set[str]:
    names = schema.get("required") if isinstance(schema, dict) else None
    return {name for name in names if isinstance(name, str)} if isinstance(names, list) else set()


def _definition(schema: dict[str, Any]) -> object:
    """Pydantic puts a recursive model among the definitions, and only a reference at the top."""
    section, _, name = str(schema.get("$ref")).removeprefix("#/").partition("/")
    definitions = schema.get(section)
    return definitions.get(name) if isinstance(definitions, dict) else None
