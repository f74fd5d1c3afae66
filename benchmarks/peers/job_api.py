"""The least that turns an engine into a job service: the job API, and streamed model calls.

It is kept as cheap as we could make it. It checks no keys, predicts nothing, picks servers in
turn, and answers only for the jobs that this process accepted, from memory.
"""

import argparse
import asyncio
import gc
import itertools
import random
import tomllib
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

# Small, medium and large models' shares of steps, which follow the simulated pool's token rates.
SPLIT = (0.66, 0.27, 0.07)


class Step(msgspec.Struct):
    instruction: str


class Request(msgspec.Struct):
    input: str
    steps: list[Step]


class Delta(msgspec.Struct, gc=False):
    content: str | None = None


class Choice(msgspec.Struct, gc=False):
    delta: Delta
    finish_reason: str | None = None


class Chunk(msgspec.Struct, gc=False):
    choices: list[Choice]


decode_request = msgspec.json.Decoder(Request).decode
decode_chunk = msgspec.json.Decoder(Chunk).decode


class Node:
    """From the same command line as `keelhaul node`."""

    def __init__(self):
        parser = argparse.ArgumentParser()
        parser.add_argument("command", choices=["node"])
        parser.add_argument("--config", type=Path, required=True)
        parser.add_argument("--name", required=True)
        parser.add_argument("--data", type=Path, required=True)
        arguments = parser.parse_args()
        config = tomllib.loads(arguments.config.read_text())
        nodes = {node["name"]: node for node in config["nodes"]}
        self.name, self.data, self.models = arguments.name, arguments.data, config["models"]
        self.port = port_of(nodes[self.name]["api"])
        # The first node also starts what all of them share, on the ports meant for its peers.
        self.is_first = self.name == config["nodes"][0]["name"]
        self.shared_port = port_of(config["nodes"][0]["peer"])


def port_of(address):
    return int(address.rpartition(":")[2])


class Models:
    def __init__(self, urls_by_model):
        self._names = list(urls_by_model)
        self._turns = {
            name: itertools.cycle(random.sample(urls, len(urls)))
            for name, urls in urls_by_model.items()
        }
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=4),
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            headers={"Content-Type": "application/json"},
        )

    async def complete(self, prompt):
        """The model's name and its whole output."""
        (model,) = random.choices(self._names, SPLIT)
        body = {
            "model": model,
            "messages": [{"role": "user", "content": prompt}],
            "max_tokens": 8192,
            "stream": True,
            "stream_options": {"include_usage": True},
        }
        for _ in range(3):
            try:
                url = f"{next(self._turns[model])}/chat/completions"
                async with self.session.post(url, data=msgspec.json.encode(body)) as reply:
                    reply.raise_for_status()
                    return model, await read_text(reply)
            except aiohttp.ClientError as error:
                failure = error
        raise failure


async def read_text(reply):
    pieces, rest, finished = [], b"", False
    async for data in reply.content.iter_any():
        *events, rest = (rest + data).split(b"\n\n")
        for event in events:
            if event.startswith(b"data: {"):
                for choice in decode_chunk(event[6:]).choices:
                    pieces.append(choice.delta.content or "")
                    finished |= choice.finish_reason is not None
    if not finished:
        raise aiohttp.ClientPayloadError("The stream had no finish_reason.")
    return "".join(pieces)


async def run_steps(body, complete):
    request, results = decode_request(body), []
    for step in request.steps:
        earlier = [output for _, output in results]
        results.append(await complete("\n\n".join([request.input, *earlier, step.instruction])))
    return results


async def serve(node, start):
    """`await start(job_id, body)` accepts a job, and returns a future of `run_steps`'s result."""
    jobs = {}

    async def submit(http):
        job_id = http.headers["Idempotency-Key"]
        jobs[job_id] = await start(job_id, await http.read())
        return reply({"id": job_id, "status": "accepted", "steps": []}, 202)

    async def read(http):
        job_id = http.match_info["id"]
        await asyncio.wait([jobs[job_id]], timeout=float(http.query["wait"]))
        if not jobs[job_id].done():
            return reply({"id": job_id, "status": "in_progress", "steps": []})
        results = jobs.pop(job_id).result()
        steps = [{"status": "completed", "model": m, "output": text} for m, text in results]
        return reply(
            {"id": job_id, "status": "completed", "steps": steps, "output": results[-1][1]}
        )

    async def ready(_):
        return reply({})

    def reply(body, status=200):
        return web.json_response(body=msgspec.json.encode(body), status=status)

    app = web.Application(client_max_size=8 << 20)
    app.add_routes([web.post("/v1/jobs", submit), web.get("/v1/jobs/{id}", read)])
    app.add_routes([web.get("/readyz", ready)])
    runner = web.AppRunner(app, access_log=None)
    await runner.setup()
    gc.freeze()
    gc.set_threshold(20_000, 100, 100)
    await web.TCPSite(runner, "127.0.0.1", node.port, backlog=4096).start()
    await asyncio.Event().wait()
