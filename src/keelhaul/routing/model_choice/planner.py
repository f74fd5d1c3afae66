"""The policy: do what most raises the job's chance of ending right and on time, less its price."""

import math
from collections.abc import Sequence
from operator import itemgetter

from keelhaul.routing.model_choice.expected_utility import LEAST_GAIN, ExpectedUtility
from keelhaul.routing.model_choice.opinions import Opinions, SecondOpinions
from keelhaul.routing.pool.work import Choice, Draft, RoutedJob, Step
from keelhaul.routing.quality_signals.agreement import repetition
from keelhaul.routing.queueing.pacing import Pacing
from keelhaul.routing.queueing.preferences import RUN_TIMES
from keelhaul.routing.server_choice.fitting import asked_of
from keelhaul.routing.server_choice.memory_fit import slots_worth
from keelhaul.routing.state import RouterState
from keelhaul.routing.statistics import probability

MAX_DRAFTS = 5
LEAST_DOUBT = 0.02
# One more answer hardly ever overturns others that have made an output this likely to be right.
SETTLED = 0.88
# An output with no score is looked at again only if what it shows by itself is this bad.
TELLING_EVIDENCE = 0.6
# The option of a second attempt is seldom worth more than this share of the first one's risk.
MOST_MENDED = 0.55
# Second attempts are ranked as if about this part of the needless ones were made.
FALSE_ALARMS = 0.3
# The part of a job's spare time that one step may lose on a slow server. Such a server is taken
# to add this many times the step's time.
SLOW_SERVER_SHARE = 0.3
USUAL_SLOWDOWN = 2.0
# An output's length is a guide to another model's only if they share this part of its variance.
LEAST_SHARED_LENGTH = 0.65
# A step that is redone for being short has about this part of its predicted length.
REDONE_LENGTH = 0.6
# Prices count for more in a longer job: by these powers of its length, and at most this factor.
MARKUP_POWER, BLIND_MARKUP_POWER, MOST_MARKUP = 0.4, 0.8, 3.0
# The price of crowding a whole server's worth of others' prompts out of its memory for one turn.
RENT = 10.0


class Planner(Pacing):
    def __init__(self, state: RouterState) -> None:
        super().__init__(state)
        self._opinions = Opinions(state)

    def choose(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        is_normal = not step.job.task.is_background
        if is_normal:
            self.note_step(step)
        if not step.options and not _may_be_adapted(step, choices):
            step.comparison = self.state.predictor.agreement.comparison(
                step.job.forecast, step.index
            )
        utility, comparison = self._score(now, step, choices), step.comparison
        if is_normal and not step.options and not step.index:
            self._note_slack(step.job, choices, utility)
        opinions = None
        if comparison is not None and comparison.is_trusted and is_normal and not step.attempts:
            opinions = SecondOpinions(comparison, choices, utility)
        may_redo = step.job.forecast.is_blind and is_normal and self.prices.room > 0
        may_redo = may_redo and utility.shared_length() > LEAST_SHARED_LENGTH
        best, partner, step.harmless_doubt = _pick(step, choices, utility, opinions, may_redo)
        seconds, step.spare_s = best.seconds + best.wait_s, _spare_s(best, utility)
        if is_normal:
            step.companions = self._opinions.companions(step, best, partner, choices)
        if is_normal and not step.options:
            haste = utility.haste(best.confidence, seconds) / _overvalued(step.job)
            self.prices.note_haste(best.model, haste, best.seconds)
        return best

    def is_content(self, step: Step) -> bool:
        draft = self.best_draft(step)
        # An output that came out shorter than predicted is also cheaper to try again.
        length = draft.completion.output_tokens / draft.run.choice.tokens
        harmless_doubt = step.harmless_doubt * (length if length < 1 else math.sqrt(length))
        return (
            1 - draft.confidence < max(harmless_doubt, LEAST_DOUBT)
            or len(step.drafts) >= MAX_DRAFTS
            or (step.is_polled and draft.confidence > SETTLED and not _has_score(draft))
            or not (step.is_polled or _has_score(draft) or _tells_by_itself(draft))
        )

    def try_again(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice | None:
        draft, utility = self.best_draft(step), self._score(now, step, choices)
        confidence, model = draft.confidence, draft.run.choice.model
        on_time = utility.if_right(0.0)
        best, most = None, utility.right(confidence) * on_time + LEAST_GAIN
        # A last step commits what it has at the deadline, so only the gain can come too late.
        safe = utility.right(confidence) if step.job.has_deadline and not utility.later_s else 0.0
        by_votes = [0.0] * len(choices)
        if draft.vote is not None and step.is_compared:
            by_votes = self.state.predictor.voting.worths(step, choices)
        at_risk = utility.stake * (1 - confidence) - LEAST_GAIN
        for choice, by_vote in zip(choices, by_votes, strict=True):
            if choice.cost > at_risk:
                continue
            if_wrong, if_right = probability.second_chances(
                draft.prospect, choice.prospect, choice.model is model
            )
            won, lost = (1 - confidence) * if_wrong, confidence * (1 - if_right)
            separation = choice.model.reading(step.job.forecast).separation
            if choice.model.judge is not choice.judge or not _has_score(draft):
                separation, choice.judge = separation * (choice.model.judge is None), None
            gain = probability.worth_of_looking(won, lost, separation)
            if choice.model is model and step.comparison is not None and step.is_compared:
                gain *= 1 - repetition(step.comparison, model.position)
            worth = utility.right(confidence + (by_vote if step.is_polled else max(gain, by_vote)))
            worth = (worth - safe) * utility.if_right(choice.seconds + choice.wait_s)
            if (worth := worth + safe * on_time - choice.cost) > most:
                best, most = choice, worth
        if best is not None:
            step.spare_s = _spare_s(best, utility)
        return best

    def _note_slack(
        self, job: RoutedJob, choices: Sequence[Choice], utility: ExpectedUtility
    ) -> None:
        """With scores, a deadline's slack is better spent on second attempts than in a queue."""
        may_queue = job.forecast.is_blind and job.task.request.prefer != "speed"
        # A judge's grades count as scores only once the weaker models have had some.
        may_queue = may_queue and choices[0].judge is None
        allowed_s = may_queue * utility.slack_s / len(job.step_tokens)
        for choice in choices:
            if choice.model.rank:
                # Only a stated deadline allows a long queue.
                most_s = math.inf if job.has_deadline else RUN_TIMES * choice.seconds
                self.prices.note_slack(choice.model, min(allowed_s, most_s) - 2 * choice.seconds)

    def _markup(self, job: RoutedJob) -> float:
        """A step gains more from a strong model if its job's other steps get one too.

        So strong models do whole jobs, the shortest first, unless scores show a greater need.
        """
        if not job.done_tokens and len(job.step_tokens) == 1:
            return 1.0
        size = job.most_remaining_tokens / self._shedding.mean_tokens
        power = BLIND_MARKUP_POWER if job.forecast.is_blind else MARKUP_POWER
        return min(max(math.pow(size, power * self.prices.room), 1 / MOST_MARKUP), MOST_MARKUP)

    def _score(self, now: float, step: Step, choices: Sequence[Choice]) -> ExpectedUtility:
        """Fill in each choice's price, wait and cost, and plan the job's rest on those terms."""
        for choice in choices:
            model = choice.model
            if not model.slots:
                # Another router has them, and their price and queue are not known here.
                continue
            choice.price = self.prices.quote(model)
            if model.waiting or not model.open:
                if step.priority is None:
                    step.priority = self.priority(now, step)
                choice.wait_s = model.wait_s(step.priority)
            if choice.memory_wait_s > choice.wait_s:
                choice.wait_s = choice.memory_wait_s
        time_cost = self.time_cost(step.job)
        if step.comparison is not None:
            time_cost += self._opinions.time_cost(step, self._step_tokens)
        utility = ExpectedUtility(now, step, choices, self.state.predictor.lengths, time_cost)
        if step.job.turns > 1:
            markup = _overvalued(step.job)
            rent = RENT * markup
        else:
            markup, rent = self._markup(step.job), RENT
        for choice in choices:
            price, seconds = markup * choice.price, choice.seconds
            if choice.judge is not None:
                # A judge whose slots have moved may still grade in a kept one, but has no price.
                judge_price = self.prices.quote(choice.judge) if choice.judge.slots else 0.0
                choice.judging_cost = (judge_price + time_cost) * choice.judging_s
            held_s = seconds
            if choice.model.roomiest:
                held_s *= slots_worth(step, choice.model, seconds)
            choice.cost = price * (held_s + choice.stall_s) + time_cost * (seconds + choice.wait_s)
            choice.cost += choice.fee + rent * choice.crowding
        return utility


def _overvalued(job: RoutedJob) -> float:
    """The factor between a call's worth in `ExpectedUtility` and its worth to the pool.

    A conversation counts as the root of its turns in jobs (journal/turns-stand-aside.md). But each
    call is valued as a whole job, together with those later calls that its forecast has in it.
    """
    wholes = turns = job.turns
    if turns > 1 and job.forecast.later and job.prefix is not None:
        wholes = max((1 + job.prefix.conversation.turns_left) / (1 + sum(job.forecast.later)), 1.0)
    return wholes / math.sqrt(turns)


def _pick(
    step: Step,
    choices: Sequence[Choice],
    utility: ExpectedUtility,
    opinions: SecondOpinions | None,
    may_redo: bool,
) -> tuple[Choice, Choice | None, float]:
    """The choice that is worth most, any second opinion to send with it, and its harmless doubt.

    The option of a further attempt is dear to work out, so choices that cannot win go without.
    """
    if_wrong, stake, hopes = utility.if_wrong, utility.stake, []
    for choice in choices:
        chance = choice.prospect.chance
        if_right = utility.if_right(choice.seconds + choice.wait_s)
        worth = (if_wrong + stake * chance) * if_right - choice.cost
        hope = worth + MOST_MENDED * stake * if_right * (1 - chance)
        hopes.append((hope, choice.model.rank, worth, if_right, choice))
    best: tuple[Choice, Choice | None, float] = choices[0], None, step.harmless_doubt
    if step.job.keeps_first_output:
        return max(hopes, key=itemgetter(2, 1))[-1], None, 0.0
    most = -math.inf
    for hope, _, worth, if_right, choice in sorted(hopes, reverse=True):
        if hope <= most:
            break
        gain = harmless_doubt = 0.0
        if (reading := choice.model.reading(step.job.forecast)).is_telling:
            gain, harmless_doubt = _second_chance(
                choice, reading.separation, choices, utility, if_right
            )
        is_scored = reading.is_telling
        if choice.model.judge is not None and (gain := gain - choice.judging_cost) <= 0:
            gain, harmless_doubt, choice.judge, is_scored = 0.0, 0.0, None, False
        if may_redo and not is_scored and choice.model.config.side_requests:
            gain, choice.redo_tokens = _chance_to_redo(choice, choices, utility, if_right)
        second = None
        if opinions is not None:
            by_opinion, second = opinions.best_beside(choice, if_right)
            gain, second = (by_opinion, second) if by_opinion > gain else (gain, None)
        if worth + gain > most:
            best, most = (choice, second, harmless_doubt), worth + gain
    return best


def _spare_s(choice: Choice, utility: ExpectedUtility) -> float:
    """What the step may lose on a slow server: no more than the quick slot is worth to others."""
    seconds = choice.seconds + choice.wait_s
    haste = utility.haste(choice.confidence, seconds + USUAL_SLOWDOWN * choice.seconds)
    slack_s = utility.slack_s - seconds - utility.later_s
    return min(SLOW_SERVER_SHARE * slack_s, choice.price * choice.seconds / haste)


def _may_be_adapted(step: Step, choices: Sequence[Choice]) -> bool:
    """Agreement is learned for each model with servers, and says nothing of its adapters."""
    return step.job.permits.has_adapters and any(asked_of(step, c.model).base for c in choices)


def _has_score(draft: Draft) -> bool:
    reading = draft.run.choice.model.reading(draft.run.step.job.forecast)
    return draft.completion.quality_score is not None and reading.is_telling


def _tells_by_itself(draft: Draft) -> bool:
    is_short = draft.completion.output_tokens < draft.run.choice.redo_tokens
    return is_short or draft.evidence < TELLING_EVIDENCE


def _chance_to_redo(
    first: Choice, choices: Sequence[Choice], utility: ExpectedUtility, if_right: float
) -> tuple[float, float]:
    """The worth of seeing how long the step is, and giving it to a stronger model if it is short.

    Also gives the length below which that could pay.
    """
    shared, spread = utility.shared_length(), math.sqrt(utility.length_variance)
    most = tokens = 0.0
    stake = utility.stake * if_right
    for second in choices:
        if (gain := stake * (second.prospect.chance - first.prospect.chance)) <= LEAST_GAIN:
            continue
        seconds = REDONE_LENGTH * (first.seconds + second.seconds) + first.wait_s + second.wait_s
        lateness = utility.right(second.prospect.chance) * (if_right - utility.if_right(seconds))
        waiting = utility.time_cost * second.wait_s
        gain, cost = gain - LEAST_GAIN - lateness - waiting, second.cost - waiting
        if gain > 0:
            tokens = max(tokens, first.tokens * (gain / cost) ** (1 / shared))
            most = max(most, probability.worth_of_looking(gain, cost, shared * spread))
    return most, tokens


def _second_chance(
    first: Choice,
    separation: float,
    choices: Sequence[Choice],
    utility: ExpectedUtility,
    if_right: float,
) -> tuple[float, float]:
    """The worth of being able to see this attempt's score and then make another.

    Also gives the doubt in its output below which no other attempt could pay.
    """
    prospect, stake = first.prospect, utility.stake * if_right
    noise, doubt = probability.adverse_noise(prospect.margin), 1 - prospect.chance
    needless = FALSE_ALARMS * prospect.chance
    best, most, harmless_doubt = None, 0.0, 1.0
    for second in reversed(choices):
        cost, other = second.cost + LEAST_GAIN, second.prospect
        if cost >= stake:
            continue
        correlation = prospect.lasting if second is first else prospect.shared * other.shared
        gain = stake * probability.rescue(noise, other.margin, correlation)
        if cost < harmless_doubt * gain:
            harmless_doubt = cost / gain
        won = (gain - cost) * doubt
        if won > 0 and (promise := won * won / (won + needless * cost)) > most:
            best, most = (second, gain, cost), promise
    if best is None:
        return 0.0, harmless_doubt
    second, gain, cost = best
    seconds = first.seconds + first.wait_s + second.seconds + second.wait_s
    cost += utility.right(prospect.chance) * (if_right - utility.if_right(seconds))
    won, lost = (gain - cost) * doubt, cost * (1 - doubt)
    return probability.worth_of_looking(won, lost, separation), harmless_doubt
