"""One process of a load run: `python -m keelhaul.sim.load.worker FOLDER INDEX`."""

import asyncio
import sys
import time
import uuid
from contextlib import suppress
from pathlib import Path

import msgspec
import uvloop

from keelhaul.eventloop.garbage import collect_garbage
from keelhaul.sim.load.agents import Agents
from keelhaul.sim.load.customer import NEVER_SENT, Customer
from keelhaul.sim.load.feed import Feed
from keelhaul.sim.load.ledger import Event, Ledger
from keelhaul.sim.load.nodes import Nodes
from keelhaul.sim.load.plan import BACKGROUND_TENANT, LoadPlan

PLAN_FILE = "plan.json"
# Holds the `time.monotonic()` at which every process begins.
START_FILE = "start"
_FLUSH_S = 0.25
_LATE_OFFERS_AT_ONCE = 256


async def generate(folder: Path, process: int) -> None:
    plan = msgspec.json.decode((folder / PLAN_FILE).read_bytes(), type=LoadPlan)
    ledger, nodes = Ledger(folder, process), Nodes(plan)
    agents = Agents(plan, process) if plan.agents else None
    # With thousands of jobs in flight, the usual collections would show up as the nodes' latency.
    collector = asyncio.create_task(collect_garbage())
    flusher = asyncio.create_task(_keep_flushing(ledger))
    while not (folder / START_FILE).exists():
        await asyncio.sleep(0.01)
    started_at = float((folder / START_FILE).read_text())
    tenant = BACKGROUND_TENANT if plan.background else None
    feed = Feed(nodes, ledger, f"load {uuid.uuid4()}", tenant) if plan.follow == "feed" else None
    follower = asyncio.create_task(feed.follow() if feed else asyncio.sleep(0))
    customer = Customer(plan, nodes, ledger, started_at, feed, agents)
    arrivals = plan.arrivals(process)
    with suppress(TimeoutError):
        limit_s = started_at + plan.duration_s + plan.drain_s - time.monotonic()
        async with asyncio.timeout(limit_s), asyncio.TaskGroup() as jobs:
            offers = zip(arrivals, plan.requests(process), strict=False)
            for count, (due_s, request) in enumerate(offers, 1):
                if (early_s := started_at + due_s - time.monotonic()) > 0:
                    await asyncio.sleep(early_s)
                jobs.create_task(customer.offer(request, due_s))
                # Yielding after every late offer would let slow replies throttle the offers.
                if count % _LATE_OFFERS_AT_ONCE == 0:
                    await asyncio.sleep(0)
            await asyncio.sleep(max(0.0, started_at + plan.duration_s - time.monotonic()))
    for due_s in arrivals:
        ledger.notes.count(NEVER_SENT)
        for event in (Event.OFFERED, Event.UNANSWERED):
            ledger.add(event, due_s, plan.duration_s + plan.drain_s - due_s)
    follower.cancel()
    flusher.cancel()
    collector.cancel()
    ledger.flush()
    await nodes.close()


async def _keep_flushing(ledger: Ledger) -> None:
    while True:
        ledger.flush()
        await asyncio.sleep(_FLUSH_S)


if __name__ == "__main__":
    uvloop.run(generate(Path(sys.argv[1]), int(sys.argv[2])))
