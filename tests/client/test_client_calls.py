import asyncio
import contextlib
import math
import pickle
import threading
import time

import msgspec
import pytest
from msgspec.structs import replace
from support.scripted_api import JOB, scripted_api, until

from keelhaul.client import (
    AsyncClient,
    Busy,
    Client,
    Denied,
    InvalidRequest,
    JobFailed,
    KeelhaulError,
    NotFound,
    OutcomeUnknown,
    Step,
    Unavailable,
    WaitTimeout,
)
from keelhaul.config.schema import Key
from keelhaul.jobs.problem import Problem, busy, outcome_unknown, unavailable

STEPS = [Step("Plan.", "plan"), {"kind": "solve"}]


@pytest.fixture
async def api():
    async with scripted_api() as running:
        yield running


@pytest.fixture
async def client(api):
    async with AsyncClient(api.url) as connected:
        yield connected


async def test_an_unknown_outcome_is_repeated_without_a_second_job(api, client):
    api.service.automatic = True
    api.service.refusals = [outcome_unknown()]
    job = await client.run("x", STEPS, metadata={"n": 1})
    assert (job.output, job.metadata, len(api.service.jobs)) == ("step 1 of x", {"n": 1}, 1)


async def test_retry_after_is_honoured(api, client):
    api.service.refusals = [busy("Full.", 0)]
    started = asyncio.get_running_loop().time()
    await client.submit("x", STEPS)
    assert asyncio.get_running_loop().time() - started >= 0.99


@pytest.mark.parametrize(
    ("refusals", "raised"),
    [
        ([busy("Full.", 30, over_share=True)], Busy),
        ([unavailable("Cut off.")] * 2, Unavailable),
        ([outcome_unknown(), unavailable("Cut off.")], OutcomeUnknown),
        ([outcome_unknown(), busy("Full.", 30)], OutcomeUnknown),
    ],
)
async def test_giving_up_never_claims_more_than_is_known(api, refusals, raised):
    api.service.refusals = list(refusals)
    async with AsyncClient([api.url, api.url], patience_s=0) as client:
        with pytest.raises(raised) as caught:
            await client.submit("x", STEPS, idempotency_key="mine")
    assert raised is not OutcomeUnknown or caught.value.idempotency_key == "mine"
    assert str(pickle.loads(pickle.dumps(caught.value))) == str(caught.value)


async def test_events_resume_at_another_node(api):
    async with scripted_api() as other, AsyncClient([api.url, other.url]) as client:
        client._transport.current = 0
        job_id = (await client.submit("x" * 1_000_000, STEPS)).id
        other.service.jobs, other.service.requests = api.service.jobs, api.service.requests
        versions = []
        async for job in client.events(job_id):
            versions.append(job.version)
            if job.version == 1:
                api.service.commit_step(job_id)
            elif job.version == 2:
                await api.server.stop()
                other.service.commit_step(job_id)
        assert versions == [1, 2, 3]
        client._transport.current = 0
        assert (await client.get(job_id)).status == "completed"


async def test_failures_have_their_own_exceptions(api, client):
    with pytest.raises(InvalidRequest, match="Did you mean `deadline_s`"):
        await client.submit("x", STEPS, deadline=5)
    with pytest.raises(NotFound):
        await client.get("job/../0000?")
    running = asyncio.create_task(client.run("x", workflow="review"))
    await until(lambda: api.service.waiters)
    with pytest.raises(WaitTimeout, match="still accepted"):
        await client.wait("job_0000", timeout_s=0.01)
    await client.cancel("job_0000")
    with pytest.raises(JobFailed, match="cancelled"):
        await running


async def test_the_key_and_urls_come_from_the_environment(monkeypatch):
    async with scripted_api(keys=(Key("token", "acme"),)) as api:
        monkeypatch.setenv("KEELHAUL_URL", f"127.0.0.1:{api.port}, {api.url}/v1/")
        monkeypatch.setenv("KEELHAUL_KEY", "token\r")
        async with AsyncClient() as client:
            assert (await client.submit("x", STEPS)).tenant == "acme"
            with pytest.raises(Denied):
                await client.status()


async def test_the_blocking_client_has_every_method(api):
    def public(kind):
        return {name for name in dir(kind) if not name.startswith("_")}

    def use():
        with Client(api.url) as client:
            job = client.run("x", STEPS)
            assert list(client.events(job.id)) == [job] == [client.get(job.id)]
            client.feedback(job.id, correct=True)
            client.delete(job.id)
            assert client.jobs().jobs == []
        with pytest.raises(KeelhaulError, match="closed"):
            client.jobs()

    assert public(Client) == public(AsyncClient)
    api.service.automatic = True
    await asyncio.to_thread(use)
    assert api.service.labels == [("job_0000", True)]


async def test_leaving_a_blocking_stream_early_closes_it(api):
    job_id = await api.submit()
    client = Client(api.url)
    assert (await asyncio.to_thread(lambda: next(client.events(job_id)))).version == 1
    await until(lambda: not api.server.shared.waiting)
    client.close()


async def test_a_run_that_loses_the_cluster_names_the_job_that_goes_on(monkeypatch):
    async def cut_off(*_):
        raise unavailable("Cut off.")

    async with scripted_api() as api, AsyncClient(api.url, patience_s=0) as client:
        monkeypatch.setattr(api.service, "read", cut_off)
        with pytest.raises(Unavailable) as raised:
            await client.run("x", STEPS)
        assert [raised.value.job_id] == list(api.service.requests)


async def test_a_run_whose_key_is_removed_names_the_job_that_goes_on():
    async with scripted_api(keys=(Key("old"),)) as api, AsyncClient(api.url, key="old") as client:
        running = asyncio.create_task(client.run("x", STEPS))
        await until(lambda: api.service.waiters)
        api.service.config = replace(api.service.config, keys=(Key("new"),))
        with pytest.raises(Denied) as raised:
            await running
        assert [raised.value.job_id] == list(api.service.requests)


@pytest.mark.parametrize("status", [401, 404, 409, 422])
async def test_a_refusal_after_a_lost_reply_is_an_unknown_outcome(api, client, status):
    api.service.refusals = [outcome_unknown(), Problem(status, "any", "No.")]
    with pytest.raises(OutcomeUnknown, match=r"refused: No\.") as raised:
        await client.submit("x", STEPS)
    assert list(api.service.keys) == [("default", raised.value.idempotency_key)]


@pytest.mark.parametrize("key", [None, "mine"])
async def test_a_job_that_was_deleted_between_two_tries_is_not_made_again(
    api, client, monkeypatch, key
):
    submit, api.service.automatic = api.service.submit, True

    async def erased_at_once(*arguments):
        job, _ = await submit(*arguments)
        await api.service.delete(job.id, None)
        raise outcome_unknown()

    monkeypatch.setattr(api.service, "submit", erased_at_once)
    with pytest.raises(OutcomeUnknown):
        await client.submit("x", STEPS, idempotency_key=key)
    assert len(api.service.requests) == 1


async def test_nor_does_a_node_make_it_again_for_a_proxy_in_doubt(api):
    api.service.automatic, key = True, {"Idempotency-Key": "k"}
    await api.service.delete(await api.submit(headers=key), None)
    reply = await api.ask("POST", "/v1/jobs", json=JOB, headers=key | {"Keelhaul-In-Doubt": "1"})
    assert (reply.status, api.service.jobs) == (504, {})


async def test_a_deletion_whose_reply_was_lost_succeeds(api, client, monkeypatch):
    delete, api.service.automatic = api.service.delete, True

    async def unanswered(*arguments):
        await delete(*arguments)
        raise outcome_unknown()

    monkeypatch.setattr(api.service, "delete", unanswered)
    await client.delete(job_id := await api.submit())
    assert job_id not in api.service.jobs
    with pytest.raises(NotFound):
        await client.delete(job_id)


async def test_a_job_that_cannot_be_read_is_still_deleted(api, client):
    api.service.automatic = True
    job_id = await api.submit()
    api.service.refusals = [unavailable("Damaged.")] * 9
    await client.delete(job_id)
    assert not api.service.jobs


@pytest.mark.parametrize("method", ["cancel_tag", "delete_tag"])
async def test_a_tag_call_that_makes_no_progress_gives_up(api, monkeypatch, method):
    calls = []

    async def stuck(*arguments, through):
        calls.append(arguments)
        raise unavailable("Damaged.")

    await api.submit()
    monkeypatch.setattr(api.service, "cancel", stuck)
    async with AsyncClient(api.url, patience_s=1) as client, asyncio.timeout(20):
        with pytest.raises(OutcomeUnknown, match="after 0 jobs"):
            await getattr(client, method)("class-7")
    assert 1 < len(calls) < 10


@pytest.mark.parametrize("tag", [".", "..", "a/../b", "%2E", "é ?#", "cancel", "\0", "%ff"])
async def test_any_tag_can_be_named(api, client, monkeypatch, tag):
    list_jobs, named = api.service.list_jobs, []

    def listing(*arguments, through):
        named.append(arguments[4])
        return list_jobs(*arguments, through=through)

    await api.submit()
    monkeypatch.setattr(api.service, "list_jobs", listing)
    assert (await client.delete_tag(tag), named) == (1, [tag])


@pytest.mark.parametrize("name", ["ac\udcffme", b"acme"])
async def test_a_name_that_a_url_would_change_is_refused(client, name):
    for call in client.jobs(tag=name), client.delete_tag("a", tenant=name), client.delete_tag(name):
        with pytest.raises(InvalidRequest, match="valid Unicode"):
            await call


async def test_a_repeated_url_stays_usable_when_more_are_added(api):
    async with AsyncClient([api.url, api.url]) as client:
        client._transport.current = 1
        client.add_urls([api.url])
        assert (await client.jobs()).jobs == []


async def test_a_reply_that_keeps_moving_may_take_longer_than_an_answer(monkeypatch):
    async def trickle(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        page = b'{"jobs": [], "next_cursor": null}'
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(page))
        for byte in page:
            await asyncio.sleep(0.1)
            writer.write(bytes([byte]))
        writer.close()

    monkeypatch.setattr("keelhaul.client._transport._ANSWER_S", 2.0)
    async with await asyncio.start_server(trickle, "127.0.0.1", 0) as server:
        url = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with AsyncClient(url, patience_s=0) as client:
            assert (await client.jobs()).jobs == []


async def test_a_peer_port_given_as_the_url_is_explained():
    async def greet(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"\0\0\0000keelhaul-peer-4\n\xce\xd4")
        writer.close()

    async with await asyncio.start_server(greet, "127.0.0.1", 0) as server:
        url = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with AsyncClient(url, patience_s=0) as client:
            with pytest.raises(Unavailable, match=r"not valid HTTP; .* `api` address$"):
                await client.jobs()


async def test_a_value_that_json_cannot_hold_is_refused(api, client):
    with pytest.raises(InvalidRequest, match="`timeout_s` must be a finite"):
        await client.submit("x", STEPS, timeout_s=math.inf)
    with pytest.raises(InvalidRequest, match=r"`steps\[0\].sampling.logit_bias.7`"):
        await client.submit("x", [Step(sampling={"logit_bias": {"7": -math.inf}})])
    with pytest.raises(InvalidRequest, match=r"`steps\[1\].output` must be text"):
        await client.submit("x", [Step(), Step(output=b"FAIL: 3 tests")])
    assert not api.service.jobs


async def test_every_thread_returns_once_the_client_is_closed(api):
    def keep_reading(client):
        with contextlib.suppress(Exception):
            while True:
                client.get(job_id)
                time.sleep(0.002)

    def close_during_calls():
        client = Client(api.url)
        threads = [
            threading.Thread(target=keep_reading, args=(client,), daemon=True) for _ in range(8)
        ]
        for thread in threads:
            thread.start()
        time.sleep(0.05)
        client.close()
        for thread in threads:
            thread.join(10)
            assert not thread.is_alive()

    job_id = await api.submit()
    for _ in range(60):
        await asyncio.to_thread(close_during_calls)


async def test_a_short_wait_does_not_take_all_the_patience(api, client):
    api.service.refusals = [unavailable("Cut off.")] * 1000
    async with asyncio.timeout(20):
        with pytest.raises(Unavailable):
            await client.wait("job_0000", timeout_s=0.1)


async def test_a_wait_that_is_repeated_keeps_its_end(api, monkeypatch):
    job_id, read, waits = await api.submit(), api.service.read, []

    async def fail_once(job_id, tenant, wait_s, *others, **options):
        waits.append(wait_s)
        if len(waits) == 1:
            await asyncio.sleep(0.3)
            raise unavailable("Cut off.")
        return await read(job_id, tenant, wait_s, *others, **options)

    monkeypatch.setattr(api.service, "read", fail_once)
    async with AsyncClient([api.url] * 2) as client:
        with pytest.raises(WaitTimeout):
            await client.wait(job_id, timeout_s=1)
    assert waits[1] <= 0.7


async def test_a_tag_call_that_has_begun_never_says_that_nothing_changed(api, monkeypatch):
    delete, api.service.automatic = api.service.delete, True

    async def cut_off(*_, **__):
        raise unavailable("Cut off.")

    async def only_once(*arguments, through):
        await delete(*arguments)
        monkeypatch.setattr(api.service, "delete", cut_off)
        monkeypatch.setattr(api.service, "list_jobs", cut_off)

    await asyncio.gather(api.submit(), api.submit())
    monkeypatch.setattr(api.service, "delete", only_once)
    async with AsyncClient(api.url, patience_s=0) as client:
        with pytest.raises(OutcomeUnknown):
            await client.delete_tag("t")
    assert len(api.service.jobs) == 1


async def test_json_that_is_already_encoded_is_sent_as_it_is(client):
    job = await client.submit("x", STEPS, metadata={"n": msgspec.Raw(b"[1]")})
    assert job.metadata == {"n": [1]}
    with pytest.raises(TypeError):
        await client.submit("x", STEPS, metadata={"n": object()})
