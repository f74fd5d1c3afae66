"""What a tenant may not see of a job: where it ran, what the servers said in their own words, and
any count of tokens that could tell of another tenant's prompts.

This is done as a job is read, so it covers every job however long ago it was stored.
"""

import re
from itertools import groupby

import msgspec
from msgspec.structs import replace

from keelhaul.backends.vocabulary import WORD, public_form
from keelhaul.jobs.view import HIDDEN, JobError, Rendered

_decode_members = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
# A quote inside a string is escaped, so in a job's steps this can only be a real member.
_SERVER = re.compile(rb',"server":("(?:[^"\\]|\\.)*")')
_HIDDEN_NAME = b',"%b' % HIDDEN.encode()
_HIDDEN_COUNT = re.compile(_HIDDEN_NAME + rb'\w+":\d+')

# A failure is told as "Model NAME said: OUR WORDS: THE SERVER'S WORDS", at the end of a message.
_QUOTATION = re.compile(r"( said: .*?|HTTP \d{3}): (.*)", re.DOTALL)
_ADDRESS = re.compile(
    r"\w+://\S+|\d{1,3}(\.\d{1,3}){3}\S*|\S*::\S*|(\w{1,4}:){7}\S+|[\w.-]+:\d{2,5}\b"
)


def for_operator(job: Rendered) -> Rendered:
    if _HIDDEN_NAME not in job.json:
        return job
    members = _decode_members(job.json)
    members["steps"] = msgspec.Raw(bytes(members["steps"]).replace(_HIDDEN_NAME, b',"'))
    return replace(job, json=msgspec.json.encode(members))


def for_tenant(job: Rendered) -> Rendered:
    if not (job.ended or b',"server":"' in job.json or _HIDDEN_NAME in job.json):
        return job
    members = _decode_members(job.json)
    steps = _number_servers(members["steps"], job.servers)
    members["steps"] = msgspec.Raw(_HIDDEN_COUNT.sub(b"", steps))
    if (error := msgspec.json.decode(members["error"], type=JobError | None)) is not None:
        error = replace(error, message=without_quotation(error.message))
        members["error"] = msgspec.Raw(msgspec.json.encode(error))
    return replace(job, json=msgspec.json.encode(members))


def _number_servers(steps: msgspec.Raw, met: tuple[str, ...]) -> bytes:
    """Name servers in the order in which the job met them, which says nothing of an address."""
    numbers = {msgspec.json.encode(server): n for n, server in enumerate(met, 1)}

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
    kept: list[str] = []
    for word, run in groupby(map(public_form, WORD.findall(quotation[2]))):
        kept += [word] * len(list(run)) if word else ["\N{HORIZONTAL ELLIPSIS}"]
    return f"{quotation[1]}: {' '.join(kept)} (an operator's key shows all of it)"
