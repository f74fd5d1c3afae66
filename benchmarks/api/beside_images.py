"""How long small jobs wait for their acknowledgement when one job in a hundred has a 3 MB image.

Three nodes get 100 jobs a second, from a Poisson process. Runs with and without images alternate.
The images' sender and the model server are processes of their own.

    KEELHAUL_THROWAWAY=1 python benchmarks/api/beside_images.py
"""

import asyncio
import io
import json
import multiprocessing
import os
import random
import tempfile
import time
from pathlib import Path

import aiohttp
import numpy as np
from aiohttp import web
from PIL import Image

from keelhaul.config.schema import Model
from keelhaul.jobs.images import data_url
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import lay_out, write_config

RATE, SECONDS, PAIRS = 100, 15, 3
CHUNK = {"choices": [{"delta": {"content": "Fine."}, "finish_reason": "stop"}]}


def serve(ports):
    async def answer(request):
        await request.read()
        events = f"data: {json.dumps(CHUNK)}\n\ndata: [DONE]\n\n"
        return web.Response(text=events, content_type="text/event-stream")

    async def models(_):
        return web.json_response({"data": []})

    async def run():
        app = web.Application(client_max_size=1 << 24)
        app.add_routes([web.post("/v1/chat/completions", answer), web.get("/v1/models", models)])
        await (runner := web.AppRunner(app)).setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        ports.put(runner.addresses[0][1])
        await asyncio.Event().wait()

    asyncio.run(run())


async def offer(urls, content, rate):
    """Seconds from when each job was due until its 202."""
    job = {"messages": [{"role": "user", "content": content}], "steps": [{}]}
    body = json.dumps(job).encode()
    async with aiohttp.ClientSession() as http:

        async def submit(due):
            await asyncio.sleep(due - time.monotonic())
            async with http.post(f"{random.choice(urls)}/v1/jobs", data=io.BytesIO(body)) as reply:
                assert reply.status == 202, await reply.text()
                return time.monotonic() - due

        start = time.monotonic() + 0.5
        dues = [start + random.uniform(0, SECONDS) for _ in range(rate * SECONDS)]
        return await asyncio.gather(*map(submit, dues))


def send_images(urls):
    Image.new("L", (4032, 3024)).save(file := io.BytesIO(), "JPEG")
    # A photo's bytes compress no better than random ones.
    url = data_url(file.getvalue()[:1000] + os.urandom(3_000_000))
    asyncio.run(offer(urls, [{"type": "image_url", "image_url": {"url": url}}], RATE // 100))


def compare(urls):
    asyncio.run(offer(urls, "Warm up.", RATE // 5))
    for has_images in (False, True) * PAIRS:
        sender = multiprocessing.Process(target=send_images if has_images else len, args=(urls,))
        sender.start()
        waits = asyncio.run(offer(urls, "Why?", RATE))
        sender.join()
        assert sender.exitcode == 0
        p50, p99 = 1000 * np.percentile(waits, [50, 99])
        print(f"images {has_images!s:5}  p50 {p50:5.1f} ms  p99 {p99:6.1f} ms", flush=True)


def main():
    ports = multiprocessing.Queue()
    multiprocessing.Process(target=serve, args=(ports,), daemon=True).start()
    model = Model("vision", (f"http://127.0.0.1:{ports.get()}/v1",), inputs=("text", "image"))
    with tempfile.TemporaryDirectory() as folder:
        path = write_config(Path(folder, "keelhaul.toml"), lay_out(3, [model]))
        with LocalCluster(path, Path(folder, "data")) as cluster:
            cluster.start()
            cluster.wait_ready()
            compare(cluster.urls)


if __name__ == "__main__":
    main()
