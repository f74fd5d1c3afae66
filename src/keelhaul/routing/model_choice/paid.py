"""When a step may use a paid model, and what it is charged for that.

A paid model is kept outside the pool: steps queue and jobs are admitted as if it had only the slots
that are in use. A step that has another way to run must gain more there than a fee, which rises as
spending nears the day's pace. So the money goes to the steps that gain most for what they cost.
"""

import math
from collections.abc import Sequence

from keelhaul.jobs.request import DEFAULT_TENANT
from keelhaul.money.amounts import cost_of, output_tokens_for
from keelhaul.money.funds import LEAST_OUTPUT_TOKENS, lack_of_money
from keelhaul.money.ledger import paced_share
from keelhaul.routing.model_choice.expected_utility import ExpectedUtility
from keelhaul.routing.policy import Policy
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Choice, RoutedJob, Step
from keelhaul.routing.server_choice import eligible, fitting
from keelhaul.routing.server_choice.fitting import MaxTokens
from keelhaul.routing.state import RouterState

# The fee for a step of usual cost: with nothing spent, and what half of the pace adds to that.
LEAST_FEE, HALF_PACE_FEE = 0.04, 0.04
# A pool with room adds this, and so keeps its money for a busier time.
QUIET_FEE = 0.1
MOST_PRESSURE = 0.99
# The most in fees for a job that would otherwise be refused. It is four times such a job's worth,
# since that is certain, while other steps gain far less than predicted. See journal/paid-models.md.
REFUSED_WORTH = 2.8
MEAN_OF = 300
# A step with no `max_tokens` may reserve its slot's share of the money, or else this many times its
# predicted length. So a small budget still runs several at once, and loses little with one.
AMPLE_ROOM = 8


class PaidModels:
    def __init__(self, state: RouterState, policy: Policy) -> None:
        self._state, self._policy = state, policy
        # Jobs that were admitted only because a paid model had room for them.
        self._overflow: dict[RoutedJob, None] = {}
        # The most tokens that the prompt of each job's present step could have.
        self._bounds: dict[RoutedJob, dict[ModelState, int]] = {}
        # The mean step's.
        self._prompt_chars, self._tokens, self._steps_seen = 0.0, 100.0, 0

    def note_step(self, step: Step) -> None:
        self._bounds.pop(step.job, None)
        self._steps_seen += self._steps_seen < MEAN_OF
        self._prompt_chars += (step.prompt_chars - self._prompt_chars) / self._steps_seen
        self._tokens += (step.tokens - self._tokens) / self._steps_seen

    def forget(self, job: RoutedJob) -> None:
        self._overflow.pop(job, None)
        self._bounds.pop(job, None)

    def narrow(self, now: float, step: Step, wanted: MaxTokens) -> MaxTokens:
        """Leaves out the paid models that the step may not use now. That may leave none."""
        if not (paid := {model: limit for model, limit in wanted.items() if model.is_paid}):
            return wanted
        task, models = step.job.task, self._state.models
        free = {model: limit for model, limit in wanted.items() if not model.is_paid}
        is_drawn = not free and task.request.trial is not None
        free = free or _likely_to_fit(now, step, [m for m in models if not m.is_paid])
        working = [model for model in free if model.slots]
        # A background job can wait for the other servers to return.
        is_paced = bool(working or step.drafts)
        if free and task.is_background:
            return free
        if working and not is_drawn and self._is_well_served(now, step, working[-1]):
            return free
        kept = self._affordable(step, paid, is_paced=is_paced)
        if not (kept or is_paced):
            others = _likely_to_fit(now, step, [m for m in self._state.paid if m not in paid])
            kept = self._affordable(step, others, is_paced=False)
        if not (kept or is_paced):
            task.obstacle = lack_of_money([model.config for model in paid])
            if not free and self._is_spent(step, paid | others):
                # Only an estimate says that it fits no free model, so their servers decide.
                free = _uncounted(now, step, [m for m in models if not m.is_paid])
        elif task.is_live and (working or any(model.slots for model in kept)):
            # It would test a failing server with a copy of itself.
            kept = {model: limit for model, limit in kept.items() if model.slots}
        if is_drawn and any(model.slots for model in kept):
            return kept
        return {model: limit for model in models if (limit := kept.get(model) or free.get(model))}

    def charge(self, step: Step, choices: Sequence[Choice]) -> None:
        is_prepaid = step.job in self._overflow and not step.drafts
        for choice in choices:
            if choice.model.is_paid and not is_prepaid:
                choice.fee = self._fee(choice.model, step.prompt_chars, choice.tokens)
                choice.fee += QUIET_FEE * self._state.backlog.room

    def way_out(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice | None:
        """A paid model that beats waiting in the shared queue."""
        state, queue = self._state, self._state.shared_queue
        free = [choice for choice in choices if not choice.model.is_paid]
        steps_per_s = sum([choice.model.slots / choice.model.speed.step_s for choice in free])
        ahead = queue.ahead_of(self._policy.priority(now, step))
        for choice in free:
            choice.wait_s = choice.model.wait_s() + ahead / steps_per_s
        utility, step.plan = ExpectedUtility(now, step, choices, state.predictor.lengths, 0.0), None

        def worth(choice: Choice) -> float:
            value = utility.right(choice.confidence)
            value *= utility.if_right(choice.seconds + choice.wait_s)
            return value - self._policy.price(choice.model) * choice.seconds - choice.fee

        best = max((c for c in choices if c.model.open or not c.model.is_paid), key=worth)
        return best if best.model.is_paid else None

    def admits(self, now: float, job: RoutedJob) -> bool:
        """Whether a job that the pool has no room for is worth running on a paid model."""
        request, steps = job.task.request, job.chains * len(job.step_tokens)
        step = Step(
            job, 0, request.steps[0], now, request.input_chars, job.remaining_tokens / steps
        )
        step.prompt_chars = max(step.prompt_chars, int(self._prompt_chars))
        for model in self._state.paid:
            tokens = step.tokens * self._state.predictor.lengths.stretch(job.forecast, model)
            run_s = len(job.step_tokens) * model.speed.seconds(step.prompt_chars, tokens)
            ahead = max(len(self._overflow), model.taken + len(model.waiting))
            if (
                model.slots
                and run_s * max((ahead + job.chains) / model.slots, 1) ** 2 < job.deadline_s
                and steps * self._fee(model, step.prompt_chars, tokens) < REFUSED_WORTH * job.weight
                and self._pressure(model, ahead + steps) < 1
                and fitting.room(step, model) > tokens
                and all(
                    model in fitting.permitted_models(job, index, self._state.models)
                    for index in range(len(request.steps))
                )
            ):
                self._overflow[job] = None
                return True
        return False

    def _is_well_served(self, now: float, step: Step, strongest: ModelState) -> bool:
        """Whether its strongest free model can start it at once, and have its job on time."""
        job = step.job
        is_busy = strongest.waiting or not strongest.open or self._state.backlog.is_crowded
        if is_busy or step.drafts or step.is_choosy:
            return False
        return now + strongest.speed.seconds(step.prompt_chars, job.path_tokens) < job.due_at

    def _is_spent(self, step: Step, paid: MaxTokens) -> bool:
        """Whether the step would lack money even if the open requests cost nothing."""
        is_known = self._state.funds.is_in_reach
        return is_known and not self._affordable(step, paid, is_paced=False, with_held=True)

    def _affordable(
        self, step: Step, paid: MaxTokens, *, is_paced: bool, with_held: bool = False
    ) -> MaxTokens:
        funds, bounds, kept = self._state.funds, self._bounds.setdefault(step.job, {}), {}
        for model, limit in paid.items() if funds.is_in_reach else ():
            if is_paced and self._pressure(model, model.running + len(model.waiting) + 1) >= 1:
                continue
            # A server that is out of service is tested only by a step that has a use for it.
            # A router with no slots cannot tell which are in service.
            may_serve = model.slots or not self._state.servers
            if is_paced and not (may_serve or self._state.backlog.is_crowded):
                continue
            if (prompt_tokens := bounds.get(model)) is None:
                prompt_tokens = funds.most_prompt_tokens(step.job.task.inputs, model.config)
                bounds[model] = prompt_tokens
            tenant = step.job.task.request.tenant or DEFAULT_TENANT
            cost, balance = model.config.cost, funds.of(model.config).for_tenant(tenant)
            assert cost is not None
            if step.request.max_tokens is None:
                most = output_tokens_for(cost, prompt_tokens, balance.unspent)
                limit = min(limit, _default_limit(step, model, most))
            if cost_of(cost, prompt_tokens, limit) <= (
                balance.unspent if with_held else balance.free
            ):
                kept[model] = limit
        return kept

    def _fee(self, model: ModelState, prompt_chars: float, tokens: float) -> float:
        pressure = min(self._pressure(model, model.running + len(model.waiting)), MOST_PRESSURE)
        fee = LEAST_FEE + HALF_PACE_FEE * pressure / (1 - pressure)
        return fee * _cost(model, prompt_chars, tokens) / self._usual_cost(model)

    def _pressure(self, model: ModelState, steps: int) -> float:
        """Once this many more steps have been paid for."""
        funds = self._state.funds
        if not (balance := funds.of(model.config)).budget or not funds.is_in_reach:
            return math.inf
        return balance.pressure + steps * self._usual_cost(model) / balance.budget / paced_share()

    def _usual_cost(self, model: ModelState) -> int:
        return _cost(model, self._prompt_chars, self._tokens) or 1


def _cost(model: ModelState, prompt_chars: float, tokens: float) -> int:
    assert model.config.cost is not None
    return cost_of(model.config.cost, prompt_chars / model.speed.prompt_chars_per_token, tokens)


def _default_limit(step: Step, model: ModelState, affordable: float) -> int:
    """The `max_tokens` for a step that has none, if all that is unspent would buy `affordable`."""
    tokens = min(affordable, fitting.MOST_DEFAULT_TOKENS)
    if not step.job.task.is_live:
        share = affordable / max(model.config.slots * len(model.config.servers), AMPLE_ROOM)
        tokens = min(tokens, max(share, AMPLE_ROOM * step.tokens))
    fit = step.history.fits.get(model)
    return int(max(tokens, LEAST_OUTPUT_TOKENS, 2 * fit.cut_tokens if fit else 0))


def _likely_to_fit(now: float, step: Step, models: Sequence[ModelState]) -> MaxTokens:
    usual, wanted = min(step.tokens, step.wanted_tokens), eligible.wanted(now, step, models)
    return {m: limit for m, limit in wanted.items() if fitting.usual_room(step, m) >= usual}


def _uncounted(now: float, step: Step, models: Sequence[ModelState]) -> MaxTokens:
    """Those that have its usual room if its images and indentation count for nothing."""
    task = step.job.task
    if not (doubtful := task.request.doubtful_chars(step.request) + task.inputs.image_chars):
        return {}
    chars, usual = step.prompt_chars - doubtful, min(step.tokens, step.wanted_tokens)
    roomy = [
        model
        for model in models
        if model not in step.history.fits
        and chars / model.speed.prompt_chars_per_token + usual <= model.config.context_tokens
    ]
    return eligible.wanted(now, step, roomy)
