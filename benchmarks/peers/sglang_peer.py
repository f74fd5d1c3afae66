"""Steps sent through sglang-router, one router for each model. Nothing is saved.

The router knows no jobs, so the plain job API drives it. Read the router's own line of the
benchmark, "cpu ms a step in sglang::router".
"""

import asyncio
import os
import subprocess
import sys
from contextlib import suppress

import aiohttp
import uvloop
from job_api import Models, Node
from plain_peer import serve_from_memory


def start_router(model, port):
    options = {
        "--host": "127.0.0.1",
        "--port": port,
        "--prometheus-host": "127.0.0.1",
        "--prometheus-port": port + 8,
        "--policy": "round_robin",
        "--log-level": "error",
        "--history-backend": "none",
    }
    command = [sys.executable, "-m", "sglang_router.launch_router"]
    command += [str(word) for pair in options.items() for word in pair]
    subprocess.Popen(
        [*command, "--worker-urls", *(u.removesuffix("/v1") for u in model["servers"])]
    )


async def await_workers(session, port, count):
    for _ in range(300):
        with suppress(aiohttp.ClientError):
            async with session.get(f"http://127.0.0.1:{port}/readiness") as reply:
                if (await reply.json()).get("healthy_workers") == count:
                    return
        await asyncio.sleep(0.2)
    raise TimeoutError("A router did not find its servers.")


async def main():
    # The fewest that carry the load. The default, a thread for each core, costs more a step.
    os.environ.setdefault("TOKIO_WORKER_THREADS", "2")
    node = Node()
    routers = list(enumerate(node.models, node.shared_port))
    for port, model in routers if node.is_first else ():
        start_router(model, port)
    models = Models({model["name"]: [f"http://127.0.0.1:{port}/v1"] for port, model in routers})
    for port, model in routers:
        await await_workers(models.session, port, len(model["servers"]))
    await serve_from_memory(node, models)


if __name__ == "__main__":
    uvloop.run(main())
