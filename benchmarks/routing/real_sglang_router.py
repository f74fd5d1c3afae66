"""Holds the `cache-aware` rule against sglang-router itself, decision by decision.

    python benchmarks/routing/real_sglang_router.py PYTHON ROW WORLD

PYTHON is an interpreter that has sglang-router, as in benchmarks/peers/requirements.txt. The
requests that the rule gave to the strongest model on the virtual clock are opened and ended in the
same order through the real program. After each, the rule is told where the real one sent it.
Whole runs could not show a difference, since a pool near its limit tips by chance.
"""

import asyncio
import sys
import time
from collections import Counter

import aiohttp
import msgspec
from aiohttp import web

from keelhaul.local.fetch import fetch
from keelhaul.local.ports import free_ports
from keelhaul.local.processes import Child
from keelhaul_bench.agents.rules import CacheAware, Tuning
from keelhaul_bench.routing.rows import AGENT_ROWS, SIZES, Source

# The real program counts a request as ended just after its client has seen that.
SETTLING_S = 0.003


def recorded(trial):
    """Each request with its texts as it opens, and with None as it ends."""
    engine, events = trial.set_up("cache-aware"), []
    rule, urls = engine.router._rule, trial.world.fleets[-1].urls
    opens, closes = rule.open, rule.close

    def open_(now, request, texts):
        model, server = opens(now, request, texts)
        events.extend([(request, texts)] * (server in urls))
        return model, server

    def close(now, request, server):
        closes(now, request, server)
        events.extend([(request, None)] * (server in urls))

    rule.open, rule.close = open_, close
    engine.run()
    return events


class Follower(CacheAware):
    """Where the rule would draw among equals, it takes the real program's pick."""

    real = None

    def _least(self, model, loads):
        least = super()._least(model, loads)
        return self.real if loads[self.real] == loads[least] else least

    def follow(self, texts, real):
        self.real, before = real, {*self._holders}
        own = self._pick(0.0, 0, "model", texts)
        self._holders |= dict.fromkeys(self._holders.keys() - before, real)
        self._in_flight[real] += 1
        return own == real


def start_router(python, urls, tuning):
    port, metrics_port = free_ports(2)
    argv = [python, "-m", "sglang_router.launch_router", "--policy", "cache_aware"]
    argv += ["--host", "127.0.0.1", "--port", f"{port}", "--log-level", "error"]
    argv += ["--prometheus-host", "127.0.0.1", "--prometheus-port", f"{metrics_port}"]
    argv += ["--cache-threshold", f"{tuning.cache_threshold}", "--history-backend", "none"]
    argv += ["--balance-abs-threshold", f"{tuning.balance_abs_threshold:.0f}"]
    router = Child([*argv, "--worker-urls", *urls])

    def has_all_servers():
        status, body = fetch(f"http://127.0.0.1:{port}/readiness")
        return status == 200 and msgspec.json.decode(body)["healthy_workers"] == len(urls)

    router.wait_until(has_all_servers, "sglang-router", time.monotonic() + 60)
    return router, f"http://127.0.0.1:{port}/v1/chat/completions"


async def replay(python, events, servers, tuning):
    arrived, counts, running = asyncio.Queue(), Counter(), {}

    async def serve(request):
        if request.method != "POST":
            return web.json_response({})
        await request.read()
        reply = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        await reply.prepare(request)
        await reply.write(b"data: {}\n\n")
        arrived.put_nowait((f"http://{request.host}", may_end := asyncio.Event()))
        await may_end.wait()
        await reply.write(b"data: [DONE]\n\n")
        return reply

    app = web.Application(client_max_size=1 << 24)
    app.router.add_route("*", "/{path:.*}", serve)
    await (runner := web.AppRunner(app, shutdown_timeout=0.1)).setup()
    for port in (ports := free_ports(servers)):
        await web.TCPSite(runner, "127.0.0.1", port).start()
    urls = [f"http://127.0.0.1:{port}" for port in ports]
    rule = Follower({"model": urls}, [1.0], tuning)
    router, url = await asyncio.to_thread(start_router, python, urls, tuning)
    try:
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
            for request, texts in events:
                if texts is None:
                    reply, server, may_end = running.pop(id(request))
                    may_end.set()
                    await reply.read()
                    rule.close(0.0, request, server)
                    await asyncio.sleep(SETTLING_S)
                    continue
                messages = [{"role": "user", "content": text} for text in texts if text]
                body = {"model": "model", "stream": True, "messages": messages}
                reply = await http.post(url, json=body, raise_for_status=True)
                running[id(request)] = reply, *(pick := await arrived.get())
                is_later = any(each.role == "assistant" for each in request.messages or ())
                verdict = "same" if rule.follow(texts, pick[0]) else "different"
                counts[f"{'later' if is_later else 'first'} turns, {verdict}"] += 1
    finally:
        router.kill()
        await runner.cleanup()
    return counts


def main(python, row, number):
    trial = AGENT_ROWS[row].trial(Source(), int(number), SIZES["small"])
    servers, tuning = trial.world.fleets[-1].servers, Tuning.best_for(trial.kinds)
    print(dict(sorted(asyncio.run(replay(python, recorded(trial), servers, tuning)).items())))


if __name__ == "__main__":
    main(*sys.argv[1:])
