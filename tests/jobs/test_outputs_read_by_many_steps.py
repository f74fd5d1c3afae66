"""Reading an output as JSON costs about as much for hundreds of steps as for one."""

import json
import time

import pytest

from keelhaul.jobs.json_outputs import JsonOutputs, shallow_json
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import ForEach, JobRequest, Repeat, SkipIf, StepRequest, Until
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.steps import first_objection

OUTPUTS = {
    "nested": "[" * 500_000 + "]" * 500_000,
    "strings": json.dumps([[""]] * 150_000),
    "members": json.dumps({f"{number:x}": [] for number in range(70_000)}),
}
READERS = {
    "whole": lambda _: {"for_each": ForEach(step="a")},
    "field": lambda name: {"for_each": ForEach(step="a", field=name)},
    "test": lambda name: {"skip_if": SkipIf("a", "a", field=name, equals=1)},
}


def cpu_s(output, reader, count):
    readers = [StepRequest(needs=("a",), **reader(f"{number:x}")) for number in range(count)]
    request = JobRequest("In", (StepRequest(name="a"), *readers))
    began = time.thread_time()
    job = JobProgress(request, [StepResult(output, "", None, 0, "stop", 0)])
    assert [job.inputs(step).is_skipped() for step in job.ready()] == [False] * count
    return time.thread_time() - began


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("output", OUTPUTS)
def test_an_output_is_parsed_once(output, reader):
    one, many = (cpu_s(OUTPUTS[output], READERS[reader], count) for count in (1, 255))
    assert many < 25 * one + 0.5


@pytest.mark.parametrize(("levels", "is_read"), [(64, True), (65, False)])
def test_the_limit_is_64_levels_outside_strings(levels, is_read):
    output = "[" * levels + json.dumps('\\"' + "[" * 300) + "]" * levels
    assert (shallow_json(output) is not None) == is_read


def test_only_a_top_level_member_is_found_whatever_its_name():
    members = {"": 1, "a": {"b": 2}, 'a"': "\0", "\0": '"b"', "é": [3]}
    output, parsed = json.dumps(members), JsonOutputs()
    assert {name: json.loads(parsed.member(output, name)) for name in members} == members
    assert parsed.member(output, "b") is None


def test_items_are_kept_once_however_many_names_their_output_has():
    always = SkipIf("a", "a", contains="x")
    aliases = [StepRequest(name=f"b{n}", needs=("a",), skip_if=always) for n in range(10)]
    readers = [
        StepRequest(needs=(each.name,), for_each=ForEach(step=each.name)) for each in aliases
    ]
    request = JobRequest("In", (StepRequest(name="a"), *aliases, *readers))
    job = JobProgress(request, [StepResult(json.dumps(["x" * 1000]), "", None, 0, "stop", 0)])
    for step in job.ready():
        job.commit(step, job.inputs(step).skipped_result())
    items = [job.inputs(step).item for step in job.ready()]
    assert len(items) == 10 and all(item is items[0] for item in items)


def test_thousands_of_skipped_rounds_are_read_quickly():
    fields = {"skip_if": SkipIf("a", "a", contains="x"), "prompt": "{{" + "a" * 100_000}
    loop = [StepRequest(name=f"s{number}", **fields) for number in range(254)]
    last = StepRequest(repeat=Repeat("s0", Until(contains="y"), 16), **fields)
    request = JobRequest("In", (StepRequest(name="a"), *loop, last))
    job, began = JobProgress(request, [StepResult("x", "", None, 0, "stop", 0)]), time.thread_time()
    while ready := job.ready():
        job.commit(ready[0], job.skipped_result(ready[0]))
    assert [result.output for result in job.outputs.values()] == ["x"] * 4081
    assert time.thread_time() - began < 1


def test_an_append_counts_the_items_that_came_from_outputs():
    found = [StepRequest(needs=("a",), for_each=ForEach(step="a"))] * 9
    request = JobRequest("In", (StepRequest(name="a"), *found))
    job = JobProgress(request, [StepResult(json.dumps([1] * 256), "", None, 0, "stop", 0)])
    listed = [StepRequest(for_each=ForEach((1,) * 256))] * 9
    place, objection = first_objection(listed, request.steps, job.graph_for_append())
    assert (place, objection.field) == (7, "for_each")
