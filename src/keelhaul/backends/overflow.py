"""Recognise an error that says a request was too large, and read the limits that it states.

There is no standard code for this, so the wording is all there is. A count that is missed costs
only requests, since the router then finds the limit by trial.
"""

import re
from typing import NamedTuple

_CONTEXT_OVERFLOW = re.compile(
    r"context[ _-](length|size|window|limit)|max_model_len|maximum (model|prompt) length"
    r"|maximum allowed (input )?length|(prompt|input) is too long"
    r"|`inputs` (tokens \+|must have less)",
    re.IGNORECASE,
)
# llama.cpp's slots may share one cache. When it is full, every running request gets this error.
_FULL_CACHE = re.compile(
    r"context size has been exceeded|too big compared to KV size|increas\w+ (the )?KV size"
    r"|(find|no) (a |free |available )*(space in the KV cache|KV (cache )?slot)|KV cache is full",
    re.IGNORECASE,
)
_TOO_LONG = re.compile(
    r"\b(exceed(s|ed|ing)?|(long|larg|great)er than)[ _]"
    r"((the|this|model'?s?|available|max[a-z]*)[ _]){0,6}"
    r"(context|model[ _]len|allowed|prompt)|context[ _-]\w+[ _](is |was |has been )?exceeded"
    r"|maximum (context|prompt) length is|(prompt|input) is too long|`inputs` (tokens|must)"
    r"|max_(completion_|new_|output_)?tokens\W* (is too|must be)",
    re.IGNORECASE,
)
_OUTPUT_LIMIT = re.compile(r"\bmax_(completion_|new_|output_)?tokens\b")
_ASKS_FOR_MORE = re.compile(
    r"\b(higher|larger|greater|bigger|increas\w+|rais(e|ing))( the| your)?( value of)? \W?"
    rf"{_OUTPUT_LIMIT.pattern}|{_OUTPUT_LIMIT.pattern}\W? (to an? )?(higher|larger)(?! than)",
    re.IGNORECASE,
)
# A refusal of the limit may go on to say how to get a higher one.
_LIMIT_IS_TOO_HIGH = re.compile(
    rf"{_OUTPUT_LIMIT.pattern}[\W\d]{{1,20}}((value|of|is|was)[\W\d]{{1,20}}){{0,3}}"
    r"(exceeds|exceeded (the|your)|too (large|high|big)|above|over|(great|larg|high)er than"
    r"|more than|(must|may|can) ?not exceed|must be (at most|less|below|<))",
    re.IGNORECASE,
)
_STATED_LIMIT = re.compile(
    r"(?:\b(?:limit|limited|maximum|cap|capped|allows|at most|up to)|<=)"
    r"(?: (?:of|is|to|at|only|allowed|value)){0,3}[ :(=]{1,3}([0-9]{2,9})\b",
    re.IGNORECASE,
)
# These are compared with `max_tokens`, and it is they that are too large.
_OTHER_OPTION = re.compile(r"\b(min|min_new|budget)_tokens\b")
_TOO_LARGE = re.compile(
    r"too (large|high|big)|exceed|at most|less than|maximum|range|limit|<=|>", re.IGNORECASE
)
_CONTEXT_TOKENS = re.compile(
    r"(?:context[ _](?:length|size|window|limit)|model length|allowed length|n_ctx|max_model_len)"
    r"(?: is| of)?(?: only)?[ (=]+([0-9]{2,9})\b"
    r"|`max_new_tokens` must be <= ([0-9]{2,9})\b|> ([0-9]{2,9}) maximum"
)
# vLLM stops counting early and says "at least", which is no count.
_PROMPT_TOKENS = re.compile(
    r"(?<!at least )\b([0-9]{1,9}) (?:in the messages|input tokens|tokens from the input|`inputs`)"
    r"|(?:n_prompt_tokens |resulted in |prompt \(length |too long: "
    r"|(?:[Ii]nput|[Ii]nput length|request) \()([0-9]{1,9})\b"
)
_NUMBER = re.compile(r"(?<![\w.-])[0-9]{2,9}\b")
_THOUSANDS_COMMA = re.compile(r"(?<=[0-9]),(?=[0-9]{3}\b)")


class Overflow(NamedTuple):
    context_tokens: int | None = None
    most_output_tokens: int | None = None
    prompt_tokens: int | None = None


def is_full_cache(wording: str) -> bool:
    return bool(_FULL_CACHE.search(wording)) and not _CONTEXT_TOKENS.search(wording)


def says_too_long(wording: str) -> bool:
    """A server's own fault may well mention a context, so a 5xx must say this to be an overflow."""
    return bool(_TOO_LONG.search(wording))


def asks_for_more(wording: str, max_tokens: int) -> bool:
    """Some providers give an error in place of an output that reached its limit."""
    is_about_others = _OTHER_OPTION.search(wording) or _CONTEXT_OVERFLOW.search(wording)
    # "Raise max_tokens above 200" does not say that it is above anything.
    rest, pleas = _ASKS_FOR_MORE.subn("", wording)
    if is_about_others or not pleas or _LIMIT_IS_TOO_HIGH.search(rest):
        return False
    stated = _first(_STATED_LIMIT, _THOUSANDS_COMMA.sub("", wording))
    return stated is None or stated >= max_tokens


def read_overflow(wording: str, status: int | None, max_tokens: int) -> Overflow | None:
    """None if the error is about something else."""
    wording = _THOUSANDS_COMMA.sub("", wording)
    if _CONTEXT_OVERFLOW.search(wording):
        context, prompt = _first(_CONTEXT_TOKENS, wording), _first(_PROMPT_TOKENS, wording)
        # Some releases of vLLM stop counting one token past the room, and do not say so.
        is_bound = context and prompt and prompt + max_tokens == context + 1
        return Overflow(context, None, None if is_bound else prompt)
    is_about_limit = _OUTPUT_LIMIT.search(wording) and not _OTHER_OPTION.search(wording)
    if (status or 400) < 500 and is_about_limit and _TOO_LARGE.search(wording):
        numbers = [int(number) for number in _NUMBER.findall(wording)]
        return Overflow(None, max((n for n in numbers if 0 < n < max_tokens), default=None))
    return None


def _first(pattern: re.Pattern[str], wording: str) -> int | None:
    match = pattern.search(wording)
    return int(match[match.lastindex or 0]) or None if match else None
