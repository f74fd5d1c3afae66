"""Make sure that a server will continue a stem, before it is asked to (journal/continuing.md).

A server that ignores the request's fields answers 200 and starts again. Its count of the prompt's
tokens gives it away: one that continues adds the stem and nothing else, while one that closes the
assistant's turn adds the tokens that close it.

Each request may reach another server, so nothing here proves that the real one will be continued.
These checks pass over a server that would fail, and find the count that the real one must show.
"""

import re
from typing import Protocol

from keelhaul.backends.joins import Join, Unrepeated
from keelhaul.backends.probes import Asker, Question, fresh_message
from keelhaul.backends.prompt import CONTINUING, Prompt
from keelhaul.backends.reasoning import USUAL_TAG
from keelhaul.config.schema import Model
from keelhaul.jobs.tool_choice import ToolChoice
from keelhaul.routing.interface import Stem

_PROBE_TOKENS = 4
# These shape each token by the text before it, whichever request wrote that.
_STATELESS_OPTIONS = frozenset(
    {"temperature", "top_p", "top_k", "min_p", "typical_p", "top_n_sigma", "logit_bias"}
    | {"seed", "sampling_seed"}
)
# Many clients send these with every request, at values that turn them off.
_OFF = {"presence_penalty": 0, "frequency_penalty": 0, "repetition_penalty": 1, "stop": []}
# Tokenizers end a token where letters and digits end.
_TO_LAST_WORD = re.compile(r".*[^\W_]", re.DOTALL)


class CannotContinue(Exception):
    """Says why. It shows no fault of the server's."""


class Count(Protocol):
    async def __call__(self, text: str, *, is_closed: bool = False) -> int:
        """The server's count of the step's own prompt, followed by any text of the assistant's.

        The text is one to continue, or with `is_closed`, an earlier turn of the chat.
        """


def may_continue(prompt: Prompt, model: Model) -> bool:
    """Whether another request could go on from this one's text, as if nothing had happened."""
    step, messages = prompt.step, prompt.request.messages
    options = (step.sampling or {}).items()
    return not (
        model.cost is not None
        # A choice that forces a call is enforced by a grammar, which would start again.
        or (step.tools and ToolChoice.of(step.tool_choice).mode == "required")
        or step.response_format
        or (messages and messages[-1].role == "assistant")
        or any(name not in _STATELESS_OPTIONS and _OFF.get(name) != v for name, v in options)
    )


async def _probe(asker: Asker) -> str | None:
    """If the server continues, a text that is one token there. It must also go on the same way."""
    question = fresh_message("Count from one to twenty in words.")
    first = await asker.chat([question], temperature=0)
    if first.usage.output != 1 or first.usage.prompt is None or not first.text.strip():
        return None
    begun = [question, {"role": "assistant", "content": first.text}]
    rest = await asker.chat(begun, max_tokens=_PROBE_TOKENS - 1, temperature=0, **CONTINUING)
    if rest.usage.prompt != first.usage.prompt + 1 or not rest.text:
        return None
    whole = await asker.chat([question], max_tokens=_PROBE_TOKENS, temperature=0)
    return first.text if whole.text == first.text + rest.text else None


CONTINUES = Question("continues a text", _probe)


async def check(count: Count, stem: Stem, token: str, *, backs_off: bool) -> Join:
    """A server may have changed since its probe, and its template may treat this prompt otherwise.

    `token` is the probe's verdict. With `backs_off`, a stem that ends in white space is sent only
    up to its last word, since a server may read that end as other tokens than it wrote.
    """
    if f"{USUAL_TAG}>" in stem.text:
        raise CannotContinue("a chat template may take part of the text for reasoning")
    plain = await count("")
    if (added := await count(token) - plain) != 1:
        raise CannotContinue(f"a text of one token added {added} to its prompt")
    given = stem.text
    if given[-1].isspace() and not token[-1].isspace():
        if backs_off and (words := _TO_LAST_WORD.match(given)):
            given = words[0]
        elif await count(token + "\n") != plain + 2:
            raise Unrepeated  # The template may trim a message, so there is no other way.
    # A closed turn counts the same whether or not the server can continue. Had an open one reached
    # a server that cannot, its count would vouch for a real request that went the same way.
    tokens = 1 + await count(given, is_closed=True) - await count(token, is_closed=True)
    if tokens < 1:
        raise CannotContinue("it left out the text that it was to continue")
    return Join(stem, given, tokens, plain)
