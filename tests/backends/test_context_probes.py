"""A server of an unknown kind may cut a little of a prompt, and sound ones pay little for that."""

import asyncio
import random
from collections import Counter

import pytest
from support.model_servers import PAID
from support.open_bugs import open_bug
from support.scripted_server import (
    CLOSE,
    DONE,
    HANG,
    ScriptedServer,
    delta,
    finish,
    reply,
    streamed,
    until,
    usage,
)

from keelhaul.backends import context_probes
from keelhaul.jobs.messages import Message
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Fault, Task


class Proxied:
    """Each word is a token. `kind` says what it does with a prompt that does not fit."""

    def __init__(self, kind, context=2048):
        self.kind, self.context, self.counted, self.was_cut = kind, context, [], False
        self.next_count = None

    def __call__(self, request):
        sizes = [len(each["content"].split()) for each in request.body["messages"]]
        whole, is_count = sum(sizes), not request.body.get("stream")
        if is_count:
            self.counted.append(whole)
            if (script := self.next_count) is not None:
                self.next_count = None
                return script
        if self.kind == "refuses" and whole > self.context:
            return reply(400, {"error": "The prompt is too long."})
        while self.kind == "drops messages" and sum(sizes) > self.context and len(sizes) > 1:
            sizes.pop(0)
        kept = min(sum(sizes), self.context)
        if self.kind == "keeps half" and whole > self.context:
            kept = self.context // 2
        if is_count:
            return reply(200, {"usage": {"prompt_tokens": kept}})
        self.was_cut = kept < whole
        return streamed(delta("Hi"), finish(), usage(1, kept), DONE)


def chat(*words):
    messages = tuple(Message("user", "word " * count) for count in words)
    return Task("job", JobRequest("", (StepRequest(),), messages=messages), 0.0)


async def is_used(harness, server, task, **settings):
    return hasattr(await harness.run(server.url, task, **settings), "text")


@pytest.mark.parametrize("kind", ["cuts", "drops messages", "keeps half"])
async def test_just_the_whole_prompts_get_answers(harness, kind):
    rng, seen = random.Random(1), Counter()
    async with ScriptedServer(proxied := Proxied(kind)) as server:
        for _ in range(60):
            task = chat(*[rng.randint(100, 200) for _ in range(rng.randint(6, 16))])
            seen[await is_used(harness, server, task), proxied.was_cut] += 1
    assert seen.keys() == {(True, False), (False, True)}


@pytest.mark.parametrize(("context", "words"), [(32_768, 34_000), (16_000, 17_000), (512, 560)])
async def test_a_cut_is_seen_in_a_context_of_any_size(harness, context, words):
    async with ScriptedServer(Proxied("cuts", context)) as server:
        assert await is_used(harness, server, chat(context // 2))
        assert (await harness.run(server.url, chat(words)))[0] is Fault.CONTEXT


@pytest.mark.parametrize(("words", "counts"), [(100, 0), (1000, 1), (20_000, 2)])
async def test_answers_of_a_sound_server_share_its_probes(harness, words, counts):
    async with ScriptedServer(proxied := Proxied("refuses", 32_768)) as server:
        model = {"context_tokens": 32_768}
        used = [is_used(harness, server, chat(words), **model) for _ in range(8)]
        assert all(await asyncio.gather(*used))
        assert await is_used(harness, server, chat(words), **model)
    assert len(proxied.counted) == counts
    assert sum(each for each in proxied.counted if each <= 32_768) <= 16_385


@pytest.mark.parametrize("settings", [{"vouched_for": ("low_prompt_counts",)}, PAID])
async def test_no_filler_goes_to_a_paid_model_or_one_that_is_vouched_for(harness, settings):
    async with ScriptedServer(proxied := Proxied("cuts")) as server:
        assert await is_used(harness, server, chat(1000), **settings)
    assert not proxied.counted


@pytest.mark.parametrize("script", [reply(500), reply(429), reply(200, {}), reply(413), [CLOSE]])
async def test_a_probe_that_fails_clears_nothing(harness, script):
    async with ScriptedServer(proxied := Proxied("cuts")) as server:
        proxied.next_count = script
        assert [await is_used(harness, server, chat(n)) for n in (2200, 2200, 1000)] == [0, 0, 1]


async def test_another_answer_takes_over_the_probe_of_one_that_is_closed(harness):
    async with ScriptedServer(proxied := Proxied("cuts")) as server:
        proxied.next_count = [HANG]
        first = harness.send(server.url, chat(1000))
        await until(lambda: proxied.counted)
        second = harness.send(server.url, chat(1000))
        harness.client.close(first)
        assert (await harness.outcome(second)).text == "Hi"


@pytest.mark.parametrize("sign", ["time", "a failed request"])
async def test_a_server_that_was_restarted_is_probed_again(harness, monkeypatch, sign):
    if sign == "time":
        monkeypatch.setattr(context_probes, "_TRUSTED_S", 0.5)
    async with ScriptedServer(proxied := Proxied("cuts", 32_768)) as server:
        assert await is_used(harness, server, chat(2200))
        proxied.context = 2048
        if sign == "time":
            await asyncio.sleep(0.6)
        else:
            server.scripts.insert(0, reply(502))
            assert not await is_used(harness, server, chat(2200))
        assert not await is_used(harness, server, chat(2200))


@open_bug("W164", "a cut answer was used")
async def test_a_cut_is_seen_at_once_if_one_address_leads_to_another_context(harness):
    async with ScriptedServer(proxied := Proxied("cuts", 32_768)) as server:
        assert await is_used(harness, server, chat(2200))
        proxied.context = 2048
        assert not await is_used(harness, server, chat(2200)), "a cut answer was used"
