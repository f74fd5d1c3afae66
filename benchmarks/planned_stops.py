"""How much a rolling restart with default settings throws away, when outputs are very long.

python benchmarks/planned_stops.py text        the servers write it all as text, and can continue it
python benchmarks/planned_stops.py reasoning   all but 500 tokens are reasoning

60 streamed chats and 30 jobs of 10,000 to 40,000 tokens run at 50 tokens a second, while each of
three nodes is restarted in turn. A run takes about 17 minutes, unless `--speed` shortens it.
"""

import argparse
import asyncio
import json
import random
import re
import tempfile
import time
from collections import Counter
from pathlib import Path

import aiohttp
import uvloop
from aiohttp import web

from keelhaul.config.schema import Model
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import lay_out, write_config

CALLS, ANSWER_TOKENS, TICK_S = 90, 500, 0.2
ORDER = re.compile(r"Call (\d+) of (\d+) tokens")


class Servers:
    """Each word is a token, and names its place. They count what they write for each call."""

    def __init__(self, options):
        self.options, self.written, self.requests = options, Counter(), Counter()

    async def chat(self, request):
        body = await request.json()
        texts = [each["content"] for each in body["messages"]]
        is_open = bool(body.get("continue_final_message"))
        read = sum(len(text.split()) + 3 for text in texts) + 1 - 3 * is_open
        call, length = map(int, found.groups()) if (found := ORDER.search(texts[0])) else (-1, 20)
        place = len(texts[-1].split()) * is_open
        first, end = place, min(length, place + body["max_tokens"])
        is_real = call >= 0 and body["max_tokens"] > 1
        thinks = length - ANSWER_TOKENS if is_real and self.options.kind == "reasoning" else 0
        self.requests[call] += is_real
        reply = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        await reply.prepare(request)

        async def send(**event):
            usage = {"prompt_tokens": read, "completion_tokens": place - first}
            await reply.write(b"data: %b\n\n" % json.dumps(event | {"usage": usage}).encode())

        try:
            while place < end:
                await asyncio.sleep(TICK_S * is_real)
                field, last = ("reasoning_content", thinks) if place < thinks else ("content", end)
                start, place = place, min(place + int(50 * self.options.speed * TICK_S), last)
                await send(choices=[{"delta": {field: words(start, place)}}])
                self.written[call] += (place - start) * is_real
            await send(choices=[{"finish_reason": "stop" if end == length else "length"}])
            await reply.write(b"data: [DONE]\n\n")
        except ConnectionError:
            pass
        return reply

    async def start(self, count):
        async def models(_):
            return web.json_response({"data": []})

        app = web.Application()
        app.add_routes([web.post("/v1/chat/completions", self.chat), web.get("/v1/models", models)])
        await (runner := web.AppRunner(app)).setup()
        for _ in range(count):
            await web.TCPSite(runner, "127.0.0.1", 0).start()
        return tuple(f"http://127.0.0.1:{port}/v1" for _, port in runner.addresses)


def words(start, end):
    return "".join(f" {place:x}" for place in range(start, end))


async def chat(http, url, prompt):
    body = {"model": "auto", "stream": True, "messages": [{"role": "user", "content": prompt}]}
    text = ""
    try:
        async with http.post(f"{url}/v1/chat/completions", json=body) as reply:
            async for line in reply.content:
                event = json.loads(line[5:]) if line.startswith(b"data: {") else {}
                if "error" in event:
                    return event["error"]["code"]
                text += "".join(c["delta"].get("content") or "" for c in event.get("choices", ()))
    except aiohttp.ClientError:
        return "cut"
    return text


async def job(http, url, prompt, restarted):
    async with http.post(f"{url}/v1/jobs", json={"input": prompt, "steps": [{}]}) as reply:
        found = await reply.json()
    await restarted.wait()
    while found["status"] in ("accepted", "in_progress"):
        async with http.get(f"{url}/v1/jobs/{found['id']}?wait=100") as reply:
            found = await reply.json()
    return found["output"] or found["error"]["code"]


async def measure(http, cluster, servers, options):
    draws, restarted, calls, lengths = random.Random(1), asyncio.Event(), [], []
    for number in range(CALLS):
        lengths.append(length := draws.randrange(10_000, 40_000))
        url = cluster.url(draws.choice(cluster.names))
        prompt = f"Call {number} of {length} tokens.{words(0, 4000)}"
        call = chat(http, url, prompt) if number % 3 else job(http, url, prompt, restarted)
        calls.append(asyncio.create_task(call))
        await asyncio.sleep(2 / options.speed)
    in_progress = servers.written.total()
    for name in cluster.names:
        began = time.monotonic()
        await asyncio.to_thread(cluster.stop, name, timeout_s=910)
        print(f"{name} stopped in {time.monotonic() - began:.0f} s", flush=True)
        cluster.start(name)
        await asyncio.to_thread(cluster.wait_ready)
    restarted.set()
    ends = Counter()
    for number, (text, length) in enumerate(
        zip(await asyncio.gather(*calls), lengths, strict=True)
    ):
        whole = words(0 if options.kind == "text" else length - ANSWER_TOKENS, length)
        ends["chats" if number % 3 else "jobs", "whole" if text == whole else text[:20]] += 1
    print(dict(ends))
    print("Calls by their requests:", dict(Counter(servers.requests[n] for n in range(CALLS))))
    print(f"{in_progress} tokens in progress; {servers.written.total() - sum(lengths)} wasted")


async def run(options):
    servers = Servers(options)
    model = Model("only", await servers.start(8), slots=32, context_tokens=128_000)
    with tempfile.TemporaryDirectory() as scratch:
        path = write_config(Path(scratch, "keelhaul.toml"), lay_out(3, (model,)))
        with LocalCluster(path, Path(scratch, "data")) as cluster:
            cluster.start()
            await asyncio.to_thread(cluster.wait_ready)
            connector, never = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout()
            async with aiohttp.ClientSession(
                connector=connector, timeout=never, read_bufsize=1 << 20
            ) as http:
                await measure(http, cluster, servers, options)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["text", "reasoning"])
    parser.add_argument("--speed", type=float, default=1, help="how many times as quick")
    uvloop.run(run(parser.parse_args()))
