"""Images on a real cluster, through each protocol, the Python client and the command line."""

import json
import random
import re
import subprocess
import sys
import uuid
from pathlib import Path

import anthropic
import openai
import pytest
from support.mock_cluster import ask, mock_cluster
from support.pictures import part, picture, text, url_of, user
from support.scripted_server import answering

from keelhaul.client import Client, InvalidRequest, Step, image

MODELS = {"small": {}, "vision": {"inputs": ("text", "image")}, "large": {}}
GUIDE = Path(__file__).parents[2] / "docs" / "images.md"
URL = url_of(picture())
DATA = URL.partition(",")[2]
BLOCK = {"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": DATA}}
INPUT_IMAGE = {"type": "input_image", "image_url": URL}
SHOT = {"name": "shot", "arguments": "{}"}
SEEN = {"role": "assistant", "content": "Seen."}
pytestmark = pytest.mark.xdist_group("api-images")


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    folder = tmp_path_factory.mktemp("images")
    with mock_cluster(folder, lambda _: answering("Fine."), models=MODELS) as running:
        yield running
        assert not sent(running, "image_url", ("small", "large"))


@pytest.fixture
def url(running):
    return running[0].urls[0]


@pytest.fixture
def client(running):
    with Client(running[0].urls) as connected:
        yield connected


@pytest.fixture
def mark():
    return uuid.uuid4().hex


def sent(running, marker, models=MODELS):
    bodies = [request.body for name in models for request in running[1][name].requests]
    return [body["messages"] for body in bodies if marker in json.dumps(body)]


def models_of(job):
    return {attempt.model for step in job.steps for attempt in step.routing}


@pytest.mark.parametrize("format", ["png", "jpeg", "gif", "webp"])
def test_a_chat_s_server_gets_the_same_bytes_in_the_same_place(running, url, mark, format):
    seen = part(url_of(picture(format), format), detail="low")
    messages = [user(text(mark), seen, text("and"), part(URL))]
    with openai.OpenAI(base_url=f"{url}/v1", api_key="unused") as chats:
        reply = chats.chat.completions.create(model="auto", messages=messages)
    assert (reply.choices[0].message.content, sent(running, mark)[0]) == ("Fine.", messages)
    assert 200 < reply.usage.prompt_tokens < 220


def test_a_response_and_an_anthropic_message_become_image_url_parts(running, url, mark):
    with openai.OpenAI(base_url=f"{url}/v1", api_key="unused") as chats:
        asked = user(INPUT_IMAGE, {"type": "input_text", "text": mark})
        assert chats.responses.create(model="auto", input=[asked]).output_text == "Fine."
    with anthropic.Anthropic(base_url=url, api_key="unused") as claude:
        claude.messages.create(model="auto", max_tokens=9, messages=[user(BLOCK, text(mark))])
        count = claude.messages.count_tokens(model="auto", messages=[user(BLOCK)])
    received = sent(running, mark)
    assert len(received) >= 2 and all(each == [user(part(URL), text(mark))] for each in received)
    assert count.input_tokens == 100


@pytest.mark.parametrize("options", [{"prefer": "quality"}, {"priority": "background"}])
def test_every_default_prompt_holds_it_and_runs_only_where_it_can_be_seen(
    running, client, mark, options
):
    steps = [Step("Go on.")] * 8 + [{"for_each": {"items": [1, 2]}}]
    job = client.run(messages=[user(text(mark), part(URL))], steps=steps, **options)
    assert job.status == "completed" and not sent(running, mark, ("small", "large"))
    prompts = sent(running, mark)
    assert len(prompts) >= 10 and all(each[0]["content"][1] == part(URL) for each in prompts)


def test_a_prompt_drops_the_last_message_s_image_and_keeps_an_earlier_one(running, client, mark):
    seen, steps = user(text(mark), part(URL)), [Step(prompt="Say {{input}}", max_model="small")]
    assert models_of(client.run(messages=[seen], steps=steps)) == {"small"}
    assert sent(running, mark)[0] == [{"role": "user", "content": f"Say {mark}"}]
    history = [seen, {"role": "assistant", "content": "Seen."}, user(text("more"))]
    assert models_of(client.run(messages=history, steps=[Step(prompt="Again")] * 6)) == {"vision"}
    with pytest.raises(InvalidRequest, match=r"steps\[0\].*inputs"):
        client.submit(messages=history, steps=steps)


def test_an_append_needs_a_model_that_can_see_it(client, url):
    job = client.submit(messages=[user(part(URL))], steps=[Step()], open=True)
    blind = {"after": 1, "steps": [{"min_model": "large"}], "close": True}
    status, refusal = ask(f"{url}/v1/jobs/{job.id}/steps", blind)
    assert status == 422 and "inputs" in refusal
    blind["steps"] = [{"min_model": "large", "prompt": "Sum up."}, {}]
    assert ask(f"{url}/v1/jobs/{job.id}/steps", blind)[0] == 200
    assert [step.model for step in client.wait(job.id).steps] == ["vision", "large", "vision"]


def test_a_3_mb_image_fits_a_context_and_is_read_back_whole(running, client, mark):
    large = url_of(picture("JPEG", (4032, 3024)) + random.Random(1).randbytes(3_000_000), "jpeg")
    messages = [user(text(mark), part(large))]
    job = client.run(messages=messages, steps=[Step()])
    assert sent(running, mark)[0] == messages
    assert client.get(job.id, with_request=True).request["messages"] == messages


def test_no_url_is_fetched(running, url):
    server = running[1]["small"]
    link = f"{server.url}/photo.png"
    block = {"type": "image", "source": {"type": "url", "url": link}}
    for path, body, field in [
        ("jobs", {"steps": [{}], "messages": [user(part(link))]}, "messages[0].content[0].image_"),
        ("chat/completions", {"messages": [user(part(link))]}, "messages[0].content[0].image_"),
        ("responses", {"input": [user(INPUT_IMAGE | {"image_url": link})]}, "input[0].content[0]"),
        ("messages", {"max_tokens": 9, "messages": [user(block)]}, "messages[0].content[0].source"),
    ]:
        status, refusal = ask(
            f"{url}/v1/{path}", body | ({} if path == "jobs" else {"model": "auto"})
        )
        assert status == 422 and f"`{field}" in refusal, refusal
    assert not [request for request in server.requests if "photo" in request.path]


@pytest.mark.parametrize("after", [[], [user(text("Well?"))], [SEEN, user(text("Well?"))]])
@pytest.mark.parametrize("path", ["chat/completions", "responses", "messages"])
def test_a_tool_s_image_is_shown_after_the_results(running, url, mark, path, after):
    if path == "responses":
        calls = [{"type": "function_call", "call_id": id, **SHOT} for id in "ab"]
        outputs = {"a": [INPUT_IMAGE], "b": [{"type": "input_text", "text": "B"}, INPUT_IMAGE]}
        results = [
            {"type": "function_call_output", "call_id": id, "output": outputs[id]} for id in "ab"
        ]
    elif path == "messages":
        uses = [{"type": "tool_use", "id": id, "name": "shot", "input": {}} for id in "ab"]
        calls, outputs = [SEEN | {"content": uses}], {"a": [BLOCK], "b": [text("B"), BLOCK]}
        blocks = [{"type": "tool_result", "tool_use_id": id, "content": outputs[id]} for id in "ab"]
        results = [user(*blocks)]
    else:
        made = [{"type": "function", "id": id, "function": SHOT} for id in "ab"]
        calls = [{"role": "assistant", "tool_calls": made}]
        outputs = {"a": [part(URL)], "b": [text("B"), part(URL)]}
        results = [{"role": "tool", "tool_call_id": id, "content": outputs[id]} for id in "ab"]
    history = [user(text(mark)), *calls, *results, *after]
    body = {"input": history} if path == "responses" else {"messages": history, "max_tokens": 9}
    assert ask(f"{url}/v1/{path}", body | {"model": "auto"})[0] == 200
    assert not sent(running, mark, ("small", "large"))
    _, _, first, second, shown, *rest = sent(running, mark)[0]
    assert (first["tool_call_id"], second["tool_call_id"], second["content"]) == ("a", "b", "B")
    assert "image" in first["content"]
    a, b = (text(f"From the result of the tool call {id}:") for id in "ab")
    own = [text("Well?")] if len(after) == 1 else []
    assert shown == user(a, part(URL), b, part(URL), *own)
    assert [turn["role"] for turn in rest] == ([] if own else [turn["role"] for turn in after])


def test_an_image_in_the_wrong_place_or_form_is_refused(url):
    broken = BLOCK | {"source": BLOCK["source"] | {"data": "AAAA"}}
    result = {"type": "tool_result", "tool_use_id": "a", "content": [broken]}
    for path, body, words in [
        ("chat/completions", {"messages": [user(part(URL)) | {"role": "system"}]}, "user's"),
        ("responses", {"input": [SEEN | {"content": [INPUT_IMAGE]}]}, "`input[0].content[0]` is"),
        ("messages", {"max_tokens": 9, "messages": [user(result)]}, "content[0].content[0]"),
    ]:
        status, refusal = ask(f"{url}/v1/{path}", body | {"model": "auto"})
        assert status == 422 and words in refusal, refusal


async def test_with_no_model_that_takes_images_a_job_or_chat_is_refused(api):
    asked = {"messages": [user(part(URL))]}
    for path, more in ("jobs", {"steps": [{}]}), ("chat/completions", {"model": "auto"}):
        reply = await api.ask("POST", f"/v1/{path}", json=asked | more)
        assert reply.status == 422 and "inputs" in str(reply.data)
    assert not api.service.jobs


def test_the_command_line_sends_one_and_explains_it(running, url, tmp_path, mark):
    def keelhaul(*words):
        command = [sys.executable, "-m", "keelhaul", *words, "--url", url]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)

    (tmp_path / "a.png").write_bytes(picture())
    (tmp_path / "job.json").write_text(json.dumps({"input": mark, "steps": [{}]}))
    job = json.loads(keelhaul("submit", "job.json", "--image", "a.png", "--json").stdout)
    assert sent(running, mark)[0] == [user(text(mark), part(URL))]
    assert f"Input: {mark} [image]" in keelhaul("explain", job["id"]).stdout
    refused = keelhaul("submit", "job.json", "--image", "job.json")
    assert refused.returncode and "job.json is not a PNG" in refused.stderr
    assert "Traceback" not in refused.stderr


def test_the_guide_s_example(running, url, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("homework.jpg").write_bytes(photo := picture("JPEG"))
    (example,) = re.findall(r"```python\n(.*?)```", GUIDE.read_text(), re.DOTALL)
    exec(example.replace("http://127.0.0.1:7400", url), scope := {})
    assert (scope["job"].output, scope["job"].steps[0].model) == ("Fine.", "vision")
    assert sent(running, "Write out the")[0][0]["content"][1] == part(url_of(photo, "jpeg"))
    assert isinstance(sent(running, "Give one hint")[0][0]["content"], str)
    assert image(photo) == image("homework.jpg")


def test_an_image_outlasts_the_death_of_every_node(running, client, url, mark):
    cluster, asked = running[0], user(text(mark), part(URL))
    job = client.submit(messages=[asked], steps=[Step(output="Later.")], open=True)
    for node in cluster.names:
        cluster.kill(node)
    cluster.start()
    cluster.wait_ready()
    assert (
        ask(f"{url}/v1/jobs/{job.id}/steps", {"after": 1, "steps": [{}], "close": True})[0] == 200
    )
    assert client.wait(job.id).steps[1].model == "vision"
    assert sent(running, mark)[0][0]["content"][:2] == asked["content"]
