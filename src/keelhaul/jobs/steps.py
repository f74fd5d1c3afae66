"""The rules for how a job's steps may refer to one another."""

from collections.abc import Container, Iterator, Sequence
from typing import NamedTuple

from keelhaul.jobs import repeats, template
from keelhaul.jobs.graph import Graph
from keelhaul.jobs.request import MAX_PARTS, StepRequest
from keelhaul.jobs.sizes import MAX_OUTPUT_BYTES

_WITH_OUTPUT = ("name", "kind", "needs", "skip_if", "output", "tool_call_id")
_BARE = StepRequest()
# A step's items come to 20 MiB, and every reader of the job may search them for each text at once.
MAX_SEARCHES_OF_ITEMS = 32


class Objection(NamedTuple):
    field: str
    cause: str


def first_objection(
    steps: Sequence[StepRequest], earlier: Sequence[StepRequest] = (), known: Graph | None = None
) -> tuple[int, Objection] | None:
    """The first of `steps` that cannot follow those before it, and why.

    `known` is the graph of `earlier`, if that is at hand.
    """
    if all(map(_is_plain, steps)):
        return None
    graph, marks = Graph() if known is None else known.copy(), 0
    whole = [*earlier, *steps]
    for index in range(len(graph.sees), len(whole)):
        step = whole[index]
        if index >= len(earlier):
            if (marks := marks + (step.prompt or "").count("{{")) > template.MAX_MARKS:
                cause = f"passes the limit of {template.MAX_MARKS} `{{{{` in one request's prompts"
                return index - len(earlier), Objection("prompt", cause)
            if objection := _to_fields(step) or _to_place(step, whole, len(earlier), graph):
                return index - len(earlier), objection
        graph.add(step)
        if graph.parts > MAX_PARTS and (step.repeat or step.for_each):
            cause = f"passes the limit of {MAX_PARTS} items and rounds in a job"
            return index - len(earlier), Objection("repeat" if step.repeat else "for_each", cause)
    # What a step may name depends on its loop, which only a later step says.
    for index, step in enumerate(steps):
        if objection := _to_names(step, len(earlier) + index, graph):
            return index, objection
    return _first_costly_search(whole, len(earlier), graph)


def first_repeating(steps: Sequence[StepRequest], input_text: str) -> tuple[int, Objection] | None:
    """The first of `steps` that quotes the input too often. Outputs are checked later."""
    texts = {template.INPUT: input_text}
    for index, step in enumerate(steps):
        if step.prompt and repeats.repeats_too_much(template.Template(step.prompt), texts):
            return index, Objection("prompt", repeats.CAUSE)
    return None


def output_objection(output_from: str | None, steps: Sequence[StepRequest]) -> Objection | None:
    if output_from is None or any(step.name == output_from for step in steps):
        return None
    return Objection("output_from", f"names {output_from[:80]!r}, which is not one of the steps")


def runs_once(steps: Sequence[StepRequest], index: int) -> bool:
    """Whether the step has neither items nor rounds."""
    return steps[index].for_each is None and index not in _graph_of(steps).loops


def early_callers(steps: Sequence[StepRequest]) -> list[int]:
    """The steps whose tool calls would make the job wait, since a step or a round follows them."""
    if not any(step.tools for step in steps):
        return []
    graph = _graph_of(steps)
    followed = {*graph.loops, *[each for n in range(len(steps)) for each in graph.seen_by(n)]}
    return [index for index in sorted(followed) if steps[index].tools]


def follows_every_wait(steps: Sequence[StepRequest], index: int) -> bool:
    """Whether the job is sure not to wait for a tool's result once this step has started."""
    return not (callers := early_callers(steps)) or {*callers} <= {*_graph_of(steps).seen_by(index)}


def _graph_of(steps: Sequence[StepRequest]) -> Graph:
    graph = Graph()
    for step in steps:
        graph.add(step)
    return graph


def stand_ins(steps: Sequence[StepRequest], index: int) -> Iterator[int]:
    """The step whose output is used if this one is skipped, then that one's, and so on."""
    places, met = {step.name: place for place, step in enumerate(steps)}, {index}
    while (test := steps[index].skip_if) and (index := places.get(test.use, index)) not in met:
        met.add(index)
        yield index


def _first_costly_search(
    steps: Sequence[StepRequest], first_new: int, graph: Graph
) -> tuple[int, Objection] | None:
    sought: set[str] = set()
    for index, step in enumerate(steps):
        if (test := step.skip_if) is None or test.contains is None or test.contains in sought:
            continue
        tested = graph.places[test.step]
        if any(steps[place].for_each for place in (tested, *stand_ins(steps, tested))):
            sought.add(test.contains)
            if len(sought) > MAX_SEARCHES_OF_ITEMS and index >= first_new:
                cause = f"passes the limit of {MAX_SEARCHES_OF_ITEMS} texts sought in steps' items"
                return index - first_new, Objection("skip_if.contains", cause)
    return None


def _is_plain(step: StepRequest) -> bool:
    """Whether it has none of the fields that `first_objection` checks, as most steps do not."""
    fields = step.name, step.prompt, step.skip_if, step.output, step.tool_call_id
    return fields.count(None) == len(fields) and not step.shapes_a_graph


def _to_fields(step: StepRequest) -> Objection | None:
    if step.output is not None:
        if len(step.output.encode(errors="replace")) > MAX_OUTPUT_BYTES:
            return Objection("output", f"passes the size limit of {MAX_OUTPUT_BYTES >> 20} MiB")
        for field in step.__struct_fields__:
            if field not in _WITH_OUTPUT and getattr(step, field) != getattr(_BARE, field):
                return Objection(field, "cannot go with `output`, since no server is called")
    elif step.tool_call_id is not None:
        return Objection("tool_call_id", "needs `output`")
    elif step.prompt is not None and step.instruction:
        return Objection("prompt", "takes the place of `instruction`, so give only one")
    return None


def _to_place(
    step: StepRequest, steps: Sequence[StepRequest], first_new: int, graph: Graph
) -> Objection | None:
    """`graph` holds the steps before it."""
    if step.name is not None and (step.name in graph.places or step.name == template.INPUT):
        return Objection("name", f"is {step.name!r}, which is taken")
    for name in step.needs or ():
        if name not in graph.places:
            return Objection("needs", _not_earlier(name))
    if step.repeat is None:
        return None
    index, start = len(graph.sees), step.repeat.start
    if (first := index if start == step.name else graph.places.get(start)) is None:
        return Objection("repeat.from", _not_earlier(start))
    if first < first_new:
        return Objection("repeat.from", f"names {start[:80]!r}, which an earlier request gave")
    for place in range(first, index + 1):
        member, cause = steps[place], ""
        if member.for_each is not None or member.output is not None:
            cause = "has `output`" if member.for_each is None else "has `for_each`"
        elif place in graph.loops:
            cause = "is in the loop of another `repeat`"
        elif (
            place > first
            and member.needs is not None
            and {*member.needs} != {steps[place - 1].name}
        ):
            cause = "has other `needs` than the step before it"
        if cause:
            return Objection(
                "repeat", f"would run `steps[{place - first_new}]` again, which {cause}"
            )
    return None


def _to_names(step: StepRequest, index: int, graph: Graph) -> Objection | None:
    named: list[tuple[str, str]] = []
    if step.prompt is not None:
        if text := _first_in(template.unexpanded_in(step.prompt), graph, index):
            cause = f"names {text[:80]!r}, but only a name of letters, digits and `_` is replaced"
            return Objection("prompt", f"{cause}. Rename that step")
        given = (template.INPUT, template.ITEM) if step.for_each else (template.INPUT,)
        named += [("prompt", name) for name in template.names_in(step.prompt) if name not in given]
    if step.skip_if is not None:
        named += [("skip_if.step", step.skip_if.step), ("skip_if.use", step.skip_if.use)]
    if step.for_each is not None and step.for_each.step is not None:
        named.append(("for_each.step", step.for_each.step))
    loop: Container[int] = graph.loops.get(index, ())
    for field, name in named:
        place = graph.places.get(name)
        if place is None or (place >= index and place not in loop):
            return Objection(field, _not_earlier(name))
        if place not in loop and not graph.sees[index] >> place & 1:
            return Objection(
                field, f"names {name[:80]!r}, which is not among its `needs` or theirs"
            )
    return None


def _first_in(texts: list[str], graph: Graph, index: int) -> str | None:
    """The first that is the name of an earlier step, or of one in this step's loop."""
    end = graph.loops[index].stop if index in graph.loops else index
    return next((text for text in texts if graph.places.get(text, end) < end), None)


def _not_earlier(name: str) -> str:
    return f"names {name[:80]!r}, which is not an earlier step"
