"""Refuses a new job that has a step which only paid models may run, once their money is gone."""

from keelhaul.admission.refusal import Refusal
from keelhaul.config.schema import Config, Model
from keelhaul.jobs import template
from keelhaul.jobs.graph import Graph
from keelhaul.jobs.inputs import Inputs
from keelhaul.jobs.messages import CHARS_PER_TOKEN
from keelhaul.jobs.prompt_size import PromptSize, estimate_tokens
from keelhaul.jobs.request import DEFAULT_TENANT, JobRequest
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
    graph = Graph()
    for index, step in enumerate(request.steps):
        graph.add(step)
        tokens = estimate_tokens(PromptSize.of(request, step).own_chars)
        # Models count an image so differently that only a server can say that it does not fit.
        least = 0 if request.sends_images(step) else tokens
        models = [model for model in permits.of(request, index) if least < model.context_tokens]
        costs = [model.cost for model in models if model.cost is not None]
        if step.output is None and models and len(costs) == len(models):
            cost = cost_of(costs[0], tokens, step.max_tokens or LEAST_OUTPUT_TOKENS)
            names, own = tuple(model.name for model in models), (cost, index, models)
            dearest[names] = max(dearest.get(names, own), own)
    tenant = request.tenant or DEFAULT_TENANT
    for _, index, models in dearest.values():
        if any((model.base or model.name) not in funds.balances for model in models):
            continue
        seen = graph.sees[index].bit_count()
        needs = [(_price(request, index, seen, model, funds), funds.of(model)) for model in models]
        if all(0 < balance.budget < price for price, balance in needs):
            cause = (
                f"The worst case of `steps[{index}]` costs more than the whole `budget_per_day` of "
                "each model that may run it. Lower its `max_tokens`, or shorten its prompt."
            )
            return Refusal(cause, _RETRY_S, is_final=True)
        if all(price > balance.for_tenant(tenant).unspent for price, balance in needs):
            return Refusal(lack_of_money(models), _RETRY_S)
    return None


def _price(request: JobRequest, index: int, steps_seen: int, model: Model, funds: Funds) -> int:
    assert model.cost is not None
    step = request.steps[index]
    unwritten = dict.fromkeys(request.template(step.prompt or "").quotes, "")
    tokens = funds.most_prompt_tokens(Inputs(request, index, step, (), (), unwritten), model)
    unwritten.pop(template.INPUT, None)
    # The router asks for no more than the context holds.
    output_tokens = min(step.max_tokens or LEAST_OUTPUT_TOKENS, model.context_tokens)
    known = cost_of(model.cost, tokens, output_tokens)
    outputs = steps_seen if step.prompt is None else len(unwritten)
    guessed = known + cost_of(model.cost, _OUTPUT_CHARS * outputs, 0)
    # A guess at earlier outputs must not refuse a job while nothing is spent.
    return max(known, min(guessed, funds.of(model).budget))
