"""No tenant, and no client without a key, can take all of what a node's clients share."""

import asyncio
import contextlib
import gc
import json
import random
import socket
import ssl
import sys
import time
from collections import Counter

import psutil
import pytest
from support.certificates import self_signed
from support.local_cluster import eventually
from support.mock_cluster import ask, mock_cluster
from support.scripted_api import JOB, assert_problem, scripted_api, until
from support.scripted_server import answering

from keelhaul.admission.fair_share import FairShare
from keelhaul.api import arrivals, dispatch, feed_waits, limits, submitting
from keelhaul.api.capacity import Claim, SharedLimit
from keelhaul.api.connection import Connection
from keelhaul.config.schema import Key, Tls, split_address
from keelhaul.eventloop import cpu_queue
from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.jobs.problem import outcome_unknown
from keelhaul.jobs.request import JobRequest

KEYS = (Key("hog", "hog"), Key("other", "other"))
HOG, OTHER = ({"Authorization": f"Bearer {key.token}"} for key in KEYS)
MIB = 2**20
LARGE_JOB = JOB | {"metadata": {"text": "x" * (7 * MIB)}}


@pytest.fixture
async def keyed():
    async with scripted_api(keys=KEYS) as api:
        api.capacity = api.server.shared.capacity
        yield api
    assert api.capacity.memory.used == 0


def head(line, extra=""):
    return (
        f"{line} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer hog\r\n{extra}\r\n".encode()
    )


@contextlib.contextmanager
def silent_clients(address, count, raw=b""):
    """Each sends `raw` and reads nothing."""
    with contextlib.ExitStack() as stack:
        for _ in range(count):
            client = stack.enter_context(socket.socket())
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            client.connect(address)
            client.sendall(raw)
        yield


def test_whatever_others_take_something_is_left():
    draws, share, held = random.Random(1), FairShare(10_000), dict.fromkeys("abc", 0)
    for _ in range(20_000):
        tenant, amount = draws.choice("aaaabbc"), draws.randint(1, 20)
        if draws.random() < 0.2 and held[tenant] >= amount:
            amount = -amount
        elif not share.fits(tenant, amount):
            continue
        share.add(tenant, amount)
        held[tenant] += amount
        assert share.used == sum(held.values()) < 10_000 and max(held.values()) <= 8_000
    assert share.used > 9_000 and min(held.values()) > 2_500


async def test_one_tenant_s_waiters_leave_room_for_its_submissions_and_for_others(keyed):
    keyed.capacity.waiters.limit = 10
    path = f"/v1/jobs/{await keyed.submit(headers=HOG)}?wait=300"
    with silent_clients(("127.0.0.1", keyed.port), 12, head(f"GET {path}")):
        await until(lambda: keyed.service.counters.requests_refused == {"unavailable": 4})
        assert_problem(await keyed.ask("GET", path, headers=HOG), 503, "unavailable", "waiters")
        await keyed.submit(headers=HOG)
        own = f"/v1/jobs/{await keyed.submit(headers=OTHER)}?wait=0.01"
        assert (await keyed.ask("GET", own, headers=OTHER)).status == 200


async def test_one_tenant_s_connections_leave_room_for_others(keyed):
    keyed.capacity.connections.limit = 20
    raw = head(f"GET /v1/jobs/{await keyed.submit(headers=HOG)}?wait=300")
    refused, writers = keyed.service.counters.requests_refused, []
    for count in range(1, 31):
        writers.append((await keyed.connect(raw))[1])
        await until(lambda: keyed.service.waiters + refused.get("unavailable", 0) == count)  # noqa: B023
    assert 14 <= keyed.service.waiters <= 16
    await keyed.submit(headers=OTHER)
    for writer in writers:
        writer.close()


async def test_stalled_uploads_keep_nobody_out(keyed, monkeypatch):
    keyed.capacity.memory.limit = 20 * MIB
    monkeypatch.setattr(limits, "STALLED_S", 1000)
    raw = head("POST /v1/jobs", f"Content-Length: {4 * MIB}\r\n") + b" " * (3 * MIB)
    clients = [await keyed.connect(raw) for _ in range(16)]
    await until(lambda: keyed.service.counters.requests_refused.get("unavailable", 0) >= 11)
    assert (await keyed.ask("POST", "/v1/jobs", json=LARGE_JOB, headers=OTHER)).status == 202
    await keyed.submit(headers=HOG)
    # In time they also give way to their own tenant's live ones.
    monkeypatch.setattr(limits, "STALLED_S", 0)
    assert (await keyed.ask("POST", "/v1/jobs", json=LARGE_JOB, headers=HOG)).status == 202
    for _, writer in clients:
        writer.close()
    await until(lambda: not keyed.capacity.memory.used)


async def test_readers_past_their_share_of_memory_take_turns(keyed):
    keyed.capacity.memory.limit = 10 * MIB
    keyed.service.automatic = True
    job = (await keyed.ask("POST", "/v1/jobs", json=LARGE_JOB, headers=HOG)).data
    path = f"/v1/jobs/{job['id']}/events"
    for reply in await asyncio.gather(*(keyed.ask("GET", path, headers=HOG) for _ in range(3))):
        assert json.loads(reply.data.partition(b"data: ")[2]) == job


@pytest.mark.parametrize("ending", ["", "/events"])
def test_unread_replies_take_bounded_memory(tmp_path, ending):
    with mock_cluster(tmp_path, lambda _: answering("Yes."), nodes=1, keys=KEYS) as (cluster, _):
        jobs, node = f"{cluster.urls[0]}/v1/jobs", psutil.Process(cluster.children["n1"].pid)
        ids = [json.loads(ask(jobs, LARGE_JOB, token=key.token)[1])["id"] for key in KEYS]
        before = node.memory_info().rss
        address = split_address(cluster.config.nodes[0].api)
        with silent_clients(address, 100, head(f"GET /v1/jobs/{ids[0]}{ending}")):
            for _ in range(5):
                status, text = ask(f"{jobs}/{ids[1]}?wait=30", token="other")
                assert status == 200 and json.loads(text)["metadata"] == LARGE_JOB["metadata"]
                assert node.memory_info().rss - before < 256 * MIB


def test_connections_that_never_shake_hands_leave_descriptors_and_room(tmp_path):
    tls = ssl.create_default_context(cafile=self_signed(tmp_path)[0])
    settings = {"keys": KEYS, "tls": Tls(certificate="node.pem", private_key="node.key")}
    command = ["sh", "-c", 'ulimit -n 300; exec "$@"', "sh", sys.executable, "-m", "keelhaul"]
    with mock_cluster(
        tmp_path, lambda _: answering("Yes."), nodes=1, command=command, **settings
    ) as (cluster, _):
        jobs, node = f"{cluster.urls[0]}/v1/jobs", psutil.Process(cluster.children["n1"].pid)
        before = node.num_fds()
        with silent_clients(split_address(cluster.config.nodes[0].api), 600):
            job = json.loads(ask(jobs, JOB, token="other", tls=tls)[1])
            assert node.num_fds() <= before + 200
            assert "completed" in ask(f"{jobs}/{job['id']}?wait=30", token="other", tls=tls)[1]
        eventually(lambda: node.num_fds() < before + 20)
        assert "Too many open files" not in cluster.log("n1").read_text()


async def test_a_flood_of_changes_is_handled_a_few_at_a_time(api, monkeypatch):
    monkeypatch.setattr(cpu_queue, "_TURN_S", 3.5 * cpu_queue._OVERHEAD_S)
    submit, turn, by_turn = api.service.submit, 0, Counter()

    def counted(*arguments):
        by_turn[turn] += 1
        return submit(*arguments)

    monkeypatch.setattr(api.service, "submit", counted)
    connections = [await api.connect() for _ in range(100)]
    body = json.dumps(JOB).encode()
    for _, writer in connections:
        writer.write(b"POST /v1/jobs HTTP/1.0\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))
    while by_turn.total() < 100:
        turn += 1
        await asyncio.sleep(0)
    for reader, writer in connections:
        assert b" 202 " in await reader.read()
        writer.close()
    assert max(by_turn.values()) <= 8


async def test_only_so_many_requests_are_parsed_in_a_turn(api, monkeypatch):
    turn, by_turn = 0, Counter()
    monkeypatch.setattr(arrivals, "_MOST_A_TURN", 3)
    monkeypatch.setattr(dispatch, "check_headers", lambda _: by_turn.update([turn]))
    connections = [await api.connect() for _ in range(40)]
    for requests in 40, 80:
        for _, writer in connections:
            writer.write(b"GET /v1/nothing HTTP/1.1\r\nHost: localhost\r\n\r\n")
        while by_turn.total() < requests:
            turn += 1
            await asyncio.sleep(0)
        for reader, _ in connections:
            await reader.readuntil(b" 404 ")
    for _, writer in connections:
        writer.close()
    assert max(by_turn.values()) <= 6


async def test_a_request_whose_first_piece_is_held_is_read_in_order(api, monkeypatch):
    monkeypatch.setattr(arrivals, "_MOST_A_TURN", 0)
    body = json.dumps(JOB).encode()
    head = b"POST /v1/jobs HTTP/1.0\r\nContent-Length: %d\r\n\r\n" % len(body)
    reader, writer = await api.connect(head + body[:9])
    await until(lambda: api.server._arrivals.waiting)
    writer.write(body[9:])
    assert b" 202 " in await reader.read()
    writer.close()


async def test_a_held_request_is_dropped_once_its_connection_is_closing(api, monkeypatch):
    monkeypatch.setattr(arrivals, "_MOST_A_TURN", 0)
    _, writer = await api.connect(b"GET /healthz HTTP/1.0\r\n\r\n")
    await until(lambda: api.server._arrivals.waiting)
    (connection,) = api.server._server.connections
    await until(lambda: connection._waiter)
    serving = connection._task_handler
    connection.transport.close()
    api.server._arrivals.waiting.pop()()
    writer.close()
    await asyncio.wait([serving])
    assert serving.cancelled() or serving.exception() is None


@pytest.mark.parametrize(
    ("headers", "code"),
    [
        ({}, "busy"),
        ({"Idempotency-Key": "k"}, "unavailable"),
        ({"Keelhaul-Request-Id": "k"}, "unavailable"),
    ],
)
async def test_a_flood_is_not_over_while_its_requests_are_read_late(
    api, monkeypatch, headers, code
):
    monkeypatch.setattr(Connection, "unread_s", lambda _: 6.6)
    monkeypatch.setattr("keelhaul.api.call._FLOODED_S", 600)
    api.server.shared.flooded_at = long_ago = asyncio.get_running_loop().time() - 300
    assert_problem(await api.ask("POST", "/v1/jobs", json=JOB, headers=headers), 503, code)
    assert api.server.shared.flooded_at > long_ago


async def test_the_time_that_a_change_has_queued_counts_toward_its_limit(api, monkeypatch):
    monkeypatch.setattr(submitting, "_ROUNDS_S", 0.2)
    api.service.submit_gate = asyncio.Event()
    api.service.cpu._begun_s = 1
    asking = asyncio.create_task(api.ask("POST", "/v1/jobs", json=JOB))
    await until(lambda: api.service.cpu._lines)
    await asyncio.sleep(0.3)
    api.service.cpu._next_turn()
    asyncio.get_running_loop().call_later(0.1, api.service.submit_gate.set)
    assert_problem(await asking, 504, "outcome_unknown")


@pytest.mark.parametrize(("is_flooded", "status"), [(False, 202), (True, 503)])
async def test_a_change_that_is_read_late_is_served_after_a_pause_but_not_in_a_flood(
    api, monkeypatch, is_flooded, status
):
    monkeypatch.setattr(Connection, "unread_s", lambda _: 6.6)
    if is_flooded:
        api.service.cpu._begun_s = 1
        assert_problem(await api.ask("POST", "/v1/jobs", json=JOB), 503, "busy")
        api.service.cpu._next_turn()
    assert (await api.ask("POST", "/v1/jobs", json=JOB)).status == status


async def test_a_chats_tries_share_one_limit(api, monkeypatch):
    tries = []

    async def never_sure(*arguments):
        tries.append(arguments)
        await asyncio.sleep(0.6)
        raise outcome_unknown()

    monkeypatch.setattr(submitting, "_ROUNDS_S", 1.0)
    monkeypatch.setattr(api.service, "submit", never_sure)
    reply = await api.ask("POST", "/v1/responses", json={"model": "auto", "input": "Why?"})
    assert_problem(reply, 504, "outcome_unknown")
    assert (reply.headers["X-Should-Retry"], len(tries) < 3) == ("false", True)


async def test_a_crowd_of_idle_feed_readers_polls_less_often(api, monkeypatch):
    polls = []

    async def nothing_new(*arguments):
        polls.append(arguments)
        return [], "cursor", True

    monkeypatch.setattr(feed_waits, "_POLLS_PER_S", 10)
    monkeypatch.setattr(api.service, "ended", nothing_new)
    await asyncio.gather(*(api.ask("GET", "/v1/ended?wait=2") for _ in range(50)))
    # Each polls when it comes and when its time is up.
    assert len(polls) < 2 * 50 + 60


async def test_bodies_of_many_values_hold_up_no_other_tenant_and_are_let_go(keyed):
    def count_requests():
        return sum(type(each) is JobRequest for each in gc.get_objects())

    body = json.dumps({"input": "q", "workflow": "?", "metadata": {"v": [[[]]] * 10_000}}).encode()
    request = head("POST /v1/jobs", f"Content-Length: {len(body)}\r\n") + body
    refused, before = keyed.service.counters.requests_refused, count_requests()
    gc.disable()
    try:
        with silent_clients(("127.0.0.1", keyed.port), 20, request):
            await until(lambda: refused)
            await keyed.submit(headers=OTHER)
            assert sum(refused.values()) < 10
            await until(lambda: sum(refused.values()) == 20)
        assert count_requests() <= before + 2
    finally:
        gc.enable()


async def test_a_crowd_that_erases_one_tag_does_not_multiply_the_work(api, monkeypatch):
    delete, tries = api.service.delete, []

    async def slow_delete(*arguments, through):
        tries.append(arguments)
        await asyncio.sleep(0.2)
        await delete(*arguments)

    api.service.automatic = True
    for _ in range(300):
        await api.submit()
    monkeypatch.setattr(api.service, "delete", slow_delete)
    path = f"/v1/tags/t?through={(await api.ask('DELETE', '/v1/tags/t')).data['through']}"
    replies = await asyncio.gather(*(api.ask("DELETE", path) for _ in range(20)))
    assert all(reply.data["done"] for reply in replies) and not api.service.jobs
    assert sum(reply.data["jobs"] for reply in replies) == 300 and len(tries) < 3 * 300


async def test_idle_feed_readers_share_their_looks_and_miss_no_job(api, monkeypatch):
    polls, ended, has_ended = [], api.service.ended, asyncio.Event()

    async def feed(tenant, cursor, limit):
        polls.append(cursor)
        if has_ended.is_set() and cursor != "ahead":
            return await ended(tenant, cursor, limit)
        return [], cursor, True

    def read(cursor):
        return asyncio.create_task(api.ask("GET", f"/v1/ended?wait=60&cursor={cursor}"))

    monkeypatch.setattr(api.service, "ended", feed)
    crowd = [read("behind") for _ in range(40)]
    await asyncio.sleep(2)
    idle_polls = len(polls)
    has_ended.set()
    # These have had the job from another node, so their empty pages say nothing of it.
    ahead = [read("ahead") for _ in range(40)]
    pages = await asyncio.wait_for(asyncio.gather(*crowd), 5)
    for reading in ahead:
        reading.cancel()
    assert all(page.data["jobs"] for page in pages) and idle_polls < 4 * 40


async def test_a_pause_while_a_large_body_is_decoded_holds_up_no_later_one(api, monkeypatch):
    submit = api.service.submit
    monkeypatch.setattr(api.service, "submit", lambda *given: time.sleep(1) or submit(*given))
    await api.ask("POST", "/v1/jobs", json=JOB | {"metadata": {"v": [0] * 20_000}})
    await asyncio.wait_for(api.service.cpu.take_turn((None, "submits")), 0.5)


async def test_only_one_long_poll_at_a_time_counts_as_part_of_its_job(api, monkeypatch):
    refunds, job, other = [], await api.submit(), await api.submit()
    monkeypatch.setattr(api.service.cpu, "refund", refunds.append)
    paths = [f"/v1/jobs/{job}?wait=2"] * 3 + [f"/v1/jobs/{other}", f"/v1/jobs/{other}?wait=0.01"]
    await asyncio.gather(*(api.ask("GET", path) for path in paths))
    assert refunds == [(None, "reads")] and not api.server.shared.followed


async def test_costly_streams_wait_and_leave_their_tenant_its_reads_and_cancels(api, monkeypatch):
    def costly_render(job):
        renders.append(time.thread_time())
        while job.id == followed and time.thread_time() < renders[-1] + 0.005:
            pass
        return render(job)

    async def change():
        while True:
            api.service._touch(api.service.jobs[followed], "in_progress")
            await asyncio.sleep(0.01)

    followed, other = await api.submit(), await api.submit()
    renders, render = [], api.service._render
    monkeypatch.setattr(api.service, "_render", costly_render)
    api.service.cpu = CpuQueue(lambda: 0.2)
    streams = [await api.http.get(f"{api.url}/v1/jobs/{followed}/events") for _ in range(10)]
    changing = asyncio.create_task(change())
    await until(lambda: len(renders) > 120)
    began, before = time.monotonic(), len(renders)
    replies = [await api.ask("GET", f"/v1/jobs/{other}") for _ in range(5)]
    replies.append(await api.ask("POST", f"/v1/jobs/{other}/cancel"))
    await until(lambda: len(renders) > before + 46)
    took_s = time.monotonic() - began
    changing.cancel()
    for stream in streams:
        stream.close()
    assert {reply.status for reply in replies} == {200}
    # 40 events take 0.2 s of CPU.
    assert took_s > 0.4


@pytest.mark.parametrize(
    ("method", "path"),
    [("ended", "/v1/ended"), ("list_jobs", "/v1/jobs"), ("report", "/v1/report?by=tenant")],
)
async def test_costly_scans_do_not_hold_up_their_tenants_reads(api, monkeypatch, method, path):
    async def costly(*arguments):
        until_s = time.thread_time() + 0.5
        while time.thread_time() < until_s:
            pass
        return await scan(*arguments)

    job_id, scan = await api.submit(), getattr(api.service, method)
    monkeypatch.setattr(api.service, method, costly)
    # Nothing is earned, so a request that has to wait is never let through.
    monkeypatch.setattr(api.service.cpu, "_share", float)
    assert (await api.ask("GET", path)).status == 200
    assert (await api.ask("GET", f"/v1/jobs/{job_id}")).status == 200


@pytest.mark.parametrize("has_cursor", [False, True])
async def test_readers_that_catch_up_hold_up_no_wait_at_the_end(api, monkeypatch, has_cursor):
    async def feed(tenant, cursor, limit):
        jobs = (await ended(tenant, cursor, limit))[0]
        until_s = time.thread_time() + 0.5 * (limit == 1000)
        while time.thread_time() < until_s:
            pass
        return jobs, *{"": ("middle", False), "middle": ("end", True), "end": ("end", True)}[cursor]

    async def read(query, cursor=""):
        reply = await api.ask("GET", f"/v1/ended?{query}&cursor={cursor}")
        assert reply.status == 200
        return reply.data["cursor"]

    ended = api.service.ended
    monkeypatch.setattr(api.service, "ended", feed)
    middle = await read("limit=1")
    end = await read("limit=1", middle)
    # Nothing is earned, so a request that has to wait is never let through.
    monkeypatch.setattr(api.service.cpu, "_share", float)
    await read("limit=1000&wait=30", middle * has_cursor)
    await read("wait=30", end)


def test_what_one_tenant_has_overdrawn_takes_nothing_from_anothers_share():
    def claims(tenant, count):
        return [Claim(tenant, lambda: None) for _ in range(count)]

    limit, owed = SharedLimit(100), claims("hog", 25)
    assert sum(limit.overdraw(claim, 10) for claim in owed) == 20
    assert not limit.take(*claims("hog", 1), 1)
    assert sum(limit.take(claim, 1) for claim in claims("other", 30)) == 16
    for claim in owed:
        limit.release(claim)
    assert sum(limit.take(claim, 1) for claim in claims("other", 100)) == 80 - 16
