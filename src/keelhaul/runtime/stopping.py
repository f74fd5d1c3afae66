"""The order in which a process that was told to stop lets go of its work."""

import asyncio

from keelhaul.api.server import NOTICE_S, ApiServer
from keelhaul.runtime.siblings import Siblings
from keelhaul.runtime.worker import Worker

# After `cluster.drain_s`: for the last short requests, and then for peers to witness the stop.
_LAST_REQUESTS_S, _WITNESS_S = 0.5, 2.0
# With slow disks or links the witnesses take this much from the drain, as a stop without them might
# need an operator.
_MOST_MORE_WITNESS_S = 3.0
_MEETING_S = 0.25


def longest_stop_s(drain_s: float) -> float:
    """Whatever hangs, be it a disk or another worker, the process ends after this long."""
    return max(drain_s, NOTICE_S) + _LAST_REQUESTS_S + _WITNESS_S + 4 * _MEETING_S


async def stop_working(
    api: ApiServer, worker: Worker | None, siblings: Siblings, drain_s: float
) -> None:
    """Let callers and then steps finish. Either may need another worker, so all wait."""
    now = asyncio.get_running_loop().time
    end = now() + max(drain_s, NOTICE_S)
    last = end + _LAST_REQUESTS_S + _WITNESS_S
    partitions = ({} if worker is None else worker.partitions).values()

    def drained_by() -> float:
        needed_s = max((kept.replica.witnessing_s for kept in partitions), default=0.0)
        return end - min(needed_s, _MOST_MORE_WITNESS_S)

    siblings.stop()
    draining = asyncio.create_task(api.drain(drained_by() - now()))
    if worker is not None:
        await worker.hand_over()
    await draining
    await siblings.meet(drained_by() + _MEETING_S)
    closing, until = asyncio.create_task(api.stop(last - now())), drained_by()
    for partition in partitions:
        partition.path.end_waits()
    if worker is not None:
        await worker.finish_steps(until)
    # A slow client must not use up the witnesses' time.
    await asyncio.wait([closing], timeout=until + _LAST_REQUESTS_S - now())
    await siblings.meet(until + _LAST_REQUESTS_S + _MEETING_S)
    await asyncio.gather(*(partition.stop_writing(last) for partition in partitions))
    await closing
    await siblings.wait(last + 2 * _MEETING_S)
