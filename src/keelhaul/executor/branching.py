"""Limits how many steps an executor's jobs have under way beside one another.

A job of a few kilobytes can have hundreds of items ready, and each that gets a branch takes memory
and the router's time. Past the limit a job still runs a step at a time, and widens as those commit.
"""

from keelhaul.admission.fair_share import FairShare
from keelhaul.executor.run import MOST_BRANCHES, Branch, RunningJob

# A few times what an executor's slots can run. Background jobs have as many again.
_LIMIT = 10_000


class Branching:
    def __init__(self) -> None:
        self._normal, self._background = FairShare(_LIMIT), FairShare(_LIMIT)

    @property
    def count(self) -> int:
        """The branches beyond each job's first."""
        return self._normal.used + self._background.used

    def widen(self, now: float, run: RunningJob) -> list[Branch]:
        """Give branches to as many of its ready steps as there is room for, and return those."""
        share, room = self._share_of(run), 0
        wanted = min(len(run.unstarted), MOST_BRANCHES - len(run.branches))
        while room < wanted and share.fits(run.tenant, room + 1):
            room += 1
        branches = run.branch_out(now, max(len(run.branches) + room, 1))
        self.recount(run)
        return branches

    def recount(self, run: RunningJob) -> None:
        """Call when some of its branches have ended."""
        if (further := max(len(run.branches) - 1, 0)) != run.counted_branches:
            self._share_of(run).add(run.tenant, further - run.counted_branches)
            run.counted_branches = further

    def _share_of(self, run: RunningJob) -> FairShare:
        return self._background if run.is_background else self._normal
