"""CPU to find a request's route: aiohttp's own router beside the API's table.

python benchmarks/api/router_cost.py
"""

import asyncio
import time
from types import SimpleNamespace

from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from keelhaul.api.dispatch import Dispatcher
from keelhaul.api.routes import ROUTES

COUNT, ROUNDS = 2000, 5


async def main():
    router = web.UrlDispatcher()
    for route in ROUTES:
        router.add_route(route.method, route.path, route.handler)
    table = Dispatcher(SimpleNamespace(service=None))

    async def ours(request):
        return table._find(request.rel_url.raw_path)

    for method, path in ("POST", "/v1/jobs"), ("GET", "/v1/jobs/job_{:040x}?wait=60"):
        requests = [make_mocked_request(method, path.format(n)) for n in range(COUNT)]
        for name, find in ("aiohttp", router.resolve), ("table", ours):
            times = []
            for _ in range(ROUNDS):
                began = time.process_time()
                for request in requests:
                    await find(request)
                times.append((time.process_time() - began) / COUNT * 1e6)
            print(f"{method:5}{name:8}{min(times):5.1f} to {max(times):.1f} µs")


asyncio.run(main())
