"""A tool call that `max_tokens` cut is never handed to an agent as a call that it can run.

docs/guarantees.md promises right answers, and W7 fixed this for responses, because "an agent would
run it". Here the model began `{"assignment": "week-`, so it never asked for a call with no
arguments.
"""

import asyncio
from contextlib import suppress

import anthropic
import openai
import pydantic_ai
import pytest
from pydantic_ai.models.anthropic import AnthropicModel
from pydantic_ai.models.openai import OpenAIChatModel, OpenAIResponsesModel
from pydantic_ai.providers.anthropic import AnthropicProvider
from pydantic_ai.providers.openai import OpenAIProvider
from support.machines import machines_in
from support.scripted_server import DONE, answering, delta, finish, streamed, usage


def play(body):
    if body["messages"][-1]["role"] == "tool":
        return answering("Done.")
    function = {"name": "clear_grades", "arguments": '{"assignment": "week-'}
    call = delta(tool_calls=[{"index": 0, "id": "c1", "function": function}])
    return streamed(call, finish("length"), usage(body["max_tokens"], 20), DONE)


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with machines_in(tmp_path_factory.mktemp("cut"), 1, answer=play) as m:
        yield m.url("n1")


async def calls_that_ran(url, protocol, is_streamed):
    ran = []

    def clear_grades(assignment: str = "every assignment") -> str:
        """Clear the grades of one assignment, or of all."""
        ran.append(assignment)
        return "Cleared."

    async def read_events(_, events):
        async for _ in events:
            pass

    if protocol is AnthropicModel:
        client = anthropic.AsyncAnthropic(base_url=url, api_key="x", max_retries=0)
        provider = AnthropicProvider(anthropic_client=client)
    else:
        client = openai.AsyncOpenAI(base_url=f"{url}/v1", api_key="x", max_retries=0)
        provider = OpenAIProvider(openai_client=client)
    model = protocol("auto", provider=provider)
    agent = pydantic_ai.Agent(model, tools=[clear_grades], model_settings={"max_tokens": 50})
    async with client:
        with suppress(pydantic_ai.UnexpectedModelBehavior):
            await agent.run(
                "Clear week 3.", event_stream_handler=read_events if is_streamed else None
            )
    return ran


def check(url, protocol, is_streamed):
    ran = asyncio.run(calls_that_ran(url, protocol, is_streamed))
    assert ran == [], f"Expected the cut call not to run, but it cleared the grades of: {ran}"


@pytest.mark.parametrize("is_streamed", [False, True])
def test_a_cut_call_in_a_message_is_not_run(url, is_streamed):
    check(url, AnthropicModel, is_streamed)


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("protocol", [OpenAIChatModel, OpenAIResponsesModel])
def test_control_the_same_call_in_a_chat_or_response(url, protocol, is_streamed):
    check(url, protocol, is_streamed)
