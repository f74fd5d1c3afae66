"""Replays recorded answers through real nodes, from a cold start, and then makes one model worse.

    python benchmarks/routing/real_text.py DIR [--keelhaul COMMAND]

DIR holds the recordings. The pool and the jobs are those of the GSM8K replay. It takes 8 minutes.
"""

import argparse
import asyncio
import contextlib
import json
import random
import re
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from statistics import fmean

import aiohttp
import msgspec
import suites
from aiohttp import web
from real_models import free_port, start

from keelhaul.sim.world import count_tokens
from keelhaul_bench.routing import stored
from keelhaul_bench.routing.trial import ground_of

MEASURED_FROM_S, WORSENS_AT_S, SETTLED_AT_S, END_S = 100, 280, 400, 460


class Replay:
    """Serves every server of the pool on one port, and grades what the jobs commit."""

    def __init__(self, ground):
        self.ground, self.jobs, self.rights = ground, {}, {}
        self.tries, self.running, self.skill_drops = Counter(), Counter(), Counter()

    async def complete(self, request):
        server, prompt = request.match_info["server"], str((await request.json())["messages"])
        model, number = int(server.split("-")[0]), int(re.search(r"Job (\d+)\.", prompt)[1])
        step = int(re.findall(r"Answer question (\d+)\.", prompt)[-1]) - 1
        nth, spec = self.tries[number, step, model], self.ground.world.models[model]
        self.tries[number, step, model] += 1
        drop = self.skill_drops[model]
        outcome = self.ground.attempt(self.jobs[number], step, model, drop, 1, nth, 8192)
        self.rights[number, step, outcome.text] = outcome.right
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})

        async def send(delta, reason=None, **more):
            chunk = {"choices": [{"index": 0, "delta": delta, "finish_reason": reason}], **more}
            await response.write(f"data: {json.dumps(chunk)}\n\n".encode())

        self.running[server] += 1
        with contextlib.suppress(ConnectionError), contextlib.ExitStack() as stack:
            stack.callback(self.running.subtract, [server])
            await response.prepare(request)
            await asyncio.sleep(spec.prefill_s(count_tokens(prompt)))
            for at in range(0, len(outcome.text), 160):
                piece = outcome.text[at : at + 160]
                await asyncio.sleep(count_tokens(piece) * spec.token_s(self.running[server]))
                await send({"content": piece})
            usage = {"prompt_tokens": count_tokens(prompt), "completion_tokens": outcome.tokens}
            await send({}, "stop", usage=usage)
            await response.write(b"data: [DONE]\n\n")
        return response

    async def serve(self, port):
        async def models(request):
            return web.json_response({"data": []})

        app = web.Application()
        app.router.add_post("/{server}/v1/chat/completions", self.complete)
        app.router.add_get("/{server}/v1/models", models)
        runner = web.AppRunner(app, access_log=None)
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", port).start()

    async def ask(self, session, url, job):
        """Whether the job was right and on time, how long it took, and its models."""
        number, started = len(self.jobs), time.monotonic()
        self.jobs[number] = job
        body = {**msgspec.to_builtins(job.request), "input": f"Job {number}. {job.request.input}"}
        async with session.post(f"{url}/v1/jobs", json=body) as reply:
            if reply.status != 202:
                return False, None, []
            accepted = await reply.json()
        async with session.get(f"{url}/v1/jobs/{accepted['id']}?wait=120") as reply:
            steps, took_s = (await reply.json())["steps"], time.monotonic() - started
        rights = [self.rights.get((number, n, step.get("output"))) for n, step in enumerate(steps)]
        is_hit = all(rights) and took_s <= job.request.deadline_s
        return is_hit, took_s, [step.get("model") for step in steps]


def start_nodes(stack, options, world, port):
    folder, apis = Path(stack.enter_context(tempfile.TemporaryDirectory())), []
    config = ""
    for n in range(options.nodes):
        apis.append(f"127.0.0.1:{free_port()}")
        config += (
            f'[[nodes]]\nname = "n{n}"\napi = "{apis[-1]}"\npeer = "127.0.0.1:{free_port()}"\n'
        )
    for index, model in enumerate(world.models):
        count = model.servers_at(options.scale)
        urls = [f"http://127.0.0.1:{port}/{index}-{n}/v1" for n in range(count)]
        config += f'[[models]]\nname = "{model.name}"\nservers = {json.dumps(urls)}\n'
        config += f"slots = {model.slots}\ncontext_tokens = {model.context_tokens}\n"
    (folder / "keelhaul.toml").write_text(config)
    command = [options.keelhaul, "up", "--config", folder / "keelhaul.toml", "--data", folder / "d"]
    start(stack, command, f"http://{apis[0]}/readyz")
    return [f"http://{api}" for api in apis]


async def watch(session, url, replay, started):
    seen = set()
    while True:
        at_s = time.monotonic() - started
        replay.skill_drops[1] = at_s >= WORSENS_AT_S
        async with session.get(f"{url}/v1/status") as reply:
            for warning in (await reply.json()).get("warnings", []):
                if (gist := str(warning)[:90]) not in seen:
                    seen.add(gist)
                    print(f"{at_s - WORSENS_AT_S:+5.0f} s from the change: {gist}", flush=True)
        await asyncio.sleep(2)


async def run(stack, options):
    ground = ground_of(suites.suite("full", options.answers)["text"][0][0])
    capacity = stored.load(stored.PACKAGED, ground.world.name).capacity
    replay, port, source = Replay(ground), free_port(), ground.jobs(1, training=False)
    await replay.serve(port)
    urls = await asyncio.to_thread(start_nodes, stack, options, ground.world, port)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        rng, asked, at_s, started = random.Random(0), [], 0.0, time.monotonic()
        watching = asyncio.create_task(watch(session, urls[0], replay, started))
        while (
            at_s := at_s + rng.expovariate(options.load * options.scale * capacity / 60)
        ) < END_S:
            await asyncio.sleep(started + at_s - time.monotonic())
            job = replay.ask(session, rng.choice(urls), source.next_job())
            asked.append((at_s, asyncio.create_task(job)))
        for name, first_s, last_s in (
            ("steady", MEASURED_FROM_S, WORSENS_AT_S - 20),
            ("worse", SETTLED_AT_S, END_S),
        ):
            ended = [await task for at_s, task in asked if first_s <= at_s < last_s]
            hits, times, models = zip(*ended, strict=True)
            print(f"{name}: {len(hits)} jobs, {1 - fmean(hits):.1%} missed, ", end="")
            print(
                f"mean {fmean(filter(None, times)):.2f} s, {Counter(m for j in models for m in j)}"
            )
        watching.cancel()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("answers", type=Path)
    parser.add_argument("--keelhaul", default=Path(sys.executable).with_name("keelhaul"))
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1 / 12, help="of 288 servers")
    parser.add_argument("--load", type=float, default=0.3, help="of the pool's capacity")
    with contextlib.ExitStack() as stack:
        asyncio.run(run(stack, parser.parse_args()))
