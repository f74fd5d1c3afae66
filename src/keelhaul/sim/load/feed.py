"""Learning of jobs' ends from the feed, with one request in place of one for each job."""

import asyncio
from collections import defaultdict

import aiohttp
import msgspec

from keelhaul.sim.load.ledger import Ledger
from keelhaul.sim.load.nodes import Nodes
from keelhaul.sim.load.verdict import SeenJob

_TIMEOUT = aiohttp.ClientTimeout(total=12)
_GAP_S = 0.1


class _Page(msgspec.Struct):
    jobs: list[SeenJob]
    cursor: str
    more: bool


class Feed:
    """Follows one cursor, at each node in turn. Jobs without `tag` are another client's."""

    def __init__(self, nodes: Nodes, ledger: Ledger, tag: str, tenant: str | None) -> None:
        self.tag = tag
        self._nodes, self._ledger = nodes, ledger
        self._query = {"limit": "1000", "wait": "1"} | ({"tenant": tenant} if tenant else {})
        self._seen: set[str] = set()
        # A job may come in the feed before its acknowledgement does.
        self._ends = defaultdict[str, asyncio.Future[SeenJob]](asyncio.Future)

    async def end_of(self, job_id: str) -> SeenJob:
        job = await self._ends[job_id]
        del self._ends[job_id]
        return job

    async def follow(self) -> None:
        """Runs until cancelled."""
        while True:
            if (page := await self._next_page()) is not None:
                self._query["cursor"] = page.cursor
                for job in page.jobs:
                    if self.tag in job.tags:
                        self._deliver(job)
            await asyncio.sleep(0 if page and page.more else _GAP_S)

    async def _next_page(self) -> _Page | None:
        node = self._nodes.next()
        try:
            async with node.request(
                "GET", "/v1/ended", params=self._query, timeout=_TIMEOUT
            ) as reply:
                reply.raise_for_status()
                return msgspec.json.decode(await reply.read(), type=_Page)
        except (aiohttp.ClientError, TimeoutError) as error:
            self._ledger.notes.count(f"feed repeated: {type(error).__name__}")
            return None

    def _deliver(self, job: SeenJob) -> None:
        if job.id in self._seen:
            self._ledger.notes.tell(f"{job.id} came twice in the feed")
        elif not self._ends[job.id].done():
            self._ends[job.id].set_result(job)
        self._seen.add(job.id)
