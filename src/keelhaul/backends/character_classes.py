"""Rewrite the classes that pydantic's engine has beyond ECMAScript's, such as `[[:alpha:]]`.

It also nests classes, and combines them with `&&`, `--` and `~~`.
"""

import functools
import re
from collections import deque

_POSIX = {
    "alnum": "0-9A-Za-z",
    "alpha": "A-Za-z",
    "ascii": r"\x00-\x7f",
    "blank": r"\t ",
    "cntrl": r"\x00-\x1f\x7f",
    "digit": "0-9",
    "graph": "!-~",
    "lower": "a-z",
    "print": " -~",
    "punct": r"!-/:-@\[-`{-~",
    "space": r"\t-\r ",
    "upper": "A-Z",
    "word": "0-9A-Za-z_",
    "xdigit": "0-9A-Fa-f",
}
_OPERATIONS = {"&&": "(?={0}){1}", "--": "(?!{1}){0}", "~~": "(?!(?={0}){1})(?:{0}|{1})"}
_TOKEN = re.compile(rf"\\.|\[:\^?(?:{'|'.join(_POSIX)}):\]|\[\^?|&&|--|~~|.", re.DOTALL)
_OPENINGS = ("[", "[^")


@functools.lru_cache(maxsize=256)
def with_plain_classes(pattern: str) -> str:
    """The pattern itself if it has no such class, or if that engine could not read it."""
    tokens, written = deque(_TOKEN.findall(pattern)), list[str]()
    try:
        while tokens:
            token = tokens.popleft()
            written.append(_class(token, tokens) if token in _OPENINGS else token)
    except IndexError:
        return pattern
    return "".join(written)


def _class(opening: str, tokens: deque[str]) -> str:
    """Takes the tokens up to its end. Raises IndexError if it has none."""
    so_far, operation = "", "{1}"
    members, inner = "", list[str]()
    while (token := tokens.popleft()) != "]" or not (members or inner or so_far):
        if token in _OPERATIONS and (members or inner):
            so_far = f"(?:{operation.format(so_far, _either(members, inner))})"
            operation, members, inner = _OPERATIONS[token], "", []
        elif token in _OPENINGS:
            inner.append(_class(token, tokens))
        elif token.startswith("[:"):
            inner.append(f"[{'^' if '^' in token else ''}{_POSIX[token.strip('[:^]')]}]")
        else:
            members += token
    if not so_far and not inner:
        return f"{opening}{members}]"
    whole = f"(?:{operation.format(so_far, _either(members, inner))})"
    return rf"(?:(?!{whole})[\s\S])" if opening == "[^" else whole


def _either(members: str, inner: list[str]) -> str:
    escaped = f"\\{members}" if members.startswith("^") else members
    choices = "|".join([*inner, f"[{escaped}]"] if members else inner) or "(?!)"
    # A character in two of them must not double the ways to match.
    return rf"(?:(?={choices})[\s\S])"
