"""Compares the final answers of a step's outputs: to choose among them, and to learn from them."""

import math
from collections.abc import Sequence

from keelhaul.jobs.result import Decision
from keelhaul.routing.interface import Completion
from keelhaul.routing.pool.comparison import Comparison, Vote
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Choice, Draft, Step
from keelhaul.routing.prediction.quality import Quality
from keelhaul.routing.quality_signals.agreement import Agreement, first_repeat
from keelhaul.routing.quality_signals.calibration import Calibration
from keelhaul.routing.quality_signals.decline import MARGIN_FALL, Declines
from keelhaul.routing.quality_signals.final_answer import final_answer
from keelhaul.routing.statistics import probability
from keelhaul.routing.statistics.forecast import Forecast

# About this part of the uncertainty in whether an output is right is removed by other answers.
REVEALED = 0.5
# Agreement says little about how two good models differ, and left alone that would drift. So each
# lesson also pulls its model toward its place in the configured order, with this weight.
ANCHOR = 0.3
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
        step, model = draft.run.step, draft.run.choice.model
        teaches = teaches and step.best is None
        if step.comparison is None and not (
            teaches and self._agreement.should_look(step.job.forecast, step.index)
        ):
            return
        answer = _answer(draft.completion)
        if teaches:
            self._agreement.note_output(step.job.forecast, step.index, model.position, answer)
        if step.comparison is None:
            return
        if answer is not None:
            margin = draft.prospect.margin - model.degradation.doubt
            draft.vote = Vote(model.position, margin, answer, draft.evidence)
        elif step.comparison.is_trusted:
            draft.evidence *= self._agreement.evidence_of_no_answer(step.comparison, model.position)

    def count(self, step: Step) -> None:
        """Let the answers so far decide which output is best. Side requests' outputs join in."""
        if step.comparison is None or not step.comparison.is_trusted or step.best is None:
            return
        for draft in step.voters:
            if draft not in step.drafts:
                step.drafts.append(draft)
                step.attempts += 1
        if len(step.drafts) < 2 or not step.voters:
            return
        chances = self._agreement.posterior(step.comparison, step.votes).chances()
        for draft, vote in zip(step.voters, step.votes, strict=True):
            draft.group = step.comparison.groups[vote.answer] + 1
            draft.evidence = probability.evidence_for(
                draft.prospect.chance, chances[draft.group - 1]
            )
        # Of outputs with one answer, the likeliest model's is taken to explain it best.
        step.best = max(step.drafts, key=lambda d: (round(d.confidence, 4), d.prospect.chance))

    def worths(self, step: Step, choices: Sequence[Choice]) -> list[float]:
        """How much one more answer from each model would add to the step's chance."""
        assert step.comparison is not None
        comparison, votes, habit = step.comparison, step.votes, self._agreement.habit
        posterior = self._agreement.posterior(comparison, votes)
        return [
            comparison.answered
            * posterior.worth_of_asking(
                c.prospect.margin, habit(comparison, votes, c.model.position)
            )
            for c in choices
        ]

    def recall(
        self,
        forecast: Forecast,
        index: int,
        drafts: Sequence[tuple[ModelState, Decision]],
        evidence: float,
    ) -> float | None:
        """The chance of a recorded step's committed output, which had `evidence` of its own."""
        if (comparison := self._agreement.comparison(forecast, index)) is None:
            return None
        prospects = self._quality.prospects(forecast, index, [model for model, _ in drafts])
        votes, committed = [], 0
        for model, decision in drafts:
            if decision.answer:
                is_committed = decision.outcome == "committed"
                committed = decision.answer if is_committed else committed
                margin, own = prospects[model].margin, evidence if is_committed else 1.0
                votes.append(Vote(model.position, margin, decision.answer, own))
        return self._agreement.posterior(comparison, votes).chances()[comparison.groups[committed]]

    def conclude(self, step: Step) -> None:
        """Learn from the answers, once the step is committed and its side requests have ended."""
        comparison, voters, votes = step.comparison, step.voters, step.votes
        step.voters = []
        if comparison is None or len(votes) < 2:
            return
        self._agreement.learn(comparison, votes)
        if not comparison.is_trusted:
            return
        # A model that agrees with itself may be right or merely set in its ways. So models are
        # judged only by the answers that came before any was asked again.
        drafts = voters[: first_repeat(votes)]
        if len(drafts) > 1:
            self._judge_models(step, comparison, drafts, votes[: len(drafts)])
        elif voters[0].run.host is not voters[1].run.host:
            first, second = votes[:2]
            fallen = [first._replace(margin=first.margin - MARGIN_FALL), second]
            ratio = self._log_likelihood(comparison, fallen) - self._log_likelihood(
                comparison, votes[:2]
            )
            for draft in voters[:2]:
                self._declines.note_among_peers(draft.run.host, ratio)

    def _judge_models(
        self, step: Step, comparison: Comparison, drafts: list[Draft], votes: list[Vote]
    ) -> None:
        forecast, models = step.job.forecast, [draft.run.choice.model for draft in drafts]
        # Many steps are in flight at once, and must not all correct the same outdated prediction.
        prospects = list(self._quality.prospects(forecast, step.index, models).values())
        votes = [v._replace(margin=p.margin) for v, p in zip(votes, prospects, strict=True)]
        chances = self._agreement.posterior(comparison, votes).chances()
        level = sum([prospect.learned for prospect in prospects]) / len(prospects)
        for draft, model, vote, prospect in zip(drafts, models, votes, prospects, strict=True):
            model.compared = True
            own = probability.judged(prospect.chance, vote.evidence)
            verdict = chances[comparison.groups[vote.answer]] - own, REVEALED * own * (1 - own)
            self._calibration.learn(model, draft.signals, verdict, of_output=True)
            self._declines.note(
                draft.run.host, self._log_ratio(comparison, votes, model, -MARGIN_FALL)
            )
            curvature = REVEALED * probability.information(prospect.margin)
            gradient = self._log_ratio(comparison, votes, model, NUDGE) / NUDGE
            gradient -= (
                ANCHOR * curvature * probability.bounded(prospect.learned - level, ANCHOR_REACH)
            )
            lesson = gradient / prospect.deviation, curvature / prospect.deviation**2
            self._quality.learn(forecast, step.index, model, lesson)
            forecast.ease.learn(model.position, lesson)

    def _log_ratio(
        self, comparison: Comparison, votes: list[Vote], model: ModelState, shift: float
    ) -> float:
        """How much likelier the answers would be if the model's margin were higher by `shift`."""
        shifted = [
            vote._replace(margin=vote.margin + shift) if vote.model == model.position else vote
            for vote in votes
        ]
        return self._log_likelihood(comparison, shifted) - self._log_likelihood(comparison, votes)

    def _log_likelihood(self, comparison: Comparison, votes: list[Vote]) -> float:
        """Of the answers' pattern, given what each output showed by itself."""
        alone = [1 + probability.chance(vote.margin) * (vote.evidence - 1) for vote in votes]
        return math.log(self._agreement.posterior(comparison, votes).likelihood / math.prod(alone))


def _answer(completion: Completion) -> int | None:
    if completion.tool_calls:
        calls = [call.function for call in completion.tool_calls]
        return hash(tuple([(call.name, final_answer(call.arguments)) for call in calls]))
    text = final_answer(completion.text) if completion.finish_reason == "stop" else None
    return None if text is None else hash(text)
