"""Holds back a live step that has moved, until its watchers have reported the text that they have.

See `leader/drafts.py`.
"""

import math

from keelhaul.executor.run import Branch, RunningJob
from keelhaul.jobs.records import Answered, Unattended
from keelhaul.jobs.transcript import TranscriptReader
from keelhaul.leader.attendance import LEASE_S
from keelhaul.routing.interface import Stem

# A watcher that has not answered by then may be gone, and the step must not wait for it for ever.
REPORTS_WITHIN_S = 1.0
# A job that has only one reader waits this much longer for it. If that reader is still silent by
# then, the leader has suspended or cancelled the job.
SOLE_READER_S = LEASE_S + 2.0
# A new leader may hand a job out before its watchers have subscribed there, within this time.
_SUBSCRIBING_S = 2.0


class StemGate:
    def __init__(self) -> None:
        # Each step that waits, and until when.
        self._waiting: dict[Branch, float] = {}
        self._subscribed_by = -math.inf

    def note_new_leader(self, now: float) -> None:
        self._subscribed_by = now + _SUBSCRIBING_S

    def admits(self, now: float, branch: Branch) -> bool:
        """Gives the step its stem, if it has one. After a no, it must be taken from here."""
        run, audience = branch.run, branch.run.audience
        if branch.step in run.stems:
            # No watcher can have more than its last executor had.
            branch.stem = run.stems.pop(branch.step)
            return True
        if not (run.handout and branch.is_live):
            return True
        if self._awaits_reports(now, run) and not branch.has_awaited_stem:
            self._waiting[branch], branch.has_awaited_stem = now + REPORTS_WITHIN_S, True
            return False
        if audience is not None and (held := audience.longest) is not None:
            reasoning, text = TranscriptReader().split(held.text)
            branch.stem, audience.longest = Stem(text, held.model, reasoning=reasoning), None
        return True

    def _awaits_reports(self, now: float, run: RunningJob) -> bool:
        """A client that has just resumed has no text, and may subscribe before the one that has."""
        if _lacks_its_reader(run):
            return True
        audience = run.audience
        if audience is not None and (audience.awaits_reports or audience.longest):
            return audience.awaits_reports
        return now < self._subscribed_by

    def take_if_told(self, now: float, run: RunningJob) -> Branch | None:
        """The job's waiting step, once all its watchers have reported."""
        branch, is_told = run.spotlight, not self._awaits_reports(now, run)
        return branch if is_told and branch and self._waiting.pop(branch, None) else None

    def take_overdue(self, now: float) -> list[Branch]:
        """Call at each tick. It also reminds the watchers of the steps that go on waiting."""
        due = [
            branch
            for branch, until in self._waiting.items()
            if now >= until + (SOLE_READER_S if _lacks_its_reader(branch.run) else 0.0)
        ]
        for branch in due:
            del self._waiting[branch]
        for branch in self._waiting:
            if branch.run.audience is not None:
                branch.run.audience.ask_again()
        return due


def _lacks_its_reader(run: RunningJob) -> bool:
    """A keyless chat's text has no second copy, so a new start would break it or be for nobody."""
    if not run.request.attended or (run.audience and run.audience.has_any_report):
        return False
    # After either, the job goes on although no stream may be open.
    return not any(isinstance(entry.record, Answered | Unattended) for entry in run.history)
