"""Limits how many steps an executor's jobs have under way beside one another.

A job of a few kilobytes can have hundreds of items ready, and each that gets a branch takes memory
and the router's time. Past the limit a job still runs a step at a time, and widens as those commit.
"""

from collections.abc import Hashable

from keelhaul.admission.fair_share import FairShare
from keelhaul.executor.run import Branch, RunningJob
from keelhaul.jobs.step_ids import StepId, index_of

# A few times what an executor's slots can run. Background jobs have as many again.
_LIMIT = 10_000
# A job leaves some of its holder's share free. Otherwise the first jobs would take back each branch
# that they gave up, and later ones would get none.
_HELD_FOR_EACH_SPARED = 4
# What a new holder gets once the limit is reached.
_FEW = 3
# Each request has its own copy of its prompt. One holder may have 80% of the first amount. The
# limit on branches sees to prompts under the second.
_PROMPT_BYTES, _SMALL_PROMPT_BYTES = 320 << 20, 32 << 10


class Branching:
    def __init__(self) -> None:
        self._normal, self._background = FairShare(_LIMIT), FairShare(_LIMIT)
        # By whether the jobs are background jobs.
        self._prompts = FairShare(_PROMPT_BYTES), FairShare(_PROMPT_BYTES)

    @property
    def count(self) -> int:
        """The branches beyond each job's first."""
        return self._normal.used + self._background.used

    def widen(self, now: float, run: RunningJob) -> list[Branch]:
        """Give branches to as many of its ready steps as there is room for, and return those."""
        share, room = self._share_of(run), 0
        wanted = min(len(run.unstarted), run.most_branches - len(run.branches))
        if wanted > 0 and not run.counted_branches:
            run.branch_holder = _holder(run, share)
        wanted = min(wanted, _FEW) if share.used >= share.limit else wanted
        while room < wanted:
            spared = (run.counted_branches + room) // _HELD_FOR_EACH_SPARED
            if not share.fits(run.branch_holder, room + 1 + spared):
                break
            if (room or run.branches) and not self._count_prompt(run, run.unstarted[room]):
                break
            room += 1
        branches = run.branch_out(now, max(len(run.branches) + room, 1))
        self.recount(run)
        return branches

    def recount(self, run: RunningJob) -> None:
        """Call when some of its branches have ended."""
        if (further := max(len(run.branches) - 1, 0)) != run.counted_branches:
            self._share_of(run).add(run.branch_holder, further - run.counted_branches)
            run.counted_branches = further
        if run.counted_prompts:
            for step in run.counted_prompts.keys() - run.branches.keys():
                holder, size = run.counted_prompts.pop(step)
                self._prompts[run.is_background].add(holder, -size)

    def _count_prompt(self, run: RunningJob, step: StepId) -> bool:
        """False if there is no room for it."""
        if (size := _prompt_bytes(run, step) - _SMALL_PROMPT_BYTES) > 0:
            if not (share := self._prompts[run.is_background]).has_room(run.branch_holder, size):
                return False
            share.add(run.branch_holder, size)
            run.counted_prompts[step] = run.branch_holder, size
        return True

    def _share_of(self, run: RunningJob) -> FairShare:
        return self._background if run.is_background else self._normal


def _prompt_bytes(run: RunningJob, step: StepId) -> int:
    """About the most that its request can take. A character is up to four bytes."""
    if (job_bytes := run.request_bytes + run.shown_bytes) <= _SMALL_PROMPT_BYTES:
        return job_bytes
    if run.request.sends_images(run.request.steps[index_of(step)]):
        return job_bytes
    chars = run.progress.inputs(step).prompt_chars()
    return min(4 * chars, max(chars, job_bytes))


def _holder(run: RunningJob, share: FairShare) -> Hashable:
    """A tenant has a share for each set of models, so a queue for one leaves the others usable."""
    step = run.request.steps[index_of(run.unstarted[-1])]
    # A new holder is never refused, so past the limit a tenant gets no further ones.
    if share.used >= share.limit:
        return run.tenant
    return run.tenant, frozenset(step.models or ()), step.min_model, step.max_model
