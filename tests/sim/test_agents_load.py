"""The load generator's agents, answered by the simulated world without any cluster between."""

import json
import zlib

import pytest

from keelhaul.sim.load.agents import Agents
from keelhaul.sim.load.chat import SeenChat
from keelhaul.sim.load.plan import LoadPlan
from keelhaul.sim.world import QUILLMARK, answer

PLAN = LoadPlan(urls=[], jobs_per_s=0.2, duration_s=1, agents="auto", processes=1)
REQUEST = next(PLAN.requests(0))


def messages_of(agent):
    return json.loads(agent.body())["messages"]


def answered(messages):
    prompt = "\n\n".join(message["content"] for message in messages)
    reply = answer(QUILLMARK, "large", prompt, nonce=1, max_tokens=60_000)
    return SeenChat("job_1", [reply.text], ["call_1"] * reply.calls_tool)


def test_each_call_repeats_the_last_and_adds_to_it():
    agent = Agents(PLAN, 0).next(REQUEST)
    for _ in range(3):
        before, chars = messages_of(agent), agent.prompt_chars
        chat = answered(before)
        assert agent.grade(QUILLMARK, chat).right
        agent.go_on(chat)
        *history, call, result = messages_of(agent)
        assert (history, call["content"]) == (before, chat.pieces[0])
        assert result["tool_call_id"] == call["tool_calls"][0]["id"] == "call_1"
        assert agent.repeated_chars == chars < agent.prompt_chars


@pytest.mark.parametrize("spoiled", ["prompt", "text", "call"])
def test_a_spoiled_turn_is_a_violation(spoiled):
    agent = Agents(PLAN, 0).next(REQUEST)
    messages = messages_of(agent)
    if spoiled == "prompt":
        del messages[len(messages) // 2]
    chat = answered(messages)
    if spoiled == "text":
        chat.pieces[0] = chat.pieces[0][:-1]
    elif spoiled == "call":
        chat.call_ids.clear()
    assert agent.grade(QUILLMARK, chat).violation


def test_a_history_compresses_no_better_than_source_code():
    body = Agents(PLAN, 0).next(REQUEST).body()
    assert len(zlib.compress(body)) > len(body) / 6 > 10_000


def test_sessions_take_turns_and_are_bounded():
    agents = Agents(PLAN, 0)
    first, second, extra, none = (agents.next(REQUEST) for _ in range(4))
    assert len({first, second, extra}) == 3 and none is None
    agents.give_back(second, None)
    agents.give_back(first, None)
    assert [agents.next(REQUEST) for _ in range(3)] == [second, first, None]
