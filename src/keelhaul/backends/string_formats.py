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
# What a text has if any library takes it for the format. Their parsers are laxer than the standard.
_MARKS = {
    **dict.fromkeys(("date", "date-time", "time"), re.compile(r"\A\W*T?\d|\b\d{4}\b|\d:\d")),
    "duration": re.compile(r"\A\W*(\d|[Pp][Tt]?(\d|\Z))"),
    "email": re.compile("@"),
    "ipv4": re.compile(r"\d\.\d"),
    "ipv6": re.compile(":"),
    "hostname": re.compile(r"\A\s*\S+\s*\Z"),
    "uri": re.compile(r"[:/]|\.\w"),
    **dict.fromkeys(("uuid", *(f"uuid{n}" for n in "1345678")), re.compile("([0-9A-Fa-f]-?){32}")),
}
# A longer text would hold up the event loop, and is given the benefit of the doubt.
_MOST_SEARCHED_CHARS = 200


def may_be_taken_for(format_name: object, value: object) -> bool:
    """False only for a text that is plainly not of that format."""
    if not isinstance(format_name, str) or not isinstance(value, str):
        return True
    mark = _MARKS.get(format_name)
    return mark is None or len(value) > _MOST_SEARCHED_CHARS or mark.search(value) is not None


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
