import asyncio
import json

import pytest
from support.scripted_api import JOB, assert_problem, until

from keelhaul.api import limits

BODY = json.dumps(JOB).encode()


def post(length, extra=b""):
    return b"POST /v1/jobs HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%b\r\n" % (
        length,
        extra,
    )


def get(path):
    return f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()


async def reply_to(api, raw):
    reader, writer = await api.connect(raw)
    reply = await reader.readuntil(b"}")
    writer.close()
    return reply


async def test_unknown_paths_and_methods_are_problems(api):
    assert_problem(await api.ask("GET", "/v1/job"), 404, "unknown_path")
    wrong = await api.ask("PUT", "/v1/jobs/x")
    assert_problem(wrong, 405, "method_not_allowed")
    assert wrong.headers["Allow"] == "DELETE, GET"


@pytest.mark.parametrize(
    ("path", "ending"),
    [
        ("/chat/completions", "add that to the client's base URL."),
        ("/v1/v1/messages", "leave that out of its base URL."),
        ("/v1/completions", "/openapi.json lists them."),
    ],
)
async def test_an_unknown_path_says_when_the_base_url_is_wrong(api, path, ending):
    reply = await reply_to(api, get(path))
    assert b" 404 " in reply and f'{ending}"'.encode() in reply


@pytest.mark.parametrize("raw", [b"nonsense\r\n\r\n", post(0, b"X: " + b"x" * 9000 + b"\r\n")])
async def test_malformed_http_is_a_problem(api, raw):
    reply = await reply_to(api, raw)
    assert b"application/problem+json" in reply and b'"malformed_http"' in reply


@pytest.mark.parametrize("job_id", ["%ff%00", "%7Bid%7D", "{id}", "x" * 5000])
async def test_a_strange_id_is_not_found(api, job_id):
    assert b'"not_found"' in await reply_to(api, get(f"/v1/jobs/{job_id}"))


async def test_a_bug_is_a_problem_that_tells_nothing(api):
    api.service.refusals = [KeyError("secret")]
    response = await api.ask("POST", "/v1/jobs", json=JOB)
    assert_problem(response, 500, "internal")
    assert "secret" not in str(response.data)


async def test_the_body_limit_is_exact_and_refused_before_the_body_is_sent(api):
    fitting = BODY.ljust(limits.BODY_BYTES)
    assert b" 202 " in await reply_to(api, post(len(fitting)) + fitting)
    assert b'"too_large"' in await reply_to(api, post(len(fitting) + 1))
    assert api.server.shared.capacity.memory.used == 0


async def test_a_chunked_body_meets_the_same_limit(api):
    async def chunks():
        for _ in range(9):
            yield b" " * 2**20

    assert_problem(await api.ask("POST", "/v1/jobs", data=chunks()), 413, "too_large", "8 MiB")


async def test_a_client_that_expects_100_continue_gets_it(api):
    assert (await api.ask("POST", "/v1/jobs", json=JOB, expect100=True)).status == 202


async def test_a_stalled_body_is_refused(api, monkeypatch):
    monkeypatch.setattr(limits, "BODY_SILENCE_S", 0.05)
    assert b'"body_timeout"' in await reply_to(api, post(100) + b"{")


async def test_a_client_that_leaves_frees_its_waiter(api):
    job_id = await api.submit()
    for path in (f"/v1/jobs/{job_id}?wait=300", f"/v1/jobs/{job_id}/events"):
        _, writer = await api.connect(get(path))
        await until(lambda: api.service.waiters == 1)
        writer.close()
        await until(lambda: api.service.waiters == 0 and not api.server.shared.waiting)


async def test_a_client_that_leaves_does_not_cancel_its_submission(api):
    api.service.submit_gate = asyncio.Event()
    _, writer = await api.connect(post(len(BODY)) + BODY)
    await until(lambda: api.service.submit_gate._waiters)
    writer.close()
    await until(lambda: api.server.shared.capacity.connections.used == 0)
    api.service.submit_gate.set()
    await until(lambda: api.service.jobs)


async def test_stopping_lets_a_submission_finish(api):
    api.service.submit_gate = asyncio.Event()
    submission = asyncio.create_task(api.submit())
    await until(lambda: api.service.submit_gate._waiters)
    asyncio.get_running_loop().call_later(0.1, api.service.submit_gate.set)
    await api.server.stop()
    assert await submission in api.service.jobs


async def test_a_key_may_hold_any_bytes(api):
    for key in (b"\xe9", b"\xe8", "é".encode(), b"\xe9"):
        await reply_to(api, post(len(BODY), b"Idempotency-Key: %b\r\n" % key) + BODY)
    assert len({key.encode() for _, key in api.service.keys}) == len(api.service.jobs) == 3


@pytest.mark.parametrize("sent", [b"", b"GET /healthz HTT"])
async def test_a_connection_that_never_finishes_a_request_is_closed(api, monkeypatch, sent):
    monkeypatch.setattr(limits, "IDLE_S", 0.05)
    reader, writer = await api.connect(sent)
    assert await asyncio.wait_for(reader.read(), 20) == b""
    writer.close()
