"""Compares the final answers of a step's outputs: to choose among them, and to learn from them."""

from collections.abc import Sequence

from keelhaul.jobs.result import Decision
from keelhaul.routing.interface import Completion
from keelhaul.routing.pool.comparison import Comparison, Vote
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Choice, Draft, Step
from keelhaul.routing.prediction.quality import Quality
from keelhaul.routing.quality_signals import server_decline
from keelhaul.routing.quality_signals.agreement import (
    Agreement,
    first_repeat,
    next_voter,
    pattern_of,
)
from keelhaul.routing.quality_signals.calibration import Calibration
from keelhaul.routing.quality_signals.decline import Declines
from keelhaul.routing.quality_signals.final_answer import SHORT_CHARS, final_answer
from keelhaul.routing.quality_signals.vote_posterior import (
    PARTS,
    log_ratio,
    posterior,
    rounded,
    worth_of_asking,
)
from keelhaul.routing.statistics import probability
from keelhaul.routing.statistics.forecast import Forecast
from keelhaul.routing.statistics.probability import Prospect
from keelhaul.routing.statistics.sampler import Sampler

# About this part of the uncertainty in whether an output is right is removed by other answers.
REVEALED = 0.5
# Agreement says little about how two good models differ, and left alone that would drift. So each
# lesson also pulls its model toward its place in the configured order, with this weight.
ANCHOR = 0.15
# The pull stops growing at this distance, so that clear evidence overcomes it.
ANCHOR_REACH = 0.3
# Models that share their mistakes agree as if they were right, and all would soon pass for
# faultless. So without scores, a margin that has risen this far is pulled back, with this weight.
# They would also outvote the strongest model, which is as firmly kept from falling behind them.
MOST_RISE = 0.2
CEILING = 3.0


class Voting:
    def __init__(
        self, agreement: Agreement, quality: Quality, calibration: Calibration, declines: Declines
    ) -> None:
        self._agreement = agreement
        self._quality = quality
        self._calibration = calibration
        self._declines = declines
        self._sampler = Sampler()

    def tick(self) -> None:
        self._sampler.tick()
        self._agreement.refresh()

    def read(self, draft: Draft, teaches: bool) -> None:
        """Find the output's answer, if it will be compared or will teach where answers occur."""
        step, model = draft.run.step, draft.run.choice.model
        teaches = teaches and step.best is None and step.original is None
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
            draft.vote = _vote(model, draft.prospect, draft.evidence, answer)
        elif step.comparison.is_trusted:
            draft.evidence *= self._agreement.evidence_of_no_answer(step.comparison, model.position)

    def count(self, step: Step) -> None:
        """Let the answers so far decide which output is best. Side requests' outputs join in."""
        comparison = step.comparison
        if comparison is None or not comparison.is_trusted:
            return
        if len(step.voters) in (2, 3) and not step.voters[-1].group:
            self._note_latest(comparison, step.voters)
        if step.best is None:
            return
        for draft in step.voters:
            if draft not in step.drafts:
                step.drafts.append(draft)
                step.attempts += 1
        if len(step.drafts) < 2 or not step.voters:
            return
        pattern = pattern_of(comparison, step.votes)
        chances = posterior(comparison.collision, pattern).chances
        for draft, (_, group) in zip(step.voters, pattern, strict=True):
            draft.group = group + 1
            draft.evidence = probability.evidence_for(draft.prospect.chance, chances[group])
        # Of outputs with one answer, the likeliest model's is taken to explain it best.
        step.best = max(step.drafts, key=lambda d: (round(1e4 * d.confidence), d.prospect.chance))

    def _note_latest(self, comparison: Comparison, drafts: list[Draft]) -> None:
        """At once, or the steps that are slow to settle would seem to come in a run at the end."""
        answers = [draft.vote and draft.vote.answer for draft in drafts]
        copies = _copies(comparison, drafts)
        if not copies[1] or drafts[0].run.model != drafts[1].run.model:
            # A copy confirms nothing, so a model that begins to serve another's weights loses out.
            matches = [
                -1 if copy else answers.index(a) for a, copy in zip(answers, copies, strict=True)
            ]
            self._declines.note_answers(drafts, matches)

    def worths(self, step: Step, choices: Sequence[Choice]) -> list[float]:
        """How much one more answer from each model would add to the step's chance."""
        assert step.comparison is not None
        comparison, votes, worths = step.comparison, step.votes, []
        pattern = pattern_of(comparison, votes)
        for choice in choices:
            margin = rounded(choice.prospect.margin)
            voter = next_voter(comparison, votes, pattern, choice.model.position, margin)
            worth = worth_of_asking(comparison.collision, pattern, voter)
            worths.append(comparison.answered * worth)
        return worths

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
        votes: list[Vote] = []
        committed = 0
        for model, decision in drafts:
            if decision.answer:
                is_committed = decision.outcome == "committed"
                committed = len(votes) if is_committed else committed
                own = evidence if is_committed else 1.0
                votes.append(_vote(model, prospects[model], own, decision.answer))
        pattern = pattern_of(comparison, votes)
        return posterior(comparison.collision, pattern).chances[pattern[committed][1]]

    def conclude(self, step: Step) -> None:
        """Learn from the answers, once the step is committed and its side requests have ended."""
        if step.comparison is None or len(step.voters) < 2:
            step.voters.clear()
            return
        comparison, drafts, votes = step.comparison, step.voters, step.votes
        step.voters, teaches = [], self._sampler.draw() > 0
        if teaches:
            is_verbatim = drafts[0].completion.text == drafts[1].completion.text
            self._agreement.learn(comparison, votes, is_verbatim)
        if not comparison.is_trusted or any(_copies(comparison, drafts)):
            return
        pattern, collision = pattern_of(comparison, votes), comparison.collision
        fall = -rounded(server_decline.MARGIN_FALL)
        for n, draft in enumerate(drafts):
            server_decline.note(draft.run.host, log_ratio(collision, pattern, n, fall))
        # A model that agrees with itself may be right or merely set in its ways. So models are
        # judged only by the answers that came before any was asked again.
        if teaches and (fresh := first_repeat(votes)) > 1:
            chances = posterior(collision, pattern[:fresh]).chances
            for draft, ((margin, _, _), group) in zip(drafts, pattern[:fresh], strict=False):
                model, own = draft.run.choice.model, probability.chance(margin / PARTS)
                model.compared, verdict = True, (chances[group] - own, REVEALED * own * (1 - own))
                forecast = step.job.forecast
                self._calibration.learn(forecast, model, draft.signals, verdict)
            # An answer that was asked for out of doubt is no fair sample of the other's model.
            if drafts[0].run.started_at == drafts[1].run.started_at:
                self._teach(step, comparison, drafts[:fresh], votes)

    def _teach(
        self, step: Step, comparison: Comparison, drafts: list[Draft], votes: list[Vote]
    ) -> None:
        own, models = step.job.forecast, [draft.run.choice.model for draft in drafts]
        forecast = own.unlabelled or own
        # Many steps are in flight at once, and must not all correct the same outdated prediction.
        prospects = list(self._quality.prospects(forecast, step.index, models).values())
        votes = [_vote(m, prospects[n], 1.0, votes[n].answer) for n, m in enumerate(models)]
        collision, pattern = comparison.collision, pattern_of(comparison, votes)
        level = sum([prospect.learned for prospect in prospects]) / len(prospects)
        for n, (model, prospect) in enumerate(zip(models, prospects, strict=True)):
            rise = log_ratio(collision, pattern, n, 1) - log_ratio(collision, pattern, n, -1)
            curvature = REVEALED * probability.information(prospect.margin)
            pull = ANCHOR * curvature * probability.bounded(prospect.learned - level, ANCHOR_REACH)
            if not model.scored:
                excess = max(prospect.learned - MOST_RISE, 0.0)
                if model is max(self._agreement.models, key=lambda each: each.ordered_margin):
                    excess = min(prospect.learned - level, excess)
                pull += CEILING * curvature * excess
            deviation = prospect.deviation
            lesson = (rise * PARTS / 2 - pull) / deviation, curvature / deviation**2
            self._quality.learn(forecast, step.index, model, lesson)
            forecast.ease.learn(model.position, lesson)
            if own is not forecast:
                own.ease.learn(model.position, lesson)


def _vote(model: ModelState, prospect: Prospect, evidence: float, answer: int) -> Vote:
    margin = prospect.margin
    if evidence != 1:
        margin = probability.probit(probability.judged(prospect.chance, evidence))
    return Vote(model.position, rounded(margin), answer)


def _copies(comparison: Comparison, drafts: list[Draft]) -> list[bool]:
    """Which outputs have the very text of an earlier one, where that is no coincidence."""
    texts = [draft.completion.text for draft in drafts]
    return [
        comparison.is_reworded and len(text) > SHORT_CHARS and text in texts[:n]
        for n, text in enumerate(texts)
    ]


def _answer(completion: Completion) -> int | None:
    if completion.tool_calls:
        calls = [call.function for call in completion.tool_calls]
        return hash(tuple([(call.name, final_answer(call.arguments)) for call in calls]))
    text = final_answer(completion.text) if completion.finish_reason == "stop" else None
    return None if text is None else hash(text)
