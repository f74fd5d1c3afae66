"""Whichever protocol carries a conversation, streamed or not, the model sees the same thing."""

import asyncio
import json
import random
from contextlib import suppress
from dataclasses import dataclass

import agents
import anthropic
import openai
import openai.lib.streaming.chat
import pydantic_ai
import pytest
from langchain.agents import create_agent
from langchain_openai import ChatOpenAI
from pydantic_ai.models.openai import OpenAIResponsesModel
from pydantic_ai.providers.openai import OpenAIProvider
from support.machines import machines_in
from support.scripted_server import DONE, delta, finish, streamed, usage

from keelhaul.api.messages_request import as_chat

pytestmark = pytest.mark.xdist_group("same-conversation")
LIMIT = 500
SYSTEM = "Be brief."
WORDS = ("mark", "é", "😀", '"quoted"', "back\\slash", "line\nbreak", "{{input}}", "%b", "data:")
SCHEMA = {"type": "object", "properties": {"text": {"type": "string"}}}
TOOL = {"name": "look", "description": "Looks it up."}


@dataclass
class Turn:
    """What the model writes. `cut` begins the arguments of one more call, which the limit ends."""

    text: str = ""
    reasoning: str = ""
    arguments: tuple = ()
    cut: str | None = None


def conversation(seed):
    rng = random.Random(seed)

    def words(chance=1.0):
        return " ".join(rng.choices(WORDS, k=rng.randint(1, 6))) if rng.random() < chance else ""

    def turn():
        if rng.random() < 0.25:
            return Turn(words(), words(0.5), (), rng.choice([None, ""]))
        arguments = tuple({"text": words()} if words(0.8) else {} for _ in range(rng.randint(1, 3)))
        cut = rng.choice([None, None, None, "", "{", "{}", '{"text": "week-'])
        return Turn(words(0.5), words(0.7), arguments, cut)

    return [*[turn() for _ in range(rng.randint(2, 5))], Turn(words())]


def calls_of(turn, number):
    texts = [json.dumps(each, separators=(",", ":"), ensure_ascii=False) for each in turn.arguments]
    return [call(f"c{number}_{place}", text) for place, text in enumerate(texts)]


def call(call_id, arguments):
    return {"id": call_id, "type": "function", "function": {"name": "look", "arguments": arguments}}


class Model:
    def __init__(self):
        self.turns, self.seen = [], []

    def play(self, body):
        # A slow request may be sent twice, so the turn is told from the history.
        written = [message["role"] for message in body["messages"]].count("assistant")
        number = min(written, len(self.turns) - 1)
        self.seen.append(body)
        turn = self.turns[number]
        calls = calls_of(turn, number) + ([] if turn.cut is None else [call("cut", turn.cut)])
        events = [delta(reasoning_content=turn.reasoning), *map(delta, turn.text)]
        events += [delta(tool_calls=[each | {"index": n}]) for n, each in enumerate(calls)]
        if turn.cut is not None:
            return streamed(*events, finish("length"), usage(LIMIT, 900), DONE)
        return streamed(*events, finish("tool_calls" if calls else "stop"), usage(9, 900), DONE)


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    model = Model()
    with machines_in(tmp_path_factory.mktemp("same"), 1, answer=model.play) as machines:
        model.url = machines.url("n1")
        yield model


@pytest.fixture
def model(running):
    running.seen = []
    return running


def chats(url, is_streamed):
    """Each client yields a reply's text, its calls' ids and whether it was cut, and answers it."""
    history = [{"role": "system", "content": SYSTEM}, {"role": "user", "content": "Go."}]
    tools = [{"type": "function", "function": TOOL | {"parameters": SCHEMA}}]
    asked = {"model": "auto", "messages": history, "tools": tools, "max_tokens": LIMIT}
    with openai.OpenAI(base_url=f"{url}/v1", api_key="x", max_retries=0) as client:
        while True:
            if is_streamed:
                state = openai.lib.streaming.chat.ChatCompletionStreamState()
                for chunk in client.chat.completions.create(**asked, stream=True):
                    state.handle_chunk(chunk)
                (choice,) = state.current_completion_snapshot.choices
            else:
                (choice,) = client.chat.completions.create(**asked).choices
            ids = [each.id for each in choice.message.tool_calls or ()]
            yield choice.message.content or "", ids, choice.finish_reason == "length"
            results = [{"role": "tool", "tool_call_id": each, "content": each} for each in ids]
            history += [choice.message, *(results or [{"role": "user", "content": "More."}])]


def responses(url, is_streamed):
    history = [{"role": "user", "content": "Go."}]
    tools = [{"type": "function", **TOOL, "parameters": SCHEMA}]
    asked = {"model": "auto", "input": history, "tools": tools, "max_output_tokens": LIMIT}
    with openai.OpenAI(base_url=f"{url}/v1", api_key="x", max_retries=0) as client:
        while True:
            reply = client.responses.create(**asked, instructions=SYSTEM, stream=is_streamed)
            if is_streamed:
                events = list(reply)
                reply = events[-1].response
                done = [each.item for each in events if each.type == "response.output_item.done"]
                assert done == reply.output
            ids = [each.call_id for each in reply.output if each.type == "function_call"]
            yield reply.output_text, ids, reply.status == "incomplete"
            results = [{"type": "function_call_output", "call_id": i, "output": i} for i in ids]
            history += [*reply.output, *(results or [{"role": "user", "content": "More."}])]


def messages(url, is_streamed, *, splits=False):
    history = [{"role": "user", "content": "Go."}]
    asked = {"model": "auto", "messages": history, "system": SYSTEM, "max_tokens": LIMIT}
    asked |= {"tools": [TOOL | {"input_schema": SCHEMA}], "thinking": {"type": "adaptive"}}
    with anthropic.Anthropic(base_url=url, api_key="x", max_retries=0) as client:
        while True:
            if is_streamed:
                with client.messages.stream(**asked) as stream:
                    reply = stream.get_final_message()
            else:
                reply = client.messages.create(**asked)
            assert all(each.signature for each in reply.content if each.type == "thinking")
            ids = [each.id for each in reply.content if each.type == "tool_use"]
            text = "".join(each.text for each in reply.content if each.type == "text")
            yield text, ids, reply.stop_reason == "max_tokens"
            results = [{"type": "tool_result", "tool_use_id": i, "content": i} for i in ids]
            more = [{"type": "text", "text": "More."}]
            for role, blocks in ("assistant", reply.content), ("user", results or more):
                contents = [[block] for block in blocks] if splits else [blocks]
                history += [{"role": role, "content": content} for content in contents]


def messages_of_one_block(url, is_streamed):
    return messages(url, is_streamed, splits=True)


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("protocol", [chats, responses, messages, messages_of_one_block])
def test_the_model_sees_what_it_wrote_and_the_caller_gets_only_whole_calls(
    model, protocol, is_streamed
):
    for seed in range(8):
        model.turns, model.seen = conversation(seed), []
        history = [{"role": "system", "content": SYSTEM}, {"role": "user", "content": "Go."}]
        replies = protocol(model.url, is_streamed)
        for number, turn in enumerate(model.turns):
            calls = calls_of(turn, number)
            ids = [each["id"] for each in calls]
            assert next(replies) == (turn.text, ids, turn.cut is not None), seed
            seen = max(model.seen, key=lambda body: len(body["messages"]))
            for message in seen["messages"]:
                if message.get("tool_calls") and message.get("content") == "":
                    del message[
                        "content"
                    ]  # OpenAI's package writes this for a stream with no text.
            assert seen["messages"] == history, seed
            assert [tool["function"] for tool in seen["tools"]] == [TOOL | {"parameters": SCHEMA}]
            said = {"role": "assistant", "content": turn.text, "tool_calls": calls}
            if calls:
                said |= {"reasoning_content": turn.reasoning, "reasoning": turn.reasoning}
            history.append({name: value for name, value in said.items() if value})
            results = [{"role": "tool", "tool_call_id": each, "content": each} for each in ids]
            history += results or [{"role": "user", "content": "More."}]
        replies.close()


async def langchain_chats(client, tool, is_streamed, **options):
    url = str(client.base_url)
    chat = ChatOpenAI(
        model="auto", base_url=url, api_key="x", streaming=is_streamed, max_tokens=LIMIT, **options
    )
    await asyncio.to_thread(create_agent(chat, [tool]).invoke, {"messages": [("user", "Go.")]})


async def langchain_responses(client, tool, is_streamed):
    await langchain_chats(client, tool, is_streamed, use_responses_api=True)


async def agents_responses(client, tool, is_streamed):
    # Its traces would otherwise be sent to OpenAI.
    agents.set_tracing_disabled(True)
    agent = agents.Agent(
        "looker",
        model=agents.OpenAIResponsesModel("auto", client),
        tools=[agents.function_tool(tool, strict_mode=False)],
        model_settings=agents.ModelSettings(max_tokens=LIMIT),
    )
    with suppress(agents.ModelBehaviorError):
        if is_streamed:
            await read_events(None, agents.Runner.run_streamed(agent, "Go.").stream_events())
        else:
            await agents.Runner.run(agent, "Go.")


async def pydantic_ai_responses(client, tool, is_streamed):
    chat = OpenAIResponsesModel("auto", provider=OpenAIProvider(openai_client=client))
    agent = pydantic_ai.Agent(chat, tools=[tool], model_settings={"max_tokens": LIMIT})
    with suppress(pydantic_ai.UnexpectedModelBehavior):
        await agent.run("Go.", event_stream_handler=read_events if is_streamed else None)


async def read_events(_, events):
    async for _ in events:
        pass


async def run_agent(model, framework, is_streamed):
    """The arguments with which its tool was run."""
    ran = []

    def look(text: str = "everything") -> str:
        """Looks it up."""
        ran.append(text)
        return "Found."

    async with openai.AsyncOpenAI(base_url=f"{model.url}/v1", api_key="x") as client:
        await framework(client, look, is_streamed)
    return ran


ON_RESPONSES = [langchain_responses, agents_responses, pydantic_ai_responses]


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("cut", ["", '{"text": "week-'])
@pytest.mark.parametrize("framework", [langchain_chats, *ON_RESPONSES])
async def test_no_framework_runs_a_cut_call(model, framework, cut, is_streamed):
    model.turns = [Turn(cut=cut), Turn("Done.")]
    assert await run_agent(model, framework, is_streamed) == []
    assert model.seen


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("framework", ON_RESPONSES)
async def test_a_framework_sends_a_responses_reasoning_back(model, framework, is_streamed):
    model.turns = [Turn("Let me see.", "I should look.", ({"text": "a"},)), Turn("Done.")]
    assert await run_agent(model, framework, is_streamed) == ["a"]
    _, said, _ = model.seen[-1]["messages"]
    assert (said["content"], said["reasoning_content"]) == ("Let me see.", "I should look.")


def test_the_texts_of_consecutive_messages_never_run_together():
    use = {"type": "tool_use", "id": "a", "name": "look", "input": {}}
    turns = [("assistant", "12"), ("assistant", [use]), ("assistant", "34")]
    turns += [("user", "56"), ("user", "78")]
    history = [{"role": role, "content": content} for role, content in turns]
    chat = as_chat({"model": "auto", "max_tokens": LIMIT, "messages": history})
    assert [message["content"] for message in chat["messages"]] == ["12\n\n34", "56", "78"]
