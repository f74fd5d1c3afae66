"""Make a server's error safe to store and log. `api/privacy.py` shows tenants still less of it.

An error may quote a key in part, masked or encoded, and may name machines and keys that are not in
the configuration. So only plain words and numbers are let through, and of those only the ones that
are no part of this model's key or addresses.

A tenant can have a server repeat its guesses. So which words a tenant sees, and where the text is
cut off, never depends on the key.
"""

import re
from urllib.parse import parse_qsl, urlsplit

from keelhaul.backends.vocabulary import WORD, public_form
from keelhaul.config.schema import Model

MAX_MESSAGE_CHARS = 240
HIDDEN = "[hidden]"
_CUT = "..."

# A word that shares this many characters in a row with a secret may be quoting it.
_SHARED_CHARS = 4
_WORD = r"(?:[A-Z]?[a-z]{1,20}|[A-Z]{1,10})(?:[A-Z][a-z]{2,20})*(?:'[a-z]{1,2})?"
_PLAIN = re.compile(
    rf"{_WORD}(?:[_/]{_WORD})*|self-signed|-?[0-9]{{1,7}}(?:\.[0-9]{{1,3}})?|[<>=+-]{{0,2}}"
    r"|(?:response_format|messages|tools)[\w.\[\]]*",
    re.ASCII,
)
_OPENING, _CLOSING = "([{'\"`", ")]}'\"`,.:;!?"
# The word after one of these is hidden, since a host name or a port looks like any other word or
# number.
_INTRODUCTIONS = frozenset({"host", "hostname", "port", "bearer"})


def brief(message: str) -> str:
    """One short line that can be stored."""
    line = " ".join(message.split()).encode(errors="replace").decode()
    return line if len(line) <= MAX_MESSAGE_CHARS else line[: MAX_MESSAGE_CHARS - len(_CUT)] + _CUT


def for_log(message: str) -> str:
    """A failure's message without what may quote a job: a server's words, or a member's name."""
    return message if message.startswith("cannot connect") else re.split(r": | at \$", message)[0]


def redacted(wording: str, model: Model, room: int) -> str:
    """At most `room` characters."""
    secrets, addresses = _private_parts(model)
    shown: list[str] = []
    previous = ""
    for token in wording.split():
        core = token.lstrip(_OPENING).rstrip(_CLOSING)
        word = core.lower()
        if previous in _INTRODUCTIONS or not _PLAIN.fullmatch(core):
            token = hidden = HIDDEN
        else:
            hidden = _hidden(token)
        room -= max(len(token), len(hidden)) + 1
        if room < len(_CUT):
            return " ".join([*shown, _CUT])
        kept = hidden if word in addresses or _quotes(word, secrets) else token
        if kept != HIDDEN or shown[-1:] != [HIDDEN]:
            shown.append(kept)
        previous = word
    return " ".join(shown)


def _hidden(token: str) -> str:
    """Leaves just the words that a tenant sees of the token."""
    words = WORD.findall(token)
    if words and not any(map(public_form, words)):
        return HIDDEN
    return WORD.sub(lambda word: word[0] if public_form(word[0]) else HIDDEN, token)


def _private_parts(model: Model) -> tuple[set[str], set[str]]:
    secrets, addresses = {(model.api_key or "").lower()}, {"localhost"}
    for url in map(urlsplit, map(model.address, model.servers)):
        secrets.update(value.lower() for _, value in parse_qsl(url.query))
        addresses.update((str(url.port), (url.hostname or "").partition(".")[0]))
    return secrets - {""}, addresses


def _quotes(word: str, secrets: set[str]) -> bool:
    pieces = [word[n : n + _SHARED_CHARS] for n in range(len(word) - _SHARED_CHARS + 1)]
    return bool(word) and any(
        secret.startswith(word)
        or secret.endswith(word)
        or secret in word
        or any(piece in secret for piece in pieces)
        for secret in secrets
    )
