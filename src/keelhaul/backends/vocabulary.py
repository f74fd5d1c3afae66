"""The words of a server's error that a tenant may see."""

import re

from keelhaul.jobs.sampling import STANDARD_OPTIONS

WORD = re.compile(r"\$?\w[\w./:@*-]*")

# Enough to tell a tenant what to change: the names in a request, and what can be wrong with them.
_VOCABULARY = STANDARD_OPTIONS | frozenset(
    """
    max_tokens max_completion_tokens messages message content role roles system developer user
    assistant alternate name tool tool_calls tool_call_id prompt input context length tokens
    response_format json_schema json_object json schema strict grammar type properties required
    items enum pattern format $ref $defs anyof oneof allof additionalproperties parameter value
    invalid unsupported unknown missing bad wrong empty not no cannot must should only supported
    allowed expected exceeds too long large small many at least most less greater than between
    range maximum minimum integer number string boolean array object policy filter quota rate limit
    a an the and or but if of for in on to by with without from as when after before this that it
    is are was were be been has have had does do did can could may will would need needs requires
    you your please check use used instead set got given provided received found contain contains
    one all any each both more higher lower above below equal out none null positive negative
    request field fields argument arguments keyword keywords feature features option options values
    parameters property types function functions tools tool_choice parallel_tool_calls calling
    call calls image images audio text token model template chat conversation last first follow
    followed regex guided structured output decoding compile parse parsing validation validate
    error failed refused rejected malformed incorrect illegal unexpected unrecognized undefined
    unimplemented implemented support supports permitted accepted enabled disabled valid match
    duplicate recursive nested deep depth size exceed exceeded greatest flagged moderation safety
    violates violation blocked current plan billing credit credits balance insufficient
    insufficient_quota rate_limit_exceeded invalid_request_error overloaded busy unavailable
    """.split()  # noqa: SIM905
)


def public_form(word: str) -> str | None:
    """None for a word that a tenant may not see."""
    plain = word.lower().rstrip(".:")
    return plain if plain in _VOCABULARY else None
