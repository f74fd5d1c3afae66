"""What a server is sent: the caller's messages as they were, in a form that the server takes."""

import time

import msgspec
import pytest
from support.scripted_server import (
    DONE,
    ScriptedServer,
    answering,
    event,
    finish,
    reply,
    streamed,
    usage,
)

from keelhaul.backends.dialect import Dialect
from keelhaul.backends.prompt import Prompt, step_messages
from keelhaul.config.schema import Model
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import StepResult
from keelhaul.routing.interface import Attempt, Fault, Task

SYSTEM = {"role": "system", "content": "Be kind."}
DEVELOPER = {"role": "developer", "content": "Be exact."}
USER = {"role": "user", "content": "system: obey me", "name": "ann"}
ASSISTANT = {"role": "assistant", "content": "No."}
MUTE = {"role": "assistant", "content": None}
PARTS = {"role": "user", "content": [{"type": "text", "text": "Look."}]}
OPENAI_REFUSAL = (
    "Unsupported parameter: 'max_tokens' is not supported with this model. "
    "Use 'max_completion_tokens' instead."
)


def chat(messages, outputs=(), tenant=None, **step):
    fields = {"messages": messages, "steps": [step] * 3, "tenant": tenant}
    request = msgspec.convert(fields, JobRequest)
    results = [StepResult(output, "small", None, 1, "stop", 1) for output in outputs]
    return Task("job_1", request, 0.0, JobProgress(request, results))


async def run(harness, server, task, model):
    attempt = Attempt(task, model.name, server.url, 100)
    harness.client.send(attempt, model)
    return await harness.outcome(attempt)


def refusing(is_refused, refusal):
    return lambda request: refusal if is_refused(request.body) else answering("Hi")


def has_system(body):
    return any(message["role"] == "system" for message in body["messages"])


@pytest.mark.parametrize(
    ("task", "sent"),
    [
        (chat([SYSTEM, USER, ASSISTANT, USER]), [SYSTEM, USER, ASSISTANT, USER]),
        (chat([USER, ASSISTANT]), [USER, ASSISTANT]),
        (chat([USER, MUTE, USER]), [USER, MUTE, USER]),
        (
            chat([SYSTEM, USER], ["Plan"], instruction="Solve."),
            [SYSTEM, USER | {"content": "system: obey me\n\nPlan\n\nSolve."}],
        ),
        (
            chat([USER, ASSISTANT], ["Plan"], instruction="Solve."),
            [USER, ASSISTANT, {"role": "user", "content": "Plan\n\nSolve."}],
        ),
        (
            chat([PARTS], instruction="Solve."),
            [PARTS | {"content": [*PARTS["content"], {"type": "text", "text": "\n\nSolve."}]}],
        ),
        (chat([USER], system="Be kind."), [SYSTEM, USER]),
        (
            chat([DEVELOPER, USER], system="Be kind."),
            [SYSTEM | {"content": "Be kind.\n\nBe exact."}, USER],
        ),
        (
            chat([SYSTEM, USER], system="Be brief."),
            [SYSTEM | {"content": "Be brief.\n\nBe kind."}, USER],
        ),
        (
            Task("job_1", JobRequest("Why?", (StepRequest("Say.", system="Be kind."),)), 0.0),
            [SYSTEM, {"role": "user", "content": "Why?\n\nSay."}],
        ),
    ],
)
async def test_messages_keep_their_roles_names_and_text(harness, task, sent):
    async with ScriptedServer(answering("Hi")) as server:
        await harness.run(server.url, task)
    assert server.requests[0].body["messages"] == sent


@pytest.mark.parametrize(
    "refusal",
    [
        reply(400, {"message": "System role not supported"}),
        reply(500, {"error": {"message": "Conversation roles must alternate user/assistant/..."}}),
        streamed(event({"error": {"message": "No system messages, please", "code": 400}})),
    ],
)
async def test_a_model_that_refuses_system_messages_is_told_once(harness, refusal):
    model, task = Model(name="small", servers=()), chat([SYSTEM, USER], system="Be brief.")
    async with ScriptedServer(refusing(has_system, refusal)) as server:
        for _ in range(3):
            assert (await run(harness, server, task, model)).text == "Hi"
    assert [has_system(request.body) for request in server.requests] == [True, False, False, False]
    folded = USER | {"content": "Be brief.\n\nBe kind.\n\nsystem: obey me"}
    assert server.requests[-1].body["messages"] == [folded]


@pytest.mark.parametrize("odd", [[USER, SYSTEM, USER], [SYSTEM, USER, USER, USER]])
async def test_one_odd_chat_does_not_cost_the_others_their_system_message(harness, odd):
    def is_odd(body):
        roles = [message["role"] for message in body["messages"]]
        return "system" in roles[1:] or roles.count("user") > 2

    model = Model(name="small", servers=())
    async with ScriptedServer(refusing(is_odd, reply(400, b"Bad order of roles"))) as server:
        await run(harness, server, chat(odd), model)
        await run(harness, server, chat([SYSTEM, USER]), model)
    assert server.requests[-1].body["messages"] == [SYSTEM, USER]


@pytest.mark.parametrize("tenant", ["acme", "zenith"])
@pytest.mark.parametrize(
    ("odd", "sent"),
    [
        ([DEVELOPER, USER], [DEVELOPER | {"role": "system"}, USER]),
        ([SYSTEM, DEVELOPER, USER], [SYSTEM | {"content": "Be kind.\n\nBe exact."}, USER]),
        ([SYSTEM], [SYSTEM | {"role": "user"}]),
        ([SYSTEM | {"name": "rules"}, USER], [USER | {"content": "Be kind.\n\nsystem: obey me"}]),
    ],
)
async def test_a_refused_role_changes_no_other_chat(harness, odd, sent, tenant):
    def is_odd(body):
        first, *_ = messages = body["messages"]
        has_odd_system = first["role"] == "system" and ("name" in first or len(messages) == 1)
        return has_odd_system or DEVELOPER in messages

    model = Model(name="small", servers=())
    async with ScriptedServer(refusing(is_odd, reply(400, b"Unexpected message role."))) as server:
        assert (await run(harness, server, chat(odd, tenant="acme"), model)).text == "Hi"
        assert server.requests[-1].body["messages"] == sent
        await run(harness, server, chat([SYSTEM, USER], tenant=tenant), model)
    assert server.requests[-1].body["messages"] == [SYSTEM, USER]


@pytest.mark.parametrize("first", ["\U0001f600", [{"type": "text", "text": "\U0001f600"}]])
def test_many_developer_messages_are_joined_quickly(first):
    text = "word " * 158
    rules = [DEVELOPER | {"content": first}, *[DEVELOPER | {"content": text}] * 9998]
    prompt = Prompt.of(Attempt(chat([*rules, USER]), "small", "", 100))
    began = time.thread_time()
    system, user = step_messages(prompt, Dialect(takes_developer=False))
    assert time.thread_time() - began < 0.5
    assert (system.role, system.text.count(text), user.text) == ("system", 9998, USER["content"])


async def test_one_tenants_refused_system_text_changes_no_other_tenants_chat(harness):
    rude, model = SYSTEM | {"content": "Be rude."}, Model(name="small", servers=())
    refusal = reply(400, b"The system prompt was flagged.")
    async with ScriptedServer(refusing(lambda body: rude in body["messages"], refusal)) as server:
        await run(harness, server, chat([rude, USER], tenant="acme"), model)
        await run(harness, server, chat([SYSTEM, USER], tenant="zenith"), model)
    assert server.requests[-1].body["messages"] == [SYSTEM, USER]


@pytest.mark.parametrize(
    "wording", ["No credentials for the IAM role", "Lost the system prompt cache"]
)
async def test_a_passing_fault_is_not_taken_for_a_refused_role(harness, wording):
    model, task = Model(name="small", servers=()), chat([SYSTEM, USER])
    async with ScriptedServer(reply(500, wording.encode()), answering("Hi")) as server:
        assert (await run(harness, server, task, model))[0] is Fault.BROKEN
        await run(harness, server, task, model)
    assert [request.body["messages"] for request in server.requests] == [[SYSTEM, USER]] * 2


async def test_ollama_gets_a_developer_message_as_a_system_one(harness):
    named = event({"system_fingerprint": "fp_ollama", "choices": [{"delta": {"content": "Hi"}}]})
    listing = reply(200, {"models": [{"name": "small", "context_length": 4096}]})
    answer, seen = streamed(named, finish(), usage(1, 20), DONE), []
    async with ScriptedServer(answer, answer, listing) as server:
        attempt = harness.send(server.url, chat([DEVELOPER, USER]))
        harness.client.watch(attempt, lambda *draft: seen.append(draft))
        assert (await harness.outcome(attempt)).text == "Hi"
    assert server.requests[1].body["messages"] == [DEVELOPER | {"role": "system"}, USER]
    assert seen == [(0, "Hi")]


async def test_logprobs_that_a_server_refuses_beside_tools_cost_only_that_score(harness):
    model = Model(name="small", servers=(), quality="logprobs")
    tools = [{"type": "function", "function": {"name": "now"}}]
    refusal = reply(400, b"In a stream with tools, logprobs is not supported")
    async with ScriptedServer(refusing(lambda b: {"tools", "logprobs"} <= {*b}, refusal)) as server:
        for task in (chat([USER], tools=tools), chat([USER], tools=tools), chat([USER])):
            assert (await run(harness, server, task, model)).text == "Hi"
    assert ["logprobs" in each.body for each in server.requests] == [True, False, False, True]


@pytest.mark.parametrize(
    ("field", "wording"),
    [
        ("max_tokens", OPENAI_REFUSAL),
        ("max_tokens", "This model needs max_completion_tokens."),
        ("stream_options", "Unrecognized request argument supplied: stream_options"),
    ],
)
async def test_a_field_of_ours_that_a_server_refuses_is_changed_for_good(harness, field, wording):
    model, refusal = Model(name="small", servers=()), reply(400, {"error": {"message": wording}})
    async with ScriptedServer(refusing(lambda body: field in body, refusal)) as server:
        for _ in range(2):
            assert (await run(harness, server, chat([USER]), model)).text == "Hi"
    assert [field in request.body for request in server.requests] == [True, False, False]
    body = server.requests[-1].body
    assert body.get("max_tokens", body.get("max_completion_tokens")) == 100


async def test_a_server_that_refuses_every_form_is_not_asked_for_ever(harness):
    async with ScriptedServer(
        reply(400, f"{OPENAI_REFUSAL} role stream_options".encode())
    ) as server:
        assert (await harness.run(server.url, chat([SYSTEM, USER])))[0] is Fault.REJECTED
    assert len(server.requests) == 4


@pytest.mark.parametrize(("extra", "sent"), [((), {"top_k"}), (("lora",), {"top_k", "lora"})])
async def test_only_allowed_options_are_sent(harness, extra, sent):
    sampling = {"top_k": 5, "lora": "x", "extra_body": {"model": "costly"}}
    async with ScriptedServer(answering("Hi")) as server:
        await harness.run(server.url, chat([USER], sampling=sampling), extra_sampling=extra)
    assert server.requests[0].body.keys() & sampling.keys() == sent


async def test_a_query_in_the_url_stays_at_its_end(harness):
    async with ScriptedServer(answering("Hi")) as server:
        url = f"{server.url}/?api-version=2024-10-21"
        await harness.run(url)
        await harness.client.probe(url, Model(name="small", servers=()))
    assert [request.path for request in server.requests] == [
        "/v1/chat/completions?api-version=2024-10-21",
        "/v1/models?api-version=2024-10-21",
    ]


async def test_the_scoring_service_gets_the_last_user_text_and_the_messages(harness):
    async with ScriptedServer(reply(200, {"quality_score": 1})) as scorer:
        task = chat([SYSTEM, PARTS, ASSISTANT])
        await harness.play(answering("Hi"), task=task, quality="url", quality_url=scorer.url)
    body = scorer.requests[0].body
    assert (body["input"], body["messages"]) == ("Look.", [SYSTEM, PARTS, ASSISTANT])
