"""The policy: do what most raises the job's chance of ending right and on time, less its price."""

import math
from collections.abc import Sequence

from keelhaul.routing import odds
from keelhaul.routing.cell import Cell
from keelhaul.routing.forecast import HARM
from keelhaul.routing.outlook import Outlook, Plan
from keelhaul.routing.policy import Policy
from keelhaul.routing.pool import Tier
from keelhaul.routing.prices import Prices
from keelhaul.routing.rationing import Offer, Rationing
from keelhaul.routing.work import Choice, Job, Step

MAX_DRAFTS = 4
LEAST_DOUBT = 0.02
# What any further request must gain, for the work that it causes outside the model server.
LEAST_GAIN = 0.002
# A second output also tells more about the first, which the arithmetic leaves out.
SECOND_OPINION = 1.2
# Each further draft is this much less likely to succeed where the earlier ones failed.
FATIGUE = 0.6
EXPLORATION = 0.003
EARLY_EXPLORATION = 0.1
EARLY_SAMPLES = 25
TELLING_SCORES = 200
USUAL_DOUBT = 0.15
# The parts of a job's spare time that one step may lose in a queue, and on a slow server.
QUEUE_SHARE = 0.25
SLOW_SERVER_SHARE = 0.3
# As the pool's queueing nears this part of the usual deadline, a step may lose this much more.
JAM = 0.05
JAM_SHARE = 0.7
# How much of the pool's queueing a job does before its first step.
FIRST_STEP_WAIT = 1.5
# A job is refused if queueing would take it past this part of its deadline.
PATIENCE = 0.85
# A queue younger than this part of the deadline may be a passing burst, so all the deadline counts.
BURST = 0.1
# Under overload, jobs are ranked by this power of their chance, over their work.
MERIT = 0.5
# A job with this many times the usual deadline can wait out the others, so it is not rationed.
PATIENT = 10.0
RATIONING_S = 0.45


class Planner(Policy):
    reconsiders = True

    def __init__(self, cell: Cell) -> None:
        super().__init__(cell)
        self._prices = Prices()
        self._rationing = Rationing()
        self._ticked_at = self._rationed_at = self._calm_at = -math.inf
        # The mean step's predicted length, and the queueing that a new job faces.
        self._step_tokens = 100.0
        self._steps_seen = 0
        self._wait_s = 0.0
        # The running mean of the likeliest model's chance of being wrong.
        self._best_doubt = 0.0

    def choose(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        self._steps_seen += 1
        self._step_tokens += (step.tokens - self._step_tokens) / min(self._steps_seen, 300)
        self._best_doubt += 0.02 * (1 - max([c.confidence for c in choices]) - self._best_doubt)
        outlook = self._look(now, step, choices)
        if explored := self._explore(choices):
            step.reason = "explore" if step.reason == "first" else step.reason
            return explored
        forecast = step.job.forecast
        best, best_plan, most = choices[0], Plan(), -math.inf
        for choice in choices:
            sound = forecast.sound_after(choice.confidence)
            plan = outlook.plan(sound, choice.seconds + choice.wait_s)
            worth = plan.worth - choice.price * choice.seconds
            stake, harmless_doubt = plan.sway * forecast.stake, 0.0
            if choice.tier.scale.separation and worth + stake * (1 - choice.confidence) > most:
                gain, harmless_doubt = self._second_chance(choice, choices, outlook, plan, stake)
                worth += gain
            if worth > most:
                best, best_plan, most = choice, plan, worth
                step.harmless_doubt = harmless_doubt
        step.spare_s = SLOW_SERVER_SHARE * (step.job.due_at - now - best_plan.seconds)
        if not step.options:
            self._prices.note_haste(best.tier, outlook.haste(best_plan), best.seconds)
        return best

    def is_content(self, step: Step) -> bool:
        draft = self.best_draft(step)
        # An output that came out shorter than predicted is also cheaper to try again.
        shortness = min(draft.completion.output_tokens / draft.run.choice.tokens, 1.0)
        return (
            1 - draft.confidence < max(step.harmless_doubt * shortness, LEAST_DOUBT)
            or len(step.drafts) >= MAX_DRAFTS
            or draft.completion.quality_score is None
            or not draft.run.choice.tier.scale.separation
        )

    def try_again(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice | None:
        draft, forecast = self.best_draft(step), step.job.forecast
        outlook = self._look(now, step, choices)
        confidence, tried = draft.confidence, [d.run.choice.tier for d in step.drafts]
        best, most = None, outlook.plan(forecast.sound_after(confidence), 0.0).worth + LEAST_GAIN
        for choice in choices:
            seconds = choice.seconds + choice.wait_s
            if choice.price * choice.seconds > 1 - confidence:
                continue
            kinship = self.cell.predictor.quality.kinship(choice.tier in tried)
            if_wrong, if_right = odds.second_chances(draft.margin, choice.margin, kinship)
            gain = SECOND_OPINION * odds.worth_of_looking(
                (1 - confidence) * if_wrong * FATIGUE ** (len(tried) - 1),
                confidence * (1 - if_right),
                choice.tier.scale.separation,
            )
            worth = outlook.plan(forecast.sound_after(confidence + gain), seconds).worth
            worth -= choice.price * choice.seconds
            if worth > most:
                best, most = choice, worth
        return best

    def priority(self, now: float, step: Step) -> float:
        """When the step should start, if the job's spare time is spread over its steps."""
        job = step.job
        slack_s = job.due_at - step.ready_at
        quickest_s = job.remaining_tokens * min([tier.speed.token_s for tier in self.cell.tiers])
        if slack_s < 0.6 * quickest_s:
            # It cannot be saved, so it yields, but not for ever.
            delay_s = job.deadline_s / 2
        else:
            steps = len(job.task.request.steps) - step.index
            share = QUEUE_SHARE + JAM_SHARE * min(
                self._wait_s / (JAM * self._rationing.deadline_s), 1.0
            )
            delay_s = share * max(slack_s - 1.5 * quickest_s, 0.0) / steps
        if not step.index and not step.attempts:
            # A job does its queueing before it starts, so that those under way are not all slowed.
            delay_s += FIRST_STEP_WAIT * self._wait_s
        # A tenant with few jobs in flight passes the queue that the others have made.
        return step.ready_at + self.cell.backlog.crowding(job.tenant) * delay_s

    def patience_s(self, job: Job, service_s: float) -> float:
        if job.task.request.deadline_s is None:
            return super().patience_s(job, service_s)
        is_burst = self._ticked_at - self._calm_at < BURST * job.deadline_s
        return max(
            (1.0 if is_burst else PATIENCE) * job.deadline_s - service_s, 0.1 * job.deadline_s
        )

    def wants(self, now: float, job: Job) -> bool:
        tiers, request = self.cell.tiers, job.task.request
        middle = tiers[(len(tiers) - 1) // 2]
        (chance,) = self.cell.predictor.quality.usual_chances(job.forecast, [middle])
        right = math.pow(1 - HARM * (1 - chance), MERIT * len(request.steps))
        # Identical jobs must not all fall on the same side of the line.
        right *= 1 + 0.01 * self.cell.rng.random()
        offer = Offer(right / job.remaining_tokens, job.remaining_tokens, job.tenant, now)
        can_wait = (
            request.deadline_s is None or job.deadline_s > PATIENT * self._rationing.deadline_s
        )
        return self._rationing.accepts(offer, job.deadline_s) or can_wait

    def price(self, tier: Tier) -> float:
        tiers = [tier for tier in self.cell.tiers if tier.slots]
        return self._prices.quote(tiers)[tiers.index(tier)] if tier.slots else 0.0

    def tick(self, now: float) -> None:
        backlog, verbosity = self.cell.backlog, self.cell.predictor.lengths.verbosity
        elapsed_s, self._ticked_at = min(now - self._ticked_at, 0.5), now
        step_s = {
            tier: tier.speed.prefill_s + self._step_tokens * verbosity(tier) * tier.speed.token_s
            for tier in self.cell.tiers
            if tier.slots
        }
        self._prices.update(elapsed_s, step_s, min(self._rationing.weights.values(), default=1.0))
        if not any(tier.waiting for tier in self.cell.tiers):
            self._calm_at = now
        if now - self._rationed_at >= RATIONING_S:
            elapsed_s, self._rationed_at = min(now - self._rationed_at, 1.0), now
            self._wait_s = backlog.wait_s()
            self._rationing.update(now, elapsed_s, self._wait_s, backlog.tokens_per_s())

    def _explore(self, choices: Sequence[Choice]) -> Choice | None:
        draw = self.cell.rng.random() * len(choices)
        choice = choices[int(draw)]
        tier, rate = choice.tier, EXPLORATION
        if tier.speed.samples < EARLY_SAMPLES:
            rate = EARLY_EXPLORATION
        elif tier.scored and (tier.scale.total < TELLING_SCORES or not tier.running):
            # If even the favourite does badly, that may be the model's fault and not the jobs'.
            rate += 3 * max(self._best_doubt - USUAL_DOUBT, 0.0)
        return choice if draw % 1 < rate and choice.tier.open else None

    def _look(self, now: float, step: Step, choices: Sequence[Choice]) -> Outlook:
        """Fill in each choice's price and wait, and plan the rest of the job on those terms."""
        prices = self._prices.quote([choice.tier for choice in choices])
        for choice, price in zip(choices, prices, strict=True):
            choice.price = price
            if choice.tier.waiting and step.priority is None:
                step.priority = self.priority(now, step)
            choice.wait_s = choice.tier.wait_s(step.priority or 0.0)
        weight = self._rationing.weights.get(step.job.tenant, 1.0)
        return Outlook(now, step, choices, self.cell.predictor, weight)

    def _second_chance(
        self, first: Choice, choices: Sequence[Choice], outlook: Outlook, plan: Plan, stake: float
    ) -> tuple[float, float]:
        """The worth of being able to see this attempt's score and then make another.

        Also gives the doubt in its output below which no other attempt could pay.
        """
        separation, quality = first.tier.scale.separation, self.cell.predictor.quality
        # A better output counts only if its score shows it.
        stake *= odds.chance(separation / math.sqrt(2))
        luck, doubt = odds.bad_luck(first.margin), 1 - first.confidence
        most, harmless_doubt = 0.0, 1.0
        for second in reversed(choices):
            seconds = second.seconds + second.wait_s
            cost = second.price * second.seconds + outlook.time_cost * seconds
            if cost >= stake:
                continue
            gain = stake * odds.rescue(luck, second.margin, quality.kinship(second is first))
            if cost + LEAST_GAIN < harmless_doubt * gain:
                harmless_doubt = (cost + LEAST_GAIN) / gain
            if (gain - cost) * doubt > most:
                cost += plan.right * (plan.if_right - outlook.if_right(plan.seconds + seconds))
                looking = odds.worth_of_looking(
                    (gain - cost) * doubt, cost * (1 - doubt), separation
                )
                most = max(most, looking)
        return most, harmless_doubt / SECOND_OPINION
