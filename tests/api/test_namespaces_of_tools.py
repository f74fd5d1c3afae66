"""A `namespace` of tools works as the same tools would outside one.

docs/api.md, OpenAI clients, Requests: "The model sees functions named `NAMESPACE__NAME`, and calls
come back under their own names." Only "fields that cannot change the answer" are accepted and left
unapplied. README: agent frameworks need only the base URL and the model `auto`.
"""

import asyncio
import json

import agents
import openai
import pytest
from support.machines import machines_in
from support.open_bugs import open_bug
from support.scripted_server import DONE, answering, delta, finish, streamed

RULE = "Marks are out of 20. Never tell one pupil the mark of another."


def look_up(pupil: str) -> str:
    """Gives a mark."""
    return "17"


def play(body):
    """Calls the one tool that it is offered."""
    if body["messages"][-1]["role"] == "tool":
        return answering(f"The mark is {body['messages'][-1]['content']}.")
    function = {"name": body["tools"][0]["function"]["name"], "arguments": '{"pupil":"Ann"}'}
    call = delta(tool_calls=[{"index": 0, "id": "c1", "function": function}])
    return streamed(call, finish("tool_calls"), DONE)


@pytest.fixture
def m(tmp_path):
    agents.set_tracing_disabled(True)
    with machines_in(tmp_path, 1, answer=play) as m:
        yield m


def run_agent(m, tools, tool_choice=None):
    """Its answer or error, and the first request that the model got."""

    async def run():
        async with openai.AsyncOpenAI(base_url=f"{m.url('n1')}/v1", api_key="x") as client:
            model = agents.OpenAIResponsesModel("auto", client)
            settings = agents.ModelSettings(tool_choice=tool_choice)
            agent = agents.Agent("tutor", model=model, tools=tools, model_settings=settings)
            try:
                return (await agents.Runner.run(agent, "What is my mark?")).final_output
            except openai.APIStatusError as error:
                return str(error)

    return asyncio.run(run()), next(each.body for each in m.servers["only"].requests if each.body)


def in_a_namespace():
    tools = [agents.function_tool(look_up)]
    return agents.tool_namespace(name="gradebook", description=RULE, tools=tools)


def check_answer(answer, seen):
    offered = [tool["function"]["name"] for tool in seen["tools"]]
    assert answer == "The mark is 17.", (
        f"Expected the tool's answer. The model was offered {offered} with the choice "
        f"{seen['tool_choice']}, and the caller got: {answer}"
    )


def check_rule(_, seen):
    assert RULE in json.dumps(seen), f"Expected the model to see {RULE!r}, but it got: {seen}"


@open_bug("W126", "Expected the tool's answer. The model was offered")
def test_tool_choice_may_name_a_tool_of_a_namespace(m):
    # The Agents SDK refuses the bare name, and asks for this form.
    check_answer(*run_agent(m, in_a_namespace(), "gradebook.look_up"))


def test_control_tool_choice_names_a_plain_tool(m):
    check_answer(*run_agent(m, [agents.function_tool(look_up)], "look_up"))


@open_bug("W126", "Expected the model to see")
def test_the_model_sees_a_namespaces_description(m):
    check_rule(*run_agent(m, in_a_namespace()))


def test_control_the_model_sees_a_tools_own_description(m):
    check_rule(*run_agent(m, [agents.function_tool(look_up, description_override=RULE)]))
