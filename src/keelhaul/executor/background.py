"""How many background jobs an executor takes from its leader, and which it gives back."""

import heapq
import math
from bisect import bisect
from collections.abc import Collection
from itertools import accumulate

from keelhaul.executor.run import RunningJob
from keelhaul.executor.slot_assignment import SlotAssignment
from keelhaul.routing.interface import BackgroundRoom

# Some jobs are between steps, and others must be at hand when a slot comes free.
_JOBS_A_REQUEST = 1.5
_SPARE_JOBS = 32
_STUCK_S = 3.0
_MOST_GIVEN_BACK = 1000
# Each job that is given back is replaced by one that must be unpacked and priced, and this goes on
# for as long as they all wait for a busy model.
_MOST_ROTATED_BYTES = 16 << 20
_MOST_KEPT = 5000


def window(room: BackgroundRoom) -> int:
    return math.ceil(_JOBS_A_REQUEST * (room.running + room.free)) + _SPARE_JOBS


class SurplusJobs:
    """Finds the jobs to give back.

    Some are left over when normal jobs have taken their room. Others wait for a busy model, and
    keep out jobs that could use an idle one.
    """

    def __init__(self) -> None:
        self._flowing_at = -math.inf
        # Waiting jobs that cannot be given back. They are held beside the window, not in it.
        self.kept = 0

    def find(
        self,
        now: float,
        room: BackgroundRoom,
        runs: Collection[RunningJob],
        assignment: SlotAssignment,
    ) -> list[RunningJob]:
        """Call about once a second."""
        held, out = [run for run in runs if run.is_background], set(assignment.down)
        movable = [run for run in held if run.may_move()]
        # Only this router knows which servers a step has failed on. Asking a working one again
        # would spend its attempts.
        waiting = [run for run in movable if run.failed_on <= out]
        self.kept = min(len(movable) - len(waiting), _MOST_KEPT)
        count = len(held) - self.kept
        # Servers may be failing because of the very jobs that are held, which only others can show.
        is_stopped = (bool(out) or assignment.is_throttled) and not (room.running or room.free)
        if (room.free <= room.running / 4 and not is_stopped) or count < window(
            room
        ) - _SPARE_JOBS / 2:
            self._flowing_at = now
        if now - self._flowing_at >= _STUCK_S:
            self._flowing_at = now
            # A move would give one that keeps failing a new time of grace.
            stuck = [run for run in waiting if not (is_stopped and run.failed_on)]
            sizes = list(accumulate([run.held_bytes for run in stuck[:_MOST_GIVEN_BACK]]))
            return stuck[: max(bisect(sizes, _MOST_ROTATED_BYTES), 1)]
        excess = min(count - 2 * window(room), _MOST_GIVEN_BACK)
        return heapq.nlargest(
            excess, waiting, key=lambda run: (-len(run.progress.outputs), run.accepted_at)
        )
