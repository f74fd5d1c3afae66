"""How many background jobs an executor takes from its leader, and which it gives back."""

import math
from collections.abc import Collection

from keelhaul.executor.run import Run
from keelhaul.routing.interface import BackgroundRoom

# Some jobs are between steps, and others must be at hand when a slot comes free.
_JOBS_A_REQUEST = 1.5
_SPARE_JOBS = 32
_STUCK_S = 3.0


def window(room: BackgroundRoom) -> int:
    return math.ceil(_JOBS_A_REQUEST * (room.running + room.free)) + _SPARE_JOBS


class StuckJobs:
    """Finds the jobs that wait for a busy model, and keep out others that could use an idle one."""

    def __init__(self) -> None:
        self._flowing_at = -math.inf

    def find(self, now: float, room: BackgroundRoom, runs: Collection[Run]) -> list[Run]:
        if room.free <= room.running / 4:
            self._flowing_at = now
        if now - self._flowing_at < _STUCK_S:
            return []
        self._flowing_at = now
        held = [run for run in runs if run.is_background]
        if len(held) < window(room) - _SPARE_JOBS / 2:
            return []
        # Only this router knows which servers a step has failed on, or may have crashed.
        return [run for run in held if run.may_move(now) and not run.has_failed]
