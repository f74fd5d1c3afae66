"""The output check: what keelhaul can see to be no answer never becomes one.

Two parts of it need more than one reply, and are the router's (`routing/attempts/vetting.py`):
whose limit cut an output short, and whether the server's model has changed.
"""

import functools
import re
from collections.abc import Sequence

from keelhaul.backends.faults import AttemptError, DemandError
from keelhaul.backends.loops import looped_to_limit
from keelhaul.backends.reasoning import after_lone_closing, after_reasoning, begins_with_tag, tag_of
from keelhaul.jobs.messages import ToolCall
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.tool_choice import ToolChoice
from keelhaul.routing.interface import Fault

# Servers have many names for each ending. Only those in `_PLAIN_ENDING` show a whole answer.
_BROKEN_OFF = re.compile(
    r"abort|error|fail|cancel|interrupt|kill|preempt|shutdown|disconnect|time.{0,2}out|deadline"
    r"|insufficient|incomplete|unfinished|overload|unload|malformed"
    r"|pause|evict|recomput|retract|reject|drop|expire|crash|exhaust|memory|\boom\b|\bnan\b|invalid"
)
_WITHHELD = re.compile(
    r"filter|safety|refus|block|prohibit|moderat|guardrail|sensitive|recitation|spii"
)
_LIMITED = re.compile(r"length|max|limit|truncat|context")
_MAX_FAULT_CHARS = 256
# A chat template's own stop strings: a special token, a speaker's label, or only punctuation.
_MARKER = re.compile(r"\s*[<\[].*[>\]]\s*\w*\s*|\s*#* ?\w+ ?:\s*|\s*#+ ?\w+\s*|\n+\w+\s*|\W*")
# Gateways put their provider's word for an ending in the same field.
_PLAIN_ENDING = re.compile(
    r"stop(_sequences?|_token|_words?|_string)?|eos(_token)?|end(_turn|_of_turn|_of_text)?"
    r"|tool_(use|calls?)|function_call|completed?|finished|none|null",
    re.IGNORECASE,
)
_VISIBLE = re.compile(r"[^\s\x00-\x1f\x7f\xad\u200b-\u200f\u2060\ufeff\ufffd]")


@functools.lru_cache(maxsize=64)
def standard_ending(finish_reason: str, *, trusts_unknown: bool) -> str:
    """Either "stop" or "length". Raises AttemptError for any other kind of ending."""
    name = finish_reason.lower()
    if _BROKEN_OFF.search(name):
        raise AttemptError(Fault.BROKEN, "the server broke the stream off", finish_reason)
    if _WITHHELD.search(name):
        raise AttemptError(Fault.UNUSABLE, "a content filter cut the output short", finish_reason)
    if "repetit" in name or "loop" in name:
        raise AttemptError(Fault.UNUSABLE, "the server cut the output short for repetition")
    if _LIMITED.search(name):
        return "length"
    if not (trusts_unknown or _PLAIN_ENDING.fullmatch(name)):
        raise AttemptError(Fault.UNUSABLE, "the output ended for an unknown reason", finish_reason)
    return "stop"


def require_sound_stop(matched: str, stops: Sequence[object]) -> None:
    """vLLM and SGLang end some requests that they gave up with "stop", and put the cause here.

    So a stop string must be one that the step or a chat template could have asked for.
    """
    words = matched[:_MAX_FAULT_CHARS]
    is_usual = _MARKER.fullmatch(words) or _PLAIN_ENDING.fullmatch(words)
    if matched not in stops and (not is_usual or _BROKEN_OFF.search(words.lower())):
        raise AttemptError(Fault.BROKEN, "the server broke the stream off", words)


def require_chosen_tools(step: StepRequest, calls: Sequence[ToolCall], *, is_cut: bool) -> None:
    """Some servers, such as Ollama, ignore `tool_choice` and `parallel_tool_calls`."""
    mode, allowed = ToolChoice.of(step.tool_choice)
    names = [call.function.name for call in calls]
    # The step's own limit may come before the call, or in its name.
    if is_cut and names and any(each.startswith(names[-1]) for each in allowed or ()):
        names.pop()
    if calls and mode == "none":
        cause = "called a tool, which `tool_choice` forbids"
    elif not (calls or is_cut) and mode == "required":
        cause = "called no tool, though `tool_choice` requires one"
    elif allowed is not None and not allowed.issuperset(names):
        cause = "called another tool than `tool_choice` names"
    elif len(calls) > 1 and step.parallel_tool_calls is False:
        cause = "made several tool calls, which `parallel_tool_calls` forbids"
    else:
        return
    raise DemandError(f"the output {cause}")


def is_blank(text: str) -> bool:
    return not _VISIBLE.search(text)


def require_no_loop(text: str) -> None:
    """For text that ran into a limit. Repetition that a model ends by itself is an answer."""
    if looped_to_limit(text):
        raise AttemptError(Fault.UNUSABLE, "the output was a loop that repeated up to a limit")


def _require_plain_block(block: str, tag: str) -> None:
    """Once reasoning has come in its own field, a block that was never opened may be the answer."""
    if not begins_with_tag(block, tag):
        cause = f"the output had </{tag}> after its reasoning, so the answer's start is unknown"
        raise AttemptError(Fault.UNUSABLE, cause, is_blameless=True)


def answer_in(
    content: str,
    reasoning_tag: str | None,
    *,
    reasoned: bool,
    cut_by: str | None,
    calls_tools: bool,
) -> str:
    """The content after any reasoning. Raises AttemptError if that is blank and calls no tool.

    `reasoned` says that reasoning came in a field of its own. `cut_by` says which of the step's
    options ended the text, if one did or may have.
    """
    if reasoning_tag := tag_of(content, reasoning_tag):
        answer = after_reasoning(content, reasoning_tag, may_be_cut=cut_by is not None)
        if answer is not None:
            if reasoned:
                _require_plain_block(content[: len(content) - len(answer)], reasoning_tag)
            content, reasoned = answer, True
        elif cut_by and not reasoned:
            # With the opening tag in the prompt, only the closing tag shows that an answer began.
            if not (calls_tools or is_blank(content)):
                cause = f"the step's {cut_by} it before any </{reasoning_tag}>"
                message = f"the output counts as all reasoning, as {cause}"
                raise AttemptError(Fault.UNUSABLE, message, is_blameless=True)
            content, reasoned = "", True
        elif not reasoned and f"</{reasoning_tag}>" in content:
            # The model always closes its reasoning, so a tag that looks like text may be the end.
            if (answer := after_lone_closing(content, reasoning_tag)) is None:
                cause = f"each </{reasoning_tag}> may be text, so the answer's start is unknown"
                raise AttemptError(Fault.UNUSABLE, cause, is_blameless=True)
            content, reasoned = answer, True
    if calls_tools or not is_blank(content):
        return content
    if reasoned:
        advice = f", which the step's {cut_by}" if cut_by else ""
        message = f"the output was all reasoning{advice}"
    else:
        message = "the output was blank"
    # A step whose own limit or stop leaves no answer may have none on any server.
    raise AttemptError(Fault.UNUSABLE, message, is_blameless=cut_by is not None)
