"""The order in which a process that was told to stop lets go of its work."""

import asyncio
import math
import time

from keelhaul.api.server import NOTICE_S, ApiServer
from keelhaul.config.schema import Cluster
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
# Without `cluster.drain_s`, the process has ended after this long, whatever still flows.
_LONGEST_S = 900.0 - 4.0
# Each sign of work that is worth the wait keeps the stop this far away, which outlasts an election.
_PROLONGED_S = 12.0
# Long steps are handed over, and own streams looked at, from this long before the end.
_LOOKING_S = 16.0
# A service manager or a terminal may send one signal to every process, which then pass it on.
_SAME_SIGNAL_S = 1.0


class Drain:
    """The time that a stop gives to work. One worker's may need any other, so all keep one time."""

    def __init__(self, cluster: Cluster, siblings: Siblings) -> None:
        self._drain_s, self._siblings = cluster.least_drain_s, siblings
        self.least_s, self._began = max(self._drain_s, NOTICE_S), time.monotonic()
        self._least_end = self._began + self.least_s
        self.looks_after_s = max(self.least_s - _LOOKING_S, self.least_s / 3)
        self._longest_end = self._began + _LONGEST_S if cluster.drain_s is None else -math.inf
        self._is_hurried = False

    def added_s(self) -> float:
        return max(self._siblings.prolonged_until - self._least_end, 0.0)

    def begin_again(self) -> None:
        """For each step of a chat under way."""
        if not self._is_hurried:
            self._siblings.prolong(time.monotonic() + self._drain_s)

    def prolong(self) -> None:
        """For work that flows, and that the end of the stop would throw away."""
        if not self._is_hurried:
            self._siblings.prolong(min(time.monotonic() + _PROLONGED_S, self._longest_end))

    def hurry(self) -> None:
        """For a second signal. The stop is prolonged no further."""
        if time.monotonic() > self._began + _SAME_SIGNAL_S and not self._is_hurried:
            self._is_hurried = True
            self._siblings.stop()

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

    def last_at() -> float:
        return end + drain.added_s() + _LAST_REQUESTS_S + _WITNESS_S

    # The API's drain goes by this first figure.
    first_witness_s = more_witness_s()

    def grades_end_at() -> float:
        # What slows the witnesses slows the last commits too.
        slow_s = 2 * max(first_witness_s, more_witness_s())
        return end + drain.added_s() - slow_s - _LAST_COMMITS_S

    siblings.stop()
    api.shared.on_chat_step = drain.begin_again
    reporting = asyncio.create_task(api.report_flow(drain.looks_after_s, drain.prolong))
    draining = asyncio.create_task(api.drain(end - first_witness_s - now(), drain.added_s))
    if worker is not None:
        long_steps = worker.executor.long_steps
        seeing_off = asyncio.create_task(long_steps.see_off(drain.looks_after_s, drain.prolong))
        await worker.hand_over(grades_end_at)
    await draining
    reporting.cancel()
    await siblings.meet(lambda: drained_by() + _MEETING_S)
    closing = asyncio.create_task(api.stop(last_at() - now()))
    for partition in partitions:
        partition.path.end_waits()
    if worker is not None:
        await worker.finish_steps(drained_by)
        seeing_off.cancel()
    await siblings.meet(lambda: drained_by() + _MEETING_S)
    until, last = drained_by(), last_at()
    if worker is not None:
        await worker.report_last_usage(until)
    # A slow client must not use up the witnesses' time.
    await asyncio.wait([closing], timeout=until + _LAST_REQUESTS_S - now())
    await siblings.meet(lambda: until + _LAST_REQUESTS_S + _MEETING_S)
    await asyncio.gather(*(partition.stop_writing(last) for partition in partitions))
    await closing
    await siblings.wait(last + 2 * _MEETING_S)
