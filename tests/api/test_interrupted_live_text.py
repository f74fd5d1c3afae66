"""Live text that was interrupted goes on or ends, and never leaves its client in silence."""

import asyncio
import json
from types import SimpleNamespace

import pytest
from support.scripted_api import scripted_api

from keelhaul.jobs.problem import unavailable
from keelhaul.jobs.view import Draft

CHAT = {"model": "auto", "stream": True, "messages": [{"role": "user", "content": "Hello"}]}
LONG = "Öne " * 100


@pytest.fixture
async def api():
    """Its jobs never end. `attempt` gives their watcher the pieces of a new answer."""
    drafts, sources = asyncio.Queue(), iter(range(1, 9))

    def attempt(*pieces):
        source, offset = next(sources), 0
        for piece in pieces:
            drafts.put_nowait(Draft(0, 1, offset, piece, source))
            offset += len(piece)

    async with scripted_api() as api:
        watcher = SimpleNamespace(next=lambda *_, **__: drafts.get(), close=lambda: None)
        api.service.watch, api.attempt = lambda *_, **__: watcher, attempt
        yield api


async def read_until(reply, last):
    """The texts and error codes of a chat or an event stream, through `last`."""
    seen = []
    async with asyncio.timeout(20):
        async for line in reply.content:
            event = json.loads(line[5:]) if line.startswith(b"data: {") else {}
            seen += [choice["delta"].get("content") for choice in event.get("choices", ())]
            seen += event.get("text"), (event.get("error") or {}).get("code")
            if last in seen:
                break
    return list(filter(None, seen))


@pytest.mark.parametrize(
    ("attempts", "rest"),
    [
        ([["Two"]], ["stream_superseded"]),
        ([[LONG[:300], LONG[300:-1], "!"]], ["stream_superseded"]),
        ([[LONG[:9], LONG[9:300], LONG[300:] + "two", " three"]], ["two", " three"]),
        ([[LONG[:9]], [LONG, "two"], [LONG, "two three"]], ["two", " three"]),
    ],
)
async def test_a_chat_whose_step_runs_again_does_not_wait_for_its_end(api, attempts, rest):
    for pieces in [LONG], *attempts:
        api.attempt(*pieces)
    async with api.http.post(f"{api.url}/v1/chat/completions", json=CHAT) as reply:
        assert await read_until(reply, rest[-1]) == [LONG, *rest]


async def test_an_output_that_stops_short_of_what_was_sent_is_another_answer(api):
    async with api.http.post(f"{api.url}/v1/chat/completions", json=CHAT) as reply:
        ((job_id, request),) = api.service.requests.items()
        api.attempt(sent := f"step 0 of {request.input_text}, and more")
        await read_until(reply, sent)
        api.service.commit_step(job_id)
        assert sent.startswith(api.service.jobs[job_id].output)
        assert await read_until(reply, "stream_superseded") == ["stream_superseded"]


@pytest.mark.parametrize("is_chat", [True, False])
async def test_text_goes_on_once_the_keys_are_no_longer_in_doubt(api, is_chat):
    settings = api.service.settings

    async def confirm():
        settings.is_current = True
        raise unavailable("The settings are in doubt.")

    if is_chat:
        request = api.http.post(f"{api.url}/v1/chat/completions", json=CHAT)
    else:
        request = api.http.get(f"{api.url}/v1/jobs/{await api.submit()}/events?drafts=true")
    async with request as reply:
        settings.is_current, settings.confirm = False, confirm
        api.attempt("One", " two")
        assert await read_until(reply, " two") == ["One", " two"]
