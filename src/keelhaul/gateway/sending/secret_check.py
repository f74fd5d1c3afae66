"""Refuses a new job that needs a model whose secret no machine has."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from keelhaul.admission.refusal import Refusal
from keelhaul.api.service import WorkerReport
from keelhaul.config.schema import Config
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.request import JobRequest
from keelhaul.routing.pool.permits import Permits
from keelhaul.settings.secrets import usable

_RETRY_S = 10.0
# How long the other machines' answer is waited for, and then believed.
_ASKING_S = 1.0


class SecretCheck:
    def __init__(self, reports: Callable[[], Awaitable[list[WorkerReport]]]) -> None:
        self._reports = reports
        self._config: Config | None = None
        self._permits = Permits()
        # The models of which this machine can use no server.
        self._unusable: set[str] = set()
        self._asking: asyncio.Task[set[str]] | None = None
        self._answered_at = 0.0

    def is_needed(self, config: Config) -> bool:
        if config is not self._config:
            self._config = config
            self._unusable = {m.name for m in config.models if not (m.base or usable(m).servers)}
            self._permits.configure(config.models)
            self._permits.tenants = config.tenant_models
        return bool(self._unusable)

    async def refusal(self, request: JobRequest) -> Refusal | None:
        choices = (
            {model.base or model.name for model in self._permits.of(request, index)}
            for index, step in enumerate(request.steps)
            if step.output is None and not request.is_background
        )
        if not (stranded := [names for names in choices if names and names <= self._unusable]):
            return None
        lacking = await self._lacking_everywhere()
        if (names := next((each for each in stranded if each <= lacking), None)) is None:
            return None
        cause = f"No machine has the api_key or URL query for model {' or '.join(sorted(names))}."
        return Refusal(cause, _RETRY_S)

    async def _lacking_everywhere(self) -> set[str]:
        """In doubt it is empty, so the job waits like one whose servers are down."""
        is_stale = asyncio.get_running_loop().time() > self._answered_at + _ASKING_S
        if self._asking is None or (self._asking.done() and is_stale):
            self._asking = asyncio.create_task(self._ask())
        done, _ = await asyncio.wait([self._asking], timeout=_ASKING_S)
        return done.pop().result() if done else set()

    async def _ask(self) -> set[str]:
        reports = []
        with suppress(Problem):
            reports = await self._reports()
        self._answered_at = asyncio.get_running_loop().time()
        lacks = {a.subjects for each in reports for a in each.alerts if a.kind == "secret_missing"}
        served = {server.model for each in reports for server in each.servers}
        return {name for _, name in lacks if all((r.node, name) in lacks for r in reports)} - served
