"""What a tenant may not see of a job: where it ran, and what the servers said in their own words.

This is done as a job is read, so it covers every job however long ago it was stored.
"""

import re
from itertools import groupby

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.sampling import STANDARD_OPTIONS
from keelhaul.jobs.view import JobError, Rendered

_decode_members = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
# A quote inside a string is escaped, so in a job's steps this can only be a real member.
_SERVER = re.compile(rb',"server":("(?:[^"\\]|\\.)*")')

# A failure is told as "Model NAME said: OUR WORDS: THE SERVER'S WORDS", at the end of a message.
_QUOTATION = re.compile(r"( said: .*?|HTTP \d{3}): (.*)", re.DOTALL)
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
_ADDRESS = re.compile(
    r"\w+://\S+|\d{1,3}(\.\d{1,3}){3}\S*|\S*::\S*|(\w{1,4}:){7}\S+|[\w.-]+:\d{2,5}\b"
)


def for_tenant(job: Rendered) -> Rendered:
    if b',"server":"' not in job.json and not job.ended:
        return job
    members = _decode_members(job.json)
    members["steps"] = msgspec.Raw(_number_servers(members["steps"]))
    if (error := msgspec.json.decode(members["error"], type=JobError | None)) is not None:
        error = replace(error, message=without_quotation(error.message))
        members["error"] = msgspec.Raw(msgspec.json.encode(error))
    return replace(job, json=msgspec.json.encode(members))


def _number_servers(steps: msgspec.Raw) -> bytes:
    """Name servers in the order in which the job met them, which says nothing of an address."""
    numbers: dict[bytes, int] = {}

    def numbered(found: re.Match[bytes]) -> bytes:
        return b',"server":"server-%d"' % numbers.setdefault(found[1], len(numbers) + 1)

    return _SERVER.sub(numbered, memoryview(steps))


def without_quotation(message: str) -> str:
    """Keep of a server's words only those in a fixed vocabulary.

    Hiding just the parts that match a secret would let a tenant spell the secret out, by having a
    server repeat guesses and seeing which of them are hidden.
    """
    return _ADDRESS.sub("[address]", _QUOTATION.sub(_summary, message))


def _summary(quotation: re.Match[str]) -> str:
    words = re.findall(r"\$?\w[\w./:@*-]*", quotation[2].lower())
    kept: list[str] = []
    for is_known, run in groupby((word.rstrip(".:") for word in words), _VOCABULARY.__contains__):
        kept += run if is_known else ["\N{HORIZONTAL ELLIPSIS}"]
    return f"{quotation[1]}: {' '.join(kept)} (an operator's key shows all of it)"
