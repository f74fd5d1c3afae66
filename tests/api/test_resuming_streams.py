"""The SDKs' own loops read whole answers, with reasoning and calls, while servers and nodes die."""

import asyncio
from contextlib import contextmanager

import anthropic
import openai
import pytest
from support.machines import machines_in
from support.scripted_server import CLOSE
from support.toy_model import ToyModel, is_whole, token, writers
from support.waiting import within

from keelhaul.client import sdk

pytestmark = pytest.mark.xdist_group("resuming-streams")

LENGTH, CUT, THINKS = 40, 23, 12
ASKED = [{"role": "user", "content": "Why?"}]
SCHEMA = {"type": "object", "properties": {}}


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    def answer(body):
        # A server that has failed may be sent a copy, which must not pass the pause.
        pause = m.model.then
        stops = not (m.model.answered if pause is CLOSE else pause.is_set())
        return m.model.answer(body, stops=stops and "continue_final_message" not in body)

    pool = {"only": (4, {"slots": 8, "tools": True})}
    with machines_in(tmp_path_factory.mktemp("resuming"), 3, pool=pool, answer=answer) as m:
        for server in m.pool["only"]:
            server.plays_probes = True
        yield m


@pytest.fixture
def m(machines):
    """A test's requests stop where its `model` says, until the first has failed or may go on."""
    machines.model = ToyModel(LENGTH, gap_s=0.003, counts_early="vllm", calls=True)
    assert within(30, lambda: machines.is_ready(*machines.founders) and not busy(machines))
    return machines


def busy(m):
    return [name for name, load in m.loads("n1").items() if load.get("jobs_in_flight")]


# Each of these yields the kinds and texts of a stream's pieces, as its SDK has put them together.


def chat(url, http, *, thinks=False, tools=False):
    asked = {"extra_body": {"include_reasoning": thinks}}
    if tools:
        asked["tools"] = [{"type": "function", "function": {"name": "look", "parameters": SCHEMA}}]
    with openai.OpenAI(base_url=f"{url}/v1", api_key="x", http_client=http) as client:
        for chunk in client.chat.completions.create(
            model="auto", messages=ASKED, stream=True, **asked
        ):
            delta = chunk.choices[0].delta
            yield "thought", getattr(delta, "reasoning_content", "")
            yield "text", delta.content or ""
            yield from (("call", each.function.name) for each in delta.tool_calls or ())


def response(url, http, *, thinks=False, tools=False):
    asked = {"reasoning": {"summary": "auto"}} if thinks else {}
    if tools:
        asked["tools"] = [{"type": "function", "name": "look", "parameters": SCHEMA}]
    kinds = {"response.reasoning_text.delta": "thought", "response.output_text.delta": "text"}
    with (
        openai.OpenAI(base_url=f"{url}/v1", api_key="x", http_client=http) as client,
        client.responses.stream(model="auto", input="Why?", **asked) as stream,
    ):
        for number, event in enumerate(stream):
            assert event.sequence_number == number
            if event.type in kinds:
                yield kinds[event.type], event.delta
        output = stream.get_final_response().output
    assert [item.type for item in output[: 1 + thinks]] == ["reasoning"] * thinks + ["message"]
    yield from (("call", item.name) for item in output if item.type == "function_call")


def message(url, http, *, thinks=False, tools=False):
    asked = {"thinking": {"type": "adaptive"}} if thinks else {}
    if tools:
        asked["tools"] = [{"name": "look", "input_schema": SCHEMA}]
    with (
        anthropic.Anthropic(base_url=url, api_key="x", http_client=http) as client,
        client.messages.stream(model="auto", max_tokens=99, messages=ASKED, **asked) as stream,
    ):
        for event in stream:
            if event.type in ("thinking", "text"):
                yield ("text", event.text) if event.type == "text" else ("thought", event.thinking)
        blocks = stream.get_final_message().content
    assert blocks[0].type == ("thinking" if thinks else "text")
    yield from (("call", block.name) for block in blocks if block.type == "tool_use")


def gather(pieces, when=lambda got: False, then=None):
    got = dict.fromkeys(["thought", "text", "late", "call"], "")
    for kind, text in pieces:
        # Reasoning that nobody asked for comes only beside a call, after the text.
        kind = "late" if kind == "thought" and got["text"] else kind
        got[kind] += text
        if then and when(got):
            then = then() and None
    assert then is None
    return got


def thoughts(writer, count=THINKS):
    return "".join(token(place, writer) for place in range(-THINKS, count - THINKS))


@contextmanager
def losing(m):
    """Gives a function that kills a node. It is back after the block."""
    lost = []
    try:
        yield lambda name: (lost.append(name), m.kill(name))
    finally:
        for name in lost:
            m.start(name)


def adapter(m):
    return sdk.http_client([m.url(name) for name in m.founders])


PROTOCOLS = pytest.mark.parametrize("protocol", [chat, response, message])


@PROTOCOLS
def test_reasoning_comes_as_it_is_written_and_only_if_asked_for(m, protocol):
    m.model.thinks, may_go_on = THINKS, m.model.pause_at(-5)
    got = gather(
        protocol(m.url("n1"), None, thinks=True), lambda got: got["thought"], may_go_on.set
    )
    assert got["thought"].endswith(thoughts(*writers(got["text"])))
    assert is_whole(got["text"], LENGTH)
    got = gather(protocol(m.url("n1"), None))
    assert not got["thought"] and not got["late"]


@PROTOCOLS
def test_a_call_that_has_shown_nothing_starts_again_unseen(m, protocol):
    m.model.thinks, m.model.stops_at = THINKS, -5
    got = gather(protocol(m.url("n1"), None, tools=True))
    assert is_whole(got["text"], LENGTH) and got["call"] == "look" and len(m.model.answered) > 1
    assert not got["thought"] and writers(got["late"] + got["text"]) == writers(got["text"])


@PROTOCOLS
def test_reasoning_that_was_lost_is_followed_by_all_of_the_next(m, protocol):
    m.model.thinks, m.model.after_pause, may_go_on = THINKS, (CLOSE,), m.model.pause_at(-5)
    pieces = protocol(m.url("n1"), None, thinks=True)
    got = gather(pieces, lambda got: "n-6x" in got["thought"], may_go_on.set)
    *lost, kept = writers(got["thought"])
    gap = "\n\n" if protocol is chat else ""
    assert lost and got["thought"].endswith(gap + thoughts(kept))
    assert any(thoughts(each, THINKS - 5) + gap in got["thought"] for each in lost)
    assert writers(got["text"]) == [kept] and is_whole(got["text"], LENGTH)


@PROTOCOLS
def test_a_call_with_tools_goes_on_from_its_text(m, protocol):
    m.model.after_pause, may_go_on = (CLOSE,), m.model.pause_at(CUT)
    pieces = protocol(m.url("n1"), None, tools=True)
    got = gather(pieces, lambda got: is_whole(got["text"], CUT), may_go_on.set)
    assert is_whole(got["text"], LENGTH) and len(writers(got["text"])) == 2
    assert got["call"] == "look"


@pytest.mark.parametrize("protocol", [response, message])
def test_the_adapter_resumes_in_the_middle_of_reasoning(m, protocol):
    m.model.thinks, may_go_on = THINKS, m.model.pause_at(-5)
    with losing(m) as kill:
        pieces = protocol(m.url("n2"), adapter(m), thinks=True)
        got = gather(pieces, lambda got: got["thought"], lambda: (kill("n2"), may_go_on.set()))
    # Its step may have run on the node that died.
    assert got["thought"].endswith(thoughts(*writers(got["text"])))
    assert got["thought"].count("n-12x") == len(writers(got["thought"]))
    assert is_whole(got["text"], LENGTH)


@PROTOCOLS
def test_the_adapter_resumes_when_one_machine_had_both_the_client_and_the_step(m, protocol):
    keyed = {"Idempotency-Key": f"both-{protocol.__name__}"}
    may_go_on, (first, second) = m.model.pause_at(CUT), (adapter(m), adapter(m))
    first.headers.update(keyed)
    second.headers.update(keyed)
    # A first try shows where the step runs. It hangs up, and its node forgets the text.
    next(pieces := protocol(m.url("n1"), first))
    pieces.close()
    (executor,) = within(30, lambda: busy(m))
    with losing(m) as kill:
        pieces = protocol(m.url(executor), second)
        got = gather(pieces, lambda got: is_whole(got["text"], CUT), lambda: kill(executor))
    may_go_on.set()
    assert is_whole(got["text"], LENGTH) and len(writers(got["text"])) == 2


async def test_the_async_adapter_resumes_too(m):
    may_go_on, text = m.model.pause_at(CUT), ""
    http = sdk.async_http_client([m.url(name) for name in m.founders], session="talk")
    client = openai.AsyncOpenAI(base_url=f"{m.url('n3')}/v1", api_key="x", http_client=http)
    with losing(m) as kill:
        async with client:
            stream = await client.chat.completions.create(model="auto", messages=ASKED, stream=True)
            async for chunk in stream:
                text += chunk.choices[0].delta.content or ""
                if is_whole(text, CUT) and not may_go_on.is_set():
                    await asyncio.to_thread(kill, "n3")
                    may_go_on.set()
    assert is_whole(text, LENGTH)
    assert m.call("n1", f"/v1/jobs/{chunk.id}")[1]["session"] == "talk"


def test_a_caller_that_leaves_ends_its_job(m):
    may_go_on = m.model.pause_at(CUT)
    with openai.OpenAI(base_url=f"{m.url('n1')}/v1", api_key="x", http_client=adapter(m)) as client:
        with client.chat.completions.create(model="auto", messages=ASKED, stream=True) as stream:
            job_id = next(stream).id
        assert m.call("n1", f"/v1/jobs/{job_id}?wait=10")[1]["error"]["code"] == "cancelled"
    may_go_on.set()


def test_a_response_in_the_background_resumes_by_number_at_another_node(m):
    may_go_on, seen = m.model.pause_at(CUT), []
    with openai.OpenAI(base_url=f"{m.url('n1')}/v1", api_key="x") as client:
        for event in client.responses.create(model="auto", input="?", background=True, stream=True):
            seen.append(event)
            if len(seen) == 15:
                break
    name, number = seen[0].response.id, seen[-1].sequence_number
    with openai.OpenAI(base_url=f"{m.url('n2')}/v1", api_key="x") as client:
        for event in client.responses.retrieve(name, stream=True, starting_after=number):
            seen.append(event)
            may_go_on.set()
        assert list(client.responses.retrieve(name, stream=True)) == seen
        with client.responses.stream(response_id=name, starting_after=number) as stream:
            assert [e.sequence_number for e in stream] == [e.sequence_number for e in seen[15:]]
        # The number of an event of some other text.
        with pytest.raises(openai.APIError, match="not the output"):
            list(client.responses.retrieve(name, stream=True, starting_after=number + 1))
        plain = client.responses.create(model="auto", input="?")
        with pytest.raises(openai.UnprocessableEntityError, match="background"):
            client.responses.retrieve(plain.id, stream=True)
    text = "".join(event.delta for event in seen if event.type == "response.output_text.delta")
    assert is_whole(text, LENGTH) and text == seen[-1].response.output_text
