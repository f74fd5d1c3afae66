"""The order in which a process that was told to stop lets go of its work."""

import asyncio
import time

from keelhaul.api.server import NOTICE_S, ApiServer
from keelhaul.runtime.siblings import Siblings
from keelhaul.runtime.worker import Worker

# After `cluster.drain_s`: for the last short requests, and then for peers to witness the stop.
_LAST_REQUESTS_S, _WITNESS_S = 0.5, 2.0
# With slow disks or links the witnesses take this much from the drain, as a stop without them might
# need an operator.
_MOST_MORE_WITNESS_S = 3.0
_MEETING_S = 0.25
# For the outputs that a judge has not graded in time to be committed, and to reach their chats.
_LAST_COMMITS_S = 2.0


class Drain:
    """The time that a stop gives to work. It begins again with each step of a chat under way.

    A chat at one worker may need any other, so they all keep the same time.
    """

    def __init__(self, drain_s: float, siblings: Siblings) -> None:
        self._drain_s, self._siblings = drain_s, siblings
        self.least_s = max(drain_s, NOTICE_S)
        self._least_end = time.monotonic() + self.least_s

    def added_s(self) -> float:
        return max(self._siblings.chat_step_at + self._drain_s - self._least_end, 0.0)

    def sleep_until_overdue(self) -> None:
        """Whatever hangs, be it a disk or another worker, the process must end on return."""
        latest = self._least_end + _LAST_REQUESTS_S + _WITNESS_S + 4 * _MEETING_S
        while (left_s := latest + self.added_s() - time.monotonic()) > 0:
            time.sleep(left_s)


async def stop_working(
    api: ApiServer, worker: Worker | None, siblings: Siblings, drain: Drain
) -> None:
    """Let callers and then steps finish. Either may need another worker, so all wait."""
    now = asyncio.get_running_loop().time
    end = now() + drain.least_s
    partitions = ({} if worker is None else worker.partitions).values()

    def more_witness_s() -> float:
        needed_s = max((kept.replica.witnessing_s for kept in partitions), default=0.0)
        return min(needed_s, _MOST_MORE_WITNESS_S)

    def drained_by() -> float:
        return end + drain.added_s() - more_witness_s()

    # The API's drain goes by this first figure.
    first_witness_s = more_witness_s()

    def grades_end_at() -> float:
        # What slows the witnesses slows the last commits too.
        slow_s = 2 * max(first_witness_s, more_witness_s())
        return end + drain.added_s() - slow_s - _LAST_COMMITS_S

    siblings.stop()
    api.shared.on_chat_step = siblings.note_chat_step
    draining = asyncio.create_task(api.drain(end - first_witness_s - now(), drain.added_s))
    if worker is not None:
        await worker.hand_over(grades_end_at)
    await draining
    await siblings.meet(lambda: drained_by() + _MEETING_S)
    last = end + drain.added_s() + _LAST_REQUESTS_S + _WITNESS_S
    closing, until = asyncio.create_task(api.stop(last - now())), drained_by()
    for partition in partitions:
        partition.path.end_waits()
    if worker is not None:
        await worker.finish_steps(until)
    await siblings.meet(lambda: until + _MEETING_S)
    if worker is not None:
        await worker.report_last_usage(until)
    # A slow client must not use up the witnesses' time.
    await asyncio.wait([closing], timeout=until + _LAST_REQUESTS_S - now())
    await siblings.meet(lambda: until + _LAST_REQUESTS_S + _MEETING_S)
    await asyncio.gather(*(partition.stop_writing(last) for partition in partitions))
    await closing
    await siblings.wait(last + 2 * _MEETING_S)
