import asyncio
import json

import msgspec
import openai
import pytest
from support.scripted_api import until

from keelhaul.api import events
from keelhaul.jobs.problem import busy, outcome_unknown, unavailable

ASK = {"model": "review", "messages": [{"role": "user", "content": "Why?"}]}


@pytest.fixture
async def client(api):
    async with openai.AsyncOpenAI(base_url=f"{api.url}/v1", api_key="unused") as connected:
        yield connected


async def test_workflows_are_listed_as_models(client):
    assert [model.id async for model in client.models.list()] == [
        "review",
        "auto",
        "small",
        "large",
    ]
    assert (await client.models.retrieve("review")).id == "review"
    with pytest.raises(openai.NotFoundError, match="review"):
        await client.chat.completions.create(**ASK | {"model": "other"})


async def test_a_chat_runs_the_workflow_with_options_on_its_last_step(api, client):
    api.service.automatic = True
    parts = [{"type": "text", "text": "Why?"}]
    messages = [{"role": "system", "content": "Be brief."}, {"role": "user", "content": parts}]
    reply = await client.chat.completions.create(
        model="review", messages=messages, temperature=0, max_tokens=50, user="ann"
    )
    request = api.service.requests[reply.id]
    assert reply.choices[0].message.content == "step 1 of Why?"
    assert [(m.role, m.text) for m in request.messages] == [
        ("system", "Be brief."),
        ("user", "Why?"),
    ]
    assert (reply.usage.completion_tokens, request.deadline_s) == (14, 9)
    assert request.prompt_cache_key == "ann"
    assert [(s.sampling, s.max_tokens) for s in request.steps] == [
        (None, None),
        ({"temperature": 0}, 50),
    ]


async def test_a_stream_gives_the_committed_answer(api, client):
    async with client.chat.completions.stream(**ASK, stream_options={"include_usage": True}) as s:
        for _ in range(2):
            api.service.commit_step("job_0000")
        reply = await s.get_final_completion()
    choice = reply.choices[0]
    assert (choice.message.content, choice.finish_reason) == ("step 1 of Why?", "stop")
    # Both steps read the input and an instruction, and the second also the first's 7 tokens.
    assert (reply.usage.prompt_tokens, reply.usage.total_tokens) == (12, 12 + 14)


@pytest.mark.parametrize("stream", [False, True])
async def test_a_failed_job_raises_and_is_not_run_again(api, client, stream):
    async def chat():
        reply = await client.chat.completions.create(**ASK, stream=stream)
        return [chunk async for chunk in reply]

    chatting = asyncio.create_task(chat())
    await until(lambda: api.service.waiters)
    api.service.fail("job_0000", "timed_out")
    with pytest.raises(openai.APIError, match="It went wrong") as caught:
        await chatting
    assert (caught.value.code, len(api.service.jobs)) == ("timed_out", 1)


async def test_a_busy_chat_is_repeated_and_one_of_unknown_outcome_is_not(api, client):
    api.service.automatic = True
    api.service.refusals = [busy("Full.", 0), outcome_unknown()]
    with pytest.raises(openai.InternalServerError) as caught:
        await client.chat.completions.create(**ASK)
    assert (caught.value.code, len(api.service.jobs)) == ("outcome_unknown", 1)


async def test_a_node_that_loses_sight_of_the_job_names_it(api, client, monkeypatch):
    monkeypatch.setattr(events, "_PATIENCE_S", -1)
    chatting = asyncio.create_task(client.chat.completions.create(**ASK))
    await until(lambda: api.service.waiters)
    api.service.refusals = [unavailable("Cut off.")]
    api.service.commit_step("job_0000")
    with pytest.raises(openai.InternalServerError, match="/v1/jobs/job_0000"):
        await chatting
    assert list(api.service.jobs) == ["job_0000"]


@pytest.mark.parametrize(("key", "status"), [(None, "failed"), ("mine", "accepted")])
async def test_an_abandoned_chat_goes_on_only_if_a_key_can_find_it(api, client, key, status):
    headers = {"Idempotency-Key": key} if key else {}
    chatting = asyncio.create_task(client.chat.completions.create(**ASK, extra_headers=headers))
    await until(lambda: api.service.waiters)
    chatting.cancel()
    await until(lambda: not api.server.shared.waiting)
    assert api.service.jobs["job_0000"].status == status


async def test_a_chat_may_set_its_job_s_own_fields(api, client):
    api.service.automatic = True
    own = {"deadline_s": 5, "timeout_s": 70, "prefer": "speed", "tenant": "acme", "top_k": 3}
    reply = await client.chat.completions.create(
        **ASK, prompt_cache_key="thread", user="ann", logit_bias={"7": -100}, extra_body=own
    )
    job = api.service.requests[reply.id]
    assert (job.deadline_s, job.timeout_s, job.prefer, job.tenant) == (5, 70, "speed", "acme")
    assert job.prompt_cache_key == "thread"
    assert job.steps[-1].sampling == {"top_k": 3, "logit_bias": {"7": -100}}


async def test_what_real_clients_always_send_is_taken(api, client):
    api.service.automatic = True
    call = {"id": "1", "type": "function", "function": {"name": "f", "arguments": "{}"}}
    echoed = {"refusal": None, "audio": None, "function_call": None, "annotations": [], "id": "m"}
    messages = [
        {"role": "developer", "content": "Be brief."},
        {"role": "assistant", "content": None, "tool_calls": [call | {"index": 0}], **echoed},
        {"role": "tool", "tool_call_id": "1", "content": "4"},
        {"role": "assistant", "content": "Four.", "name": "bot", "tool_calls": [], "parsed": {}},
    ]
    idle = {"n": 1, "tools": [], "tool_choice": "auto", "logprobs": False, "store": False}
    reply = await client.chat.completions.create(
        model="review", messages=messages, stop=None, audio=None, parallel_tool_calls=True, **idle
    )
    assert json.loads(msgspec.json.encode(api.service.requests[reply.id].messages)) == [
        messages[0],
        {"role": "assistant", "tool_calls": [call]},
        messages[2],
        {"role": "assistant", "content": "Four.", "name": "bot"},
    ]


@pytest.mark.parametrize(
    "option",
    [
        {"n": 2},
        {"tools": [{"type": "function"}]},
        {"tool_choice": "required"},
        {"modalities": ["audio"]},
        {"logprobs": True},
        {"service_tier": "flex"},
        {"web_search_options": {}},
        {"deadline": 5},
        {"deadline_s": -1},
        {"prefer": "cost"},
        {"lora_path": "other"},
        {"stream_options": {"continuous_usage_stats": True}},
        {"messages": [{"role": "narrator", "content": "x"}]},
        {"messages": [{"role": "user", "content": "x", "weight": 0}]},
        {"messages": [{"role": "user", "content": [{"type": "image_url", "image_url": {}}]}]},
        {"messages": [{"role": "assistant", "refusal": "No."}]},
        {"messages": [{"role": "user"}]},
    ],
)
async def test_what_cannot_be_honoured_is_refused(api, client, option):
    with pytest.raises(openai.UnprocessableEntityError, match=f"`{next(iter(option))}") as caught:
        await client.chat.completions.create(**ASK, extra_body=option)
    assert (caught.value.code, api.service.jobs) == ("invalid_request", {})
