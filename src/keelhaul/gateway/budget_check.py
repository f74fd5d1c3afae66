"""Refuses a new job that has a step which only paid models may run, once their money is gone."""

from keelhaul.admission.refusal import Refusal
from keelhaul.config.schema import Config, Model
from keelhaul.jobs import template
from keelhaul.jobs.inputs import Inputs
from keelhaul.jobs.messages import CHARS_PER_TOKEN
from keelhaul.jobs.prompt_size import PromptSize, estimate_tokens
from keelhaul.jobs.request import JobRequest
from keelhaul.money.amounts import cost_of
from keelhaul.money.funds import LEAST_OUTPUT_TOKENS, Funds, lack_of_money
from keelhaul.routing.pool.permits import Permits

_RETRY_S = 30.0
# What an earlier step's output is taken to add to a prompt.
_OUTPUT_CHARS = CHARS_PER_TOKEN * LEAST_OUTPUT_TOKENS


def budget_refusal(request: JobRequest, config: Config, funds: Funds) -> Refusal | None:
    permits = Permits()
    permits.configure(config.models)
    permits.tenants = config.tenant_models
    # A prompt takes time to build, so only the dearest step of each set of models is priced.
    dearest: dict[tuple[str, ...], tuple[int, int, list[Model]]] = {}
    for index, step in enumerate(request.steps):
        tokens = estimate_tokens(PromptSize.of(request, step).own_chars)
        models = [model for model in permits.of(request, index) if tokens < model.context_tokens]
        costs = [model.cost for model in models if model.cost is not None]
        if step.output is None and models and len(costs) == len(models):
            cost = cost_of(costs[0], tokens, step.max_tokens or LEAST_OUTPUT_TOKENS)
            names, own = tuple(model.name for model in models), (cost, index, models)
            dearest[names] = max(dearest.get(names, own), own)
    for _, index, models in dearest.values():
        if not any(_can_pay(request, index, model, funds) for model in models):
            return Refusal(lack_of_money(models), _RETRY_S)
    return None


def _can_pay(request: JobRequest, index: int, model: Model, funds: Funds) -> bool:
    if model.cost is None or (model.base or model.name) not in funds.balances:
        return True
    step = request.steps[index]
    unwritten = dict.fromkeys(template.measure(step.prompt or "")[1], "")
    tokens = funds.most_prompt_tokens(Inputs(request, index, step, (), (), unwritten), model)
    unwritten.pop(template.INPUT, None)
    tokens += _OUTPUT_CHARS * (index if step.prompt is None else len(unwritten))
    # The router asks for no more than the context holds.
    output_tokens = min(step.max_tokens or LEAST_OUTPUT_TOKENS, model.context_tokens)
    worst_case = cost_of(model.cost, tokens, output_tokens)
    return worst_case <= funds.of(model).unspent
