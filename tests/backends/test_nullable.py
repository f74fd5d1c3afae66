"""OpenAPI's `nullable` admits null, and nothing else."""

import json

import pytest
from support.schemas import first_breach
from support.scripted_server import DONE, answering, delta, finish, streamed
from support.site import Site


def parrot(body):
    text = body["messages"][0]["content"]
    if "tools" not in body:
        return answering(text)
    call = {"index": 0, "id": "c1", "function": {"name": "act", "arguments": text}}
    return streamed(delta(tool_calls=[call]), finish("tool_calls"), DONE)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with Site(tmp_path_factory.mktemp("site"), answer=parrot) as site:
        site.form(["n1"])
        yield site


def call(site, schema, value, **fields):
    tools = [{"type": "function", "function": {"name": "act", "parameters": schema, **fields}}]
    return site.chat("auto", json.dumps(value), tools=tools)


NULLABLE = {
    "type": "object",
    "properties": {"note": {"type": "string", "nullable": True}},
    "required": ["note"],
    "additionalProperties": False,
}


def test_nullable_in_a_strict_tool(site):
    status, reply = call(site, NULLABLE, {"note": None}, strict=True)
    assert status == 200, reply


@pytest.mark.parametrize("strict", [False, True])
def test_nullable_in_a_format(site, strict):
    schema = {"name": "o", "schema": NULLABLE, "strict": strict}
    wanted = {"type": "json_schema", "json_schema": schema}
    status, reply = site.chat("auto", '{"note": null}', response_format=wanted)
    assert status == 200, reply


def test_control_nullable_in_a_loose_tool(site):
    assert call(site, NULLABLE, {"note": None})[0] == 200


@pytest.mark.parametrize("is_strict", [False, True])
@pytest.mark.parametrize(
    "note",
    [
        {"enum": ["a"], "nullable": True},
        {"$ref": "#/$defs/Text", "nullable": True},
        {"allOf": [{"type": "string"}], "nullable": True},
        {"oneOf": [{"type": "string", "nullable": True}, {"type": "null"}]},
    ],
)
def test_nullable_admits_null_and_nothing_else(note, is_strict):
    members = {"note": note, "name": {"type": "string", "nullable": False}}
    schema = {"properties": members, "$defs": {"Text": {"type": "string"}}}
    assert first_breach({"note": None}, schema, is_strict=is_strict) is None
    assert first_breach({"note": 5}, schema, is_strict=is_strict)
    assert first_breach({"name": None}, schema, is_strict=is_strict)
