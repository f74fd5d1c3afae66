"""Match a schema's pattern, which is in ECMAScript's dialect, with the engines at hand."""

import contextlib
import functools
import re
import unicodedata
import warnings
from collections.abc import Iterator

_ESCAPE = r"\\[pP]\{[A-Z][a-z]?\}|\\."
_PART = re.compile(rf"{_ESCAPE}|\[(?:\\.|[^\]\\])*\]|\$|\(\?<(?![=!])", re.DOTALL)
# To ECMAScript, a hyphen after an escape such as `\w` begins no range.
_IN_A_CLASS = re.compile(r"(\\[wdsWDS])-|\\.", re.DOTALL)
# Python's `$` also matches before a last line break.
_IN_PYTHON = {"$": r"\Z", r"\z": r"\Z", "(?<": "(?P<", "[^]": r"[\s\S]"}
_JOINERS, _RARE_LETTER = "\u200c\u200d", "\N{LISU LETTER BA}"
_WORD_ESCAPE = re.compile(r"\\[wbWB]")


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
