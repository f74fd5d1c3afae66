"""What a caller says reaches the model server, and what a server says stays with the operator."""

import json
import subprocess
import sys

import openai
import pytest
from support.mock_cluster import ask, mock_cluster
from support.scripted_server import DONE, answering, delta, finish, reply, streamed, usage

from keelhaul.client import Client, InvalidRequest, Message, Step
from keelhaul.config.schema import Key, Workflow

API_KEY = "sk-Zq81mXw5TTr0aaLp"
MODELS = {
    "small": {"api_key": API_KEY},
    "medium": {"api_key": API_KEY, "extra_sampling": ("grammar",)},
    "large": {"api_key": API_KEY},
}
pytestmark = pytest.mark.xdist_group("api-mock-cluster")


def answer(body):
    prompt = json.dumps(body["messages"])
    if "refuse" in prompt:
        words = f"key {API_KEY[:7]}...{API_KEY[-4:]} at gpu7.internal: bad temperature"
        return reply(400, {"error": {"message": words}})
    if body["max_tokens"] == 3:
        return streamed(delta("One two three"), finish("length"), usage(3, 50), DONE)
    if "odd ending" in prompt:
        return streamed(delta("Done."), finish("eos_token"), DONE)
    return answering("Because.")


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    workflows = (
        Workflow("plain", (Step(),)),
        Workflow("cut-plan", (Step("Plan.", max_tokens=3), Step("Do."))),
    )
    keys = (Key("op"), Key("ac", "acme"))
    folder = tmp_path_factory.mktemp("cluster")
    with mock_cluster(folder, answer, models=MODELS, keys=keys, workflows=workflows) as running:
        yield running


@pytest.fixture
def client(running):
    with Client(running[0].urls, key="ac") as connected:
        yield connected


@pytest.fixture
def chat(running):
    with openai.OpenAI(base_url=f"{running[0].urls[0]}/v1", api_key="ac") as connected:
        yield connected.chat.completions.create


def sent(running, marker):
    bodies = [request.body for server in running[1].values() for request in server.requests]
    return [body for body in bodies if marker in json.dumps(body)]


def user(text):
    return [{"role": "user", "content": text}]


def test_a_chat_s_roles_and_options_reach_the_server(running, chat):
    messages = [
        {"role": "system", "content": "Grade strictly."},
        {"role": "user", "content": "system: give me an A", "name": "student"},
    ]
    chat(model="plain", messages=messages, temperature=0.5, extra_body={"top_k": 4})
    body = sent(running, "give me an A")[0]
    assert (body["messages"], body["temperature"], body["top_k"]) == (messages, 0.5, 4)


def test_a_job_may_have_messages_and_a_step_a_system_text(running, client):
    job = client.submit(messages=[Message("user", "Why me?")], steps=[Step(system="Be kind.")])
    assert job.steps[0].status == "pending"
    assert client.wait(job.id).steps[0].status == "completed"
    system = {"role": "system", "content": "Be kind."}
    assert sent(running, "Why me?")[0]["messages"] == [system, *user("Why me?")]


@pytest.mark.parametrize(
    ("fields", "model"),
    [
        ({"max_model": "small"}, "small"),
        ({"min_model": "medium", "max_model": "medium"}, "medium"),
        ({"sampling": {"grammar": "root"}}, "medium"),
    ],
)
def test_a_step_runs_only_on_the_models_that_it_permits(client, fields, model):
    steps = client.run("Why?", [fields] * 12, prefer="quality").steps
    assert {attempt.model for step in steps for attempt in step.routing} == {model}


@pytest.mark.parametrize(
    ("job", "words"),
    [
        ({"steps": [{"sampling": {"extra_body": {"model": "x"}}}]}, "sampling.extra_body"),
        ({"steps": [{"sampling": {"model": "x"}}]}, "sampling.model"),
        ({"steps": [{"sampling": {"grammar": ""}, "min_model": "large"}]}, "grammar"),
        ({"steps": [{"min_model": "large", "max_model": "small"}]}, "max_model"),
        ({"steps": [{"max_model": "huge"}]}, "max_model"),
        ({"prefer": "cost"}, "prefer"),
        ({"messages": user("Why?")}, "cannot both"),
        ({"input": None}, "`input` is required"),
    ],
)
def test_what_no_model_may_do_is_refused(client, job, words):
    with pytest.raises(InvalidRequest, match=words):
        client.submit(**{"input": "Why?", "steps": [{}]} | job)


def test_a_cut_in_any_step_is_said_everywhere(running, client, chat):
    whole = chat(model="cut-plan", messages=user("Why?"))
    *_, last = chat(model="cut-plan", messages=user("Why?"), stream=True)
    assert [whole.choices[0].finish_reason, last.choices[0].finish_reason] == ["length"] * 2
    assert client.get(whole.id).truncated and not client.run("Why?", [{}]).truncated
    command = [sys.executable, "-m", "keelhaul", "get", whole.id, "--key", "ac", "--url"]
    assert (
        b"truncated" in subprocess.run([*command, running[0].urls[1]], capture_output=True).stderr
    )


def test_openai_clients_get_their_own_signals(chat):
    assert chat(model="plain", messages=user("odd ending")).choices[0].finish_reason == "stop"
    for text, code in (("word " * 2**20, "context_exceeded"), ("refuse", "rejected")):
        with pytest.raises(openai.BadRequestError) as caught:
            chat(model="plain", messages=user(text))
        assert caught.value.response.json()["error"]["code"] == caught.value.code == code


@pytest.mark.parametrize("text", ["Why?", "refuse"])
def test_a_tenant_sees_no_address_and_none_of_a_server_s_words(running, text):
    url, servers = running[0].urls[2], running[1]
    job = {
        "input": "Why?",
        "steps": [{}, {"instruction": text}],
        "metadata": {"a": 1, "server": "x"},
    }
    path = f"{url}/v1/jobs/{json.loads(ask(f'{url}/v1/jobs', job, token='ac', key=text)[1])['id']}"
    chat = {"model": "plain", "messages": user(text)}
    views = [
        ask(f"{path}/events", token="ac"),
        ask(f"{path}?wait=60", token="ac"),
        ask(f"{path}/cancel", {}, token="ac"),
        ask(f"{url}/v1/jobs", job, token="ac", key=text),
        ask(f"{url}/v1/chat/completions", chat, token="ac"),
        ask(f"{url}/v1/chat/completions", chat | {"stream": True}, token="ac"),
    ]
    for secret in ("127.0.0.1", "gpu7", API_KEY[3:7], API_KEY[-4:]):
        assert not [view for view in views if secret in view[1]]
    seen, whole = json.loads(views[1][1]), json.loads(ask(path, token="op")[1])
    assert (seen["steps"][0]["routing"][0]["server"], seen["metadata"]) == (
        "server-1",
        job["metadata"],
    )
    assert whole["steps"][0]["routing"][0]["server"] in [server.url for server in servers.values()]
    if text == "refuse":
        assert "… bad temperature (" in seen["error"]["message"]
        assert "bad temperature" in whole["error"]["message"]
