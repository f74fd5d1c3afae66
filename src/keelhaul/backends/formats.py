"""Check an output against its step's `response_format`.

The schema is a tenant's, and a short one can ask for any amount of time and memory. So schemas are
checked in other processes (`schema_process.py`), at which tenants take turns.
"""

import asyncio
import contextlib
import json
import signal
import sys
from collections import deque
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from subprocess import PIPE
from typing import Any

import msgspec

from keelhaul.backends.faults import DemandError
from keelhaul.backends.schema_limits import (
    BATCH_CHARS,
    CHECKER_FAILED,
    IDLE_S,
    LONG_CHECK_S,
    MOST_LONG_CHECKS,
    MOST_PROCESSES,
    TOO_DEEP,
    TOO_LARGE,
    TOO_SLOW,
    UNCHECKED,
    Rigour,
    allowed_s,
)
from keelhaul.jobs.messages import ToolCall
from keelhaul.jobs.tool_choice import strict_schemas

_COMMAND = (sys.executable, "-P", "-m", "keelhaul.backends.schema_process")
# A process may be killed from outside, or fail to start, which says nothing of the output.
_MOST_MISHAPS = 5
_MISHAP_PAUSE_S = 0.2
# By the signal that ended a process. The library aborts when it is refused memory.
_CAUSES: dict[int, str] = {
    signal.SIGPROF: TOO_SLOW,
    signal.SIGABRT: TOO_LARGE,
    signal.SIGSEGV: TOO_DEEP,
}


@dataclass(slots=True)
class _Check:
    text: str
    schema: str
    rigour: Rigour
    cause: asyncio.Future[str | None]
    mishaps: int = 0
    outlasted_trial: bool = False

    @property
    def is_long(self) -> bool:
        return self.outlasted_trial or allowed_s(self.text, self.schema, self.rigour) > LONG_CHECK_S

    def settle(self, cause: str | None) -> None:
        if not self.cause.done():
            self.cause.set_result(cause)


def wanted_json(response_format: dict[str, Any]) -> dict[str, Any] | None:
    """The part that may hold `schema` and `strict`, or None if the format is not JSON."""
    if response_format.get("type") not in ("json_object", "json_schema"):
        return None
    # llama.cpp also takes a schema beside `type`.
    wrapper = response_format.get("json_schema")
    return wrapper if isinstance(wrapper, dict) else response_format


class FormatChecker:
    def __init__(self) -> None:
        self._waiting: dict[str | None, deque[_Check]] = {}
        self._turns = asyncio.Semaphore(MOST_PROCESSES)
        self._long_turns = asyncio.Semaphore(MOST_LONG_CHECKS)
        self._idle: dict[asyncio.subprocess.Process, asyncio.Task[None]] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    async def require(
        self, text: str, response_format: dict[str, Any] | None, tenant: str | None
    ) -> None:
        """Raises AttemptError unless the text is valid."""
        if not response_format or (wanted := wanted_json(response_format)) is None:
            return
        if isinstance(schema := wanted.get("schema"), dict):
            rigour: Rigour = "strict" if wanted.get("strict") is True else "usual"
            cause = await self._check(text, schema, tenant, rigour)
        else:
            cause = _check_plain(text, is_object=response_format["type"] == "json_object")
        if cause is not None:
            message = f"the output is invalid for response_format, as it {cause}"
            raise DemandError(message, is_blameless=cause in UNCHECKED)

    async def require_strict_calls(
        self, calls: Sequence[ToolCall], tools: Sequence[dict[str, Any]], tenant: str | None
    ) -> None:
        """Raises AttemptError unless each call of a `strict` tool is valid for its parameters."""
        schemas = strict_schemas(tools)
        for call in calls:
            schema = schemas.get(call.function.name)
            text = call.function.arguments
            if schema and (cause := await self._check(text, schema, tenant, "strict")):
                message = f"a tool call is invalid for its strict tool, as it {cause}"
                raise DemandError(message, is_blameless=cause in UNCHECKED)

    async def try_schemas(
        self, schemas_json: str, tenant: str | None, rigour: Rigour
    ) -> str | None:
        """None if this list of strict schemas can be checked. Otherwise one of `UNCHECKED`."""
        return await self._check(schemas_json, {}, tenant, rigour)

    async def aclose(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        while self._idle:
            await _end(self._idle.popitem()[0])

    def _check(
        self, text: str, schema: object, tenant: str | None, rigour: Rigour
    ) -> asyncio.Future[str | None]:
        if tenant not in self._waiting:
            self._waiting[tenant] = deque()
            self._keep(asyncio.create_task(self._serve(tenant)))
        cause = asyncio.get_running_loop().create_future()
        encoded = msgspec.json.encode(schema).decode()
        self._waiting[tenant].append(_Check(text, encoded, rigour, cause))
        return cause

    def _keep(self, task: asyncio.Task[None]) -> asyncio.Task[None]:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _serve(self, tenant: str | None) -> None:
        waiting = self._waiting[tenant]
        while waiting:
            is_long = waiting[0].is_long
            async with self._long_turns if is_long else contextlib.nullcontext(), self._turns:
                batch = _take_batch(waiting, with_long=is_long)
                try:
                    if batch:
                        async with self._process() as process:
                            await _run_batch(process, batch)
                except OSError:
                    if batch:
                        batch[0].mishaps += 1
                        if batch[0].mishaps >= _MOST_MISHAPS:
                            batch.popleft().settle(CHECKER_FAILED)
                    await asyncio.sleep(_MISHAP_PAUSE_S)
                waiting.extendleft(reversed(batch))
        del self._waiting[tenant]

    @contextlib.asynccontextmanager
    async def _process(self) -> AsyncIterator[asyncio.subprocess.Process]:
        if self._idle:
            process, expiry = self._idle.popitem()
            expiry.cancel()
        else:
            process = await asyncio.create_subprocess_exec(*_COMMAND, stdin=PIPE, stdout=PIPE)
            # The library's protocol and writer name each other, and would outlast the process.
            process._protocol.stdin = None  # type: ignore[attr-defined]
        try:
            yield process
        except BaseException:
            await _end(process)
            raise
        if process.returncode is None:
            self._idle[process] = self._keep(asyncio.create_task(self._expire(process)))

    async def _expire(self, process: asyncio.subprocess.Process) -> None:
        await asyncio.sleep(IDLE_S)
        del self._idle[process]
        await _end(process)


def _take_batch(waiting: deque[_Check], *, with_long: bool) -> deque[_Check]:
    batch: deque[_Check] = deque()
    chars = 0
    while waiting and chars < BATCH_CHARS and (with_long or not waiting[0].is_long):
        if not (check := waiting.popleft()).cause.done():
            batch.append(check)
            chars += len(check.text) + len(check.schema)
    return batch


async def _run_batch(process: asyncio.subprocess.Process, batch: deque[_Check]) -> None:
    """Settles checks from the front, and leaves the rest. Raises OSError if the process fails."""
    assert process.stdin is not None and process.stdout is not None
    if not process.stdin.is_closing():
        checks = [(check.text, check.schema, check.rigour, not check.is_long) for check in batch]
        process.stdin.write(msgspec.json.encode(checks) + b"\n")
    while (line := await process.stdout.readline()).endswith(b"\n"):
        if line == b"\n":
            return
        batch.popleft().settle(json.loads(line))
    if (ending := -await process.wait()) == signal.SIGVTALRM:
        batch[0].outlasted_trial = True
    elif ending in _CAUSES:
        batch.popleft().settle(_CAUSES[ending])
    else:
        raise ChildProcessError


async def _end(process: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    await process.wait()


def _check_plain(text: str, *, is_object: bool) -> str | None:
    """Takes linear time, so it may run on the event loop."""
    try:
        value = json.loads(text, parse_int=len, parse_constant=int)
    except (ValueError, RecursionError):
        return "is not JSON"
    return "is not a JSON object" if is_object and not isinstance(value, dict) else None
