"""Calls that are under way are held while their key may have been removed, and then go on."""

import asyncio

import pytest
from msgspec.structs import replace
from support.scripted_api import JOB, scripted_api, until

from keelhaul.api import jobs, limits
from keelhaul.config.schema import Key
from keelhaul.jobs.problem import unavailable

KEYS = Key("operators"), Key("tenants", "acme")
HEADERS = {"Authorization": "Bearer tenants"}
CHAT = {"model": "auto", "messages": [{"role": "user", "content": "Hello"}]}
KINDS = "wait", "events", "chat", "streamed chat"


@pytest.fixture
async def api():
    """A doubt lasts until `confirm`. `holds` counts the times that a call began to outwait it."""
    async with scripted_api(keys=KEYS) as api:
        settings, confirmed = api.service.settings, asyncio.Event()

        async def outwait_doubt():
            api.holds += 1
            await confirmed.wait()

        def confirm():
            settings.is_current = True
            confirmed.set()

        settings.outwait_doubt, api.confirm, api.holds = outwait_doubt, confirm, 0
        yield api


async def in_doubt(api, kind):
    """A call whose job has ended while the keys are in doubt."""
    if "chat" in kind:
        body = CHAT | {"stream": kind == "streamed chat"}
        asking = api.ask("POST", "/v1/chat/completions", json=body, headers=HEADERS)
    else:
        job_id = (await api.ask("POST", "/v1/jobs", json=JOB, headers=HEADERS)).data["id"]
        path = "/events" if kind == "events" else "?wait=60"
        asking = api.ask("GET", f"/v1/jobs/{job_id}{path}", headers=HEADERS)
    reply = asyncio.create_task(asking)
    await until(lambda: api.service.waiters)
    api.service.settings.is_current = False
    (job,) = api.service.jobs.values()
    for _ in job.steps:
        api.service.commit_step(job.id)
    return reply


async def held(api, kind):
    reply = await in_doubt(api, kind)
    await until(lambda: api.holds)
    return reply


@pytest.mark.parametrize("kind", KINDS)
async def test_the_answer_comes_once_the_key_is_confirmed(api, kind):
    asking = await held(api, kind)
    assert not asking.done()
    api.confirm()
    reply = await asking
    assert reply.status == 200 and "step 0" in str(reply.data)


@pytest.mark.parametrize("kind", KINDS)
async def test_a_key_that_was_removed_meanwhile_gets_no_text(api, kind):
    asking = await held(api, kind)
    api.service.config = replace(api.service.config, keys=KEYS[:1])
    api.confirm()
    reply = await asking
    assert "step 0" not in str(reply.data)
    assert kind == "events" or "unauthorized" in str(reply.data)


async def test_a_job_that_was_deleted_meanwhile_is_not_shown(api):
    asking = await held(api, "wait")
    api.service.jobs.clear()
    api.confirm()
    assert (await asking).status == 404


async def test_a_stream_is_kept_alive_while_it_is_held(api, monkeypatch):
    monkeypatch.setattr(limits, "HEARTBEAT_S", 0.01)
    asking = await held(api, "events")
    await until(lambda: api.holds > 3)
    api.confirm()
    before, answer, _ = (await asking).data.partition(b"step 0")
    assert answer and before.count(b": waiting") >= 3


async def test_a_machine_that_cannot_read_the_job_afresh_holds_nothing(api):
    asking = await in_doubt(api, "wait")
    api.service.refusals.append(unavailable("This node is far behind."))
    assert (await asking).status == 503 and not api.holds


async def test_a_wait_is_still_answered_in_time(api, monkeypatch):
    monkeypatch.setattr(jobs, "_LATEST_ANSWER_S", -60.0)
    reply = await (await in_doubt(api, "wait"))
    assert reply.status == 503 and "step 0" not in str(reply.data)
