"""A tool call in the middle of a job is answered before later steps run."""

import copy
import json
import uuid
from concurrent.futures import ThreadPoolExecutor

import anthropic
import msgspec
import openai
import pytest
from support.model_servers import chats
from support.pictures import part, picture, url_of
from support.scripted_server import DONE, delta, finish, streamed, usage
from support.site import ACME, NODES, ZETA, Site, bearer
from support.waiting import within

from keelhaul.api.call_ids import job_named_by, own_call_id
from keelhaul.client import ApiError, Client, Step
from keelhaul.config.schema import Tenant, Workflow

TOOL = {"type": "function", "function": {"name": "run_tests", "parameters": {"type": "object"}}}
PLAN, VERDICT = {"instruction": "PLAN"}, {"instruction": "VERDICT"}
TEST = {"instruction": "TEST", "tools": [TOOL]}
FAILED, SLOW = "3 tests failed", "Think it over."
REVISE = VERDICT | {"skip_if": {"step": "check", "starts_with": "PASS", "use": "solve"}}
SEEING = {"models": ["only", "vision"]}
SHOT = url_of(picture())
WORKFLOWS = {
    "pictured": {"steps": [PLAN, TEST, TEST | SEEING, VERDICT | SEEING]},
    "review": {"steps": [PLAN, TEST, VERDICT]},
    "brief": {"steps": [TEST | {"max_tokens": 10}, VERDICT]},
    "brief_lived": {"steps": [TEST, VERDICT]},
    "twice": {"steps": [TEST, TEST, VERDICT]},
    "wide": {
        "steps": [
            TEST | {"name": "a", "for_each": {"items": ["x", "y"]}},
            TEST | {"name": "b", "needs": []},
            VERDICT | {"needs": ["a", "b"]},
        ]
    },
    "array": {"steps": [TEST | {"for_each": {"items": ["x", "y"]}}]},
    "loop": {
        "steps": [
            TEST | {"name": "a"},
            VERDICT | {"repeat": {"from": "a", "until": {"starts_with": "Approve"}, "max": 3}},
        ]
    },
    "revised": {
        "steps": [
            {"name": "solve", "instruction": "SOLVE"},
            {"name": "check", "instruction": "CHECK"},
            REVISE,
        ]
    },
    "checked": {
        "steps": [{"name": "solve", "instruction": "SOLVE"}, {"instruction": "CHECK"}],
        "output_from": "solve",
    },
}


def reviewer(body):
    """It gives every call the same id, as some servers do."""
    results = [each["content"] for each in body["messages"] if each["role"] == "tool"]
    asked = json.dumps(body["messages"][-1])
    wants_to = "TEST" in asked or ("SOLVE" in asked and not results)
    if wants_to and body.get("tool_choice") != "none":
        function = {"name": "run_tests", "arguments": '{"all": true}'}
        call = delta("Testing.", tool_calls=[{"index": 0, "id": "call_0", "function": function}])
        ending = "length" if body["max_tokens"] == 10 else "tool_calls"
        return streamed(call, finish(ending), usage(10, 100), DONE)
    verdict = "Reject." if results[-1:] == [FAILED] else "Approve."
    text = "Read it." if "PLAN" in asked else "PASS" if "CHECK" in asked else verdict
    return [2.0] * (SLOW in results) + streamed(delta(text), finish(), usage(10, 100), DONE)


def workflows(names):
    listed = [WORKFLOWS[name] | {"name": name} for name in names]
    return msgspec.convert(listed, tuple[Workflow, ...])


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    models = {"only": {"slots": 64, "side_requests": False}}
    models["vision"] = models["only"] | {"inputs": ("text", "image"), "listed_only": True}
    with Site(tmp_path_factory.mktemp("site"), answer=reviewer, models=models) as site:
        site.form(workflows=workflows(WORKFLOWS))
        yield site


pytestmark = pytest.mark.xdist_group("tools_in_the_middle")


class Chat:
    """One conversation, whose requests go to the nodes in turn."""

    def __init__(self, site, model, stream=False, **options):
        self.site, self.stream, self.options = site, stream, {"model": model, **options}
        self.question, self.requests = f"Review {uuid.uuid4().hex}.", 0
        self.history = [{"role": "user", "content": self.question}]

    def url(self):
        self.requests += 1
        return self.site.url(NODES[self.requests % len(NODES)])

    def ask(self, key=ACME, **options):
        """Sets `reply`, `text` and `calls`, and adds the answer to the history."""
        with openai.OpenAI(base_url=f"{self.url()}/v1", api_key=key.token) as client:
            asked = self.options | {"messages": self.history} | options
            if self.stream:
                with client.chat.completions.stream(**asked) as stream:
                    self.reply = stream.get_final_completion()
            else:
                self.reply = client.chat.completions.create(**asked)
        message = self.reply.choices[0].message
        self.text, self.calls = message.content, [call.id for call in message.tool_calls or ()]
        self.history.append(message.model_dump(exclude_none=True))
        return self

    def tell(self, result):
        self.history += [{"role": "tool", "tool_call_id": c, "content": result} for c in self.calls]
        return self

    def show(self, url):
        return self.tell([part(url)])

    def sent(self, model):
        return [each.body["messages"] for each in chats(self.site.servers[model], self.question)]

    def runs(self, instruction):
        sent = self.sent("only") + self.sent("vision")
        return sum(instruction in json.dumps(messages[-1]) for messages in sent)


class Response(Chat):
    def ask(self):
        with openai.OpenAI(base_url=f"{self.url()}/v1", api_key=ACME.token) as client:
            if self.stream:
                with client.responses.stream(input=self.history, **self.options) as stream:
                    self.reply = stream.get_final_response()
            else:
                self.reply = client.responses.create(input=self.history, **self.options)
        self.text = self.reply.output_text
        self.calls = [item.call_id for item in self.reply.output if item.type == "function_call"]
        self.history += [item.model_dump(exclude_none=True) for item in self.reply.output]
        return self

    def show(self, url):
        return self.tell([{"type": "input_image", "image_url": url}])

    def tell(self, result):
        item = {"type": "function_call_output", "output": result}
        self.history += [item | {"call_id": each} for each in self.calls]
        return self


class Message(Chat):
    def ask(self):
        with anthropic.Anthropic(base_url=self.url(), api_key=ACME.token) as client:
            asked = self.options | {"messages": self.history, "max_tokens": 100}
            if self.stream:
                with client.messages.stream(**asked) as stream:
                    self.reply = stream.get_final_message()
            else:
                self.reply = client.messages.create(**asked)
        blocks = self.reply.content
        self.text = "".join(block.text for block in blocks if block.type == "text")
        self.calls = [block.id for block in blocks if block.type == "tool_use"]
        self.history.append({"role": "assistant", "content": blocks})
        return self

    def show(self, url):
        source = {"type": "base64", "media_type": "image/png", "data": url.partition(",")[2]}
        return self.tell([{"type": "image", "source": source}])

    def tell(self, result):
        block = {"type": "tool_result", "content": result}
        blocks = [block | {"tool_use_id": each} for each in self.calls]
        self.history.append({"role": "user", "content": blocks})
        return self


def job_of(site, job_id):
    return site.call("n1", f"/v1/jobs/{job_id}", headers=bearer(ACME))[1]


def test_a_job_shows_what_it_waits_for_and_goes_on_once_all_results_are_posted(site):
    with Client([site.url(node) for node in NODES], key=ACME.token) as client:
        job = client.run("Review a.py", workflow="wide")
        assert (job.status, job.waiting, job.output) == ("in_progress", True, None)
        assert [(call.step, call.item) for call in job.tool_calls] == [(0, 0), (0, 1), (1, None)]
        first, *others = [call.id for call in job.tool_calls]
        for _ in range(2):
            partly = client.post_results(job.id, {first: "Fine."})
            assert partly.waiting and partly.version == job.version + 1
        for results, status in ({first: "Other."}, 409), ({"unknown": "Fine."}, 422):
            with pytest.raises(ApiError) as refusal:
                client.post_results(job.id, results)
            assert refusal.value.status == status
        body = {"results": [{"tool_call_id": others[0], "output": "Forged."}]}
        path = f"/v1/jobs/{job.id}/tool_results"
        assert site.call("n2", path, body, headers=bearer(ZETA))[0] == 404
        client.post_results(job.id, dict.fromkeys(others, FAILED))
        job = client.wait(job.id)
        assert job.output == "Reject." and not job.tool_calls
        assert [result.turn for result in job.tool_results] == [1, 2, 2]
        assert client.post_results(job.id, {first: "Fine."}).output == "Reject."


@pytest.mark.parametrize("priority", ["normal", "background"])
def test_an_open_job_takes_a_result_for_a_step_that_was_appended_without_one(site, priority):
    with Client(site.url("n2"), key=ACME.token) as client:
        job = client.run("Review a.py", [TEST], open=True, priority=priority)
        job = client.wait(client.append(job, [Step("VERDICT")], close=True).id)
        client.post_results(job.id, {job.tool_calls[0].id: FAILED})
        assert client.wait(job.id).output == "Reject."


def test_a_job_whose_result_never_comes_times_out_and_says_why(site):
    job = site.run_job(job={"steps": [TEST, VERDICT], "timeout_s": 3})
    assert job["error"]["code"] == "timed_out" and "tool calls" in job["error"]["message"]


@pytest.mark.parametrize("stream", [False, True], ids=["whole", "streamed"])
@pytest.mark.parametrize("protocol", [Chat, Response, Message])
def test_the_caller_gets_the_call_and_its_next_request_goes_on_with_the_job(site, protocol, stream):
    chat = protocol(site, "review", stream).ask()
    job_id = chat.reply.id
    assert (chat.text, len(chat.calls)) == ("Testing.", 1)
    reply_id = f"{job_id}-1" if protocol is Response else job_id
    assert (chat.tell(FAILED).ask().text, chat.calls, chat.reply.id) == ("Reject.", [], reply_id)
    assert (chat.runs("PLAN"), chat.runs("TEST"), chat.runs("VERDICT")) == (1, 1, 1)


def test_a_response_that_names_the_one_before_goes_on_with_its_job(site):
    with openai.OpenAI(base_url=f"{site.url('n1')}/v1", api_key=ACME.token) as client:
        responses, tags = client.responses, {"Keelhaul-Tags": "pupil"}
        chain = [responses.create(model="twice", input="Review it.", extra_headers=tags)]
        for result in "All pass.", FAILED:
            call_id = chain[-1].output[-1].call_id
            told = [{"type": "function_call_output", "call_id": call_id, "output": result}]
            chain.append(
                responses.create(model="twice", previous_response_id=chain[-1].id, input=told)
            )
        assert [each.id for each in chain] == [chain[0].id + end for end in ("", "-1", "-2")]
        assert chain[-1].output_text == "Reject."
        assert [responses.retrieve(each.id) for each in chain] == chain
        with pytest.raises(openai.NotFoundError):
            responses.retrieve(f"{chain[0].id}-3")
        last = responses.create(model="auto", previous_response_id=chain[-1].id, input="Why?")
    sent = site.call("n1", f"/v1/jobs/{last.id}?include=request")[1]["request"]["messages"]
    texts = "Review it.", "Testing.", "All pass.", "Testing.", FAILED, "Reject.", "Why?"
    assert tuple(message["content"] for message in sent) == texts


def test_parallel_calls_come_in_one_reply(site):
    chat = Chat(site, "wide").ask()
    assert len(set(chat.calls)) == 3
    assert (chat.tell(FAILED).ask().text, chat.runs("TEST")) == ("Reject.", 3)


def test_a_loop_asks_in_each_round(site):
    chat = Chat(site, "loop", stream=True).ask().tell(FAILED).ask()
    assert (chat.tell("All pass.").ask().text, chat.runs("TEST")) == ("Approve.", 2)


def test_a_sessions_calls_go_on_with_one_job(site):
    headers = {"Keelhaul-Session": uuid.uuid4().hex, "Keelhaul-Deadline": "600"}
    chat = Chat(site, "review", extra_headers=headers).ask().tell(FAILED).ask()
    assert (chat.text, chat.runs("PLAN")) == ("Reject.", 1)


def test_a_repeat_gets_its_own_turns_reply_and_each_token_is_counted_once(site):
    chat, key = Chat(site, "twice"), {"Idempotency-Key": uuid.uuid4().hex}
    first = chat.ask(extra_headers=key).reply
    second = chat.tell("All pass.").ask().reply
    third = chat.tell(FAILED).ask().reply
    assert [reply.usage.completion_tokens for reply in (first, second, third)] == [10, 10, 10]
    whole = chat.history
    for length, reply, headers in (1, first, key), (3, second, {}), (5, third, {}):
        chat.history = whole[:length]
        assert chat.ask(extra_headers=headers).reply == reply
    assert chat.runs("TEST") == 2


@pytest.mark.parametrize(
    "change", ["tenant", "question", "arguments", "option", "remark", "tag", "store", "result"]
)
def test_any_other_request_starts_a_new_job(site, change):
    chat, options = Chat(site, "review").ask().tell(FAILED), {}
    job_id, (question, call, result) = chat.reply.id, chat.history
    match change:
        case "tenant":
            options = {"key": ZETA}
        case "question":
            question["content"] += " And b.py."
        case "arguments":
            call["tool_calls"][0]["function"]["arguments"] = '{"all": false}'
        case "option":
            options = {"temperature": 0.5}
        case "tag":
            options = {"extra_headers": {"Keelhaul-Tags": "pupil-17"}}
        case "store":
            options = {"store": False}
        case "remark":
            chat.history.append({"role": "user", "content": "Hurry."})
        case "result":
            chat.ask().history.pop()
            result["content"] = "All pass."
    assert chat.ask(**options).reply.id != job_id
    assert job_of(site, job_id)["waiting"] is (change != "result")


@pytest.mark.parametrize("session", [{}, {"Keelhaul-Session": "work"}], ids=["plain", "session"])
def test_a_key_of_a_request_that_goes_on_keeps_its_promises(site, session):
    first, second = ({"Idempotency-Key": uuid.uuid4().hex} | session for _ in range(2))
    chat = Chat(site, "review").ask(extra_headers=first).tell(FAILED)
    job_id = chat.reply.id
    with pytest.raises(openai.UnprocessableEntityError, match="another body"):
        chat.ask(extra_headers=first)
    assert chat.ask(extra_headers=second).reply.id == job_id
    chat.history.pop()
    assert chat.ask(extra_headers=second).reply.id == job_id
    chat.history.pop()
    retagged = {"Keelhaul-Tags": "second-try"}
    assert chat.ask(extra_headers=second | retagged).reply.id == job_id
    chat.history.pop()
    other_key = {"Idempotency-Key": uuid.uuid4().hex}
    assert chat.ask(extra_headers=second | retagged | other_key).reply.id != job_id
    chat.history.pop()
    with pytest.raises(openai.UnprocessableEntityError, match="another body"):
        Chat(site, "review").ask(extra_headers=second)
    assert site.call("n1", f"/v1/jobs/{job_id}", method="DELETE", headers=bearer(ACME))[0] == 204
    assert within(10, lambda: all(site.call(at, f"/v1/jobs/{job_id}")[0] == 404 for at in NODES))
    with pytest.raises(openai.APIStatusError, match="Keelhaul-Follows"):
        Chat(site, "review").ask(extra_headers=second)
    with pytest.raises(openai.APIStatusError) as refusal:
        chat.ask(extra_headers=second)
    follows = {"Keelhaul-Follows": refusal.value.response.json()["follows"]}
    assert chat.ask(extra_headers=second | follows).reply.id != job_id


def test_results_that_a_quota_refuses_leave_their_key_unused(tmp_path):
    with Site(tmp_path, answer=reviewer, workflows=workflows(["brief_lived"])) as site:
        site.form(["n1"], tenants=(Tenant("acme", tokens_per_minute=1),))

        def ask(messages, key=None):
            body = {"model": "brief_lived", "messages": messages}
            return site.call("n1", "/v1/chat/completions", body, key=key, headers=bearer(ACME))

        question = {"role": "user", "content": "Review this."}
        reply = ask([question])[1]
        said = reply["choices"][0]["message"]
        result = {"role": "tool", "tool_call_id": said["tool_calls"][0]["id"]}
        assert within(30, lambda: ask([question])[0] == 429)
        status, refusal = ask([question, said, result | {"content": "Passed."}], "key")
        assert (status, refusal["code"]) == (429, "quota_exceeded")
        site.apply(tenants=())
        assert within(30, lambda: ask([question])[0] == 200)
        assert ask([question, said, result | {"content": FAILED}], "key")[1]["id"] == reply["id"]


def test_of_rival_results_under_one_key_only_one_is_taken(site):
    first = Chat(site, "review").ask()
    headers, rivals = {"Idempotency-Key": uuid.uuid4().hex}, []
    for number in range(6):
        rivals.append(rival := copy.copy(first))
        rival.history, rival.requests = list(first.history), number
        rival.tell(f"Result {number}.")

    def outcome(rival):
        try:
            return rival.ask(extra_headers=headers).reply.id
        except openai.UnprocessableEntityError:
            return "refused"

    with ThreadPoolExecutor(len(rivals)) as threads:
        assert sorted(threads.map(outcome, rivals)) == [first.reply.id, *["refused"] * 5]
    assert first.runs("VERDICT") == 1


def test_a_job_goes_on_after_its_workflow_is_removed(site):
    chat = Chat(site, "brief_lived").ask()
    site.apply(workflows=workflows(name for name in WORKFLOWS if name != "brief_lived"))
    assert within(
        10, lambda: all(site.call(at, "/v1/models/brief_lived")[0] == 404 for at in NODES)
    )
    assert chat.tell(FAILED).ask().text == "Reject."


def test_a_retry_after_a_hang_up_gets_the_same_jobs_answer(site):
    chat = Chat(site, "review").ask().tell(SLOW)
    job_id, body = chat.reply.id, {"model": "review", "messages": chat.history}
    assert (
        site.call("n1", "/v1/chat/completions", body, headers=bearer(ACME), timeout_s=0.5)[0] == 0
    )
    assert (chat.ask().reply.id, chat.runs("PLAN")) == (job_id, 1)


def test_results_for_a_cancelled_job_start_a_new_one(site):
    chat = Chat(site, "review").ask()
    job_id = chat.reply.id
    site.call("n1", f"/v1/jobs/{job_id}/cancel", method="POST", headers=bearer(ACME))
    assert chat.tell(FAILED).ask().reply.id != job_id


@pytest.mark.parametrize("workflow", ["revised", "checked"])
def test_a_call_of_the_callers_own_tool_is_followed_by_a_real_answer(site, workflow):
    chat = Chat(
        site,
        workflow,
        stream=True,
        tools=[TOOL | {"function": {"name": "run_tests", "strict": True}}],
    )
    assert chat.ask().calls
    assert (chat.tell(FAILED).ask().text, chat.calls) == ("Reject.", [])


@pytest.mark.parametrize("key_of_results", [None, "second"])
@pytest.mark.parametrize("ending", ["timed_out", "cancelled"])
def test_a_reply_with_calls_outlasts_its_job(site, ending, key_of_results):
    question, limit = f"Review {uuid.uuid4().hex}.", 4 if ending == "timed_out" else 60

    def ask(key, **fields):
        headers = {"Idempotency-Key": f"{key} {question}"} if key else {}
        options = {"extra_body": {"timeout_s": limit}, "extra_headers": headers}
        return client.responses.create(model="review", **fields, **options)

    with openai.OpenAI(base_url=f"{site.url('n1')}/v1", api_key=ACME.token) as client:
        first = ask("first", input=question)
        if ending == "cancelled":
            with Client(site.url("n2"), key=ACME.token) as jobs:
                jobs.cancel(first.id)
        assert within(20, lambda: job_of(site, first.id)["error"])
        job = job_of(site, first.id)
        assert job["error"]["code"] == ending
        assert job["unanswered_calls"] and "tool_calls" not in job
        assert client.responses.retrieve(first.id) == first == ask("first", input=question)
        call_id = first.output[-1].call_id
        result = {"type": "function_call_output", "call_id": call_id, "output": FAILED}
        second = ask(key_of_results, previous_response_id=first.id, input=[result])
        assert second.status == "completed" and not second.id.startswith(first.id)


def test_an_answer_that_could_not_hold_its_steps_calls_is_refused(site):
    with pytest.raises(openai.UnprocessableEntityError, match="could not return its calls"):
        Chat(site, "array").ask()
    assert not Chat(site, "array", tool_choice="none").ask().calls


@pytest.mark.parametrize("stream", [False, True], ids=["whole", "streamed"])
@pytest.mark.parametrize("protocol", [Chat, Response, Message])
def test_a_results_image_goes_on_with_the_job_on_a_model_that_sees_it(site, protocol, stream):
    chat = protocol(site, "pictured", stream).ask()
    job_id = chat.reply.id
    assert chat.show(SHOT).ask().tell(FAILED).ask().text == "Reject."
    assert (chat.runs("PLAN"), chat.runs("TEST"), chat.runs("VERDICT")) == (1, 2, 1)
    assert [SHOT in json.dumps(each) for each in chat.sent("only")] == [False, False]
    label = "From the result of the tool call call_0:"
    for messages in chat.sent("vision"):
        shown = messages[3]
        assert (messages[2]["role"], shown["role"]) == ("tool", "user")
        assert (shown["content"][0]["text"], shown["content"][1]["image_url"]["url"]) == (
            label,
            SHOT,
        )
    assert SHOT not in json.dumps(job_of(site, job_id))
    assert SHOT in json.dumps(job_of(site, f"{job_id}?include=request")["tool_results"])


def test_the_same_image_is_a_repeat_and_another_starts_a_new_job(site):
    chat = Chat(site, "pictured").ask()
    second = chat.show(SHOT).ask().reply
    del chat.history[-1]
    assert chat.ask().reply == second
    del chat.history[-2:]
    chat.calls = [chat.history[-1]["tool_calls"][0]["id"]]
    # The new job's first step may use no model that sees the image in its history.
    with pytest.raises(openai.UnprocessableEntityError, match=r"steps\[0\]"):
        chat.show(url_of(picture(colour="blue"))).ask()


def test_a_broken_image_is_not_posted(site):
    chat = Chat(site, "pictured").ask()
    with pytest.raises(openai.UnprocessableEntityError, match=r"messages\[2\].content\[0\]"):
        chat.show(url_of(b"junk")).ask()
    assert "tool_results" not in job_of(site, chat.reply.id)


def test_a_stored_response_keeps_a_results_image_for_the_next(site):
    with openai.OpenAI(base_url=f"{site.url('n1')}/v1", api_key=ACME.token) as client:
        last = client.responses.create(model="pictured", input="Review it.")
        job_id = last.id
        for result in [{"type": "input_image", "image_url": SHOT}], FAILED:
            told = {"type": "function_call_output", "call_id": last.output[-1].call_id}
            last = client.responses.create(
                model="pictured", previous_response_id=last.id, input=[told | {"output": result}]
            )
    assert (last.id, last.output_text) == (f"{job_id}-2", "Reject.")


def test_a_results_image_that_no_model_can_see_is_refused_and_the_job_waits_on(site):
    chat = Chat(site, "review").ask().tell([part(url_of(picture()))])
    with pytest.raises(openai.UnprocessableEntityError, match=r"steps\[2\].*inputs"):
        chat.ask()
    assert not chat.runs("VERDICT")
    chat.history.pop()
    assert (chat.tell(FAILED).ask().text, chat.runs("PLAN")) == ("Reject.", 1)


def test_a_cut_call_is_not_handed_over_and_no_verdict_is_given(site):
    chat = Chat(site, "brief")
    assert (chat.ask().reply.choices[0].finish_reason, chat.calls) == ("length", [])
    assert job_of(site, chat.reply.id)["tool_calls"][0]["cut"] and not chat.runs("VERDICT")


def test_a_conversation_goes_on_after_every_node_was_killed(site):
    key = {"Idempotency-Key": uuid.uuid4().hex}
    chat = Chat(site, "twice").ask().tell("All pass.").ask(extra_headers=key)
    pictured = Chat(site, "pictured").ask().show(SHOT).ask()
    site.kill(*NODES)
    site.start(*NODES)
    site.wait_ready(*NODES)
    assert within(10, lambda: job_of(site, chat.reply.id).get("waiting"))
    with pytest.raises(openai.UnprocessableEntityError, match="another body"):
        Chat(site, "twice").ask(extra_headers=key)
    assert (chat.tell(FAILED).ask().text, chat.runs("TEST")) == ("Reject.", 2)
    assert (pictured.tell(FAILED).ask().text, pictured.runs("TEST")) == ("Reject.", 2)
    assert SHOT in json.dumps(pictured.sent("vision")[-1])


@pytest.mark.parametrize("generation", ["", "01", "ff"])
def test_a_calls_id_names_its_job_within_the_length_that_openai_takes(generation):
    job_id = f"job_{'0f' * 16}{generation}00c0ffee"
    call_id = own_call_id(job_id, "call_0")
    assert job_named_by(call_id) == job_id and len(call_id) == 40
