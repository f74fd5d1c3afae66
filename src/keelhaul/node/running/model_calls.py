"""Carries the router's requests to the model servers, and their outcomes back."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from keelhaul.backends.client import ModelClient
from keelhaul.config.schema import Config, Model
from keelhaul.node.running.holding import Holding
from keelhaul.routing.interface import Attempt, Close, Completion, Failure, Probe, Router, Send
from keelhaul.telemetry.tally import Tally, add

# When a frozen pool wakes, every stream ends at once.
_OUTPUTS_AT_ONCE = 32
# Well within the time after which the router takes a request to be silent, and repeats it.
_LONGEST_WAIT_S = 1.0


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
        # Those that the router has not been told of, oldest first, each with when it came.
        self.outputs: dict[Attempt, tuple[float, Completion]] = {}
        self._router = router
        self._holding = holding
        self._tally = tally
        self._spawn = spawn
        self._pump = pump
        self._now = asyncio.get_running_loop().time
        self._models: dict[str, Model] = {}

    def configure(self, config: Config) -> None:
        # A model that was removed stays known, for requests that the router has already chosen.
        self._models |= {model.name: model for model in config.models}

    def perform(self, request: Send | Close | Probe) -> None:
        if isinstance(request, Send):
            self.client.send(request.attempt, self._models[request.attempt.model])
        elif isinstance(request, Close):
            self.outputs.pop(request.attempt, None)
            self.client.close(request.attempt)
        else:
            self._spawn(self._probe_for_router(request))

    def close_all(self) -> None:
        self.outputs.clear()
        self.client.close_all()

    def tell_outputs(self, now: float) -> None:
        """Call just before a commit cycle, which they would wait for anyway.

        The router's code and data have gone cold by each call, so several cost less than one each.
        """
        for told, (attempt, (came_at, completion)) in enumerate(list(self.outputs.items())):
            if told >= _OUTPUTS_AT_ONCE and now - came_at < _LONGEST_WAIT_S:
                return
            del self.outputs[attempt]
            self._router.finished(now, attempt, completion)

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
        self.outputs[attempt] = now, completion
        if len(self.outputs) == 1:
            self._pump()

    def _failed(self, attempt: Attempt, failure: Failure) -> None:
        add(self._tally.attempts_failed, failure.fault.value)
        self._router.failed(self._now(), attempt, failure)
        self._pump()
