"""Starting and ending the client processes of one run."""

import asyncio
import multiprocessing
import time
from typing import Self

from keelhaul_chaos.checks.pool import RELEASE_S
from keelhaul_chaos.clients import process
from keelhaul_chaos.clients.caller import Caller
from keelhaul_chaos.clients.process import Plan
from keelhaul_chaos.record import FORMAT, Run, Writer


class Recording:
    """Load runs inside `async with`. Undo every fault before leaving it."""

    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        context = multiprocessing.get_context("spawn")
        self._stop = context.Event()
        self._processes = [
            context.Process(target=process.main, args=(plan, index, self._stop), daemon=True)
            for index in range(plan.processes)
        ]

    async def __aenter__(self) -> Self:
        self._writer = Writer(self._plan.folder / "run.jsonl")
        for child in self._processes:
            child.start()
        for index, child in enumerate(self._processes):
            while child.is_alive() and not self._plan.record_of(index).exists():
                await asyncio.sleep(0.02)
        self.start = time.time()
        return self

    async def __aexit__(self, failure: type[BaseException] | None, *_: object) -> None:
        plan = self._plan
        load_s = time.time() - self.start
        retention_s = plan.config.cluster.retention_s
        self._writer.write(Run(FORMAT, list(plan.urls), retention_s, self.start, load_s))
        try:
            if not failure:
                await self._finish()
        finally:
            for child in self._processes:
                child.kill()
            self._writer.close()

    async def _finish(self) -> None:
        self._stop.set()
        for child in self._processes:
            while child.is_alive():
                await asyncio.sleep(0.05)
            if child.exitcode:
                raise RuntimeError(f"A client process ended with code {child.exitcode}.")
        caller, headers = Caller(self._plan.urls, self._writer), self._plan.operator_headers
        for wait_s in 0, RELEASE_S:
            await asyncio.sleep(wait_s)
            samples = (caller.sample_pool(node, headers, final=True) for node in self._plan.urls)
            if all(await asyncio.gather(*samples)):
                break
        await caller.close()
