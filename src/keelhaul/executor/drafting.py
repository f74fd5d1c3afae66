"""Which attempts' text goes to the leader as it comes, for the jobs that somebody watches."""

from dataclasses import dataclass
from random import Random

from keelhaul.executor.run import RunningJob
from keelhaul.jobs.view import Draft
from keelhaul.leader.protocol import Drafted
from keelhaul.routing.interface import Attempt


@dataclass(slots=True)
class Follow:
    """Asks the driver for the attempt's text so far, and for the rest as it comes."""

    attempt: Attempt


class DraftSender:
    """One attempt at a time is followed for a job, so side requests and hedges are left out."""

    def __init__(self, random: Random) -> None:
        self._random = random
        # Each followed attempt, and an empty draft that names it.
        self._followed: dict[RunningJob, tuple[Attempt, Draft]] = {}

    def follow(self, run: RunningJob, attempt: Attempt, number: int) -> Follow | None:
        """`attempt` is for the job's next step. Following it again repeats its text."""
        followed, draft = self._followed.get(run, (None, None))
        if draft is None or draft.step != len(run.results):
            source = self._random.randrange(1, 1 << 63)
            self._followed[run] = attempt, Draft(len(run.results), number, 0, "", source)
        elif followed is not attempt:
            return None
        return Follow(attempt)

    def note_end(self, run: RunningJob, attempt: Attempt) -> None:
        if self._followed and self._followed.get(run, (None,))[0] is attempt:
            del self._followed[run]

    def notice(self, run: RunningJob, attempt: Attempt, offset: int, text: str) -> Drafted | None:
        followed, draft = self._followed.get(run, (None, None))
        if draft is None or followed is not attempt or not run.is_watched:
            return None
        if run.is_live and draft.step == len(run.results):
            run.streaming = attempt
        return Drafted(
            run.key_hash, run.nonce, Draft(draft.step, draft.attempt, offset, text, draft.source)
        )
