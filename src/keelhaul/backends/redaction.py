"""Make a server's error safe to store and log. `api/privacy.py` shows tenants still less of it.

An error may quote a key in part, masked or encoded, and may name machines and keys that are not in
the configuration. So only plain words and numbers are let through, and of those only the ones that
are no part of this model's key or addresses.
"""

import re
from urllib.parse import parse_qsl, urlsplit

from keelhaul.config.schema import Model

MAX_MESSAGE_CHARS = 240
HIDDEN = "[hidden]"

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
    return line if len(line) <= MAX_MESSAGE_CHARS else line[: MAX_MESSAGE_CHARS - 3] + "..."


def redacted(wording: str, model: Model) -> str:
    secrets, addresses = _private_parts(model)
    shown: list[str] = []
    previous = ""
    for token in wording.split()[: MAX_MESSAGE_CHARS // 2]:
        core = token.lstrip(_OPENING).rstrip(_CLOSING)
        word = core.lower()
        is_private = previous in _INTRODUCTIONS or word in addresses or _quotes(word, secrets)
        if _PLAIN.fullmatch(core) and not is_private:
            shown.append(token)
        elif shown[-1:] != [HIDDEN]:
            shown.append(HIDDEN)
        previous = word
    return " ".join(shown)


def _private_parts(model: Model) -> tuple[set[str], set[str]]:
    secrets, addresses = {(model.api_key or "").lower()}, {"localhost"}
    for url in map(urlsplit, model.servers):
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
