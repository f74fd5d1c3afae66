"""Makes a plan in a process of its own, since that takes many seconds of CPU."""

import asyncio
import gc
import multiprocessing
import os
import signal
import sys
from collections.abc import Mapping
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress

import msgspec

from keelhaul.planning.plan import Plan, PlanError
from keelhaul.planning.traces import Traffic

_GENTLY = "--gently"


async def plan_in_a_process(
    traffic: bytes, servers: Mapping[str, int], load: float, *, gently: bool = False
) -> Plan:
    """`traffic` is JSON. `gently` keeps to one core, at the lowest priority. Raises PlanError."""
    pipe = asyncio.subprocess.PIPE
    # In a session of its own it gets no Ctrl-C, and so prints no traceback.
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-P", "-m", __name__, *[_GENTLY] * gently),
        stdin=pipe,
        stdout=pipe,
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        start_new_session=True,
    )
    try:
        question = msgspec.json.encode((msgspec.Raw(traffic), dict(servers), load))
        output, _ = await process.communicate(question)
    finally:
        if process.returncode is None:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            await process.wait()
    if process.returncode:
        raise PlanError(f"The process that makes the plan ended with status {process.returncode}.")
    answer: Plan | str = msgspec.json.decode(output, type=Plan | str)
    if isinstance(answer, str):
        raise PlanError(answer)
    return answer


def _main() -> None:
    if is_gentle := _GENTLY in sys.argv:
        os.nice(19)
    # Nearly all that it makes lives to the end of a replay.
    gc.set_threshold(200_000)
    # Imported here so that a client does not load numpy and the router.
    from keelhaul.planning.forecast import make_plan

    asked = msgspec.json.decode(sys.stdin.buffer.read(), type=tuple[Traffic, dict[str, int], float])
    try:
        with ProcessPoolExecutor(2, multiprocessing.get_context("fork")) as helpers:
            plan = make_plan(*asked, mapper=map if is_gentle else helpers.map)
        sys.stdout.buffer.write(msgspec.json.encode(plan))
    except PlanError as error:
        sys.stdout.buffer.write(msgspec.json.encode(str(error)))


if __name__ == "__main__":
    _main()
