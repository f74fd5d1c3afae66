"""What one process's clients share: the nodes, which of them are ready, and calls in flight."""

import asyncio
import random
import time
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from keelhaul_chaos.clients.caller import Caller, Reply, Request

_Result = TypeVar("_Result")

_PROBE_EVERY_S = 0.25
# The share of calls that go to any node, as from a client with no load balancer.
_BLIND_SHARE = 0.05
_HEDGE_AFTER_S = 2.0
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.05, 1.0


class Fleet:
    def __init__(self, caller: Caller, nodes: list[str], rng: random.Random) -> None:
        self.caller = caller
        self.nodes = nodes
        self.rng = rng
        self.give_up_at = float("inf")
        self._ready = dict.fromkeys(nodes, True)
        self._calls: set[asyncio.Task[Any]] = set()

    @property
    def patient(self) -> bool:
        return time.time() < self.give_up_at

    def pick(self, avoid: str | None = None) -> str:
        others = [node for node in self.nodes if node != avoid] or self.nodes
        ready = [node for node in others if self._ready[node]]
        return self.rng.choice(ready if ready and self.rng.random() > _BLIND_SHARE else others)

    def begin(self, work: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
        """Run a call to its end even if nobody waits for it, since its reply is evidence."""
        task = asyncio.create_task(work)
        self._calls.add(task)
        task.add_done_callback(self._calls.discard)
        return task

    async def finish_calls(self) -> None:
        await asyncio.gather(*self._calls)

    async def insist(
        self,
        request: Request,
        settled: Callable[[Reply, list[Reply | None]], bool],
        *,
        at_once: int = 1,
        hear_out: bool = False,
    ) -> Reply | None:
        """Try node after node until a reply settles it. A slow node is not waited for.

        `settled` also gets the replies to all tries so far, with None for each that is in flight.
        With `hear_out`, a try that is in flight when patience ends may still settle it.
        """
        tries: list[asyncio.Task[Reply]] = []
        avoid = None
        pending: set[asyncio.Task[Reply]] = set()
        pause_s = _FIRST_PAUSE_S
        while self.patient:
            for _ in range(at_once):
                avoid = self.pick(avoid)
                tries.append(self.begin(self.caller.send(avoid, request)))
                pending.add(tries[-1])
            at_once = 1
            done, pending = await asyncio.wait(
                pending, timeout=request.wait_s + _HEDGE_AFTER_S, return_when="FIRST_COMPLETED"
            )
            replies = [task.result() for task in done]
            so_far = [task.result() if task.done() else None for task in tries]
            if settling := [reply for reply in replies if settled(reply, so_far)]:
                return settling[0]
            if replies and not any(reply.job for reply in replies):
                await asyncio.sleep(pause_s * self.rng.uniform(0.5, 1))
                pause_s = min(1.3 * pause_s, _LONGEST_PAUSE_S)
        if not hear_out:
            return None
        late = await asyncio.gather(*pending)
        so_far = [task.result() for task in tries]
        return next((reply for reply in late if settled(reply, so_far)), None)

    async def watch_readiness(self, node: str) -> None:
        while True:
            self._ready[node] = await self.caller.probe(node)
            await asyncio.sleep(_PROBE_EVERY_S * self.rng.uniform(0.8, 1.2))
