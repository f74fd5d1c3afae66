"""Make sure that a server will continue a stem, before it is asked to (journal/continuing.md).

A server that ignores the request's fields answers 200 and starts again. Its count of the prompt's
tokens gives it away: one that continues adds the stem and nothing else, while one that closes the
assistant's turn adds the tokens that close it.

Each request may reach another server, so nothing here proves that the real one will be continued.
These checks pass over a server that would fail, and find the count that the real one must show.
"""

import re
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from keelhaul.backends.dialect import USUAL
from keelhaul.backends.joins import Join, Unrepeated
from keelhaul.backends.probes import Asker, Question, fresh_message
from keelhaul.backends.prompt import CONTINUING, Prompt, Trial, open_turn
from keelhaul.backends.reasoning import USUAL_TAG
from keelhaul.config.schema import Model
from keelhaul.jobs.tool_choice import ToolChoice
from keelhaul.routing.interface import Stem

_PROBE_TOKENS = 4
_COUNTING = "Count from one to twenty in words."
_COUNTING_BEGUN = Trial(
    "One, two, three",
    "The user wants me to count up to twenty, so I will write each number out as a word, in order.",
)
# These shape each token by the text before it, whichever request wrote that.
_STATELESS_OPTIONS = frozenset(
    {"temperature", "top_p", "top_k", "min_p", "typical_p", "top_n_sigma", "logit_bias"}
    | {"seed", "sampling_seed"}
)
# Many clients send these with every request, at values that turn them off.
_OFF = {"presence_penalty": 0, "frequency_penalty": 0, "repetition_penalty": 1, "stop": []}
# Tokenizers end a token where letters and digits end.
_TO_LAST_WORD = re.compile(r".*[^\W_]", re.DOTALL)
# What follows this is likely to be a word, which no template trims.
_TO_FIRST_GAP = re.compile(r".*?[^\W_](?= [^\W_])", re.DOTALL)
_ONE_TOKEN = "OK"
# More than any template takes to close a turn. With fewer, a server that left the reasoning out and
# started again might report just the count that is expected.
_LEAST_REASONING_TOKENS = 12


class CannotContinue(Exception):
    """Says why. It shows no fault of the server's."""


class Tried(NamedTuple):
    text: str
    # The server's count of the prompt.
    read: int


Ask = Callable[[Trial], Awaitable[Tried]]


def is_clear_of_tags(stem: Stem, model: Model) -> bool:
    """A template or a parser may take a tag in either part for the end of the reasoning."""
    tags = {f"{tag}>" for tag in (USUAL_TAG, model.reasoning_tag) if tag}
    return not any(tag in part for tag in tags for part in (stem.text, stem.reasoning))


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
    question = fresh_message(_COUNTING)
    first = await asker.chat([question], temperature=0)
    if first.usage.output != 1 or first.usage.prompt is None or not first.text.strip():
        return None
    begun = [question, {"role": "assistant", "content": first.text}]
    rest = await asker.chat(begun, max_tokens=_PROBE_TOKENS - 1, temperature=0, **CONTINUING)
    if rest.usage.prompt != first.usage.prompt + 1 or not rest.text:
        return None
    whole = await asker.chat([question], max_tokens=_PROBE_TOKENS, temperature=0)
    return first.text if whole.text == first.text + rest.text else None


async def _probe_after_reasoning(asker: Asker) -> bool:
    """This spares a server that cannot continue from reading a step's whole prompt to show that."""
    question = fresh_message(_COUNTING)

    async def ask(trial: Trial) -> Tried:
        begun = [question, open_turn(trial.text, trial.reasoning, USUAL)]
        reply = await asker.chat(begun, max_tokens=trial.max_tokens, temperature=0, **CONTINUING)
        return Tried(reply.text, reply.usage.prompt or 0)

    try:
        await _go_on_after_reasoning(ask, _COUNTING_BEGUN)
    except CannotContinue:
        return False
    return True


CONTINUES = Question("continues a text", _probe)
CONTINUES_AFTER_REASONING = Question("continues a text after reasoning", _probe_after_reasoning)


async def check(ask: Ask, stem: Stem, token: str, *, backs_off: bool) -> Join:
    """A server may have changed since its probe, and its template may treat this prompt otherwise.

    `token` is the probe's verdict.
    """
    plain = (await ask(Trial())).read
    if (added := (await ask(Trial(token))).read - plain) != 1:
        raise CannotContinue(f"a text of one token added {added} to its prompt")
    given, more = await _measure(ask, stem, Trial(token), plain + 1, backs_off=backs_off)
    if more < 0:
        raise CannotContinue("it left out the text that it was to continue")
    return Join(stem, given, 1 + more, plain)


async def check_after_reasoning(ask: Ask, stem: Stem, *, backs_off: bool) -> Join:
    """Tokens merge at the edges of reasoning, so the probe's count does not hold for this stem."""
    words = _TO_FIRST_GAP.match(stem.text) or _TO_LAST_WORD.match(stem.text)
    lead = Trial(words[0] if words else stem.text.rstrip(), stem.reasoning)
    plain = (await ask(Trial())).read
    read, thought = await _go_on_after_reasoning(ask, lead)
    given, more = await _measure(ask, stem, lead, read, backs_off=backs_off)
    return Join(stem, given, read - plain + more, plain, thought)


async def _go_on_after_reasoning(ask: Ask, lead: Trial) -> tuple[int, int]:
    """The count of a prompt that ends with `lead`, and how many of its tokens are reasoning.

    A template puts tokens around reasoning, and a count cannot tell those from the ones that close
    a turn. So the count must be that of a request whose text shows that it went on.
    """
    first = await ask(lead)
    if not first.text.strip():
        raise CannotContinue("it wrote no text after the reasoning")
    whole = await ask(lead._replace(max_tokens=_PROBE_TOKENS))
    rest = await ask(lead._replace(text=lead.text + first.text, max_tokens=_PROBE_TOKENS - 1))
    has_moved_on = whole.text == first.text + rest.text and not whole.text.startswith(rest.text)
    if not (has_moved_on and first.read == whole.read == rest.read - 1):
        raise CannotContinue("it did not go on from a text that follows reasoning")
    thought = 1 + first.read - (await ask(lead._replace(reasoning=_ONE_TOKEN))).read
    if thought < _LEAST_REASONING_TOKENS:
        raise CannotContinue("its count does not show that it read the reasoning")
    return first.read, thought


async def _measure(
    ask: Ask, stem: Stem, known: Trial, read: int, *, backs_off: bool
) -> tuple[str, int]:
    """How much of the stem to send, and how many more tokens that has than `known`.

    `read` is the count of `known`. With `backs_off`, a stem that ends in white space is sent only
    up to its last word, since a server may read that end as other tokens than it wrote.
    """
    given = stem.text
    if given[-1].isspace() and not known.text[-1].isspace():
        if backs_off and (words := _TO_LAST_WORD.match(given)):
            given = words[0]
        elif (await ask(known._replace(text=known.text + "\n"))).read != read + 1:
            raise Unrepeated  # The template may trim a message, so there is no other way.
    # A closed turn counts the same whether or not the server can continue. Had an open one reached
    # a server that cannot, its count would vouch for a real request that went the same way.
    whole = await ask(Trial(given, is_closed=True))
    return given, whole.read - (await ask(Trial(known.text, is_closed=True))).read
