"""What a turn inherits from the one before must be what it would have worked out by itself."""

from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from keelhaul.jobs.messages import FunctionCall, MeasuredMessages, Message, ToolCall
from keelhaul.jobs.packing import pack_request
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Task
from keelhaul.routing.pool import prompts
from keelhaul.routing.pool.prompts import Prefix

TOOLS = ({"type": "function", "function": {"name": "read"}},)
STEPS = [
    StepRequest(system="Be brief."),
    StepRequest(tools=TOOLS),
    StepRequest(prompt="{{input}}?"),
]


def turn(random, number):
    call = ToolCall(f"call_{number}", "function", FunctionCall("read", f'{{"n":{number}}}'))
    text = "".join(random.choices("abcé \n", k=random.choice([0, 30, 5000])))
    if random.random() < 0.3:
        return [Message("assistant", "Go on."), Message("user", text)]
    return [Message("assistant", tool_calls=(call,)), Message("tool", text, tool_call_id=call.id)]


def worked_out(request):
    prefix = Prefix(Task("id", request, 0.0))
    sizes = request.input_chars, prefix.chars, prefix.settled_blocks
    encoded = msgspec.json.encode(request), pack_request(request)
    return sizes, prefix.keys, request.earlier_call_ids, encoded


@pytest.mark.parametrize("seed", range(5))
def test_each_turn_has_the_size_the_calls_and_the_hashes_of_a_fresh_copy(seed):
    random, messages = Random(seed), MeasuredMessages([Message("user", "A task.")])
    step, tenant = StepRequest(), "acme"
    for number in range(30):
        if random.random() < 0.3:
            step, tenant = random.choice([StepRequest(), *STEPS]), random.choice(["acme", "birch"])
        before, messages = messages, messages.followed_by(turn(random, number))
        # The earlier turn may still be running, and be routed again.
        for each in messages, before:
            request = JobRequest("", (step,), tenant=tenant, messages=each)
            assert worked_out(request) == worked_out(replace(request, messages=tuple(each)))


def test_a_turn_hashes_only_its_new_messages(monkeypatch):
    messages = MeasuredMessages([Message("user", "A task. " * 1000)])
    Prefix(Task("id", JobRequest("", (StepRequest(),), messages=messages), 0.0))
    read, added = set(), turn(Random(0), 0)
    monkeypatch.setattr(prompts, "_identity", lambda message: read.add(message) or "")
    Prefix(Task("id", JobRequest("", (StepRequest(),), messages=messages.followed_by(added)), 0.0))
    assert read == set(added)
