"""What callers of a reasoning model send is passed on, and what its server counts comes back."""

import json

import pytest
from support.mock_cluster import ask, mock_cluster
from support.scripted_server import DONE, answering, delta, event, finish, reply, streamed

pytestmark = pytest.mark.xdist_group("reasoning-models")
THOUGHTS = "I had better look that up."
TOOLS = [{"type": "function", "function": {"name": name}} for name in ("stock", "order")]
CALL = {"id": "c1", "type": "function", "function": {"name": "stock", "arguments": "{}"}}
RESULT = {"role": "tool", "tool_call_id": "c1", "content": "9"}
COUNTS = {
    "details": {
        "completion_tokens_details": {"reasoning_tokens": 700},
        "prompt_tokens_details": {"cached_tokens": 16},
    },
    "sglang": {"reasoning_tokens": 700, "prompt_tokens_details": {"cached_tokens": 16}},
}


def answer(body):
    question = body["messages"][0]["content"]
    turn = next((turn for turn in body["messages"] if "tool_calls" in turn), None)
    if turn is None and "tools" in body:
        call = delta(tool_calls=[CALL | {"index": 0}])
        return streamed(delta(reasoning=THOUGHTS), call, finish("tool_calls"), DONE)
    if turn is None:
        counts = {"prompt_tokens": 30, "completion_tokens": 720} | COUNTS.get(question, {})
        usage = event({"choices": [], "usage": counts})
        return streamed(delta(reasoning="Hm. Hm. H"), delta("7"), finish(), usage, DONE)
    if question == "demands" and not turn.get("reasoning_content"):
        return reply(400, {"message": "reasoning_content is missing in a message with calls"})
    if question == "refuses" and (names := sorted(n for n in turn if n.startswith("reasoning"))):
        return reply(400, {"message": f"property '{names[0]}' is unsupported"})
    return answering(f"Read {turn.get('reasoning')!r}")


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    with mock_cluster(tmp_path_factory.mktemp("cluster"), answer, nodes=1) as (cluster, servers):
        yield cluster.urls[0], servers["small"].requests


def call(running, path, body=None):
    status, text = ask(f"{running[0]}/v1/{path}", body)
    assert status < 300, text
    return json.loads(text)


def chat(running, question, *more, **fields):
    messages = [{"role": "user", "content": question}, *more]
    return call(running, "chat/completions", {"model": "auto", "messages": messages, **fields})


def respond(running, question, **fields):
    return call(running, "responses", {"model": "auto", "input": question, **fields})


def last_sent(running):
    return [request.body for request in running[1] if request.body][-1]


@pytest.mark.parametrize(
    ("server", "reasoning", "cached"), [("details", 700, 16), ("sglang", 700, 16), ("none", 648, 0)]
)
def test_usage_has_the_reasoning_and_cached_tokens(running, server, reasoning, cached):
    usage = respond(running, server)["usage"]
    assert usage["output_tokens_details"]["reasoning_tokens"] == reasoning
    assert usage["input_tokens_details"]["cached_tokens"] == cached
    usage = chat(running, server)["usage"]
    assert usage["completion_tokens_details"] == {"reasoning_tokens": reasoning}


def test_a_responses_own_names_for_options_reach_the_server(running):
    allowed = [{"type": "function", "name": "stock"}]
    respond(
        running,
        [{"role": "user", "content": "Hi"}, {"type": "reasoning", "id": "rs_1", "summary": []}],
        reasoning={"effort": "low", "summary": "auto"},
        text={"verbosity": "high"},
        tools=[*allowed, {"type": "function", "name": "order"}],
        tool_choice={"type": "allowed_tools", "mode": "required", "tools": allowed},
    )
    sent = last_sent(running)
    assert (sent["reasoning_effort"], sent["verbosity"]) == ("low", "high")
    assert (sent["tools"], sent["tool_choice"]) == (TOOLS[:1], "required")


def test_hints_for_caches_are_accepted_and_dropped(running):
    part = {"type": "text", "text": "More.", "prompt_cache_breakpoint": {"mode": "explicit"}}
    hints = {"prompt_cache_options": {"ttl": "30m"}, "prediction": {"content": "7"}}
    chat(running, "Hi", {"role": "user", "content": [part]}, **hints)
    assert "cache" not in json.dumps(last_sent(running))
    assert respond(running, "Hi", **hints)["status"] == "completed"


def test_an_open_job_sends_reasoning_back_with_its_calls(running):
    step = {"tools": TOOLS}
    job = call(running, "jobs", {"input": "demands", "steps": [step], "open": True})["id"]
    call(running, f"jobs/{job}?wait=20")
    more = {"after": 1, "steps": [{"output": "9", "tool_call_id": "c1"}, step], "close": True}
    call(running, f"jobs/{job}/steps", more)
    assert call(running, f"jobs/{job}?wait=20")["output"] == f"Read {THOUGHTS!r}"


@pytest.mark.parametrize(
    ("server", "is_echoed", "read"),
    [("demands", True, THOUGHTS), ("demands", False, " "), ("refuses", True, None)],
)
def test_a_chats_tool_loop_works_whatever_the_server_wants(running, server, is_echoed, read):
    turn = chat(running, server, tools=TOOLS)["choices"][0]["message"]
    if not is_echoed:
        del turn["reasoning_content"]
    last = chat(running, server, turn, RESULT, tools=TOOLS)["choices"][0]["message"]
    assert last == {"role": "assistant", "content": f"Read {read!r}"}
