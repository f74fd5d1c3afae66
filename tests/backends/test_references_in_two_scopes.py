"""One reference may mean different schemas in different places, and each has its own verdict."""

import pytest
from support.scripted_server import answering

from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Completion, Task

LIST = {"$id": "list", "items": {"$dynamicRef": "#T"}, "$defs": {"T": {"$dynamicAnchor": "T"}}}
LISTS = [
    {"$id": name, "$ref": "list", "$defs": {"T": {"$dynamicAnchor": "T", "type": name}}}
    for name in ("number", "string")
]
TREES = [{"$id": name, "properties": {"n": {"$ref": "#"}}, "required": [name]} for name in "xy"]


@pytest.mark.parametrize(
    ("schema", "output", "is_sound"),
    [
        ({"allOf": TREES}, '{"x": 1, "y": 1, "n": {"x": 1}}', False),
        ({"anyOf": TREES}, '{"y": 1, "n": {"y": 1}}', True),
        ({"allOf": LISTS}, "[1]", False),
        ({"anyOf": LISTS}, '["one"]', True),
    ],
)
async def test_a_verdict_is_not_taken_from_another_scope(harness, schema, output, is_sound):
    whole = schema | {"$id": "https://example.com/root", "$defs": {"list": LIST}}
    form = {"type": "json_schema", "json_schema": {"name": "s", "schema": whole}}
    task = Task("job_1", JobRequest("Question", (StepRequest(response_format=form),)), 0.0)
    assert isinstance(await harness.play(answering(output), task=task), Completion) == is_sound
