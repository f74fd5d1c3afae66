"""A flood is refused before it is decoded, and nothing else is refused with it."""

import json

import pytest
from msgspec.structs import replace
from support.scripted_api import JOB, scripted_api
from support.scripted_server import until

from keelhaul.admission import door
from keelhaul.admission.refusal import FULL_OF_JOBS
from keelhaul.api.call_ids import own_call_id
from keelhaul.config.schema import Key
from keelhaul.jobs.problem import busy

KEYS = (Key("hog", "hog"), Key("other", "other"), Key("operator"))
# It gets 400 if it is decoded.
BROKEN = b"{not JSON"


def request(body=BROKEN, key="hog", path="/v1/jobs", more=""):
    head = f"POST {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {key}\r\n{more}"
    return f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body


class Client:
    def __init__(self, api, reader, writer):
        self.api, self._reader, self.writer = api, reader, writer

    async def reply(self):
        status, *lines = (await self._reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        self.headers = dict(line.split(": ", 1) for line in lines)
        self.body = json.loads(await self._reader.readexactly(int(self.headers["Content-Length"])))
        return int(status.split()[1])

    async def ask(self, *arguments, **options):
        self.writer.write(request(*arguments, **options))
        return await self.reply()

    async def flood(self, key="hog", cause=FULL_OF_JOBS, body=None):
        for _ in range(5):
            self.api.service.refusals[:] = [busy(cause, 2.0)]
            assert await self.ask(body or json.dumps(JOB).encode(), key) == 503
        self.api.service.refusals.clear()


@pytest.fixture
async def client(monkeypatch):
    # The door lets through none of those that it may refuse, and forgets nothing.
    monkeypatch.setattr(door.random, "random", lambda: 1e9)
    monkeypatch.setattr(door, "_HALF_LIFE_S", 1e12)
    async with scripted_api(keys=KEYS) as api:
        client = Client(api, *await api.connect())
        yield client
        client.writer.close()


def count_parsed(client):
    """Returns a list of the requests that reach the HTTP server from now on."""
    dispatcher, parsed = client.api.server._dispatcher, []
    respond = dispatcher._respond
    dispatcher._respond = lambda request: parsed.append(request) or respond(request)
    return parsed


@pytest.mark.parametrize("path", ["/v1/jobs", "/v1/chat/completions", "/v1/messages"])
async def test_later_requests_get_the_same_reply_without_being_parsed(client, path, monkeypatch):
    monkeypatch.setattr("keelhaul.api.repeated_refusals._VALID_S", 1e9)
    await client.flood()
    assert await client.ask(path=path) == 503
    parsed, usual, headers = count_parsed(client), client.body, client.headers
    refused = client.api.service.counters.requests_refused["busy"]
    assert await client.ask(BROKEN * 3, path=path) == 503
    assert (parsed, client.body) == ([], usual) and FULL_OF_JOBS in str(usual)
    assert client.headers.keys() >= headers.keys() - {"Server"} >= {"Retry-After"}
    assert client.api.service.counters.requests_refused["busy"] == refused + 1


async def shed_once(client, monkeypatch, body):
    monkeypatch.setattr("keelhaul.api.repeated_refusals._VALID_S", 1e9)
    monkeypatch.setattr("keelhaul.api.repeated_refusals._HELD_S", 1e9)
    await client.flood(body=json.dumps(JOB | {"input": body.decode()}).encode())
    assert await client.ask(body) == 503
    return count_parsed(client), client.api.server._shed_heads


async def test_a_large_body_is_shed_unparsed_even_on_a_new_connection(client, monkeypatch):
    parsed, heads = await shed_once(client, monkeypatch, large := b"x" * 700_000)
    other = Client(client.api, *await client.api.connect())
    for each in client, other:
        each.writer.write(request(large)[:1000])
        await until(lambda: heads.held_bytes)
        each.writer.write(request(large)[1000:])
        assert await each.reply() == 503
    other.writer.close()
    assert (parsed, heads.held_bytes) == ([], 0)


@pytest.mark.parametrize("how", ["is slow", "has no room", "is followed", "names a job"])
async def test_a_held_body_reaches_the_parser_whole_if_it(client, monkeypatch, how):
    parsed, heads = await shed_once(client, monkeypatch, BROKEN)
    data = request(**SPARED["a result for a waiting job"]) if how == "names a job" else request()
    if how == "is slow":
        monkeypatch.setattr("keelhaul.api.repeated_refusals._HELD_S", 0.01)
    elif how == "has no room":
        monkeypatch.setattr("keelhaul.api.repeated_refusals._MOST_HELD_BYTES", 1)
    client.writer.write(data[:-3])
    await until(lambda: parsed if how in ("is slow", "has no room") else heads.held_bytes)
    client.writer.write(data[-3:] + request(key="other") * (how == "is followed"))
    assert await client.reply() == (400 if how == "names a job" else 503)
    if how == "is followed":
        assert await client.reply() == 400
    assert parsed and heads.held_bytes == 0


async def test_a_client_that_leaves_in_mid_body_leaves_nothing_held(client, monkeypatch):
    _, heads = await shed_once(client, monkeypatch, BROKEN)
    client.writer.write(request()[:-3])
    await until(lambda: heads.held_bytes)
    client.writer.close()
    await until(lambda: not heads.held_bytes)


async def test_a_full_model_refuses_nothing_unread(client):
    await client.flood(cause="The model servers are full.")
    assert await client.ask() == 400


SPARED = {
    "another tenant": {"key": "other"},
    "a session's call": {"more": "Keelhaul-Session: s\r\n"},
    "a result for a waiting job": {"body": f'{{"{own_call_id("job_" + "0" * 40, "a")}"'.encode()},
    "an append": {"path": "/v1/jobs/job_1/steps"},
}


@pytest.mark.parametrize("case", SPARED)
async def test_work_that_is_no_part_of_the_flood_is_decoded(client, case):
    await client.flood()
    assert await client.ask(**SPARED[case]) == 400
    assert await client.ask() == 503


async def test_an_operators_flood_spares_the_tenants_that_it_names(client):
    await client.flood("operator")
    assert await client.ask(json.dumps(JOB | {"tenant": "other"}).encode(), "operator") == 202
    assert await client.ask(key="operator") == 503


async def test_a_repeat_gets_its_job_and_a_new_key_does_not(client):
    job, keyed = json.dumps(JOB).encode(), "Idempotency-Key: {}\r\n".format
    assert await client.ask(job, more=keyed("old")) == 202
    await client.flood()
    assert await client.ask(job, more=keyed("new")) == 503
    assert await client.ask(job, more=keyed("old")) == 200
    client.api.service.keys["hog", "new"] = client.body["id"]
    assert await client.ask(job, more=keyed("new")) == 200


async def test_a_removed_key_is_told_so(client):
    await client.flood()
    client.api.service.config = replace(client.api.service.config, keys=KEYS[1:])
    assert await client.ask() == 401


async def test_a_body_that_looks_like_a_shed_request_is_not_answered_as_one(client):
    await client.flood()
    parsed, inner = count_parsed(client), request()
    outer = request(inner, "other")
    client.writer.write(request(key="other") + outer.removesuffix(inner))
    assert await client.reply() == 400
    client.writer.write(inner)
    assert await client.reply() == 400
    assert await client.ask() == 503 and len(parsed) == 3
