import asyncio
import pickle

import pytest
from support.scripted_api import scripted_api, until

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
from keelhaul.jobs.problem import busy, outcome_unknown, unavailable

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
