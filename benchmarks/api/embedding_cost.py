"""What passing an embedding request through a node adds to its time.

One client sends a request straight to a server that answers at once, and through a real node, in
turns.

    python benchmarks/api/embedding_cost.py
"""

import asyncio
import base64
import contextlib
import json
import statistics
import tempfile
import time
from array import array
from pathlib import Path

import aiohttp
from aiohttp import web

from keelhaul.config.schema import Model
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import lay_out, write_config

JSON = {"Content-Type": "application/json"}
DIMENSIONS = 1024
# Inputs in a request, its format, and how many are timed. OpenAI's SDKs ask for base64.
SIZES = (1, "float", 1000), (32, "float", 300), (32, "base64", 300), (2048, "float", 10)


def reply_for(inputs: int, form: str) -> bytes:
    numbers = [n / 997 for n in range(DIMENSIONS)]
    vector = numbers if form == "float" else base64.b64encode(array("f", numbers)).decode()
    return json.dumps({"data": [{"index": n, "embedding": vector} for n in range(inputs)]}).encode()


async def main() -> None:
    replies = {(inputs, form): reply_for(inputs, form) for inputs, form, _ in SIZES}

    async def embed(request: web.Request) -> web.Response:
        asked = await request.json()
        return web.Response(body=replies[len(asked["input"]), asked["encoding_format"]])

    app = web.Application(client_max_size=1 << 24)
    app.router.add_post("/v1/embeddings", embed)
    await (runner := web.AppRunner(app)).setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    server = f"http://127.0.0.1:{runner.addresses[0][1]}"
    models = (
        Model("chat", (f"{server}/chat",)),
        Model("embed", (f"{server}/v1",), serves="embeddings"),
    )
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        config = write_config(folder / "keelhaul.toml", lay_out(1, models))
        cluster = stack.enter_context(LocalCluster(config, folder / "data"))
        cluster.start()
        await asyncio.to_thread(cluster.wait_ready)
        async with aiohttp.ClientSession() as session:
            for inputs, form, count in SIZES:
                texts = ["A sentence. " * 40] * inputs
                body = json.dumps({"model": "embed", "input": texts, "encoding_format": form})
                times: dict[str, list[float]] = {server: [], cluster.urls[0]: []}
                for url in list(times) * count:
                    began = time.perf_counter()
                    async with session.post(
                        f"{url}/v1/embeddings", data=body, headers=JSON
                    ) as reply:
                        reply.raise_for_status()
                        await reply.read()
                    times[url].append(1000 * (time.perf_counter() - began))
                straight, through = map(statistics.median, times.values())
                print(f"{inputs} as {form}: {straight:.2f} ms straight, {through:.2f} via a node")
    await runner.cleanup()


if __name__ == "__main__":
    asyncio.run(main())
