"""The first process of a pool: it forks the servers, then serves the control API."""

import asyncio
import gc
import os
import signal
import socket
import traceback
from collections import defaultdict
from pathlib import Path
from typing import NoReturn

import msgspec
import uvloop
from aiohttp import web

from keelhaul.sim.servers import worker
from keelhaul.sim.servers.control import ControlError, Order
from keelhaul.sim.servers.counters import LiveCounters, shared_counters
from keelhaul.sim.servers.spec import Placement, PoolSpec
from keelhaul.sim.world import Traffic, World, answer

_Line = tuple[asyncio.StreamReader, asyncio.StreamWriter]


def supervise(spec: PoolSpec) -> None:
    """Run until SIGTERM. The control port opens once every server listens."""
    world, placements = spec.world(), spec.placements_here()
    servers = list(zip(placements, shared_counters(len(placements)), strict=True))
    if spec.record_dir:
        Path(spec.record_dir).mkdir(parents=True, exist_ok=True)
    _fill_caches(world)
    # The collector would otherwise touch, and so copy, every page that the children share.
    gc.freeze()
    processes = -(-len(servers) // spec.servers_per_process)
    lines: dict[socket.socket, list[str]] = {}
    children = []
    for index in range(processes):
        # Servers are assigned in turn, so that every process gets a like share of each model's
        # load.
        mine = servers[index::processes]
        ours, theirs = socket.socketpair()
        lines[ours] = [placement.url for placement, _ in mine]
        if (pid := os.fork()) == 0:
            for line in lines:
                line.close()
            _run_worker(spec, world, mine, theirs)
        theirs.close()
        children.append(pid)
    uvloop.run(_Control({placement.url: live for placement, live in servers}).serve(spec, lines))
    for pid in children:
        os.waitpid(pid, 0)


def _fill_caches(world: World) -> None:
    traffic = Traffic(world, 0)
    for nonce in range(200):
        prompt = traffic.next_job().request.input
        answer(world, world.models[nonce % len(world.models)].name, prompt, nonce=nonce)


def _run_worker(
    spec: PoolSpec, world: World, mine: list[tuple[Placement, LiveCounters]], line: socket.socket
) -> NoReturn:
    try:
        uvloop.run(worker.serve(spec, world, mine, line))
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    os._exit(0)


class _Control:
    def __init__(self, counters: dict[str, LiveCounters]) -> None:
        self._counters = counters
        self._lines: dict[str, _Line] = {}
        self._one_order_at_a_time = asyncio.Lock()

    async def serve(self, spec: PoolSpec, sockets: dict[socket.socket, list[str]]) -> None:
        stop = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
        for sock, urls in sockets.items():
            self._lines |= dict.fromkeys(urls, await asyncio.open_connection(sock=sock))
        lines = set(self._lines.values())
        await _confirm(lines)
        app = web.Application(client_max_size=16 << 20)
        app.add_routes([web.get("/counters", self._read), web.post("/condition", self._set)])
        runner = web.AppRunner(app, access_log=None)
        await runner.setup()
        await web.TCPSite(runner, spec.listen or spec.hosts[spec.part], spec.first_port).start()
        await stop.wait()
        for _, writer in lines:
            writer.close()
        await runner.cleanup()

    async def _read(self, _: web.Request) -> web.Response:
        counters = {url: live.read() for url, live in self._counters.items()}
        return web.json_response(body=msgspec.json.encode(counters))

    async def _set(self, request: web.Request) -> web.Response:
        # A web page cannot send this type to another origin.
        if request.content_type != "application/json":
            raise web.HTTPUnsupportedMediaType(text="Send Content-Type: application/json.")
        try:
            order = msgspec.json.decode(await request.read(), type=Order)
        except msgspec.DecodeError as error:
            raise web.HTTPBadRequest(text=str(error)) from None
        shares: dict[_Line, list[str]] = defaultdict(list)
        for url in order.servers:
            if url not in self._lines:
                raise web.HTTPBadRequest(text=f"This pool has no server {url}.")
            shares[self._lines[url]].append(url)
        async with self._one_order_at_a_time:
            for (_, writer), urls in shares.items():
                writer.write(msgspec.json.encode(Order(urls, order.condition)) + b"\n")
            try:
                await _confirm(set(shares))
            except ControlError as error:
                raise web.HTTPInternalServerError(text=str(error)) from None
        return web.json_response({})


async def _confirm(lines: set[_Line]) -> None:
    for reply in [await reader.readline() for reader, _ in lines]:
        if reply != b"\n":
            raise ControlError(reply.decode().strip() or "A server process has ended.")
