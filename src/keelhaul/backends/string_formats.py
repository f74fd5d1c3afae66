"""Allow for what pydantic writes under a schema's `format`, where the standard is narrower."""

import functools
import re
import warnings
from collections.abc import Callable
from urllib.parse import quote

import jsonschema_rs

# RFC 3339 lets no unit be skipped between two others.
_SKIPPED_UNIT = re.compile(r"(?<=Y)(?=[0-9]+D)|(?<=H)(?=[0-9]+S)")
_SIGN_OR_FRACTION = re.compile(r"^-|\.[0-9]+(?=S$)")
_SCHEME_AND_HOST = re.compile(r"[^:]*:(?://[^/?#]*)?|")
# Browsers' URL standard leaves these as they are in parts of a URL, where RFC 3986 has escapes.
_LEFT_UNESCAPED = re.compile(r"""[]["<>\\^`{|}]|%(?![0-9A-Fa-f]{2})""")


@functools.cache
def _standard(name: str) -> Callable[[str], bool]:
    return jsonschema_rs.Draft202012Validator({"format": name}, validate_formats=True).is_valid


def _is_time(name: str, text: str) -> bool:
    return _standard(name)(text) or _standard(name)(f"{text}Z")


def _is_duration(text: str) -> bool:
    return _standard("duration")(_SKIPPED_UNIT.sub("0M", _SIGN_OR_FRACTION.sub("", text)))


def _is_uri(text: str) -> bool:
    start = text[: match.end()] if (match := _SCHEME_AND_HOST.match(text)) else ""
    rest = _LEFT_UNESCAPED.sub(lambda found: quote(found[0]), text[len(start) :])
    if start.endswith(":"):
        # It has no host, as in `mailto:`, and there browsers leave spaces too.
        rest = rest.replace(" ", "%20")
    before, mark, fragment = rest.partition("#")
    return _standard("uri")(start + before + mark + fragment.replace("#", "%23"))


def _is_pattern(text: str) -> bool:
    try:
        with warnings.catch_warnings(action="ignore"):
            re.compile(text)
    except (re.error, OverflowError, ValueError):
        return _standard("regex")(text)
    return True


FORMATS: dict[str, Callable[[str], bool]] = {
    "date-time": functools.partial(_is_time, "date-time"),
    "time": functools.partial(_is_time, "time"),
    "duration": _is_duration,
    "uri": _is_uri,
    "regex": _is_pattern,
}
