"""Carries the router's requests to the model servers, and their outcomes back."""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable, Coroutine
from typing import Any

from keelhaul.backends.client import ModelClient
from keelhaul.config.schema import Config, Model
from keelhaul.node.running.holding import Holding
from keelhaul.routing.interface import Attempt, Close, Completion, Fault, Probe, Router, Send
from keelhaul.telemetry.tally import Tally, add

# Well within the time after which the router takes a request to be silent.
_LONGEST_WAIT_S = 1.0
_SHARE_OF_A_TURN = 0.25


class ModelCalls:
    def __init__(
        self,
        router: Router,
        holding: Holding,
        tally: Tally,
        spawn: Callable[[Coroutine[Any, Any, object]], object],
        pump: Callable[[], None],
    ) -> None:
        self.client = ModelClient(self._finished, self._failed)
        self._router = router
        self._holding = holding
        self._tally = tally
        self._spawn = spawn
        self._pump = pump
        self._loop = asyncio.get_running_loop()
        self._now = self._loop.time
        # Outputs that the router has not been told of, each with the time when it came.
        self._outputs: OrderedDict[Attempt, tuple[float, Completion]] = OrderedDict()
        self._telling = False
        self._models: dict[str, Model] = {}

    def configure(self, config: Config) -> None:
        # A model that was removed stays known, for requests that the router has already chosen.
        self._models |= {model.name: model for model in config.models}

    def perform(self, request: Send | Close | Probe) -> None:
        if isinstance(request, Send):
            self.client.send(request.attempt, self._models[request.attempt.model])
        elif isinstance(request, Close):
            self._outputs.pop(request.attempt, None)
            self.client.close(request.attempt)
        else:
            self._spawn(self._probe_for_router(request))

    def close_all(self) -> None:
        self._outputs.clear()
        self.client.close_all()

    def behind_s(self, now: float) -> float:
        """How long the oldest output has waited for its turn."""
        return now - next(iter(self._outputs.values()))[0] if self._outputs else 0.0

    def probe_sentinels(self, now: float) -> None:
        for probe in self._holding.sentinels(now):
            self._spawn(self._probe(probe))

    async def _probe(self, probe: Probe) -> bool:
        if alive := await self.client.probe(probe.server, self._models[probe.model]):
            self._holding.reached_at = self._now()
        return alive

    async def _probe_for_router(self, probe: Probe) -> None:
        alive = await self._probe(probe)
        self._router.probed(self._now(), probe.server, alive)
        self._pump()

    def _finished(self, attempt: Attempt, completion: Completion) -> None:
        now = self._holding.reached_at = self._now()
        self._outputs[attempt] = now, completion
        if not self._telling:
            self._telling = True
            self._loop.call_soon(self._tell_router, time.perf_counter())

    def _tell_router(self, since: float) -> None:
        """Only some outputs in each turn of the loop, since each leads to most of a step's work.

        So when the servers outrun this process, steps queue here and turns stay short for replies.
        """
        until = time.perf_counter() + _SHARE_OF_A_TURN * (time.perf_counter() - since)
        while self._outputs:
            attempt, (_, completion) = self._outputs.popitem(last=False)
            self._router.finished(self._now(), attempt, completion)
            self._pump()
            if time.perf_counter() >= until and self.behind_s(self._now()) < _LONGEST_WAIT_S:
                break
        self._telling = bool(self._outputs)
        if self._telling:
            self._loop.call_soon(self._tell_router, time.perf_counter())

    def _failed(self, attempt: Attempt, fault: Fault, message: str) -> None:
        add(self._tally.attempts_failed, fault.value)
        self._router.failed(self._now(), attempt, fault, message)
        self._pump()
