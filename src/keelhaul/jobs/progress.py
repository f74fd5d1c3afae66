"""Which of a job's steps are committed, which may run, and what each of those sees."""

import itertools
from collections.abc import Collection, Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import astuple, replace

from keelhaul.jobs import template
from keelhaul.jobs.conditions import holds
from keelhaul.jobs.graph import Graph
from keelhaul.jobs.inputs import Inputs, ToolAnswer
from keelhaul.jobs.items import Items, items_of
from keelhaul.jobs.json_outputs import JsonOutputs
from keelhaul.jobs.messages import ImagePart, ToolCall
from keelhaul.jobs.open_calls import OpenCalls, ToolResult
from keelhaul.jobs.request import MAX_PARTS, JobRequest, StepRequest, StepShownImages
from keelhaul.jobs.result import SKIPPED, StepResult
from keelhaul.jobs.step_ids import StepId, index_of, item_id, item_of, round_id, round_of
from keelhaul.jobs.steps import Objection
from keelhaul.jobs.tool_results import ToolResults

_NO_REQUEST = JobRequest()
_NO_NAMES: Mapping[str, str] = {}
_NO_IMAGES: Mapping[str, Sequence[ImagePart]] = {}


class JobProgress:
    """All of it follows from the request and the order of the records, in whatever process.

    A step is finished once it, or all its items, or its loop's last round, is committed.
    A step that sees a tool call with no result is held: it is not ready until the result comes.
    """

    __slots__ = (
        "_callers",
        "_claimed_ids",
        "_done",
        "_found_items",
        "_held",
        "_items",
        "_items_left",
        "_names",
        "_parsed",
        "_parts",
        "_ready",
        "calls",
        "finished",
        "graph",
        "is_chain",
        "outputs",
        "request",
        "turn_of",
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
        # None until a step has called a tool, which most jobs never do.
        self.calls: OpenCalls | None = None
        # The steps and rounds that would be ready, but for a call with no result.
        self._held: dict[StepId, None] = {}
        # For what was committed after results were posted: how many posts came before it.
        self.turn_of: dict[StepId, int] = {}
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

    @property
    def awaits_results(self) -> bool:
        """Whether nothing more can run until a tool call has its result."""
        return bool(self._held) and not (self._ready or any(self._items_left.values()))

    def awaited_calls(self) -> list[tuple[StepId, ToolCall]]:
        """The calls with no result that a step which has yet to run would see, with their makers.

        A call that one of the job's own steps is about to answer is left out.
        """
        if self.calls is None:
            return []
        steps, seen = self.request.steps, 0
        for index in range(len(steps)):
            seen |= 0 if index in self.finished else self._sees(index)
        answered = {step.tool_call_id for step in steps}
        found = {c.id: (s, c) for s, c in self.calls.lacking(seen) if c.id not in answered}
        for held in self._held:
            found |= {c.id: (s, c) for s, c in self.calls.lacking(self._sees(index_of(held)))}
        return sorted(found.values(), key=lambda each: (index_of(each[0]), each[0]))

    def ready(self) -> list[StepId]:
        """What is not committed, though all that it needs is, the results of tools included."""
        if self.is_chain:
            return [] if self.is_complete or self._held else [len(self.finished)]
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
        source = (asked := self.request.steps[index].for_each) and asked.step
        calls = None if index in self._items else self.calls
        if source and calls and any(calls.lacking(1 << self.graph.places[source])):
            # A result that is yet to be posted will change what its source's name stands for.
            return None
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
                names = [each.name for each in steps[:index]]
                named = {name: self._text(i, earlier[i]) for i, name in enumerate(names) if name}
        else:
            seen = self._seen(step)
            earlier = [self.outputs[each] for each in seen]
            named = self._named(step, self._names_in(index)) if has_names else named
        answers: Sequence[ToolAnswer] = ()
        if self.calls is not None:
            earlier, answers = self._with_results(seen, self.calls)
        return Inputs(
            self.request,
            step,
            asked,
            earlier,
            answers,
            named,
            self._items[index] if asked.for_each is not None else None,
            None if asked.tool_call_id is None else self._tool_results().objection(index),
            self._parsed if self._has_a_stand_in(asked) else None,
            self._images(step, seen) if type(asked) is StepShownImages else _NO_IMAGES,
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
        for place, step in enumerate(more):
            if cause := self._objection_to_a_result_step(step, graph.sees[len(known) + place]):
                return place, Objection("tool_call_id", cause)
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
        if result.tool_calls or self.calls is not None:
            self._note_calls(step, result)
        if self.is_chain:
            self.outputs[step] = self.finished[step] = result
            return self._start(step + 1) if step + 1 < len(self.request.steps) else []
        index, finishes = index_of(step), self._finishes(step, result)
        self.outputs[step] = result
        self._ready.pop(step, None)
        if index in self._items_left:
            self._items_left[index] -= 1
        if finishes:
            for each in finishes:
                self.finished[each] = result if step == each == finishes[0] else self._whole(each)
                self._done |= 1 << each
            return self._start_those_due(self.graph.followers[index])
        if (loop := self.graph.loops.get(index)) is None:
            return []
        turn = round_of(step)
        then = round_id(index + 1, turn) if index + 1 in loop else round_id(loop[0], turn + 1)
        return self._start(then)

    def answer(self, results: Sequence[ToolResult]) -> list[StepId]:
        """Take the results of one post, which may change `request`. Returns what is newly ready."""
        assert self.calls is not None, "results are committed only for calls that were"
        self.calls.post(results)
        pictured = [each.tool_call_id for each in results if each.images]
        if callers := {index_of(step) for each in pictured for step in self._callers[each]}:
            steps = list(self.request.steps)
            for index in self.shown_results_of(callers):
                steps[index] = StepShownImages(*astuple(steps[index]))
            self.request = replace(self.request, steps=tuple(steps))
        return self._start_held()

    def shown_results_of(self, callers: Collection[int]) -> list[int]:
        """The steps whose prompts hold the results of the calls that these steps make."""
        steps = self.request.steps
        return [
            index
            for index, step in enumerate(steps)
            if step.output is None
            and any(
                self._sees(index) >> caller & 1
                and (step.prompt is None or steps[caller].name in self._quoted_by(step))
                for caller in callers
            )
        ]

    def has_call(self, call_id: str) -> bool:
        return call_id in self._callers

    def extend(self, request: JobRequest) -> list[StepId]:
        """Take the request as an append has left it. Returns what has become ready."""
        steps, known = request.steps, len(self.request.steps)
        self.request = request
        if self.is_chain and not any(step.shapes_a_graph for step in steps[known:]):
            is_due = len(self.finished) == known < len(steps)
            return self._start(known) if is_due else self._start_held()
        if self.is_chain:
            self.is_chain, self._done = False, (1 << len(self.finished)) - 1
            is_running = len(self.finished) < known and not self._held
            self._ready = {len(self.finished): None} if is_running else {}
        self.whole_graph()
        return self._start_held() + self._start_those_due(range(known, len(steps)))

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

    def _note_calls(self, step: StepId, result: StepResult) -> None:
        calls = self.calls = self.calls or OpenCalls()
        index = index_of(step)
        if (held := step if item_of(step) is None else index) in self._held:
            # Releases before 0.8.0 ran it without the result, and their jobs must still be read.
            del self._held[held]
            self._make_ready(held)
        for call in result.tool_calls or ():
            self._callers.setdefault(call.id, []).append(step)
        if result.tool_calls:
            calls.add(step, result.tool_calls)
        call_id = self.request.steps[index].tool_call_id
        if call_id is not None and result.finish_reason != SKIPPED:
            calls.note_answering_step(index, call_id)
        if calls.turns:
            self.turn_of[step] = calls.turns

    def _with_results(
        self, seen: Sequence[StepId], calls: OpenCalls
    ) -> tuple[list[StepResult], list[ToolAnswer]]:
        """The outputs that a step sees, each followed by the results that were posted for it."""
        results, earlier, answers = self._tool_results(), list[StepResult](), list[ToolAnswer]()
        places: dict[StepId, int] = {}
        for step in seen:
            places[step] = len(earlier)
            earlier.append(output := self.outputs[step])
            call_id = self.request.steps[index_of(step)].tool_call_id
            if call_id is not None and output.finish_reason != SKIPPED:
                caller = results.caller(step)
                assert caller is not None, "a result is committed only if its step sees the call"
                answers.append(ToolAnswer(places[caller], call_id, places[step]))
            for posted in calls.results_for(output):
                answers.append(ToolAnswer(places[step], posted.tool_call_id, len(earlier)))
                earlier.append(StepResult(posted.output, "", None, 0, "stop", 0))
        return earlier, answers

    def _images(self, step: StepId, seen: Sequence[StepId]) -> dict[str, Sequence[ImagePart]]:
        """A `prompt` holds those of the steps that it names, from the latest round of each."""
        assert self.calls is not None
        steps = self.request.steps
        if (asked := steps[index_of(step)]).prompt is not None:
            names = self._quoted_by(asked)
            latest = {(index_of(each), item_of(each)): each for each in seen}
            seen = [each for each in latest.values() if steps[index_of(each)].name in names]
        results = [result for each in seen for result in self.calls.results_for(self.outputs[each])]
        return {result.tool_call_id: result.images for result in results if result.images}

    def _quoted_by(self, step: StepRequest) -> Collection[str]:
        return self.request.template(step.prompt or "").quotes

    def _text(self, index: int, result: StepResult) -> str:
        """What the step's name stands for, if this is its latest result."""
        if self.calls is None or not self.calls.posted:
            return result.output
        if index in self._items_left:
            items = [self.calls.text_of(self.outputs[item]) for item in self._parts_of(index)]
            return msgspec.json.encode(items).decode()
        return self.calls.text_of(result)

    def _has_a_stand_in(self, step: StepRequest) -> bool:
        """An output that only led to a tool's result answers nothing, so it stands in for none."""
        if step.skip_if is None or self.calls is None or not self.calls.posted:
            return step.skip_if is not None
        index = self.whole_graph().places[step.skip_if.use]
        parts = self.rounds(index)[-1:] or map(self.outputs.get, self._parts_of(index))
        return not any(self.calls.results_for(part) for part in parts if part is not None)

    def _objection_to_a_result_step(self, step: StepRequest, sees: int) -> str | None:
        if step.tool_call_id is None or self.calls is None:
            return None
        if step.tool_call_id in self.calls.posted:
            return "names a call whose result has been posted"
        for index in map(index_of, self._held):
            is_stuck = sees >> index & 1 and self.request.steps[index].output is None
            lacking = self.calls.lacking(self._sees(index)) if is_stuck else ()
            if any(call.id == step.tool_call_id for _, call in lacking):
                return "names a call that an earlier step waits for. Post it to `tool_results`"
        return None

    def _may_be_skipped(self, step: StepRequest, graph: Graph) -> bool:
        if step.skip_if is None:
            return False
        tested = self.finished.get(index := graph.places[step.skip_if.step])
        return tested is None or holds(step.skip_if, self._text(index, tested), self._parsed)

    def _start_those_due(self, candidates: Iterable[int]) -> list[StepId]:
        due = [index for index in candidates if not self.graph.waits_for[index] & ~self._done]
        return [each for index in due for each in self._start(index)]

    def _start_held(self) -> list[StepId]:
        held, self._held = self._held, {}
        return [each for step in held for each in self._start(step)]

    def _start(self, step: StepId) -> list[StepId]:
        """Every step and round passes here once all that it needs is committed."""
        if self.calls is not None and self._lacks_a_result(index_of(step), self.calls):
            self._held[step] = None
            return []
        return self._make_ready(step)

    def _lacks_a_result(self, index: int, calls: OpenCalls) -> bool:
        steps = self.request.steps
        if steps[index].output is not None and any(each.tool_call_id for each in steps[index:]):
            # The client's own text brings a result, or leads up to a step that does.
            return False
        return any(calls.lacking(self._sees(index)))

    def _sees(self, index: int) -> int:
        """The set of steps whose outputs it sees, which in a loop includes the earlier rounds."""
        if self.is_chain:
            return (1 << index) - 1
        loop = self.graph.loops.get(index, range(0))
        return self.graph.sees[index] | (1 << loop.stop) - (1 << loop.start)

    def _make_ready(self, step: StepId) -> list[StepId]:
        if self.is_chain:
            return [step]
        if self.request.steps[index_of(step)].for_each is None or not self._starts_items(step):
            self._ready[step] = None
            return [step]
        return self._parts_of(step)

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
                text = self._text(self.graph.places[asked.step], source)
                if (place := (text, asked.field)) not in self._found_items:
                    self._found_items[place] = items_of(asked, text, self._parsed)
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
        parsed = self._parsed if self._has_a_stand_in(asked) else None
        return Inputs(self.request, step, asked, (), (), named, parsed=parsed)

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
            name: self._text(each, result) if result else ""
            for each, result in latest.items()
            if (name := steps[each].name)
        }


def _rounds(members: Sequence[int], count: int) -> list[StepId]:
    return [round_id(member, turn) for turn in range(count) for member in members]
