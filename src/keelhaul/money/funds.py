"""What a process has last heard of the budgets. It guides choices, and only the ledger binds."""

from collections.abc import Callable

from keelhaul.config.schema import Model
from keelhaul.jobs.inputs import Inputs
from keelhaul.money.amounts import Balance

# A step with no `max_tokens` can run while the budget pays for this many.
LEAST_OUTPUT_TOKENS = 256
_UNKNOWN = Balance()


class Funds:
    def __init__(self, most_prompt_tokens: Callable[[Inputs, Model], int]) -> None:
        self.most_prompt_tokens = most_prompt_tokens
        # By the model's name.
        self.balances: dict[str, Balance] = {}
        # Whether the ledger answered the last report.
        self.is_in_reach = False

    def of(self, model: Model) -> Balance:
        return self.balances.get(model.base or model.name, _UNKNOWN)


# For a router that has been given none, and so uses no paid model.
NO_FUNDS = Funds(lambda inputs, model: model.context_tokens)


def lack_of_money(models: list[Model]) -> str:
    names = " or ".join(dict.fromkeys(model.base or model.name for model in models))
    return f"Too little is left of the budget (`budget_per_day`) of model {names}."
