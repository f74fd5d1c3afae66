"""Restate a schema in draft 2020-12. Real schemas mix in older drafts' forms, and OpenAPI's."""

import re
from typing import Any
from urllib.parse import quote, unquote

from keelhaul.backends.patterns import with_wide_words

# The members of these are named by the schema's author, and are no keywords.
NAMED_SCHEMAS = (
    *("properties", "patternProperties", "dependentSchemas", "dependencies"),
    *("$defs", "definitions"),
)
_VALUES = ("const", "enum", "default", "examples", "example", "dependentRequired")
# Those that can refuse null, other than `type`.
_ABOUT_NULL = ("$ref", "const", "enum", "allOf", "anyOf", "oneOf", "not", "if", "then", "else")


def modernize(part: object) -> list[dict[str, Any]]:
    """Changes it in place. Returns it and every schema within it."""
    if isinstance(part, list):
        return [found for each in part for found in modernize(each)]
    if not isinstance(part, dict):
        return []
    # Clients write null for a keyword that they leave out.
    for keyword in [name for name in part if part[name] is None and name != "const"]:
        del part[keyword]
    _from_older_drafts(part)
    if isinstance(patterns := part.get("patternProperties"), dict):
        part["patternProperties"] = {with_wide_words(each): patterns[each] for each in patterns}
    found = [part]
    for keyword, member in part.items():
        if keyword in NAMED_SCHEMAS and isinstance(member, dict):
            found += modernize(list(member.values()))
        elif keyword not in _VALUES and isinstance(member, dict | list):
            found += modernize(member)
    return found + _from_openapi(part)


def _from_older_drafts(part: dict[str, Any]) -> None:
    part.pop("$schema", None)
    if isinstance(required := part.get("required"), bool):
        del part["required"]
    elif isinstance(required, list) and all(isinstance(name, str) for name in required):
        part["required"] = list(dict.fromkeys(required))
    rest = part.pop("additionalItems", True)
    if isinstance(part.get("items"), list):
        part["prefixItems"], part["items"] = part["items"] or [{}], rest
    for flag, bound in ("exclusiveMinimum", "minimum"), ("exclusiveMaximum", "maximum"):
        if isinstance(part.get(flag), bool) and part.pop(flag) and bound in part:
            part[flag] = part.pop(bound)
    if isinstance(name := part.get("$id"), str) and name.startswith("#"):
        part["$anchor"] = part.pop("$id")[1:]
    part.pop("$recursiveAnchor", None)
    if part.pop("$recursiveRef", None):
        part["$ref"] = "#"
    if isinstance(target := part.get("$ref"), str):
        target = re.sub(r"(?<!/\$defs)/items(?=/\d+(/|$))", "/prefixItems", target)
        # Generators name a definition such as `Page[int]` as it is, where a URI has escapes.
        base, mark, fragment = target.partition("#")
        part["$ref"] = base + mark + quote(unquote(fragment), safe="/$~")


def _from_openapi(part: dict[str, Any]) -> list[dict[str, Any]]:
    """`nullable` admits null, whatever stands beside it. Returns any schema that this makes."""
    # Generators mark every branch of a nullable union.
    branches = part["oneOf"] if isinstance(part.get("oneOf"), list) else []
    marked = [each for each in (part, *branches) if isinstance(each, dict)]
    if not any(each.get("nullable") is True for each in marked):
        return []
    if others := {keyword: part.pop(keyword) for keyword in _ABOUT_NULL if keyword in part}:
        part["if"], part["else"] = {"type": "null"}, others
    kinds = [part["type"]] if isinstance(part.get("type"), str) else part.get("type")
    if isinstance(kinds, list) and "null" not in kinds:
        part["type"] = [*kinds, "null"]
    return [others] if others else []
