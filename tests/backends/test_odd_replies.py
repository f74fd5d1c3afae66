"""Errors that quote a model's output, and tool calls of unusual shapes and sizes."""

import json

import pydantic
import pytest
from support.scripted_server import DONE, ScriptedServer, delta, event, finish, streamed, usage

from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Fault, Task

WHOLE, HALF = {"old": "a", "new": "b"}, {"old": "a"}


class Edit(pydantic.BaseModel):
    old: str
    new: str


def task(parameters=None, **fields):
    function = {"name": "edit", "parameters": parameters or {}, **fields}
    tools = ({"type": "function", "function": function},)
    return Task("job_1", JobRequest("Go.", (StepRequest(system="Be brief.", tools=tools),)), 0.0)


def failing(message):
    return streamed(event({"error": {"code": 500, "message": message}}))


def fragment(arguments, call_id="c"):
    function = {"name": "edit", "arguments": arguments}
    return delta(tool_calls=[{"index": 0, "id": call_id, "function": function}])


@pytest.mark.parametrize(
    "opening", ["Failed to parse input at pos 0: ", "error parsing tool call: raw='"]
)
@pytest.mark.parametrize(
    "output", ['raise ValueError("Invalid role")', "prompt is too long: 210000 > 200000 maximum"]
)
async def test_an_output_that_an_error_quotes_says_nothing_of_the_server(harness, opening, output):
    async with ScriptedServer(failing(opening + output)) as server:
        fault, _ = await harness.run(server.url, task())
    assert (fault, len(server.requests)) == (Fault.BROKEN, 1)


async def test_an_error_with_a_repetitive_word_is_read_in_time(harness):
    assert (await harness.play(failing("exceeds_" + "max_" * 400)))[0] is Fault.BROKEN


@pytest.mark.parametrize(
    ("shape", "holding"),
    [
        (dict[str, Edit], lambda edit: {"a.py": edit}),
        (tuple[str, Edit], lambda edit: ["a.py", edit]),
        (list[Edit], lambda edit: [WHOLE | {"old": str(n)} for n in range(6000)] + [edit]),
    ],
    ids=["dict", "tuple", "long list"],
)
async def test_a_strict_tools_member_is_missed_wherever_it_belongs(harness, shape, holding):
    async def outcome(edit):
        script = streamed(fragment(json.dumps({"edits": holding(edit)})), finish(), DONE)
        return await harness.play(script, task=task(parameters, strict=True))

    parameters = pydantic.create_model("Arguments", edits=(shape, ...)).model_json_schema()
    assert (await outcome(WHOLE)).finish_reason == "tool_calls"
    assert "`required`" in (await outcome(HALF))[1]


async def test_an_id_and_name_in_every_fragment_count_once(harness):
    text = json.dumps({"rows": list(range(2000))})
    fragments = b"".join(fragment(char, "c" * 200) for char in text)
    outcome = await harness.play(streamed(fragments, finish(), usage(9, 9), DONE), task=task())
    assert outcome.tool_calls[0].function.arguments == text
