"""How a job's steps depend on one another, and the steps that need no model server."""

import json
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import msgspec

from keelhaul.jobs import repeats, template
from keelhaul.jobs.request import JobBody, SkipIf, StepRequest
from keelhaul.jobs.result import SKIPPED, StepResult
from keelhaul.jobs.sizes import MAX_OUTPUT_BYTES

_decode_members = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
# An object may give a member twice.
_SPARE_MARKS = 1000


class Objection(NamedTuple):
    field: str
    cause: str


class UnknownCallError(Exception):
    """A step answers a tool call that was never made."""


def first_objection(
    steps: Sequence[StepRequest], earlier: Sequence[StepRequest] = ()
) -> tuple[int, Objection] | None:
    """The first of `steps` that cannot follow those before it, and why."""
    names = {step.name for step in earlier}
    marks = 0
    for index, step in enumerate(steps):
        if (marks := marks + (step.prompt or "").count("{{")) > template.MAX_MARKS:
            cause = f"passes the limit of {template.MAX_MARKS} `{{{{` in one request's prompts"
            return index, Objection("prompt", cause)
        if objection := _objection(step, names):
            return index, objection
        names.add(step.name)
    return None


def first_repeating(steps: Sequence[StepRequest], input_text: str) -> tuple[int, Objection] | None:
    """The first of `steps` that quotes the input too often. Outputs are checked later."""
    for index, step in enumerate(steps):
        if step.prompt and repeats.repeats_too_much(step.prompt, {template.INPUT: input_text}):
            return index, Objection("prompt", repeats.CAUSE)
    return None


def _objection(step: StepRequest, names: set[str | None]) -> Objection | None:
    if step.name is not None and (step.name in names or step.name == template.INPUT):
        return Objection("name", f"is {step.name!r}, which is taken")
    if step.output is not None:
        if len(step.output.encode(errors="replace")) > MAX_OUTPUT_BYTES:
            return Objection("output", f"passes the size limit of {MAX_OUTPUT_BYTES >> 20} MiB")
        bare = StepRequest()
        for field in step.__struct_fields__:
            is_allowed = field in ("name", "kind", "skip_if", "output", "tool_call_id")
            if not is_allowed and getattr(step, field) != getattr(bare, field):
                return Objection(field, "cannot go with `output`, since no server is called")
    elif step.tool_call_id is not None:
        return Objection("tool_call_id", "needs `output`")
    elif step.prompt is not None and step.instruction:
        return Objection("prompt", "takes the place of `instruction`, so give only one")
    for text in template.unexpanded_in(step.prompt or ""):
        if text in names:
            cause = f"names {text[:80]!r}, but only a name of letters, digits and `_` is replaced"
            return Objection("prompt", f"{cause}. Rename that step")
    named = [("prompt", n) for n in template.names_in(step.prompt or "") if n != template.INPUT]
    if step.skip_if is not None:
        named += [("skip_if.step", step.skip_if.step), ("skip_if.use", step.skip_if.use)]
    for field, name in named:
        if name not in names:
            return Objection(field, f"names {name[:80]!r}, which is not an earlier step")
    return None


def named_texts(request: JobBody, results: Sequence[StepResult]) -> dict[str, str]:
    return _named_outputs(request, results) | {template.INPUT: request.input_text}


def _named_outputs(request: JobBody, results: Sequence[StepResult]) -> dict[str, str]:
    return {s.name: r.output for s, r in zip(request.steps, results, strict=False) if s.name}


def _named_text(request: JobBody, results: Sequence[StepResult], name: str) -> str:
    """An input of many parts is joined anew each time, so it is left alone unless it is named."""
    return request.input_text if name == template.INPUT else _named_outputs(request, results)[name]


def prompt_chars(request: JobBody, results: Sequence[StepResult]) -> int:
    """About the size of the next step's prompt."""
    chars, prompt = request.prompt_chars(len(results)), request.steps[len(results)].prompt
    if prompt is None:
        return chars + sum([result.chars for result in results])
    texts = named_texts(request, results)
    return chars - len(texts[template.INPUT]) + template.expanded_chars(prompt, texts)


def caller_of(call_id: str, results: Sequence[StepResult]) -> int | None:
    """The latest of these steps that made the tool call. Servers may use an id twice."""
    for index in reversed(range(len(results))):
        if any(call.id == call_id for call in results[index].tool_calls or ()):
            return index
    return None


def stand_ins(steps: Sequence[StepRequest], index: int) -> Iterator[int]:
    """The step whose output is used if this one is skipped, then that one's, and so on."""
    places = {step.name: place for place, step in enumerate(steps)}
    while (test := steps[index].skip_if) is not None and places.get(test.use, index) < index:
        index = places[test.use]
        yield index


def local_result(request: JobBody, results: Sequence[StepResult]) -> StepResult | None:
    """The next step's result if it needs no server. Raises UnknownCallError."""
    step = request.steps[len(results)]
    if (test := step.skip_if) and _holds(test, _named_text(request, results, test.step)):
        return skipped_result(request, results)
    if step.output is None:
        return None
    if step.tool_call_id is not None and caller_of(step.tool_call_id, results) is None:
        raise UnknownCallError(f"No earlier step made the tool call {step.tool_call_id!r}.")
    return StepResult(step.output, "", None, 0, "stop", 0)


def skipped_result(request: JobBody, results: Sequence[StepResult]) -> StepResult:
    """The next step's result if it is skipped."""
    test = request.steps[len(results)].skip_if
    assert test is not None
    return StepResult(_named_text(request, results, test.use), "", None, 0, SKIPPED, 0)


def _holds(test: SkipIf, output: str) -> bool:
    if test.starts_with is not None:
        return output.lstrip().startswith(test.starts_with.lstrip())
    if test.contains is not None:
        return test.contains in output
    try:
        # Only the member is parsed, since many steps may test one large output.
        member = bytes(_decode_members(output).get(test.field or "", b""))
        is_plain = not isinstance(test.equals, dict | list)
        if not member or (is_plain and member.startswith((b"{", b"["))):
            return False
        if _marks(member) > _marks(msgspec.json.encode(test.equals)) + _SPARE_MARKS:
            return False
        return _is_same(json.loads(member), test.equals)
    except (ValueError, msgspec.DecodeError, RecursionError):
        return False


def _marks(text: bytes) -> int:
    """Equal values have about as many of these, and parsing takes time for each."""
    return text.count(b",") + text.count(b"[") + text.count(b"{")


def _is_same(found: Any, wanted: Any) -> bool:
    """Compares them as JSON values, in which true and 1 differ, unlike in Python."""
    if found != wanted or isinstance(found, bool) != isinstance(wanted, bool):
        return False
    if isinstance(found, dict):
        return all(_is_same(value, wanted[name]) for name, value in found.items())
    return not isinstance(found, list) or all(map(_is_same, found, wanted))
