"""The job API with nothing saved: what HTTP and stream reading cost in aiohttp alone."""

import asyncio

import uvloop
from job_api import Models, Node, run_steps, serve


async def serve_from_memory(node, models):
    async def start(_, body):
        return asyncio.create_task(run_steps(body, models.complete))

    await serve(node, start)


async def main():
    node = Node()
    await serve_from_memory(
        node, Models({model["name"]: model["servers"] for model in node.models})
    )


if __name__ == "__main__":
    uvloop.run(main())
