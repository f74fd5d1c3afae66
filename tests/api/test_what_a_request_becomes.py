"""Namespaces and workflows make copies of a request's parts, which count toward its size."""

import pytest

from keelhaul.api.chat_request import decode_chat, to_job
from keelhaul.api.responses_request import as_chat
from keelhaul.config.schema import Workflow
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.request import SkipIf, StepRequest
from keelhaul.jobs.tool_choice import ToolChoice


def function(name, **fields):
    return {"type": "function", "name": name, **fields}


def namespace(name, tools, **fields):
    return {"type": "namespace", "name": name, "tools": list(map(function, tools)), **fields}


def chosen(choice):
    tools = [namespace("a", "xyz"), namespace("b", "y"), function("z")]
    chat = as_chat({"model": "auto", "input": "Hi", "tools": tools, "tool_choice": choice})
    return ToolChoice.of(chat["tool_choice"]).names


@pytest.mark.parametrize(
    ("choice", "name"),
    [
        (function("a.y"), "a__y"),
        (function("y", namespace="b"), "b__y"),
        (function("x"), "a__x"),
        (function("z"), "z"),
        (function("a__z"), "a__z"),
    ],
)
def test_a_choice_names_the_tool_as_the_model_sees_it(choice, name):
    assert chosen(choice) == {name}
    assert chosen({"type": "allowed_tools", "mode": "auto", "tools": [choice]}) == {name}


def test_a_name_that_two_namespaces_have_is_refused():
    with pytest.raises(Problem, match="several namespaces"):
        chosen(function("y"))


@pytest.mark.parametrize("field", ["name", "description"])
def test_a_namespace_counts_once_for_each_of_its_tools(field):
    tools = [namespace("a", map(str, range(100))) | {field: "n" * 100_000}]
    with pytest.raises(Problem, match="8 MiB"):
        as_chat({"model": "auto", "input": "Hi", "tools": tools})


def test_a_chats_options_count_once_for_each_step_that_gets_them():
    later = [StepRequest(name=str(n + 1), skip_if=SkipIf("0", str(n), "PASS")) for n in range(20)]
    workflow = Workflow("long", (StepRequest(name="0"), *later))
    body = {"model": "long", "messages": [{"role": "user", "content": "Hi"}], "stop": "x" * 2**21}
    with pytest.raises(Problem, match="32 MiB"):
        to_job(*decode_chat(body, ()), workflow, "acme")
