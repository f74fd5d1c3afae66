"""What probes conclude of each kind of server, and when they are sent."""

import asyncio
import contextlib
from collections import Counter

import pytest
from support.model_servers import PAID, listing, refusal
from support.probed_servers import Engine
from support.scripted_server import DONE, ScriptedServer, answering, delta, finish, streamed, usage

from keelhaul.backends.cache_probe import CACHE, TAKES_SALTS, Cache
from keelhaul.backends.listings import Listings, Restarts
from keelhaul.backends.pool import ConnectionPool
from keelhaul.backends.probes import Probes
from keelhaul.backends.tools_probe import SEES_TOOLS
from keelhaul.config.schema import Model
from keelhaul.routing.interface import Fault

MODEL = Model("small")
SHARED = Cache(heeds_salts=False, counts_only_new_tokens=False)


@contextlib.asynccontextmanager
async def probing(*scripts, restarts=lambda server: Restarts()):
    async with ScriptedServer(*scripts) as server:
        server.plays_probes = True
        with contextlib.closing(ConnectionPool()) as pool:
            yield server, Probes(pool, restarts)


async def verdict(question, *scripts):
    async with probing(*scripts) as (server, probes):
        assert await probes.ask(server.url, MODEL, question) is None
        return probes.known(server.url, MODEL, question)


@pytest.mark.parametrize(
    ("server", "sees"),
    [
        (Engine(), True),
        (Engine(sees_tools=False), False),
        (Engine(counts_tools=False), True),
        (Engine(counts_only_new_tokens=True), True),
        (Engine(sees_tools=False, counts_only_new_tokens=True), False),
        (streamed(delta("OK"), finish(), usage(1, 100), DONE), None),
        (answering("OK"), None),
        (refusal(400, "Tools need a parser."), None),
        (refusal(500, "Oops."), None),
    ],
)
async def test_whether_a_server_sees_tools(server, sees):
    assert await verdict(SEES_TOOLS, server) is sees


async def test_a_probe_outlasts_one_failure_and_another_name_for_the_limit():
    def strict(request):
        if "max_tokens" in request.body:
            return refusal(400, "Use max_completion_tokens instead of max_tokens.")
        return Engine(sees_tools=False)(request)

    assert await verdict(SEES_TOOLS, refusal(500, "Oops."), strict) is False


@pytest.mark.parametrize(
    ("server", "cache"),
    [
        (Engine(), Cache(heeds_salts=True, counts_only_new_tokens=False)),
        (Engine(salts="ignores"), SHARED),
        (Engine(salts="ignores", kept_prompts=1), SHARED),
        (Engine(salts="refuses"), SHARED),
        (Engine(salts="ignores", counts_only_new_tokens=True), Cache(False, True)),
        (answering("OK"), None),
    ],
)
async def test_what_a_servers_cache_does_with_salts(server, cache):
    assert await verdict(CACHE, server) == cache


@pytest.mark.parametrize("replicas", range(2, 6))
async def test_a_balancer_does_not_pass_for_a_server_that_heeds_salts(replicas):
    assert await verdict(CACHE, Engine(salts="ignores", replicas=replicas)) in (None, SHARED)


async def test_nor_does_a_cache_that_other_traffic_empties():
    engine = Engine(salts="ignores")

    def busy(request):
        if len(engine.hits) in (2, 3):
            engine.caches.clear()
        return engine(request)

    assert await verdict(CACHE, busy) is None


@pytest.mark.parametrize(
    ("server", "takes"),
    [(Engine(), True), (Engine(salts="refuses"), False), (refusal(400, "No."), None)],
)
async def test_whether_a_server_takes_salts(server, takes):
    assert await verdict(TAKES_SALTS, server) is takes


async def test_a_crowd_shares_one_probe_and_a_restart_brings_another():
    engine, restarts = Engine(), [Restarts()]
    async with probing(engine, restarts=lambda server: restarts[0]) as (server, probes):
        asked = server.url, MODEL, SEES_TOOLS
        await asyncio.gather(*[probes.ask(*asked) for _ in range(10)])
        assert (len(server.probes), probes.is_due(*asked)) == (2, False)
        engine.sees_tools, restarts[0] = False, Restarts(hang_ups=1)
        assert probes.is_due(*asked)
        await probes.ask(*asked)
        assert probes.known(*asked) is False


@pytest.mark.parametrize(
    ("earlier", "sign", "after_s", "is_due"),
    [
        ("outages", "outages", 0, True),
        ("hang_ups", "outages", 0, True),
        (None, "hang_ups", 0, True),
        ("hang_ups", "hang_ups", 0, False),
        ("hang_ups", "hang_ups", 15, True),
    ],
)
async def test_probes_that_brought_no_news_hide_no_restart(earlier, sign, after_s, is_due):
    counts = Counter()
    async with probing(Engine(), restarts=lambda server: Restarts(**counts)) as (server, probes):
        asked = server.url, MODEL, SEES_TOOLS
        for _ in range(8):
            counts.update([earlier] if earlier else [])
            await probes.ask(*asked)
        counts[sign] += 1
        probes._inquiry(*asked).at -= after_s
        assert probes.is_due(*asked) is is_due


async def test_a_list_that_fails_for_a_while_is_an_outage_at_its_start_and_its_end():
    down = refusal(503, "Loading.")
    replies = [listing("small"), down, down, listing("small"), listing("small")]
    async with ScriptedServer(*replies) as server:
        with contextlib.closing(Listings(lambda: [MODEL])) as listings:
            outages = []
            for _ in replies:
                await listings.probe(server.url, MODEL)
                outages.append(listings.restarts(server.url).outages)
    assert outages == [0, 1, 1, 2, 2]


async def test_a_busy_server_gives_no_verdict_and_is_asked_again():
    async with probing(refusal(503, "Loading.")) as (server, probes):
        error = await probes.ask(server.url, MODEL, SEES_TOOLS)
        assert error.fault is Fault.OVERLOADED and probes.is_due(server.url, MODEL, SEES_TOOLS)


async def test_a_paid_model_is_never_probed():
    async with probing(Engine()) as (server, probes):
        paid = Model("paid", **PAID)
        assert not probes.is_due(server.url, paid, SEES_TOOLS)
        with pytest.raises(ValueError, match="paid"):
            probes.ask(server.url, paid, SEES_TOOLS)
