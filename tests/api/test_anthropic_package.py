"""Anthropic's own package, with only its base URL and model name changed, on a real cluster."""

import anthropic
import pydantic
import pytest
from support.machines import machines_in
from support.scripted_server import (
    DONE,
    END,
    HEAD,
    answering,
    delta,
    event,
    finish,
    framed,
    streamed,
    usage,
)

from keelhaul.api.messages_request import as_chat
from keelhaul.config.schema import Cluster, Key

CACHED = {"cache_control": {"type": "ephemeral"}}
ADD = {"name": "add", "input_schema": {"type": "object", "required": ["a"]}, **CACHED}


def said(text):
    return {"model": "auto", "max_tokens": 99, "messages": [{"role": "user", "content": text}]}


def calling(arguments, ending="tool_calls"):
    calls = [
        {"index": n, "id": f"c{n}", "type": "function", "function": {"name": "add", "arguments": a}}
        for n, a in enumerate(arguments)
    ]
    thought, made = delta(reasoning_content="Two sums."), delta("Let me see.", tool_calls=calls)
    return streamed(thought, made, finish(ending), usage(99 if ending == "length" else 7, 11), DONE)


def play(body):
    last = body["messages"][-1]
    if last["content"] == "Break off.":
        return [HEAD, framed(delta("The first words")), 0.5, END]
    if last["content"] in ("END", "</s>"):
        end = event({"choices": [{"finish_reason": "stop", "stop_reason": last["content"]}]})
        return streamed(delta(reasoning_content="So."), delta("Hello"), end, usage(3, 5), DONE)
    if last["content"] == "Cut it.":
        return calling(['{"a": 1'], "length")
    if "response_format" in body:
        return answering('{"total": 5}')
    if "tools" not in body:
        head, first, *rest = streamed(delta("Hello"), delta(" there."), finish(), usage(3, 5), DONE)
        return [head, first, 0.3, *rest]
    if last["role"] != "tool":
        return calling(['{\n"a": 2, "b": 3}', '{"a": 4, "b": 0}'])
    return answering(" and ".join(m["content"] for m in body["messages"] if m["role"] == "tool"))


@pytest.fixture(scope="module")
def m(tmp_path_factory):
    access = {"keys": (Key("a", "acme"),), "cluster": Cluster("s" * 16, workers=1)}
    with machines_in(tmp_path_factory.mktemp("messages"), 1, answer=play, **access) as machines:
        machines.token = "a"
        yield machines


@pytest.fixture
def client(m):
    with anthropic.Anthropic(base_url=m.url("n1"), api_key="a", max_retries=0) as client:
        yield client


def last_sent(m):
    return [request for request in m.servers["only"].requests if request.method == "POST"][-1].body


def test_a_message_is_a_job_and_its_options_reach_the_server(m, client):
    system = [{"type": "text", "text": "Be brief.", **CACHED}]
    options = {"stop_sequences": ["END"], "metadata": {"user_id": "u"}, "extra_body": {"top_k": 3}}
    reply = client.beta.messages.create(**said("Hi."), system=system, betas=["x"], **options)
    assert [block.text for block in reply.content] == ["Hello there."]
    assert (reply.stop_reason, reply.usage.output_tokens) == ("end_turn", 3)
    sent = last_sent(m)
    assert (sent["stop"], sent["top_k"], sent["max_tokens"]) == (["END"], 3, 99)
    assert sent["messages"] == [
        {"role": "system", "content": "Be brief."},
        *said("Hi.")["messages"],
    ]
    job = m.call("n1", f"/v1/jobs/{reply.id}")[1]
    assert (job["output"], job["metadata"]) == ("Hello there.", {"user_id": "u"})


def test_only_the_system_block_that_changes_with_each_request_is_left_out(m, client):
    billing = "x-anthropic-billing-header: cc_version=9.9.9; cch=0001f;"
    kept = f"Never repeat {billing}"
    for texts, expected in (
        ([billing, kept], [{"role": "system", "content": kept}]),
        ([billing], []),
    ):
        system = [{"type": "text", "text": text} for text in texts]
        client.messages.create(**said(billing), system=system)
        assert last_sent(m)["messages"] == [*expected, *said(billing)["messages"]]


@pytest.mark.parametrize(
    ("matched", "ending"), [("END", ("stop_sequence", "END")), ("</s>", ("end_turn", None))]
)
def test_a_stop_sequence_is_named_if_the_caller_gave_it(client, matched, ending):
    with client.messages.stream(**said(matched), stop_sequences=["END"]) as stream:
        streamed_reply = stream.get_final_message()
    for reply in client.messages.create(**said(matched), stop_sequences=["END"]), streamed_reply:
        assert (reply.stop_reason, reply.stop_sequence) == ending


def test_a_stream_has_the_text_and_the_counts(client):
    with client.messages.stream(**said("Hi.")) as stream:
        assert "".join(stream.text_stream) == "Hello there."
        assert stream.get_final_message().usage.input_tokens == 5


@pytest.mark.parametrize("is_streamed", [False, True])
def test_the_tool_runner_completes_a_loop(m, client, is_streamed):
    @anthropic.beta_tool
    def add(a: int, b: int) -> str:
        """Add two numbers."""
        if not b:
            raise ValueError("nothing to add")
        return str(a + b)

    asked = said("Sums?") | {"tools": [add], "thinking": {"type": "adaptive"}}
    final = client.beta.messages.tool_runner(**asked, stream=is_streamed).until_done()
    assert final.content[0].text.startswith("5 and Error: ") and final.stop_reason == "end_turn"
    _, called, *results = last_sent(m)["messages"]
    assert (called["content"], called["reasoning_content"]) == ("Let me see.", "Two sums.")
    assert [call["id"] for call in called["tool_calls"]] == [r["tool_call_id"] for r in results]


def test_reasoning_shows_only_if_asked_for_and_a_cut_call_says_so(m, client):
    reply = client.messages.create(**said("Sums?"), tools=[ADD], tool_choice={"type": "any"})
    assert [block.type for block in reply.content] == ["text", "tool_use", "tool_use"]
    assert (reply.stop_reason, last_sent(m)["tool_choice"]) == ("tool_use", "required")
    cut = client.messages.create(**said("Cut it."), tools=[ADD])
    assert (cut.stop_reason, [block.type for block in cut.content]) == ("max_tokens", ["text"])


def test_structured_output_is_parsed(client):
    class Total(pydantic.BaseModel):
        total: int

    assert client.messages.parse(**said("Sum?"), output_format=Total).parsed_output.total == 5


def test_a_stream_that_breaks_raises(client):
    with (
        pytest.raises(anthropic.APIStatusError, match="failed") as raised,
        client.messages.stream(**said("Break off.")) as stream,
    ):
        stream.get_final_message()
    assert raised.value.body["code"]


def test_a_key_finds_its_job_and_counting_makes_none(m, client):
    keyed = {"extra_headers": {"Idempotency-Key": "k"}}
    first = client.messages.create(**said("Hi."), **keyed)
    assert client.messages.create(**said("Hi."), **keyed).id == first.id
    asked = {"model": "auto", "messages": said("word " * 800)["messages"]}
    assert client.messages.count_tokens(**asked).input_tokens == 1000
    assert client.messages.count_tokens(**asked, tools=[ADD]).input_tokens > 1000
    assert m.call("n1", "/v1/jobs")[1]["jobs"][0]["id"] == first.id


@pytest.mark.parametrize(
    ("change", "status", "kind", "words"),
    [
        (
            {"extra_headers": {"Authorization": "Bearer b"}},
            401,
            "authentication_error",
            "not known",
        ),
        ({"model": "other"}, 404, "not_found_error", "auto"),
        ({"max_tokens": 0}, 422, "invalid_request_error", "`max_tokens`"),
        ({"extra_body": {"stop": "x"}}, 422, "invalid_request_error", "`stop`"),
        ({"extra_body": {"colour": 1}}, 422, "invalid_request_error", "`colour`"),
        ({"tools": [{"type": "bash_1", "name": "bash"}]}, 422, "invalid_request_error", "tools[0]"),
        ({"tool_choice": {"type": "tool"}}, 422, "invalid_request_error", "tool_choice.name"),
        (
            {
                "tools": [{"name": "add", "input_schema": {}}],
                "tool_choice": {"type": "tool", "name": "sum"},
            },
            *(422, "invalid_request_error", "names none of `tools`"),
        ),
        (
            {"messages": [{"role": "assistant", "content": "{"}]},
            *(422, "invalid_request_error", "cannot end with"),
        ),
        (
            said([{"type": "tool_use", "id": "1", "name": "add", "input": {}}]),
            *(422, "invalid_request_error", "messages[0].content[0]"),
        ),
    ],
)
def test_a_refusal_has_anthropics_shape_and_names_its_cause(client, change, status, kind, words):
    with pytest.raises(anthropic.APIStatusError) as raised:
        client.messages.create(**said("Hi.") | change)
    body = raised.value.body
    assert (raised.value.status_code, body["type"], body["error"]["type"]) == (
        status,
        "error",
        kind,
    )
    assert words in body["error"]["message"] and body["code"]


def test_a_tools_examples_follow_its_description():
    tool = {"name": "add", "input_schema": {}, "description": "Adds.", "input_examples": [{"a": 1}]}
    (function,) = as_chat(said("Hi.") | {"tools": [tool]})["tools"]
    assert function["function"]["description"] == 'Adds.\n\nExamples of input: [{"a":1}]'
