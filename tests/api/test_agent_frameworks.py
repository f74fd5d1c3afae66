"""Agent frameworks, with only their base URL and model name changed, on a real cluster."""

import json
import subprocess
from pathlib import Path

import agents
import openai
import pydantic
import pydantic_ai
import pytest
from langchain.agents import create_agent
from langchain_openai import ChatOpenAI
from pydantic_ai.models.openai import OpenAIChatModel, OpenAIResponsesModel
from pydantic_ai.providers.openai import OpenAIProvider
from support.mock_cluster import mock_cluster
from support.scripted_server import DONE, answering, delta, finish, streamed, usage

QUESTION = "What is 2 and 3?"
ANSWER = "The tool says 5."
NODE_CLIENT = Path(__file__).with_name("node_client")


class Total(pydantic.BaseModel):
    total: int


def add(a: int, b: int) -> int:
    """Add two numbers."""
    return a + b


def calling(name, text=None, **arguments):
    function = {"name": name, "arguments": json.dumps(arguments)}
    call = {"index": 0, "id": f"call_{name}", "type": "function", "function": function}
    return streamed(delta(text, tool_calls=[call]), finish("tool_calls"), usage(7, 11), DONE)


def play(body):
    """Calls `add`, and then gives its result in whichever form was asked for."""
    *_, before, last = [{}, *body["messages"]]
    if last["content"] == "Break off.":
        return streamed(delta("The first words"), 0.5)
    if "tools" not in body:
        return streamed(delta("Hello"), delta(" there."), finish("stop"), usage(3, 5), DONE)
    if last["role"] != "tool":
        return calling("add", "Let me see.", a=2, b=3)
    assert before["content"] == "Let me see."
    assert [call["id"] for call in before["tool_calls"]] == [last["tool_call_id"]]
    if "final_result" in [tool["function"]["name"] for tool in body["tools"]]:
        return calling("final_result", total=int(last["content"]))
    if "response_format" in body:
        return answering(json.dumps({"total": int(last["content"])}))
    return answering(f"The tool says {last['content']}.")


@pytest.fixture(scope="module")
def base_url(tmp_path_factory):
    with mock_cluster(tmp_path_factory.mktemp("frameworks"), play, nodes=1) as (cluster, _):
        yield f"{cluster.urls[0]}/v1"


@pytest.fixture
async def client(base_url):
    async with openai.AsyncOpenAI(base_url=base_url, api_key="unused", max_retries=0) as client:
        yield client


@pytest.mark.parametrize("api", [agents.OpenAIResponsesModel, agents.OpenAIChatCompletionsModel])
async def test_openai_agents(client, api):
    # Its traces would otherwise be sent to OpenAI.
    agents.set_tracing_disabled(True)
    tools = [agents.function_tool(add)]
    agent = agents.Agent("adder", instructions="Use tools.", model=api("auto", client), tools=tools)
    assert (await agents.Runner.run(agent, QUESTION)).final_output == ANSWER

    run = agents.Runner.run_streamed(agent.clone(output_type=Total), QUESTION)
    assert [event async for event in run.stream_events()]
    assert run.final_output == Total(total=5)


@pytest.mark.parametrize("api", [OpenAIResponsesModel, OpenAIChatModel])
async def test_pydantic_ai(client, api):
    model = api("auto", provider=OpenAIProvider(openai_client=client))
    agent = pydantic_ai.Agent(model, instructions="Use tools.", tools=[add])
    assert (await agent.run(QUESTION)).output == ANSWER

    async def read_events(_, events):
        async for _ in events:
            pass

    run = await agent.run(QUESTION, output_type=Total, event_stream_handler=read_events)
    assert run.output == Total(total=5)


@pytest.mark.parametrize("streaming", [False, True])
async def test_langgraph(base_url, streaming):
    model = ChatOpenAI(model="auto", base_url=base_url, api_key="unused", streaming=streaming)
    state = await create_agent(model, [add]).ainvoke({"messages": [("user", QUESTION)]})
    assert state["messages"][-1].content == ANSWER


def test_the_manuals_tool_call(base_url, capsys):
    page = (Path(__file__).parents[2] / "docs" / "connecting.md").read_text()
    program = page.split("```python")[1].split("```")[0]
    exec(program.replace("http://127.0.0.1:7400/v1", base_url), found := {})
    found["client"].close()
    assert ANSWER in capsys.readouterr().out


@pytest.mark.skipif(
    not (NODE_CLIENT / "node_modules").exists(), reason=f"run `npm install` in {NODE_CLIENT}"
)
def test_the_official_node_client(base_url):
    printed = subprocess.check_output(["node", NODE_CLIENT / "client.mjs", base_url])
    found = json.loads(printed)
    assert "job_" in found.pop("cut_chat")
    assert "job_" in found.pop("cut_response")
    assert "resp_1" in found.pop("refused")
    assert found == {
        "tools": ANSWER,
        "streamed_tools": ANSWER,
        "streamed_chat": ["Hello there.", 3],
        "response": ANSWER,
        "streamed_response": [ANSWER, "completed"],
        "parsed_response": {"total": 5},
    }


async def test_a_response_has_the_servers_counts_and_refuses_what_needs_state(client):
    tool = {"type": "function", "name": "add", "parameters": {"type": "object"}}
    async with client.responses.stream(model="auto", input=QUESTION, tools=[tool]) as stream:
        response = await stream.get_final_response()
    assert [item.type for item in response.output] == ["message", "function_call"]
    assert (response.usage.input_tokens, response.usage.output_tokens) == (11, 7)
    picture = [{"role": "user", "content": [{"type": "input_image", "image_url": "x"}]}]
    for name, value in {
        "conversation": "conv_1",
        "tools": [{"type": "web_search"}],
        "reasoning": {"mode": "pro"},
        "input": picture,
    }.items():
        with pytest.raises(openai.UnprocessableEntityError, match=name):
            await client.responses.create(**{"model": "auto", "input": QUESTION, name: value})
