"""A call that lacks a `required` argument, "at any depth", is no answer (docs/model-servers.md)."""

import math
import time

import pytest
from support.scripted_server import DONE, delta, finish, streamed
from support.site import Site

from keelhaul.backends.arguments import Requirements

ACCOUNT = {"type": "object", "properties": {"iban": {"type": "string"}}, "required": ["iban"]}
DEFINITIONS = {"Account": ACCOUNT | {"$anchor": "account"}, "Of<User>": ACCOUNT, "a/b": ACCOUNT}


@pytest.fixture(scope="module")
def status_with(tmp_path_factory):
    scripts = []

    def ask(reference, arguments='{"to": {}}'):
        call = {"index": 0, "id": "c1", "function": {"name": "pay", "arguments": arguments}}
        scripts.append(streamed(delta(tool_calls=[call]), finish("tool_calls"), DONE))
        members = {"from": {"anyOf": [ACCOUNT, {"type": "null"}]}, "to": {"$ref": reference}}
        schema = {"type": "object", "properties": members, "required": ["to"], "$defs": DEFINITIONS}
        tool = {"type": "function", "function": {"name": "pay", "parameters": schema}}
        return site.chat("auto", tools=[tool], timeout_s=8)[0]

    with Site(tmp_path_factory.mktemp("site"), answer=lambda _: scripts[-1]) as site:
        site.form(["n1"])
        yield ask


# zod-to-json-schema writes the first for a type that is used twice, and is nullable at first.
@pytest.mark.parametrize(
    "reference", ["#/properties/from/anyOf/0", "#/$defs/Of%3CUser%3E", "#/$defs/a~1b"]
)
def test_a_missing_member_is_found_behind_any_reference(status_with, reference):
    assert status_with(reference) == 502


def test_a_sound_call_passes_behind_an_anchor(status_with):
    assert status_with("#account", '{"to": {"iban": "X"}}') == 200


def test_control_a_sound_call_behind_a_plain_reference(status_with):
    assert status_with("#/$defs/Account", '{"to": {"iban": "X"}}') == 200


def test_control_a_plain_reference(status_with):
    assert status_with("#/$defs/Account") == 502


@pytest.mark.parametrize(
    ("reference", "definitions"),
    [
        ("#a", {"x": ACCOUNT | {"$anchor": "a"}}),
        ("#a", {"x": ACCOUNT | {"$id": "#a"}}),
        ("#/$defs/a~01", {"a~1": ACCOUNT}),
        ("Account", {"x": ACCOUNT | {"$id": "Account"}}),
        ("https://example.com/pay#/$defs/x", {"x": ACCOUNT}),
        ("x", {"x": {"$id": "x", "$ref": "#/$defs/y", "$defs": {"y": ACCOUNT}}, "y": {}}),
        ("x", {"x": {"$id": "x", "$ref": "#/$defs/y"}, "y": ACCOUNT}),
    ],
)
def test_each_kind_of_reference_is_followed(reference, definitions):
    schema = {"$id": "https://example.com/pay", "required": ["to"], "$defs": definitions}
    schema["properties"] = {"to": {"$ref": reference}}
    assert Requirements().are_unmet({"to": {}}, schema)
    assert not Requirements().are_unmet({"to": {"iban": "X"}}, schema)


@pytest.mark.parametrize("reference", ["#nowhere", "#/required/7", "http://[", "other.json", 5])
def test_a_reference_that_leads_nowhere_requires_nothing(reference):
    schema = {"$id": "a", "required": ["to"], "properties": {"to": {"$ref": reference}}}
    assert not Requirements().are_unmet({"to": {}}, schema)


def test_a_schema_with_many_ids_is_left_to_another_process():
    definitions = {f"t{n}": ACCOUNT | {"$id": f"t{n}"} for n in range(30_000)}
    schema = {"$id": "https://example.com/", "$ref": "t7", "$defs": definitions}
    on_the_loop, began = Requirements(), time.thread_time()
    assert not on_the_loop.are_unmet({}, schema) and on_the_loop.has_given_up
    assert time.thread_time() - began < 0.5
    assert Requirements(math.inf).are_unmet({}, schema)
