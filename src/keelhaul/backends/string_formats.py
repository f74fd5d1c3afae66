"""Allow for what pydantic writes under a schema's `format`, where the standard is narrower."""

import re
import warnings
from urllib.parse import quote

# RFC 3339 lets no unit be skipped between two others.
_SKIPPED_UNIT = re.compile(r"(?<=Y)(?=[0-9]+D)|(?<=H)(?=[0-9]+S)")
_SIGN_OR_FRACTION = re.compile(r"^-|\.[0-9]+(?=S$)")
_SCHEME_AND_HOST = re.compile(r"[^:]*:(?://[^/?#]*)?|")
# Browsers' URL standard leaves these as they are in parts of a URL, where RFC 3986 has escapes.
_LEFT_UNESCAPED = re.compile(r"""[]["<>\\^`{|}]|%(?![0-9A-Fa-f]{2})""")


def spellings(format_name: str, value: str) -> list[str]:
    """The value is of that format if the standard admits one of these."""
    if format_name in ("date-time", "time"):
        return [value, f"{value}Z"]
    if format_name == "duration":
        return [_SKIPPED_UNIT.sub("0M", _SIGN_OR_FRACTION.sub("", value))]
    if format_name == "uri":
        return [_escaped(value)]
    return [value]


def _escaped(url: str) -> str:
    start = match.end() if (match := _SCHEME_AND_HOST.match(url)) else 0
    rest = _LEFT_UNESCAPED.sub(lambda found: quote(found[0]), url[start:])
    before, mark, fragment = rest.partition("#")
    return url[:start] + before + mark + fragment.replace("#", "%23")


def is_python_pattern(text: str) -> bool:
    try:
        with warnings.catch_warnings(action="ignore"):
            re.compile(text)
    except (re.error, OverflowError, ValueError):
        return False
    return True
