"""A forked process that runs some of a pool's servers and obeys the pool's supervisor."""

import asyncio
import socket
from pathlib import Path

import msgspec

from keelhaul.sim.servers.condition import Condition
from keelhaul.sim.servers.control import Order
from keelhaul.sim.servers.counters import LiveCounters
from keelhaul.sim.servers.record import Recorder
from keelhaul.sim.servers.server import ModelServer
from keelhaul.sim.servers.spec import Placement, PoolSpec
from keelhaul.sim.world import World

_LONGEST_ORDER = 16 << 20


async def serve(
    spec: PoolSpec, world: World, mine: list[tuple[Placement, LiveCounters]], line: socket.socket
) -> None:
    """Answer the start, and each order, with a line that is empty or tells what went wrong.

    Returns when the supervisor closes `line`, or dies.
    """
    recorder = None
    if spec.record_dir:
        recorder = Recorder(Path(spec.record_dir), with_text=spec.record_text)
    servers = {
        placement.url: ModelServer(
            world,
            placement,
            listen=spec.listen or placement.host,
            tokens_per_chunk=spec.tokens_per_chunk,
            counters=counters,
            recorder=recorder,
        )
        for placement, counters in mine
    }
    reader, writer = await asyncio.open_connection(sock=line, limit=_LONGEST_ORDER)
    sweeper = asyncio.create_task(_sweep(list(servers.values())))
    try:
        writer.write(await _apply(servers, Order(list(servers), Condition())))
        async for text in reader:
            writer.write(await _apply(servers, msgspec.json.decode(text, type=Order)))
    except ConnectionError:
        pass
    finally:
        sweeper.cancel()
        for server in servers.values():
            server.shut_down("open")


async def _apply(servers: dict[str, ModelServer], order: Order) -> bytes:
    for url in order.servers:
        try:
            await servers[url].become(order.condition)
        except OSError as error:
            return f"{url} cannot listen: {error.strerror}\n".encode()
    return b"\n"


async def _sweep(servers: list[ModelServer]) -> None:
    while True:
        await asyncio.sleep(1.0)
        for server in servers:
            server.sweep()
