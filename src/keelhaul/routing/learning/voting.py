"""Compares the final answers of a step's outputs: to choose among them, and to learn from them."""

import math
from collections.abc import Sequence

from keelhaul.routing.estimates import odds
from keelhaul.routing.estimates.ballot import Ballot, Vote
from keelhaul.routing.estimates.final_answer import final_answer
from keelhaul.routing.learning.agreement import Agreement
from keelhaul.routing.learning.calibration import Calibration
from keelhaul.routing.learning.decline import MARGIN_FALL, Declines
from keelhaul.routing.learning.quality import Quality
from keelhaul.routing.pool.work import Choice, Draft, Step

# About this part of the uncertainty in whether an output is right is removed by other answers.
REVEALED = 0.5
# Agreement says little about how two good models differ, and left alone that would drift. So each
# lesson also pulls its model toward its place in the configured order, with this weight.
ANCHOR = 0.5
# The pull stops growing at this distance, so that clear evidence overcomes it.
ANCHOR_REACH = 0.3
# The step in a margin by which the likelihood is differentiated.
NUDGE = 0.001


class Voting:
    def __init__(
        self, agreement: Agreement, quality: Quality, calibration: Calibration, declines: Declines
    ) -> None:
        self._agreement = agreement
        self._quality = quality
        self._calibration = calibration
        self._declines = declines

    def read(self, draft: Draft, teaches: bool) -> None:
        """Find the output's answer, if it will be compared or will teach where answers occur."""
        step, tier = draft.run.step, draft.run.choice.tier
        teaches = teaches and step.best is None
        if step.ballot is None and not teaches:
            return
        completion = draft.completion
        text = final_answer(completion.text) if completion.finish_reason == "stop" else None
        answer = None if text is None else hash(text)
        if teaches:
            self._agreement.note_output(step.job.forecast, step.index, tier.position, answer)
        if step.ballot is None:
            return
        if answer is not None:
            draft.vote = Vote(tier.position, draft.prospect.margin, answer, draft.evidence)
        elif step.ballot.is_trusted:
            draft.evidence *= self._agreement.evidence_of_no_answer(step.ballot, tier.position)

    def count(self, step: Step) -> None:
        """Let the answers so far decide which output is best. Side requests' outputs join in."""
        if step.ballot is None or not step.ballot.is_trusted or step.best is None:
            return
        for draft in step.voters:
            if draft not in step.drafts:
                step.drafts.append(draft)
                step.attempts += 1
        if len(step.drafts) < 2 or not step.voters:
            return
        chances = self._agreement.poll(step.ballot, step.votes).chances()
        for draft, vote in zip(step.voters, step.votes, strict=True):
            draft.group = step.ballot.groups[vote.answer] + 1
            draft.evidence = odds.evidence_for(draft.prospect.chance, chances[draft.group - 1])
        # Of outputs with one answer, the likeliest model's is taken to explain it best.
        step.best = max(step.drafts, key=lambda d: (round(d.confidence, 4), d.prospect.chance))

    def worths(self, step: Step, choices: Sequence[Choice]) -> list[float]:
        """How much one more answer from each model would add to the step's chance."""
        assert step.ballot is not None
        ballot, votes, habit = step.ballot, step.votes, self._agreement.habit
        poll = self._agreement.poll(ballot, votes)
        return [
            ballot.answered
            * poll.worth_of_asking(c.prospect.margin, habit(ballot, votes, c.tier.position))
            for c in choices
        ]

    def conclude(self, step: Step) -> None:
        """Learn from the answers, once the step is committed and its side requests have ended."""
        ballot, voters, votes = step.ballot, step.voters, step.votes
        step.voters = []
        if ballot is None or len(votes) < 2:
            return
        self._agreement.learn(ballot, votes)
        if not ballot.is_trusted:
            return
        forecast, hosts = step.job.forecast, {}
        for draft in reversed(voters):
            hosts[draft.run.choice.tier] = draft.run.host
        # Many steps are in flight at once, and must not all correct the same outdated prediction.
        prospects = self._quality.prospects(forecast, step.index, hosts)
        votes = [
            vote._replace(margin=prospects[draft.run.choice.tier].margin)
            for draft, vote in zip(voters, votes, strict=True)
        ]
        chances = self._agreement.poll(ballot, votes).chances()
        for draft, vote in zip(voters, votes, strict=True):
            own = odds.judged(odds.chance(vote.margin), vote.evidence)
            lesson = chances[ballot.groups[vote.answer]] - own, REVEALED * own * (1 - own)
            self._calibration.learn(draft.run.choice.tier, draft.signals, lesson)
        as_predicted, lessons = self._log_likelihood(ballot, votes), {}
        level = sum([prospect.learned for prospect in prospects.values()]) / len(prospects)
        for tier, prospect in prospects.items():
            nudged, fallen = (
                self._log_likelihood(ballot, _shifted(votes, tier.position, shift)) - as_predicted
                for shift in (NUDGE, -MARGIN_FALL)
            )
            self._declines.note(hosts[tier], fallen)
            curvature = REVEALED * odds.information(prospect.margin)
            gradient = nudged / NUDGE - ANCHOR * curvature * odds.bounded(
                prospect.learned - level, ANCHOR_REACH
            )
            lessons[tier] = gradient / prospect.deviation, curvature / prospect.deviation**2
            tier.compared = True
        self._quality.learn_from_poll(forecast, step.index, lessons)

    def _log_likelihood(self, ballot: Ballot, votes: list[Vote]) -> float:
        """Of the answers' pattern, given what each output showed by itself."""
        alone = [1 + odds.chance(vote.margin) * (vote.evidence - 1) for vote in votes]
        return math.log(self._agreement.poll(ballot, votes).likelihood / math.prod(alone))


def _shifted(votes: list[Vote], model: int, shift: float) -> list[Vote]:
    return [v._replace(margin=v.margin + shift) if v.model == model else v for v in votes]
