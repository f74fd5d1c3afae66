"""A schema's `pattern`. It may be in ECMAScript's dialect or pydantic's, so either may match."""

import contextlib
import functools
from collections.abc import Callable
from typing import Any

import jsonschema_rs
import regex

# An escape, a class, a quantifier in braces, or a character that `regex` reads in its own way.
_ESCAPE = r"\\[pPxuN]\{[^{}]*\}|\\k<\w+>|\\."
_PART = regex.compile(rf"{_ESCAPE}|\[\^\]|\[(?:\\.|[^\]\\])*\]|\{{\d*,?\d*\}}|[${{]", regex.DOTALL)
# Pydantic's `\d` takes any script's digits, but most callers could not read such a number.
_ASCII_DIGITS = {r"\d": r"\p{posix_digit}", r"\D": r"\P{posix_digit}"}
# Its `$` also matches before a last line break, and its braces can ask for a fuzzy match.
_IN_PYTHON = {"$": r"\Z", "[^]": r"[\s\S]", "{": r"\{", "{}": r"\{\}"} | _ASCII_DIGITS
_POSIX = regex.compile(r"\[:(\^?)([a-z]+):\]")
_WIDE_WORDS = {r"\w": r"[\p{L}\p{M}\p{N}_]", r"\W": r"[^\p{L}\p{M}\p{N}_]"}


class Pattern:
    """Replaces the library's keyword, whose `\\w` refuses "été". Raises if it is malformed."""

    def __init__(self, schema: dict[str, Any], value: Any, schema_path: list[str | int]) -> None:
        self._readings = _readings(value)

    def validate(self, instance: Any) -> None:
        if isinstance(instance, str) and not any(each(instance) for each in self._readings):
            raise ValueError


def with_wide_words(pattern: str) -> str:
    """For the patterns that the library matches by itself, which are those of members' names."""
    return regex.sub(r"\\.", lambda escape: _WIDE_WORDS.get(escape[0], escape[0]), pattern)


def _in_python(match: regex.Match[str], *, is_multiline: bool) -> str:
    if (part := match[0]) in _IN_PYTHON:
        return part if part == "$" and is_multiline else _IN_PYTHON[part]
    if part.startswith(r"\k<"):
        return f"(?P={part[3:-1]})"
    return regex.sub(r"\\.", lambda escape: _ASCII_DIGITS.get(escape[0], escape[0]), part)


@functools.lru_cache(maxsize=256)
def _readings(pattern: str) -> list[Callable[[str], object]]:
    written = _PART.sub(functools.partial(_in_python, is_multiline="(?m" in pattern), pattern)
    # Pydantic nests and combines classes, and its POSIX classes are ASCII.
    nested = _POSIX.sub(r"[\1[[:\2:]&&\\p{ASCII}]]", written)
    forms = [(nested, regex.V1), (written, regex.V0), (written, regex.V0 | regex.ASCII)]
    readings: list[Callable[[str], object]] = []
    for text, flags in forms if nested == written else forms[::2]:
        with contextlib.suppress(regex.error, ValueError):
            readings.append(regex.compile(text, flags).search)
    return readings or [jsonschema_rs.Draft202012Validator({"pattern": pattern}).is_valid]
