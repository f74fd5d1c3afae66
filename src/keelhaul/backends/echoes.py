"""Tell what a server says in an error from what it only quotes of the request or the output."""

import itertools
import re

import msgspec

# vLLM and others that validate with pydantic go on to print the whole request.
_DUMP = re.compile(r"""['"](input|messages)['"]: *[\[{'"]|\binput_value=""")
# A server that cannot parse its model's text, as of a tool call, goes on to print that.
_OUTPUT = re.compile(
    r"pars(e|ing) (the |model'?s? )*(input at|output|response|completion|(tool|function).?call)"
    r"|tokens remaining|failed_generation|\b(raw|output|generated text)['\"]? ?[:=]"
    r"|<tool_call|<function|<think|\[TOOL_CALLS|<\|(channel|start|tool|python)",
    re.IGNORECASE,
)
# A phrase in quotes or after a colon. One word, such as a field's name, may be the server's own.
_PHRASE = re.compile(r"""(?<!\w)['"`](?=([^'"`\s\\]+ [^'"`\\\n]+))|: (?=([^'"`\\\n]{16,}))""")
_COMPARED_CHARS = 24
# Each search may read megabytes.
_MOST_SEARCHES = 12


def before_echo(wording: str, request: bytes) -> str:
    """The wording up to where it begins to quote the request's body, or the model's output."""
    for start_of_quote in _DUMP, _OUTPUT:
        if found := start_of_quote.search(wording):
            wording = wording[: found.start()]
    for phrase in itertools.islice(_PHRASE.finditer(wording), _MOST_SEARCHES):
        start = (phrase[1] or phrase[2])[:_COMPARED_CHARS].encode(errors="replace").decode()
        if msgspec.json.encode(start)[1:-1] in request:
            return wording[: phrase.start()]
    return wording
