"""Find where a JSON value certainly breaks a schema.

Some keywords are not checked, so a subschema can pass in doubt. A failure is always certain. Under
`not`, `if`, `oneOf` and the like, a pass in doubt gets the benefit of that doubt.

A strict schema has its formats and all its patterns checked, and nothing passes it in doubt.

A short schema can ask for any amount of work, so this runs only in a process with limits.
"""

import functools
import json
from collections.abc import Callable, Iterable
from decimal import Decimal
from fractions import Fraction
from typing import Any, NamedTuple

import jsonschema
import jsonschema_rs
import referencing
from jsonschema import ValidationError

from keelhaul.backends.character_classes import with_plain_classes
from keelhaul.backends.patterns import readings_of
from keelhaul.backends.schema_parts import reachable_parts
from keelhaul.backends.string_formats import is_python_pattern, spellings

Errors = Iterable[ValidationError] | None
Keyword = Callable[[Any, Any, Any, Any], Errors]

# The members of these are named by the schema's author, and are no keywords.
_NAMED_SCHEMAS = ("properties", "$defs", "definitions", "dependentSchemas")
# Each as the latest draft that has it defines it.
_ALL_KEYWORDS: dict[str, Keyword] = {
    **jsonschema.Draft7Validator.VALIDATORS,
    **jsonschema.Draft201909Validator.VALIDATORS,
    **jsonschema.Draft202012Validator.VALIDATORS,
}
# A keyword is read only for a value of the type that it is about.
_SAMPLES = (1, "a", [None], {"a": None})


class UncheckableError(Exception):
    """A strict schema has a malformed keyword, or a reference that leads nowhere."""


class _Verdict(NamedTuple):
    error: ValidationError | None = None
    is_in_doubt: bool = False

    @property
    def surely_passes(self) -> bool:
        return self.error is None and not self.is_in_doubt


def parse(text: str | bytes) -> Any:
    """Strict JSON, in which 1.0 is 1 as it is to a schema. Raises ValueError."""
    return json.loads(text, parse_float=_number, parse_constant=int)


def _number(text: str) -> float | int:
    number = float(text)
    # In decimal, since the float that is nearest to 1e23 is another whole number.
    return int(Decimal(repr(number))) if number.is_integer() else number


def first_breach(value: object, schema: dict[str, Any], *, is_strict: bool = False) -> str | None:
    """The keyword that the value breaks, and where. It quotes nothing of the value."""
    check, validator_class = _check_for(_draft_of(schema), is_strict=is_strict)
    try:
        check.begin(schema)
        validator = validator_class(schema, registry=referencing.Registry())
        breach = next(validator.iter_errors(value), None)
    except (RecursionError, MemoryError):
        raise
    except Exception as error:
        # The library may raise anything for a malformed `$id`, which says nothing of the output.
        if is_strict:
            raise UncheckableError from error
        return None
    if breach is None and is_strict and check.is_in_doubt:
        raise UncheckableError
    return breach and f"`{breach.validator or 'false'}` at {_place(breach)}"


def is_checkable(schema: dict[str, Any]) -> bool:
    """False if some part of this strict schema would leave a value of its type in doubt."""
    draft = _draft_of(schema)
    check, validator_class = _check_for(draft, is_strict=True)
    try:
        check.begin(schema)
        validator = validator_class(schema, registry=referencing.Registry())
        for part, resolver in reachable_parts(schema, draft.ID_OF(draft.META_SCHEMA)):
            for sample in _SAMPLES:
                check.forget_doubts()
                errors = list(validator.descend(sample, part, resolver=resolver))
                if check.is_in_doubt and all(error.validator != "type" for error in errors):
                    return False
    except (RecursionError, MemoryError):
        raise
    except Exception:
        # As in `first_breach`.
        return False
    return True


def _draft_of(schema: dict[str, Any]) -> Any:
    if isinstance(schema.get("$schema"), str):
        return jsonschema.validators.validator_for(schema, jsonschema.Draft202012Validator)
    return jsonschema.Draft202012Validator


def _place(error: ValidationError) -> str:
    """A member is named only if the schema names it, since other names are the output's text."""
    named = set(error.absolute_schema_path)
    parts = (
        f"[{part}]" if isinstance(part, int) else f".{part}" if part in named else ".*"
        for part in error.absolute_path
    )
    return "$" + "".join(parts)


@functools.cache
def _check_for(draft: Any, *, is_strict: bool) -> tuple["_Check", Any]:
    check = _Check(draft, is_strict=is_strict)
    return check, jsonschema.validators.extend(draft, check.keywords())  # type: ignore[no-untyped-call]


@functools.lru_cache(maxsize=256)
def _standard_check(keyword: str, wanted: str) -> Callable[[str], bool]:
    """This library knows every format and ECMAScript's patterns. Raises for a malformed one."""
    return jsonschema_rs.Draft202012Validator({keyword: wanted}, validate_formats=True).is_valid


def _canonical(value: object) -> str:
    return json.dumps(value, sort_keys=True)


def _breach(is_breach: bool) -> Errors:
    return [ValidationError("")] if is_breach else None


class _Check:
    """One draft's keywords, and what they have found out about the present value."""

    def __init__(self, draft: Any, *, is_strict: bool) -> None:
        self._library: dict[str, Keyword] = dict(draft.VALIDATORS)
        if is_strict:
            # Its author meant each keyword to hold, even one that is from another draft.
            self._library = _ALL_KEYWORDS | self._library
        self._doubts = 0
        self._is_strict = is_strict
        self._has_conditions = self._has_dynamic_anchors = False
        # By the ids of a subschema and a value, and what else the verdict depends on. Without this
        # a recursive union, such as an expression tree, takes time exponential in the depth.
        self._verdicts: dict[tuple[object, ...], _Verdict] = {}
        self._enums: dict[int, set[str]] = {}
        self._has_nullable = False

    @property
    def is_in_doubt(self) -> bool:
        return self._doubts > 0

    def forget_doubts(self) -> None:
        self._doubts = 0

    def begin(self, schema: dict[str, Any]) -> None:
        self.forget_doubts()
        self._verdicts, self._enums, self._has_conditions = {}, {}, False
        self._has_dynamic_anchors = self._has_nullable = False
        self._prepare(schema)

    def _prepare(self, part: object) -> None:
        if isinstance(part, list):
            for item in part:
                self._prepare(item)
        elif isinstance(part, dict):
            self._has_conditions |= "if" in part
            self._has_nullable |= part.get("nullable") is True
            self._has_dynamic_anchors |= "$dynamicAnchor" in part or "$recursiveAnchor" in part
            if isinstance(part.get("$schema"), str):
                del part["$schema"]  # It would switch to the library's own keywords.
            for name, member in part.items():
                if name in _NAMED_SCHEMAS and isinstance(member, dict):
                    self._prepare(list(member.values()))
                elif name not in ("const", "enum"):
                    self._prepare(member)

    def keywords(self) -> dict[str, Keyword]:
        own: dict[str, Keyword] = {
            "pattern": self._pattern,
            "format": self._format,
            "patternProperties": self._pattern_properties,
            "additionalProperties": self._additional_properties,
            "additionalItems": self._additional_items,
            "anyOf": self._any_of,
            "contains": self._contains,
            "enum": self._enum,
            "if": self._if,
            "items": self._items,
            "multipleOf": self._multiple_of,
            "not": self._not,
            "oneOf": self._one_of,
            "uniqueItems": self._unique_items,
        }
        for name in ("$ref", "$dynamicRef", "$recursiveRef"):
            own[name] = functools.partial(self._ref, name)
        for name in ("unevaluatedItems", "unevaluatedProperties"):
            own[name] = functools.partial(self._unevaluated, name)
        for name in ("exclusiveMinimum", "exclusiveMaximum"):
            own[name] = functools.partial(self._exclusive_bound, name)
        return {
            name: functools.partial(self._first_error, own.get(name, keyword))
            for name, keyword in self._library.items()
        }

    def _first_error(self, keyword: Keyword, *arguments: Any) -> Errors:
        # OpenAPI's way to allow null, which holds whatever stands beside it.
        if arguments[2] is None and arguments[3].get("nullable") is True:
            return None
        try:
            for error in keyword(*arguments) or ():
                return [error]
        except (RecursionError, MemoryError):
            raise
        except Exception:
            # The library may raise anything for a malformed keyword. The others still hold.
            # Clients write null for a keyword that they leave out.
            self._doubts += arguments[1] is not None
        return None

    def _judge(self, validator: Any, value: object, schema: object) -> _Verdict:
        """Whether doubt in it counts is for the caller to say."""
        key = id(schema), id(value), self._scope(validator)
        return self._remembered(key, lambda: validator.descend(value, schema))

    def _scope(self, validator: Any) -> tuple[str, ...]:
        """The resources on the way here, outermost first, by which dynamic references resolve."""
        if not self._has_dynamic_anchors:
            return ()
        innermost_first = [uri for uri, _ in validator._resolver.dynamic_scope()]
        return tuple(dict.fromkeys(reversed(innermost_first)))

    def _remembered(self, key: tuple[object, ...], find: Callable[[], Errors]) -> _Verdict:
        if (verdict := self._verdicts.get(key)) is None:
            # A schema that comes back to itself for the same value says nothing of it.
            self._verdicts[key] = _Verdict(is_in_doubt=True)
            before = self._doubts
            error = next(iter(find() or ()), None)
            verdict = self._verdicts[key] = _Verdict(error, not error and self._doubts > before)
            self._doubts = before
        return verdict

    def _passed_on(self, verdict: _Verdict) -> Errors:
        self._doubts += verdict.is_in_doubt
        if (error := verdict.error) is None:
            return None
        # A copy, since the library adds to an error's paths on the way up.
        keyword: Any = error.validator
        return [ValidationError("", keyword, error.path, schema_path=error.schema_path)]

    def _format(self, validator: Any, name: str, value: object, schema: object) -> Errors:
        if not isinstance(value, str):
            return None
        if not self._is_strict:
            return self._passed_on(_Verdict(is_in_doubt=True))
        if name == "regex" and is_python_pattern(value):
            return None
        return _breach(not any(map(_standard_check("format", name), spellings(name, value))))

    def matches(self, pattern: str, text: str) -> bool | None:
        """None if that is in doubt."""
        if (rewritten := with_plain_classes(pattern)) == pattern:
            return self._matches_as_written(pattern, text)
        # The schema's author may have meant ECMAScript's classes, or pydantic's.
        is_match = self._matches_as_written(rewritten, text)
        if not self._is_strict:
            return is_match if is_match == self._matches_as_written(pattern, text) else None
        try:
            return is_match or self._matches_as_written(pattern, text)
        except jsonschema_rs.ValidationError:
            return False  # Only pydantic can read it.

    def _matches_as_written(self, pattern: str, text: str) -> bool | None:
        verdicts = readings_of(pattern, text)
        if (first := next(verdicts, None)) is None:
            return _standard_check("pattern", pattern)(text) if self._is_strict else None
        if self._is_strict:
            # The schema's author may have meant any reading. One that fails can take far longer.
            return first or any(verdicts)
        return first if all(each == first for each in verdicts) else None

    def _pattern(self, validator: Any, pattern: str, value: object, schema: object) -> Errors:
        is_match = self.matches(pattern, value) if isinstance(value, str) else True
        self._doubts += is_match is None
        return _breach(is_match is False)

    def _pattern_properties(self, validator: Any, wanted: Any, value: Any, schema: Any) -> Errors:
        for pattern, subschema in wanted.items() if isinstance(value, dict) else ():
            for name, member in value.items():
                self._doubts += (is_match := self.matches(pattern, name)) is None
                if is_match:
                    yield from validator.descend(member, subschema, path=name, schema_path=pattern)
        return None

    def _ref(self, name: str, validator: Any, ref: str, value: object, schema: object) -> Errors:
        # The registry is empty and fetches nothing, so a reference to the outside raises an error.
        follow = functools.partial(self._library[name], validator, ref, value, schema)
        # With the keyword, since the schema that holds it may have a verdict of its own.
        key = id(schema), id(value), self._scope(validator), name
        return self._passed_on(self._remembered(key, follow))

    def _additional_properties(
        self, validator: Any, wanted: Any, value: Any, schema: Any
    ) -> Errors:
        if (patterns := schema.get("patternProperties")) and isinstance(value, dict):
            found = {name: {self.matches(each, name) for each in patterns} for name in value}
            self._doubts += any(None in each for each in found.values())
            value = {name: member for name, member in value.items() if found[name] == {False}}
            schema = {"properties": schema.get("properties", {})}
        return self._library["additionalProperties"](validator, wanted, value, schema)

    def _any_of(self, validator: Any, choices: Any, value: object, schema: object) -> Errors:
        is_in_doubt = False
        for choice in choices:
            verdict = self._judge(validator, value, choice)
            if verdict.surely_passes:
                return None
            is_in_doubt |= verdict.is_in_doubt
        self._doubts += is_in_doubt
        return _breach(not is_in_doubt)

    def _one_of(self, validator: Any, choices: Any, value: object, schema: object) -> Errors:
        if value is None and self._has_nullable:
            # Generators mark every branch of a nullable union.
            return self._any_of(validator, choices, value, schema)
        return self._count([self._judge(validator, value, each) for each in choices], 1, 1)

    def _not(self, validator: Any, other: object, value: object, schema: object) -> Errors:
        return self._count([self._judge(validator, value, other)], 0, 0)

    def _contains(self, validator: Any, wanted: object, value: object, schema: Any) -> Errors:
        if not isinstance(value, list):
            return None
        verdicts = [self._judge(validator, item, wanted) for item in value]
        least, most = schema.get("minContains", 1), schema.get("maxContains", len(value))
        return self._count(verdicts, least, most)

    def _count(self, verdicts: list[_Verdict], least: int, most: int) -> Errors:
        """A breach if the number that pass cannot be in this range."""
        surely = sum(verdict.surely_passes for verdict in verdicts)
        possibly = sum(verdict.error is None for verdict in verdicts)
        is_breach = possibly < least or surely > most
        self._doubts += not is_breach and (surely < least or possibly > most)
        return _breach(is_breach)

    def _if(self, validator: Any, condition: object, value: object, schema: Any) -> Errors:
        verdict = self._judge(validator, value, condition)
        branches = [schema.get("then", True), schema.get("else", True)]
        if not verdict.is_in_doubt:
            branch = branches[verdict.error is not None]
            return self._passed_on(self._judge(validator, value, branch))
        self._doubts += 1
        return self._any_of(validator, branches, value, schema)

    def _unevaluated(self, name: str, *arguments: Any) -> Errors:
        before = self._doubts
        errors = list(self._library[name](*arguments) or ())
        # The library takes an `if` in doubt as met, and so overlooks what `else` evaluates.
        return None if self._has_conditions and self._doubts > before else errors

    def _items(self, validator: Any, wanted: Any, value: object, schema: Any) -> Errors:
        if (
            "prefixItems" in self._library
            and "prefixItems" in schema
            and not isinstance(wanted, list)
        ):
            return _ALL_KEYWORDS["items"](validator, wanted, value, schema)
        # Schemas that name no draft often give a tuple in the form of the older ones.
        is_older_form = isinstance(wanted, list) and "prefixItems" in self._library
        return self._library["prefixItems" if is_older_form else "items"](
            validator, wanted, value, schema
        )

    def _additional_items(self, validator: Any, wanted: Any, value: object, schema: Any) -> Errors:
        """It has a meaning only beside a list of `items`. The library raises beside a boolean."""
        if not isinstance(schema.get("items"), list):
            return None
        return self._library["additionalItems"](validator, wanted, value, schema)

    def _exclusive_bound(self, name: str, validator: Any, bound: Any, *rest: Any) -> Errors:
        # In draft 4 this is a flag, which the library would take for 0 or 1.
        if isinstance(bound, bool):
            value, schema = rest
            limit = schema.get(name.removeprefix("exclusive").lower())
            return _breach(bound and validator.is_type(value, "number") and value == limit)
        return self._library[name](validator, bound, *rest)

    def _enum(self, validator: Any, allowed: Any, value: object, schema: object) -> Errors:
        """Takes constant time, where the library's own check goes through the list."""
        if id(allowed) not in self._enums:
            self._enums[id(allowed)] = set(map(_canonical, allowed))
        return _breach(_canonical(value) not in self._enums[id(allowed)])

    def _multiple_of(self, validator: Any, unit: Any, value: object, schema: object) -> Errors:
        """In decimal, as the numbers were written. In binary 19.99 is no multiple of 0.01."""
        is_number = validator.is_type(value, "number")
        return _breach(is_number and Fraction(repr(value)) % Fraction(repr(unit)) != 0)

    def _unique_items(self, validator: Any, wanted: bool, value: object, schema: object) -> Errors:
        """Takes linear time, where the library's own check compares every pair of objects."""
        if wanted and isinstance(value, list):
            return _breach(len(set(map(_canonical, value))) < len(value))
        return None
