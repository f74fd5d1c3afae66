"""OpenAI's client continues, reads, cancels and erases responses by their ids, at any node."""

import json
import uuid

import openai
import pytest
from support.model_servers import chats
from support.scripted_server import DONE, delta, finish, reply, streamed
from support.site import ACME, ZETA, Site, bearer
from support.waiting import within

from keelhaul.api import limits

READ = {"type": "function", "name": "read", "parameters": {"type": "object"}}
THOUGHT, ANSWER = "I must read it first.", "The loop never ends."

pytestmark = pytest.mark.xdist_group("stored_responses")


def agent(body):
    last = json.dumps(body["messages"][-1])
    if "Refuse." in last:
        return reply(400, {"error": {"message": "No."}})
    if body.get("tools") and body["messages"][-1]["role"] != "tool":
        function = {"name": body["tools"][0]["function"]["name"], "arguments": "{}"}
        call = delta(tool_calls=[{"index": 0, "id": "call_0", "function": function}])
        return streamed(delta(reasoning_content=THOUGHT), call, finish("tool_calls"), DONE)
    pause_s = 120.0 if "Hang." in last else 2.0 if "Pause." in last else 0.0
    return [pause_s, *streamed(delta(ANSWER), finish(), DONE)]


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    models = {"only": {"slots": 64, "side_requests": False, "context_tokens": 10_000_000}}
    with Site(tmp_path_factory.mktemp("site"), answer=agent, models=models) as site:
        site.form()
        yield site


def at(site, node, key=ACME):
    return openai.OpenAI(
        base_url=f"{site.url(node)}/v1", api_key=key.token, max_retries=0
    ).responses


@pytest.fixture
def responses(site):
    return at(site, "n1")


def ask(responses, text="Why?", after=None, tags=None, key=None, **fields):
    headers = {"Keelhaul-Tags": tags, "Idempotency-Key": key}
    fields |= {"previous_response_id": after.id} if after else {}
    given = {name: value for name, value in headers.items() if value}
    return responses.create(model="auto", input=text, extra_headers=given, **fields)


def last_sent(site, mark):
    (server,) = site.servers.values()
    return chats(server, mark)[-1].body["messages"]


def refusal(call, *arguments, **fields):
    with pytest.raises(openai.APIStatusError) as caught:
        call(*arguments, **fields)
    return caught.value.status_code


def reference(item):
    return {"type": "item_reference", "id": item.id}


@pytest.mark.parametrize("way", ["previous", "items", "whole"])
def test_a_model_sees_the_same_history_however_it_is_named(site, way):
    mark = uuid.uuid4().hex
    items, before = [], None
    result = {"type": "function_call_output", "call_id": "call_0", "output": "while True"}
    for node, new, options in [
        ("n1", {"role": "user", "content": mark}, {"tools": [READ], "instructions": "Be terse."}),
        ("n2", result, {"tools": [READ]}),
        ("n3", {"role": "user", "content": "Why?"}, {"instructions": "Be kind."}),
    ]:
        items = [new] if way == "previous" else [*items, new]
        before = ask(at(site, node), items, before if way == "previous" else None, **options)
        items += [reference(each) if way == "items" else each.to_dict() for each in before.output]
    call = {"id": "call_0", "type": "function", "function": {"name": "read", "arguments": "{}"}}
    sent = last_sent(site, mark)
    assert [(each["role"], each.get("content") or None) for each in sent] == [
        ("system", "Be kind."),
        ("user", mark),
        ("assistant", None),
        ("tool", "while True"),
        ("assistant", ANSWER),
        ("user", "Why?"),
    ]
    assert (sent[2]["tool_calls"], sent[2]["reasoning_content"]) == ([call], THOUGHT)


def test_a_response_is_read_as_it_was_given(site, responses):
    tools = [{"type": "namespace", "name": "files", "description": "Files.", "tools": [READ]}]
    for given in ask(responses), ask(responses, tools=tools):
        assert at(site, "n2").retrieve(given.id) == given == responses.cancel(given.id)


def test_only_its_tenant_can_name_a_response_and_only_if_it_is_stored(site, responses):
    kept, deleted, unstored = ask(responses), ask(responses), ask(responses, store=False)
    assert responses.with_raw_response.delete(deleted.id).http_response.json()["deleted"]
    for asker, hidden in (at(site, "n2", ZETA), kept), (responses, deleted), (responses, unstored):
        statuses = [
            refusal(each, hidden.id) for each in (asker.retrieve, asker.cancel, asker.delete)
        ]
        statuses += (
            refusal(ask, asker, after=hidden),
            refusal(ask, asker, [reference(hidden.output[0])]),
        )
        assert statuses == [404] * 5
    body = {"model": "auto", "input": "Why?", "previous_response_id": kept.id}
    # An operator's key may read any tenant's, but must not copy it into another's job.
    assert site.call("n1", "/v1/responses", body)[0] == 404
    assert site.call("n1", "/v1/responses", body | {"tenant": ACME.tenant})[0] == 200
    chat = {"model": "auto", "messages": [{"role": "user", "content": "Why?"}]}
    chat_id = site.call("n1", "/v1/chat/completions", chat, headers=bearer(ACME))[1]["id"]
    assert refusal(responses.retrieve, chat_id) == 404
    assert refusal(ask, responses, [{"id": f"fc_{kept.id}_0"}]) == 404


def test_a_response_outlasts_those_before_it_and_so_does_its_repeat(site, responses):
    first = ask(responses, mark := uuid.uuid4().hex)
    second = ask(responses, after=first, key=mark)
    responses.delete(first.id)
    assert ask(responses, after=first, key=mark) == second
    assert refusal(ask, responses, "How?", after=first, key=mark) == 422
    assert refusal(ask, responses, after=first, key="another key") == 404
    ask(responses, "Go on.", after=second)
    assert [each["content"] for each in last_sent(site, mark)] == [
        mark,
        ANSWER,
        "Why?",
        ANSWER,
        "Go on.",
    ]


def test_a_key_is_not_taken_for_the_same_input_after_another_history(responses):
    first = ask(responses, key=(key := uuid.uuid4().hex))
    assert refusal(ask, responses, after=first, key=key) == 422


def test_erasing_a_tag_erases_every_later_copy(site, responses):
    first = ask(responses, tags="pupil-17, a, b, c")
    second = ask(responses, after=first, tags="d")
    third = ask(responses, [reference(second.output[0]), {"role": "user", "content": "Why?"}])
    tags = site.call("n1", f"/v1/jobs/{third.id}")[1]["tags"]
    assert sorted(tags) == ["a", "b", "c", "d", "pupil-17"]
    path = site.bounded("n1", f"/v1/tags/pupil-17?tenant={ACME.tenant}")
    assert site.call("n1", path, method="DELETE")[1] == {"jobs": 3, "done": True}
    assert [refusal(responses.retrieve, each.id) for each in (first, second, third)] == [404] * 3


def test_a_background_response_is_polled_cancelled_or_erased(site, responses):
    slow, *hung = [ask(responses, text, background=True) for text in ("Pause.", "Hang.", "Hang.")]
    assert (slow.status, slow.output) == ("in_progress", [])
    assert within(20, lambda: at(site, "n3").retrieve(slow.id).output_text == ANSWER)
    assert refusal(ask, responses, after=hung[0]) == 409
    assert (
        responses.cancel(hung[0].id).status == responses.retrieve(hung[0].id).status == "cancelled"
    )
    assert refusal(ask, responses, after=hung[0]) == 422
    responses.delete(hung[1].id)
    assert refusal(responses.retrieve, hung[1].id) == 404
    failed = ask(responses, "Refuse.", background=True)
    assert within(20, lambda: responses.retrieve(failed.id).status == "failed")
    assert refusal(ask, responses, background=True, store=False) == 422


def test_a_background_stream_goes_on_when_its_caller_hangs_up(responses):
    with ask(responses, "Pause.", background=True, stream=True) as events:
        begun = next(iter(events)).response
    assert within(20, lambda: responses.retrieve(begun.id).status != "in_progress")
    assert responses.retrieve(begun.id).output_text == ANSWER


def test_copies_count_toward_the_limit_on_a_body(responses):
    text = "word " * (limits.BODY_BYTES // 9)
    assert refusal(ask, responses, text, after=ask(responses, text)) == 413
