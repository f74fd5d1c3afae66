"""What a caller and an operator learn when a server gives no answer."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.local_cluster import eventually
from support.mock_cluster import ask, mock_cluster
from support.scripted_server import CLOSE, DONE, HEAD, delta, finish, framed, reply, streamed

SCRIPTS = {
    "aborted": streamed(delta("Half"), finish("abort"), DONE),
    "dropped": [HEAD, framed(delta("Half")), CLOSE],
    "broken": reply(500, {"error": {"message": "Out of memory"}}),
    "long": reply(
        400, {"error": {"message": "This model's maximum context length is 32768 tokens."}}
    ),
    "refused": reply(400, {"error": {"message": "Tool calling is not enabled"}}),
}


@pytest.fixture
def url(tmp_path):
    def answer(body):
        return SCRIPTS[body["messages"][0]["content"].split()[0]]

    with mock_cluster(tmp_path, answer, nodes=1) as (cluster, _):
        yield cluster.urls[0]


def error_code(url, text):
    job = json.loads(ask(f"{url}/v1/jobs", {"input": text, "steps": [{"instruction": "Go."}]})[1])
    return json.loads(ask(f"{url}/v1/jobs/{job['id']}?wait=60")[1])["error"]["code"]


def test_text_that_is_always_broken_off_is_unusable(url):
    with ThreadPoolExecutor() as pool:
        codes = list(pool.map(error_code, [url] * 2, ["aborted", "dropped"]))
    assert codes == ["unusable_output"] * 2


def test_a_server_that_keeps_failing_is_named_while_it_is_still_up(url):
    ask(f"{url}/v1/jobs", {"input": "broken", "steps": [{"instruction": "Go."}]})
    (server,) = json.loads(ask(f"{url}/v1/pool")[1])["servers"]
    warnings = eventually(
        lambda: [w for w in json.loads(ask(f"{url}/v1/status")[1])["warnings"] if "suspect" in w]
    )
    assert server["url"] in warnings[0]
    assert "Out of memory" in warnings[0]


def test_a_streamed_chat_that_fails_by_its_own_fault_gets_400(url):
    # A live step is sent if it may just fit. No server sees the second prompt.
    cases = {"long " * 90_000: "context_exceeded", "endless " * 500_000: "context_exceeded"}
    for text, code in (cases | {"refused": "rejected"}).items():
        chat = {"model": "auto", "stream": True, "messages": [{"role": "user", "content": text}]}
        status, body = ask(f"{url}/v1/chat/completions", chat)
        assert (status, json.loads(body)["error"]["code"]) == (400, code)
