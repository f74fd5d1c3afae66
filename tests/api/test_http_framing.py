"""The forms in which real clients and proxies send a request."""

import asyncio
import json
import re
import socket

import pytest
from support.scripted_api import JOB, until

from keelhaul.api import limits

BODY = json.dumps(JOB).encode()
POST = b"POST /v1/jobs HTTP/1.1\r\nHost: localhost\r\n"
SIZED = b"Content-Length: %d\r\n\r\n%b" % (len(BODY), BODY)
CHUNKED = b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%b\r\n0\r\n" % (len(BODY), BODY)
OFFER_OF_HTTP_2 = b"Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMA\r\n"
LAST = b"GET /healthz HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"


def cut(wire, piece_bytes):
    return [wire[start : start + piece_bytes] for start in range(0, len(wire), piece_bytes)]


async def send(writer, pieces):
    for piece in pieces:
        writer.write(piece)
        await asyncio.sleep(0.001)


async def transcript(api, *pieces):
    reader, writer = await api.connect()
    await send(writer, pieces)
    async with asyncio.timeout(20):
        replies = await reader.read()
    writer.close()
    return replies


def statuses(replies):
    return [int(status) for status in re.findall(rb"HTTP/1\.[01] (\d+) ", replies)]


@pytest.mark.parametrize("piece_bytes", [1, 7, 1000])
@pytest.mark.parametrize(
    "submission",
    [
        POST + SIZED,
        POST + CHUNKED + b"\r\n",
        POST + CHUNKED + b"Idempotency-Key: a trailer is no header\r\n\r\n",
        POST.replace(b"/v1", b"http://localhost/v1") + SIZED,
    ],
    ids=["sized", "chunked", "trailer", "absolute"],
)
async def test_requests_are_answered_in_turn_however_they_are_cut(api, submission, piece_bytes):
    wire = submission * 2 + LAST
    assert statuses(await transcript(api, *cut(wire, piece_bytes))) == [202, 202, 200]
    assert [request.input for request in api.service.requests.values()] == ["Why?"] * 2


@pytest.mark.parametrize("piece_bytes", [1, 7, 1000])
@pytest.mark.parametrize("body", [SIZED, CHUNKED + b"\r\n"], ids=["sized", "chunked"])
async def test_an_offer_of_http_2_is_ignored_and_its_body_is_not(api, body, piece_bytes):
    """`curl --http2` and Java make one, and wait for the reply to learn what to speak next."""
    reader, writer = await api.connect()
    for count in (1, 2):
        await send(writer, cut(POST + OFFER_OF_HTTP_2 + body, piece_bytes))
        async with asyncio.timeout(20):
            assert statuses(await reader.readuntil(b"\r\n\r\n")) == [202]
        assert [request.input for request in api.service.requests.values()] == ["Why?"] * count
    writer.close()


async def test_a_client_that_reads_nothing_cannot_make_replies_pile_up(api):
    asking = b"GET /openapi.json HTTP/1.1\r\nHost: localhost\r\n\r\n"
    reader, writer = await api.connect(asking * 2000 + LAST)
    serving = api.server._server
    await until(lambda: any(each.writing_paused for each in serving.connections))
    await asyncio.sleep(0.1)
    assert all(each.transport.get_write_buffer_size() < 2**18 for each in serving.connections)
    assert statuses(await reader.read()) == [200] * 2001
    writer.close()


@pytest.mark.parametrize(
    "broken",
    [
        POST + b"Content-Length: 5\r\n" + CHUNKED,
        POST + b"Content-Length: 5\r\n" + SIZED,
        POST + b"Transfer-Encoding: chunked\r\n\r\nzz\r\n",
        POST + b"Endless: " + b"x" * 8191,
        b"GET /" + b"x" * 8190 + b" HTTP/1.1\r\n\r\n",
        b"GET http://[/ HTTP/1.1\r\n\r\n",
    ],
    ids=["two framings", "two lengths", "bad chunk", "endless header", "long line", "bad URL"],
)
async def test_nothing_is_read_after_broken_framing(api, broken):
    replies = await transcript(api, broken + POST + SIZED)
    assert statuses(replies) == [400] and b"malformed_http" in replies
    assert not api.service.jobs


async def test_a_refusal_reaches_a_client_that_is_still_sending(api):
    reader, writer = await api.connect(POST + b"Content-Length: %d\r\n\r\n" % 2**25 + bytes(2**25))
    await writer.drain()
    assert statuses(await reader.readuntil(b"}")) == [413]
    writer.close()


async def test_a_client_that_leaves_in_mid_body_frees_what_it_sent(api):
    uploads = api.server.shared.capacity.memory
    _, writer = await api.connect(POST + b"Content-Length: %d\r\n\r\n" % 2**20 + bytes(2**19))
    await until(lambda: uploads.used)
    writer.close()
    await until(lambda: not uploads.used)
    assert not api.service.jobs and not api.service.counters.requests_refused


async def test_head_gets_a_length_and_no_body(api):
    replies = await transcript(api, b"HEAD /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n" + LAST)
    assert replies.count(b"Content-Length: 29") == 2 and replies.count(b"alive") == 1


async def test_http_1_0_gets_a_stream_without_chunks(api):
    """It is what nginx speaks to its upstream by default."""
    api.service.automatic = True
    asking = f"GET /v1/jobs/{await api.submit()}/events HTTP/1.0\r\n\r\n".encode()
    _, _, body = (await transcript(api, asking)).partition(b"\r\n\r\n")
    assert body.startswith(b"id: 3\ndata: {") and body.endswith(b"}\n\n")


async def test_a_hang_up_frees_a_waiter_that_has_more_behind_it(api):
    job_id = await api.submit()
    asking = f"GET /v1/jobs/{job_id}?wait=300 HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()
    _, writer = await api.connect(asking + LAST)
    await until(lambda: api.service.waiters)
    writer.close()
    await until(lambda: not api.service.waiters)


async def test_a_wait_is_not_idleness(api, monkeypatch):
    job_id = await api.submit()
    monkeypatch.setattr(limits, "IDLE_S", 0.2)
    asking = f"GET /v1/jobs/{job_id}?wait=0.6 HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()
    assert statuses(await transcript(api, asking)) == [200]


async def test_a_bug_in_mid_stream_does_not_look_like_its_end(api):
    job_id = await api.submit()
    asking = f"GET /v1/jobs/{job_id}/events HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()
    reading = asyncio.create_task(transcript(api, asking))
    await until(lambda: api.service.waiters)
    api.service.refusals = [KeyError("bug")]
    api.service.commit_step(job_id)
    replies = await reading
    assert statuses(replies) == [200] and not replies.endswith(b"\r\n0\r\n\r\n")


async def test_a_body_that_comes_with_its_callers_hang_up_changes_nothing(api):
    body = json.dumps(JOB).encode()
    with socket.create_connection(("127.0.0.1", api.port)) as caller:
        caller.sendall(b"POST /v1/jobs HTTP/1.0\r\nContent-Length: %d\r\n\r\n" % len(body))
        await api.submit()
        caller.sendall(body)
    await api.submit()
    assert len(api.service.jobs) == 2


@pytest.mark.parametrize(
    "target",
    b"s/%ff s/%C3 s/%ED%A0%80 s/\xff s/a#b s/a?tenant=%ff ged?tag=%ff ged?tag= ged".split(),
)
async def test_a_url_that_spells_no_tag_erases_none(api, target):
    job_id = await api.submit()
    request = LAST.replace(b"GET /healthz", b"DELETE /v1/tag" + target)
    assert statuses(await transcript(api, request)) == [400]
    assert job_id in api.service.jobs


LONG_LINES = b"".join(b"X-%d: %b\r\n" % (number, b"a" * 8000) for number in range(8))


@pytest.mark.parametrize("earlier", [b"", POST + SIZED], ids=["first", "second"])
async def test_headers_that_never_end_are_refused_at_their_limit(api, earlier):
    replies = await transcript(api, earlier + POST + LONG_LINES)
    assert statuses(replies) == ([202, 400] if earlier else [400])
    assert b"32768 bytes in all" in replies


async def test_the_largest_head_and_a_body_in_tiny_chunks_are_taken(api):
    headers = b"".join(b"X-%d: %b\r\n" % (number, b"a" * 8150) for number in range(4))
    head, _, chunks = CHUNKED.partition(b"\r\n\r\n")
    wire = POST + headers + head + b"\r\n\r\n" + b"1\r\n \r\n" * 50_000 + chunks + b"\r\n"
    assert statuses(await transcript(api, wire * 2 + LAST)) == [202, 202, 200]


async def test_no_long_head_is_kept_behind_an_offer_to_upgrade(api):
    offer = LAST.replace(b"close", b"upgrade\r\nUpgrade: websocket")
    assert 202 not in statuses(await transcript(api, offer + POST + LONG_LINES))
