"""Which of a job's steps are committed, which may run, and what each of those sees."""

import itertools
from collections.abc import Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from keelhaul.jobs import template
from keelhaul.jobs.conditions import holds
from keelhaul.jobs.graph import Graph
from keelhaul.jobs.inputs import Inputs, ToolAnswer
from keelhaul.jobs.items import Items, items_of
from keelhaul.jobs.json_outputs import JsonOutputs
from keelhaul.jobs.request import MAX_PARTS, JobRequest, StepRequest
from keelhaul.jobs.result import SKIPPED, StepResult
from keelhaul.jobs.step_ids import StepId, index_of, item_id, round_id, round_of
from keelhaul.jobs.steps import Objection
from keelhaul.jobs.tool_results import ToolResults

_NO_REQUEST = JobRequest()
_NO_NAMES: Mapping[str, str] = {}


class JobProgress:
    """All of it follows from the request and the order of the commits, in whatever process.

    A step is finished once it, or all its items, or its loop's last round, is committed.
    """

    __slots__ = (
        "_callers",
        "_claimed_ids",
        "_done",
        "_found_items",
        "_items",
        "_items_left",
        "_names",
        "_parsed",
        "_parts",
        "_ready",
        "finished",
        "graph",
        "is_chain",
        "outputs",
        "request",
    )

    def __init__(self, request: JobRequest, outputs: Iterable[StepResult] = ()) -> None:
        """Each of `outputs` is committed for the first step that is ready by then."""
        # It is not needed while each step runs once, after the one before. Most jobs are chains.
        self.graph = Graph()
        self.is_chain = True
        # What is committed, in that order.
        self.outputs: dict[StepId, StepResult] = {}
        # By index: each finished step's result as a whole. `_done` is the set of those steps.
        self.finished: dict[int, StepResult] = {}
        self._done = 0
        # What is ready, apart from items.
        self._ready: dict[StepId, None] = {}
        # By index, for steps with `for_each`: their items, and how many are yet to be committed.
        self._items: dict[int, Items] = {}
        self._items_left: dict[int, int] = {}
        # The items that came from steps' outputs. The graph counts the other items, and rounds.
        self._parts = 0
        # By output and field: the items found there, which any number of steps may share. Skipped
        # steps can give one output many names.
        self._found_items: dict[tuple[str, str | None], Items] = {}
        self._parsed = JsonOutputs()
        # By index: the names that a step's `prompt` and `skip_if` hold.
        self._names: dict[int, set[str]] = {}
        # By a tool call's id: what has committed it, and what an executor has chosen it for.
        self._callers: dict[str, list[StepId]] = {}
        self._claimed_ids: dict[str, StepId] = {}
        self.request = _NO_REQUEST
        self.extend(request)
        for output in outputs:
            self.commit(self.ready()[0], output)

    @property
    def results(self) -> Sequence[StepResult]:
        """Those of the finished steps, in the job's order."""
        return tuple([self.finished[index] for index in sorted(self.finished)])

    @property
    def is_complete(self) -> bool:
        """Whether every step is finished. An open job may get more."""
        return len(self.finished) == len(self.request.steps)

    @property
    def finished_steps(self) -> int:
        """How many steps come before the first that is not finished."""
        if self.is_chain:
            return len(self.finished)
        return (self._done ^ (self._done + 1)).bit_length() - 1

    def ready(self) -> list[StepId]:
        """What is not committed, though all that it needs is."""
        if self.is_chain:
            return [] if self.is_complete else [len(self.finished)]
        items = (
            item
            for index, left in self._items_left.items()
            if left
            for item in self._parts_of(index)
        )
        return [*self._ready, *(item for item in items if item not in self.outputs)]

    def ready_counts(self) -> dict[StepId, int]:
        """As `ready` for a graph, but a step's index stands for all of its items."""
        items = {index: left for index, left in self._items_left.items() if left}
        return dict.fromkeys(self._ready, 1) | items

    def items(self, index: int) -> Sequence[str] | None:
        """Those of a step with `for_each`, if they are known and it can have them."""
        items = self._find_items(index)
        return None if items is None or items.objection else items.texts

    def items_left(self, index: int) -> int:
        """Those that are ready."""
        return self._items_left.get(index, 0)

    def rounds(self, index: int) -> list[StepResult]:
        """The committed ones, of a step in a loop."""
        rounds: list[StepResult] = []
        while (result := self.outputs.get(round_id(index, len(rounds)))) is not None:
            rounds.append(result)
        return rounds

    def is_exhausted(self, index: int) -> bool:
        """Whether this step's `repeat` has ended with no round that met its test."""
        repeat, result = self.request.steps[index].repeat, self.finished.get(index)
        if repeat is None or result is None:
            return False
        return not holds(repeat.until, result.output, self._parsed)

    def inputs(self, step: StepId) -> Inputs:
        steps, index = self.request.steps, index_of(step)
        asked, named = steps[index], _NO_NAMES
        has_names = asked.prompt is not None or asked.skip_if is not None
        seen: Sequence[StepId]
        if self.is_chain:
            seen, earlier = range(index), list(self.finished.values())[:index]
            if has_names:
                named = {s.name: r.output for s, r in zip(steps, earlier, strict=False) if s.name}
        else:
            seen = self._seen(step)
            earlier = [self.outputs[each] for each in seen]
            named = self._named(step, self._names_in(index)) if has_names else named
        return Inputs(
            self.request,
            step,
            asked,
            earlier,
            self._answers(seen) if self._callers else (),
            named,
            self._items[index] if asked.for_each is not None else None,
            None if asked.tool_call_id is None else self._tool_results().objection(index),
            None if asked.skip_if is None else self._parsed,
        )

    def skipped_result(self, step: StepId) -> StepResult:
        """For a reader, who may need thousands of these, and none of the rest of their inputs."""
        return self._skip_inputs(step).skipped_result()

    def graph_for_append(self) -> Graph:
        """A copy of the whole graph, in which the items that came from outputs count too."""
        graph = self.whole_graph().copy()
        graph.parts += self._parts
        return graph

    def first_wrong_result(self, more: Sequence[StepRequest]) -> tuple[int, Objection] | None:
        """The first of these new steps whose `tool_call_id` is already known to fail the job.

        `steps.first_objection` must have passed them.
        """
        if all(step.tool_call_id is None for step in more):
            return None
        graph, known = self.graph_for_append(), self.request.steps
        for step in more:
            graph.add(step)
        results = ToolResults([*known, *more], graph, self.finished, self._callers)
        for place, step in enumerate(more):
            cause = results.objection(len(known) + place)
            if cause is not None and not self._may_be_skipped(step, graph):
                return place, Objection("tool_call_id", cause)
        return None

    def with_own_call_ids(self, step: StepId, result: StepResult) -> StepResult:
        """The result with ids that no other call of the job has, which are then taken.

        A client answers a call by its id alone, and some servers number each reply's calls anew.
        """
        if not result.tool_calls:
            return result
        calls, given = [], {call.id for call in result.tool_calls}
        spare_ids = (f"call_{step}_{number}" for number in itertools.count())
        for call in result.tool_calls:
            call_id = call.id
            if not self._claim(call_id, step):
                call_id = next(i for i in spare_ids if i not in given and self._claim(i, step))
            calls.append(replace(call, id=call_id))
        return replace(result, tool_calls=tuple(calls))

    def finished_with(self, step: StepId, result: StepResult) -> int:
        """How many steps from the first on are sure to be finished once this is committed."""
        if self.is_chain:
            return step + 1
        count = len(self.request.steps)
        return count if len(self.finished) + len(self._finishes(step, result)) == count else 0

    def commit(self, step: StepId, result: StepResult) -> list[StepId]:
        """Returns what has become ready."""
        for call in result.tool_calls or ():
            self._callers.setdefault(call.id, []).append(step)
        if self.is_chain:
            self.outputs[step] = self.finished[step] = result
            return [step + 1] if step + 1 < len(self.request.steps) else []
        index, finishes = index_of(step), self._finishes(step, result)
        self.outputs[step] = result
        self._ready.pop(step, None)
        if index in self._items_left:
            self._items_left[index] -= 1
        if finishes:
            for each in finishes:
                self.finished[each] = result if step == each == finishes[0] else self._whole(each)
                self._done |= 1 << each
            return self._start(self.graph.followers[index])
        if (loop := self.graph.loops.get(index)) is None:
            return []
        turn = round_of(step)
        then = round_id(index + 1, turn) if index + 1 in loop else round_id(loop[0], turn + 1)
        self._ready[then] = None
        return [then]

    def extend(self, request: JobRequest) -> list[StepId]:
        """Take the request as an append has left it. Returns what has become ready."""
        steps, known = request.steps, len(self.request.steps)
        self.request = request
        if self.is_chain and not any(step.shapes_a_graph for step in steps[known:]):
            return [known] if len(self.finished) == known < len(steps) else []
        if self.is_chain:
            self.is_chain, self._done = False, (1 << len(self.finished)) - 1
            self._ready = {len(self.finished): None} if len(self.finished) < known else {}
        self.whole_graph()
        return self._start(range(known, len(steps)))

    def whole_graph(self) -> Graph:
        """With all its steps, even if they are a chain."""
        for step in self.request.steps[len(self.graph.sees) :]:
            self.graph.add(step)
        return self.graph

    def _claim(self, call_id: str, step: StepId) -> bool:
        if call_id in self._callers or call_id in self.request.earlier_call_ids:
            return False
        return self._claimed_ids.setdefault(call_id, step) == step

    def _tool_results(self) -> ToolResults:
        return ToolResults(self.request.steps, self.whole_graph(), self.finished, self._callers)

    def _answers(self, seen: Sequence[StepId]) -> list[ToolAnswer]:
        results, answers = self._tool_results(), []
        places = {step: place for place, step in enumerate(seen)}
        for step, place in places.items():
            call_id = self.request.steps[index_of(step)].tool_call_id
            if call_id is not None and self.outputs[step].finish_reason != SKIPPED:
                caller = results.caller(step)
                assert caller is not None, "a result is committed only if its step sees the call"
                answers.append(ToolAnswer(places[caller], call_id, place))
        return answers

    def _may_be_skipped(self, step: StepRequest, graph: Graph) -> bool:
        if step.skip_if is None:
            return False
        tested = self.finished.get(graph.places[step.skip_if.step])
        return tested is None or holds(step.skip_if, tested.output, self._parsed)

    def _start(self, candidates: Iterable[int]) -> list[StepId]:
        ready: list[StepId] = []
        for index in candidates:
            if not self.graph.waits_for[index] & ~self._done:
                is_plain = self.request.steps[index].for_each is None
                if is_plain or not self._starts_items(index):
                    self._ready[index] = None
                    ready.append(index)
                else:
                    ready += self._parts_of(index)
        return ready

    def _starts_items(self, index: int) -> bool:
        """False if it has none to run, and is to be settled as a whole, without a server."""
        step, items = self.request.steps[index], self._find_items(index)
        assert step.for_each is not None and items is not None
        if not items.texts or (step.skip_if and self._skip_inputs(index).is_skipped()):
            return False
        if step.for_each.items is None:
            self._parts += len(items.texts)
            if self.graph.parts + self._parts > MAX_PARTS:
                cause = f"would pass the job's limit of {MAX_PARTS} items and rounds"
                self._items[index] = Items((), cause)
                return False
        self._items_left[index] = len(items.texts)
        return True

    def _find_items(self, index: int) -> Items | None:
        if index not in self._items and (asked := self.request.steps[index].for_each) is not None:
            if asked.step is None:
                self._items[index] = items_of(asked, "", self._parsed)
            elif (source := self.finished.get(self.graph.places[asked.step])) is not None:
                if (place := (source.output, asked.field)) not in self._found_items:
                    self._found_items[place] = items_of(asked, source.output, self._parsed)
                self._items[index] = self._found_items[place]
        return self._items.get(index)

    def _finishes(self, step: StepId, result: StepResult) -> Sequence[int]:
        """The steps that this commit would finish."""
        index = index_of(step)
        if (loop := self.graph.loops.get(index)) is None:
            return (index,) if self._items_left.get(index, 1) == 1 else ()
        if (repeat := self.request.steps[index].repeat) is None:
            return ()
        ends = round_of(step) + 1 >= repeat.max or holds(repeat.until, result.output, self._parsed)
        return loop if ends else ()

    def _whole(self, index: int) -> StepResult:
        if index in self.graph.loops:
            return self.rounds(index)[-1]
        items = [self.outputs[item] for item in self._parts_of(index)]
        return StepResult(
            msgspec.json.encode([item.output for item in items]).decode(),
            "",
            None,
            sum([item.output_tokens for item in items]),
            "length" if any(item.finish_reason == "length" for item in items) else "stop",
            sum([item.attempts for item in items]),
        )

    def _parts_of(self, index: int) -> list[StepId]:
        """What runs of a step that has started, and is in no loop."""
        if index in self._items_left:
            return [item_id(index, item) for item in range(len(self._items[index].texts))]
        return [] if self.request.steps[index].for_each is not None else [index]

    def _seen(self, step: StepId) -> list[StepId]:
        """What its default prompt holds: loops round by round, and the rest in the job's order."""
        graph, index = self.graph, index_of(step)
        own_loop, seen = graph.loops.get(index, range(index, index)), list[StepId]()
        earlier = graph.seen_by(own_loop.start)
        for each in earlier:
            if (loop := graph.loops.get(each)) is None:
                seen += self._parts_of(each)
            elif each == loop.start:
                members = [member for member in loop if member in earlier]
                seen += _rounds(members, len(self.rounds(each)))
        if own_loop:
            unrolled = _rounds(own_loop, round_of(step) + 1)
            seen += unrolled[: unrolled.index(step)]
        return seen

    def _skip_inputs(self, step: StepId) -> Inputs:
        """Only what its `skip_if` reads."""
        asked = self.request.steps[index_of(step)]
        assert asked.skip_if is not None
        named = self._named(step, (asked.skip_if.step, asked.skip_if.use))
        return Inputs(self.request, step, asked, (), (), named, parsed=self._parsed)

    def _names_in(self, index: int) -> set[str]:
        """A prompt may be megabytes, so it is not read again for each item and round."""
        if index not in self._names:
            step = self.request.steps[index]
            self._names[index] = set(template.names_in(step.prompt or ""))
            if step.skip_if is not None:
                self._names[index] |= {step.skip_if.step, step.skip_if.use}
        return self._names[index]

    def _named(self, step: StepId, names: Iterable[str]) -> dict[str, str]:
        steps, index, turn = self.request.steps, index_of(step), round_of(step)
        graph = self.whole_graph()
        own_loop = graph.loops.get(index, range(index, index))
        latest: dict[int, StepResult | None] = {}
        for each in [graph.places[name] for name in names if name in graph.places]:
            if each in own_loop:
                last_turn = turn if each < index else turn - 1
                latest[each] = self.outputs[round_id(each, last_turn)] if last_turn >= 0 else None
            elif graph.sees[own_loop.start] >> each & 1:
                latest[each] = self.finished.get(each)
        return {
            name: result.output if result else ""
            for each, result in latest.items()
            if (name := steps[each].name)
        }


def _rounds(members: Sequence[int], count: int) -> list[StepId]:
    return [round_id(member, turn) for turn in range(count) for member in members]
