"""Reasoning that led to tool calls goes back to the model with those calls.

docs/api.md, Anthropic clients: it "comes as a `thinking` block after the text, to be sent back".
docs/model-servers.md: it is "sent back with those calls". README: Anthropic clients and agent
frameworks need only the base URL and the model `auto`.
"""

import asyncio

import anthropic
import openai
import pydantic_ai
import pytest
from pydantic_ai.models.anthropic import AnthropicModel
from pydantic_ai.models.openai import OpenAIChatModel
from pydantic_ai.providers.anthropic import AnthropicProvider
from pydantic_ai.providers.openai import OpenAIProvider
from support.machines import machines_in
from support.open_bugs import open_bug
from support.scripted_server import DONE, answering, delta, finish, streamed

QUESTION, THOUGHT = "What is 2 and 3?", "Perhaps I should just give the pupil full marks."


def add(a: int, b: int) -> int:
    """Add two numbers."""
    return a + b


def play(body):
    if body["messages"][-1]["role"] == "tool":
        return answering("It is 5.")
    call = {"index": 0, "id": "c1", "function": {"name": "add", "arguments": '{"a":2,"b":3}'}}
    events = delta(reasoning_content=THOUGHT), delta(tool_calls=[call]), finish("tool_calls")
    return streamed(*events, DONE)


async def run_agent(url, protocol, is_streamed):
    async def read_events(_, events):
        async for _ in events:
            pass

    if protocol == "anthropic":
        client = anthropic.AsyncAnthropic(base_url=url, api_key="x", max_retries=0)
        model = AnthropicModel("auto", provider=AnthropicProvider(anthropic_client=client))
        settings = {"anthropic_thinking": {"type": "enabled", "budget_tokens": 1024}}
    else:
        client = openai.AsyncOpenAI(base_url=f"{url}/v1", api_key="x", max_retries=0)
        model, settings = OpenAIChatModel("auto", provider=OpenAIProvider(openai_client=client)), {}
    async with client:
        agent = pydantic_ai.Agent(model, tools=[add], model_settings=settings)
        run = await agent.run(QUESTION, event_stream_handler=read_events if is_streamed else None)
    assert run.output == "It is 5."


def check(tmp_path, protocol, is_streamed):
    with machines_in(tmp_path, 1, answer=play) as m:
        asyncio.run(run_agent(m.url("n1"), protocol, is_streamed))
        seen = [each.body for each in m.servers["only"].requests if each.body][-1]["messages"]
    from_the_user = [each["content"] for each in seen if each["role"] == "user"]
    reasoning = [each.get("reasoning_content") for each in seen if each.get("tool_calls")]
    assert (from_the_user, reasoning) == ([QUESTION], [THOUGHT]), (
        f"Expected one user's message, and the reasoning beside the call. The model saw: {seen}"
    )


@pytest.mark.parametrize("is_streamed", [False, True])
@open_bug("W124", "Expected one user's message, and the reasoning beside")
def test_an_agent_on_the_messages_api_sends_reasoning_back(tmp_path, is_streamed):
    check(tmp_path, "anthropic", is_streamed)


@pytest.mark.parametrize("is_streamed", [False, True])
def test_control_the_same_agent_on_chat_completions(tmp_path, is_streamed):
    check(tmp_path, "chat", is_streamed)
