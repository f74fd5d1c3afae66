"""Match a schema's pattern, which is in ECMAScript's dialect, with the engines at hand."""

import contextlib
import functools
import re
import unicodedata
import warnings
from collections.abc import Callable, Iterator

import jsonschema_rs

from keelhaul.backends.character_classes import with_plain_classes

_ESCAPE = r"\\[pP]\{[A-Z][a-z]?\}|\\."
_PART = re.compile(rf"{_ESCAPE}|\[(?:\\.|[^\]\\])*\]|\$|\(\?<(?![=!])", re.DOTALL)
# To ECMAScript, a hyphen after an escape such as `\w` begins no range.
_IN_A_CLASS = re.compile(r"(\\[wdsWDS])-|\\.", re.DOTALL)
# Python's `$` also matches before a last line break.
_IN_PYTHON = {"$": r"\Z", r"\z": r"\Z", "(?<": "(?P<", "[^]": r"[\s\S]"}
# Rust's engine reads these in its own way.
_UNFIT_FOR_RUST = re.compile(r"\\[<>]")
_JOINERS, _RARE_LETTER = "\u200c\u200d", "\N{LISU LETTER BA}"
# Engines differ on what these cover beyond ASCII.
_CLASS_ESCAPE = re.compile(r"\\[wdsbWDSB]")
_WORD_ESCAPE = re.compile(r"\\[wbWB]")
# To ECMAScript `[]` is a whole class, and an emoji is two characters below `\uFFFF`. A schema
# does not show Python's verbose flag either, but such a pattern has spaces, lines or comments.
_AMBIGUOUS = re.compile(r"\[\^?\]|\\u(?i:d[89a-f]|ffff)|^\^? |\n| #")
_SLOW_TO_COMPILE, _REPEATED_GROUP = re.compile(r"\\[pP].*\{(\d*,)?\d\d"), re.compile(r"\)[*+{]")


def depends_on_engine(pattern: str, text: str) -> bool:
    if _AMBIGUOUS.search(pattern):
        return True
    if text.isascii() or not _CLASS_ESCAPE.search(pattern):
        return False
    if with_plain_classes(pattern) != pattern:
        return True
    # No engine, under any flags, matches a text that this misses.
    widest = linear_reading("(?mis)" + _PART.sub(_widened, pattern))
    return widest is None or widest(text) or widest(text.strip())


def _widened(match: re.Match[str]) -> str:
    """With a class escape, it takes every character beyond ASCII. A word may end anywhere."""
    if (part := match[0]) in (r"\b", r"\B"):
        return "(?:)"
    return f"(?:{part}|[^\\x00-\\x7f])" if _CLASS_ESCAPE.search(part) else part


@functools.lru_cache(maxsize=256)
def linear_reading(pattern: str) -> Callable[[str], bool] | None:
    """As in pydantic, it never backtracks. None if Rust's engine is unfit for it."""
    if _UNFIT_FOR_RUST.search(pattern) or with_plain_classes(pattern) != pattern:
        return None
    # Rust compiles a class once for each repeat, so `\p{L}{1,150}` takes tens of milliseconds.
    # Python needs a repeated group to take exponential time.
    if _SLOW_TO_COMPILE.search(pattern) and not _REPEATED_GROUP.search(pattern):
        return None
    try:
        return jsonschema_rs.Draft202012Validator(
            {"pattern": pattern}, pattern_options=jsonschema_rs.RegexOptions()
        ).is_valid
    except jsonschema_rs.ValidationError:
        return None


def readings_of(pattern: str, text: str) -> Iterator[bool]:
    """Whether it matches if `\\w` goes beyond ASCII, and if not. Empty if Python cannot read it.

    Users of pydantic mean the first, and the standard the second.
    """
    # A category is spelled out as those of this text's characters that are in it.
    alphabet = "".join(sorted(set(text))) if "\\p{" in pattern or "\\P{" in pattern else ""
    readings = _readings(pattern, alphabet)
    if readings and not text.isascii() and _WORD_ESCAPE.search(pattern):
        # Pydantic's `\w` has the marks that Hindi or Thai is written with, and Python's has not.
        marks = (c for c in set(text) if unicodedata.category(c)[0] == "M" or c in _JOINERS)
        if as_letters := dict.fromkeys(map(ord, marks), _RARE_LETTER):
            yield readings[0].search(text.translate(as_letters)) is not None
    yield from (reading.search(text) is not None for reading in readings)


@functools.lru_cache(maxsize=256)
def _readings(pattern: str, alphabet: str) -> list[re.Pattern[str]]:
    def members(escape: str) -> str | None:
        if escape == r"\d":
            return "0-9"
        if escape == r"\D":
            return r"\x00-/:-\U0010ffff"
        if not escape.endswith("}") or len(escape) < len(r"\p{L}"):
            return None
        is_in, name = escape[1] == "p", escape[3:-1]
        found = (c for c in alphabet if unicodedata.category(c).startswith(name) == is_in)
        # The last is no character, and keeps the class from being empty.
        return "".join(f"\\U{ord(c):08x}" for c in (*found, "\U0010ffff"))

    def in_python(match: re.Match[str]) -> str:
        if (part := match[0]) in _IN_PYTHON:
            return part if part == "$" and "(?m" in pattern else _IN_PYTHON[part]
        if part.startswith("["):
            part = _IN_A_CLASS.sub(lambda inner: f"{inner[1]}\\-" if inner[1] else inner[0], part)
            return re.sub(_ESCAPE, lambda inner: members(inner[0]) or inner[0], part)
        return f"[{listed}]" if (listed := members(part)) else part

    translated = _PART.sub(in_python, pattern)
    with (
        warnings.catch_warnings(action="error"),
        contextlib.suppress(re.error, Warning, ValueError),
    ):
        return [re.compile(translated, flags) for flags in (re.UNICODE, re.ASCII)]
    return []
