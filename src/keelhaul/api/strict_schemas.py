"""Refuse a strict schema that cannot be checked, before any model is paid to answer it."""

import asyncio
import hashlib
from collections.abc import Iterator, Sequence

import msgspec

from keelhaul.backends.formats import FormatChecker, wanted_json
from keelhaul.backends.schema_limits import TOO_SLOW, UNREADABLE, Rigour
from keelhaul.jobs.problem import Problem, invalid
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.tool_choice import strict_schemas

# With no verdict by then the job is accepted. That is safe, since each output is checked anyway.
_MOST_WAIT_S = 4.0
_MOST_REMEMBERED = 4096
MALFORMED = (
    "A `strict` schema in `response_format` or `tools` cannot be checked, since it has "
    "a malformed keyword or a reference that leads nowhere. Mend it, or drop `strict`."
)


class StrictSchemas:
    def __init__(self, rigour: Rigour = "schemas") -> None:
        self._checker, self._rigour = FormatChecker(), rigour
        # By their digests. Most callers send the same schemas again and again.
        self._sound: set[bytes] = set()

    async def refusal(self, steps: Sequence[StepRequest], tenant: str | None) -> Problem | None:
        cause = await self.obstacle(steps, tenant, _MOST_WAIT_S)
        return invalid(MALFORMED) if cause == UNREADABLE else None

    async def obstacle(
        self, steps: Sequence[StepRequest], tenant: str | None, most_wait_s: float | None = None
    ) -> str | None:
        """None if their strict schemas were found to be sound. Otherwise one of `UNCHECKED`."""
        if not (schemas := list(_schemas_in(steps))):
            return None
        encoded = msgspec.json.encode(schemas)
        if (digest := hashlib.sha256(encoded).digest()) in self._sound:
            return None
        try:
            async with asyncio.timeout(most_wait_s):
                cause = await self._checker.try_schemas(encoded.decode(), tenant, self._rigour)
        except TimeoutError:
            return TOO_SLOW
        if cause is None:
            if len(self._sound) >= _MOST_REMEMBERED:
                self._sound.clear()
            self._sound.add(digest)
        return cause

    async def aclose(self) -> None:
        await self._checker.aclose()


def _schemas_in(steps: Sequence[StepRequest]) -> Iterator[object]:
    for step in steps:
        if step.tools:
            yield from strict_schemas(step.tools).values()
        wanted = wanted_json(step.response_format) if step.response_format else None
        if wanted and wanted.get("strict") is True and isinstance(wanted.get("schema"), dict):
            yield wanted["schema"]
