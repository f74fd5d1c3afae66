"""The rules for how a job's steps may refer to one another."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from keelhaul.jobs import repeats, template
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.sizes import MAX_OUTPUT_BYTES


class Objection(NamedTuple):
    field: str
    cause: str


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


def stand_ins(steps: Sequence[StepRequest], index: int) -> Iterator[int]:
    """The step whose output is used if this one is skipped, then that one's, and so on."""
    places = {step.name: place for place, step in enumerate(steps)}
    while (test := steps[index].skip_if) is not None and places.get(test.use, index) < index:
        index = places[test.use]
        yield index
