"""The few ways in which servers differ in the requests that they take."""

import re
from collections.abc import Collection

import msgspec

from keelhaul.backends.faults import AttemptError
from keelhaul.routing.interface import Fault

OLLAMA_FINGERPRINT = "fp_ollama"

_UNSUPPORTED = re.compile(
    r"unsupported|not (be )?(support|allow|permit|accept)|unrecogni[sz]ed|unknown|unexpected"
    r"|instead|deprecated|forbid|extra (input|field)|additional propert|(in|not )compatible"
    r"|unavailable|not (available|implemented|enabled)|disabled",
    re.IGNORECASE,
)
_ABOUT_A_VALUE = re.compile(
    r"(?<![\w.=-])[0-9]+\b|[<>]|too (large|high|big|many)|exceed|at most|less than|range|lower"
    r"|\bvalues?\b|max_tokens\W{0,3}=|too (small|low|few)|at least|minimum",
    re.IGNORECASE,
)
_LOGPROBS = re.compile(r"log[ _-]?prob", re.IGNORECASE)
_REASONING_NAME = re.compile(r"\breasoning(_content)?\b")
_MISSING = re.compile(r"missing|requir|need|must|expect", re.IGNORECASE)
_ABOUT_ROLES = re.compile(
    r"\broles?\b|(system|developer).{0,3}(message|prompt|instruction)|['\"`](system|developer)['\"`]",
    re.IGNORECASE,
)
# A 5xx may be a passing fault of any kind, so it counts only if it reads as a template's refusal.
_FROM_TEMPLATE = re.compile(
    r"roles must alternate|(unexpected|unknown|invalid|unsupported) (message )?role"
    r"|(system|developer).{0,3}(role|message|prompt|instruction)s?( is| are)? (not|must|unsupp)"
    r"|only user.{0,20} roles",
    re.IGNORECASE,
)


class Dialect(msgspec.Struct, frozen=True, gc=False):
    limit_name: str = "max_tokens"
    # The server did not ask for that name, so it may ignore it.
    is_limit_name_guessed: bool = False
    takes_developer: bool = True
    takes_system: bool = True
    takes_stream_options: bool = True
    takes_logprobs: bool = True
    # vLLM reads an earlier turn's reasoning under the second name, and most others under the first.
    reasoning_names: tuple[str, ...] = ("reasoning_content", "reasoning")
    # Whether every turn with calls must have some.
    needs_reasoning: bool = False

    def amended(self, error: AttemptError, roles: Collection[str]) -> "Dialect | None":
        """A dialect to try next, if the error may be about how we wrote a chat with these roles.

        Each change is tried once.
        """
        # llama.cpp answers 500 when a chat template refuses the messages.
        if error.fault not in (Fault.REJECTED, Fault.BROKEN):
            return None
        wording, replace = error.own_wording, msgspec.structs.replace
        is_unsupported = _UNSUPPORTED.search(wording)
        if self.limit_name == "max_tokens" and _refuses_limits_name(wording):
            name = "max_completion_tokens"
            return replace(self, limit_name=name, is_limit_name_guessed=name not in wording)
        if self.takes_stream_options and is_unsupported and "stream_options" in wording:
            return replace(self, takes_stream_options=False)
        # Only we ask for them, so any refusal that speaks of them is worth a try without.
        if self.takes_logprobs and _LOGPROBS.search(wording):
            return replace(self, takes_logprobs=False)
        if "assistant" in roles and (dialect := self._with_other_reasoning(wording)):
            return dialect
        if (_ABOUT_ROLES if error.fault is Fault.REJECTED else _FROM_TEMPLATE).search(wording):
            if self.takes_developer and "developer" in roles:
                return replace(self, takes_developer=False)
            if self.takes_system and ("system" in roles or "developer" in roles):
                return replace(self, takes_system=False)
        return None

    def _with_other_reasoning(self, wording: str) -> "Dialect | None":
        named = {match[0] for match in _REASONING_NAME.finditer(wording)}
        if named.isdisjoint(self.reasoning_names):
            return None
        if _UNSUPPORTED.search(wording):
            names = tuple(name for name in self.reasoning_names if name not in named)
            return msgspec.structs.replace(self, reasoning_names=names)
        if _MISSING.search(wording) and not self.needs_reasoning:
            return msgspec.structs.replace(self, needs_reasoning=True)
        return None


def _refuses_limits_name(wording: str) -> bool:
    """A server that refuses only the value may ignore the other name, and then keep to no limit."""
    is_unsupported, is_about_value = _UNSUPPORTED.search(wording), _ABOUT_A_VALUE.search(wording)
    if "max_completion_tokens" in wording:
        return bool(is_unsupported) or not is_about_value
    return bool(is_unsupported and re.search(r"\bmax_tokens", wording)) and not is_about_value


USUAL = Dialect()
