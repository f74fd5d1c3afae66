"""Which attempts' text goes out as it comes, for the jobs that somebody watches."""

from dataclasses import dataclass
from random import Random

from keelhaul.executor.audience import Audience
from keelhaul.executor.run import Branch
from keelhaul.jobs.view import Draft
from keelhaul.routing.interface import Attempt


@dataclass(slots=True)
class Follow:
    """Asks the driver for the attempt's text so far, and for the rest as it comes."""

    attempt: Attempt


class DraftSender:
    """Sends the text of a step's latest attempt to have any, or for a live step, of its first."""

    def __init__(self, random: Random) -> None:
        self._random = random
        # Each followed attempt, with an empty draft that names it.
        self._followed: dict[Attempt, Draft] = {}

    def follow(self, attempt: Attempt, number: int) -> Follow | None:
        """`attempt` is for its branch's step at hand. Following it again repeats its text."""
        if attempt.is_side:
            return None
        if attempt not in self._followed:
            source = self._random.randrange(1, 1 << 63)
            self._followed[attempt] = Draft(attempt.inputs.id, number, 0, "", source)
        return Follow(attempt)

    def unfollow(self, attempt: Attempt) -> None:
        self._followed.pop(attempt, None)

    def is_overshadowed(self, branch: Branch, attempt: Attempt) -> bool:
        """Whether a live step's watchers have another attempt's reasoning, and need this one's."""
        audience, own = branch.run.audience, self._followed.get(attempt)
        if not (own and audience and branch.is_live and branch.streaming is None):
            return False
        if audience.latest in (None, own):
            return False
        return not attempt.is_thinking or audience.latest not in map(
            self._followed.get, branch.requests
        )

    def send(self, branch: Branch, attempt: Attempt, offset: int, text: str) -> Audience | None:
        """Returns the audience if the step is live, since no other attempt can then take over."""
        draft, run = self._followed.get(attempt), branch.run
        if draft is None or run.audience is None or draft.step != branch.step:
            return None
        if branch.streaming is not attempt:
            if branch is not run.spotlight or (branch.is_live and branch.streaming is not None):
                return None
            if branch.is_live and not attempt.is_thinking:
                branch.streaming = attempt
        writer = attempt.model if attempt.may_be_continued and branch.is_live else ""
        run.audience.add(draft, offset, text, writer)
        return run.audience if branch.streaming is attempt else None
