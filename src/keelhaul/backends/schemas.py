"""Find where a JSON value breaks a schema, by the verdict of `jsonschema_rs`.

A short schema can ask for any amount of work, so this runs only in a process with limits.
"""

import functools
import json
from decimal import Decimal
from typing import Any
from urllib.parse import unquote

import jsonschema_rs
from jsonschema_rs import Draft202012Validator, ValidationError

from keelhaul.backends.patterns import Pattern
from keelhaul.backends.schema_dialects import NAMED_SCHEMAS, modernize
from keelhaul.backends.string_formats import FORMATS

# A malformed one of these says nothing that could be checked, so even a strict schema may have it.
_ANNOTATIONS = (
    *("title", "description", "examples", "deprecated", "readOnly", "writeOnly", "$comment"),
    *("$id", "$anchor", "$defs", "definitions", "contentEncoding", "contentMediaType"),
)
# To describe a breach, the library tries every branch of a recursive union at every level.
_DEEPEST_DESCRIBED = 5


class UncheckableError(Exception):
    """A strict schema has a malformed keyword, or a reference that leads nowhere."""


def parse(text: str) -> Any:
    """Strict JSON, in which 1.0 is 1 as it is to a schema. Raises ValueError."""
    return json.loads(text, parse_float=_number, parse_constant=int)


def _number(text: str) -> float | int:
    number = float(text)
    # In decimal, since the float that is nearest to 1e23 is another whole number.
    return int(Decimal(repr(number))) if number.is_integer() else number


def first_breach(value: object, schema: str, *, is_strict: bool = False) -> str | None:
    """The keyword that the value breaks, and where. It quotes nothing of the value."""
    validator = _validator(schema, is_strict, has_formats=is_strict)
    if validator.is_valid(value):
        return None
    # Under `not`, `if` or `oneOf`, a value may be sound only because it lacks a format.
    may_rest_on_formats = not is_strict and '"format"' in schema
    if may_rest_on_formats and _validator(schema, is_strict, has_formats=True).is_valid(value):
        return None
    try:
        if 'ef"' not in schema or _is_within(value, _DEEPEST_DESCRIBED):
            validator.validate(value)
    except ValidationError as error:
        return _described(error)
    return "rules"


def is_checkable(schema: dict[str, Any]) -> bool:
    try:
        _validator(json.dumps(schema), True, has_formats=True)
    except UncheckableError:
        return False
    return True


@functools.lru_cache(maxsize=16)
def _validator(text: str, is_strict: bool, *, has_formats: bool) -> Draft202012Validator:
    """The library refuses a schema with any flaw, so each flaw is taken out in turn."""
    parts = modernize(schema := parse(text))
    refers_to_a_draft = any("json-schema.org" in str(part.get("$ref")) for part in parts)
    registry = _meta_schemas() if refers_to_a_draft else None
    while True:
        try:
            return Draft202012Validator(
                schema,
                formats=FORMATS,
                validate_formats=has_formats,
                keywords={"pattern": Pattern},
                registry=registry,
                offline=True,
            )
        except (ValidationError, jsonschema_rs.ReferencingError) as error:
            if path := getattr(error, "instance_path", None):
                is_changed = _drop_flaw(schema, path, parts, is_strict=is_strict)
            else:
                is_changed = not is_strict and _drop_references(parts, str(error))
        if not is_changed:
            if is_strict:
                raise UncheckableError
            return Draft202012Validator({})
        if not is_strict:
            _drop_negations(parts)


@functools.cache
def _meta_schemas() -> jsonschema_rs.Registry:
    # The import would double the time that this process takes to start.
    from jsonschema_specifications import REGISTRY  # type: ignore[import-untyped]

    return jsonschema_rs.Registry([(uri, REGISTRY.contents(uri)) for uri in REGISTRY])


def _drop_flaw(schema: Any, path: list[Any], parts: list[Any], *, is_strict: bool) -> bool:
    """In a strict schema it leaves a broken reference, which matters if a value can reach it."""
    known, part, rest = set(map(id, parts)), schema, path
    for depth, step in enumerate(path):
        if id(schema) in known:
            part, rest = schema, path[depth:]
        try:
            schema = schema[step]
        except (LookupError, TypeError):
            return False
    keyword = rest[0]
    if keyword in NAMED_SCHEMAS and len(rest) > 1:
        del part[keyword][rest[1]]
    else:
        del part[keyword]
    if is_strict and keyword not in _ANNOTATIONS:
        part["$ref"] = "#/malformed"
    return True


def _drop_references(parts: list[dict[str, Any]], message: str) -> bool:
    """The library's message quotes the end of a reference that leads nowhere."""
    broken = [
        (part, keyword)
        for part in parts
        for keyword in ("$ref", "$dynamicRef")
        if isinstance(target := part.get(keyword), str)
        and any(f"{end}'" in unquote(message) for end in unquote(target).split("#") if end)
    ]
    for part, keyword in broken:
        del part[keyword]
    return bool(broken)


def _drop_negations(parts: list[dict[str, Any]]) -> None:
    """Under these keywords, a part that has lost a rule could refuse a sound value."""
    for part in parts:
        for keyword in "not", "if", "maxContains", "unevaluatedProperties", "unevaluatedItems":
            part.pop(keyword, None)
        if "oneOf" in part:
            part.setdefault("anyOf", part.pop("oneOf"))


def _is_within(value: object, depth: int) -> bool:
    if not isinstance(value, dict | list):
        return True
    members = value.values() if isinstance(value, dict) else value
    return depth > 0 and all(_is_within(member, depth - 1) for member in members)


def _described(error: ValidationError) -> str:
    """A member is named only if the schema names it, since other names are the output's text."""
    named = set(error.evaluation_path)
    steps = (
        f"[{step}]" if isinstance(step, int) else f".{step}" if step in named else ".*"
        for step in error.instance_path
    )
    keyword = error.kind.name.removesuffix("Schema").replace("custom", "pattern")
    return f"`{keyword}` at ${''.join(steps)}"
