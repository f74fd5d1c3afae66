"""Finds an output's final answer, in a form that can be compared with another output's.

Whether a kind of step really has such answers is measured, not assumed, so a false find in prose or
code does no harm. Only the two ends of a long output are read.
"""

import re

import msgspec

TAIL_CHARS = 400
# Text up to this long is an answer in itself. Anything longer is an explanation.
SHORT_CHARS = 60
MAX_JSON_CHARS = 20_000

_NAMES = "answer|result|solution|verdict|label|choice|option|decision|classification|category"
_ANSWER_KEY = re.compile(rf"(?:final|correct)?[ _]?(?:{_NAMES})")
# Each has one group, the answer. They are tried in this order, and the last match counts.
_MARKED = [
    re.compile(pattern)
    for pattern in (
        rf'"(?:final|correct)?[ _]?(?:{_NAMES})"\s*:\s*"?([^"\n]+)',
        r"\\boxed\{((?:[^{}]|\{[^{}]*\})+)\}",
        r"<answer>\s*([^<]+)",
        r"####([ $]*-?[\d,.]+)$",
        rf"\b(?:{_NAMES})\b[*_ ]{{0,3}}(?:is\b:?|:)[*_\s]*(?=([^\n]+))",
    )
]
_NUMBER = re.compile(r"(?<![\w.])-?(?:\d{1,3}(?:,\d{3})+|\d+)(?:\.\d+)?(?:/\d+)?")
_CHOICE = re.compile(r"(?:option |choice )?(?:\(([a-z])\)|([a-z])(?:[).:]\s|[).]?$))")
_YES_OR_NO = re.compile(r"(yes|no|true|false|pass|fail)\s*(?:[,.:!\n]|$)")
_SENTENCE_END = re.compile(r"[.!?]\s+|\n")
_WORD = re.compile(r"[\w+\-*/^=<>]+")
_ARTICLES = frozenset(("a", "an", "the"))
_DECORATION = " \t\r\n*_`$\"'"


def final_answer(text: str) -> str | None:
    body = text.strip()
    if body.endswith("```"):
        language, _, block = body[:-3].rpartition("```")[2].partition("\n")
        if language.strip() not in ("json", ""):
            return None
        body = block.strip()
    if body.startswith(("{", "[")) and len(body) <= MAX_JSON_CHARS and (found := _in_json(body)):
        return found
    tail = body[-TAIL_CHARS:].lower()
    if marked := _marked(tail) or (len(body) > TAIL_CHARS and _marked(body[:SHORT_CHARS].lower())):
        return marked
    if len(body) <= SHORT_CHARS:
        return _normal_form(tail)
    if verdict := _YES_OR_NO.match(body[:SHORT_CHARS].lower().lstrip(_DECORATION)):
        return verdict[1]
    numbers = _NUMBER.findall(_SENTENCE_END.split(tail)[-1])
    return _number(numbers[-1]) if numbers else None


def _marked(text: str) -> str | None:
    for pattern in _MARKED:
        if found := pattern.findall(text):
            # Remarks on an answer may follow it, so one that is stated in a word counts first.
            terse = [f for f in found if " " not in _SENTENCE_END.split(f.strip(), maxsplit=1)[0]]
            return _normal_form((terse or found)[-1])
    return None


def _in_json(body: str) -> str | None:
    """The member that is named as the answer, or else all members but the explanations."""
    try:
        value = msgspec.json.decode(body.lower())
        if isinstance(value, dict):
            named = [member for key, member in value.items() if _ANSWER_KEY.fullmatch(key)]
            value = named[-1] if named else value
        if not isinstance(value, dict | list):
            return _normal_form(str(value))
        value = _without_prose(value)
        return msgspec.json.encode(value, order="sorted").decode() if value else None
    except (ValueError, RecursionError):
        return None


def _without_prose(value: object) -> object:
    if isinstance(value, dict):
        members = {key: _without_prose(member) for key, member in value.items()}
        return {key: member for key, member in members.items() if member is not None}
    if isinstance(value, list):
        return [item for item in map(_without_prose, value) if item is not None]
    text = str(value)
    return _normal_form(text) if len(text) <= SHORT_CHARS else None


def _normal_form(answer: str) -> str | None:
    """A form that is equal for "(B)" and "b.", and for "$1,200.00" and "1200 dollars"."""
    answer = answer.strip(_DECORATION)
    if choice := _CHOICE.match(answer):
        return choice[1] or choice[2]
    answer = _SENTENCE_END.split(answer, maxsplit=1)[0]
    if numbers := _NUMBER.findall(answer.rpartition("=")[2]):
        return " ".join(map(_number, numbers))
    words = [word for word in _WORD.findall(answer) if word not in _ARTICLES]
    return " ".join(words) if words and len(answer) <= SHORT_CHARS else None


def _number(digits: str) -> str:
    digits = digits.replace(",", "")
    return digits.rstrip("0").rstrip(".") if "." in digits and "/" not in digits else digits
