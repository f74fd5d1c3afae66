"""What tokens cost, and what is known of a budget."""

import math

import msgspec
from msgspec.structs import replace

from keelhaul.config.schema import Cost

UNITS = 10**9
_UNITS_A_TOKEN = UNITS // 10**6


def cost_of(cost: Cost, prompt_tokens: float, output_tokens: float) -> int:
    return math.ceil(_UNITS_A_TOKEN * (cost.input * prompt_tokens + cost.output * output_tokens))


def output_tokens_for(cost: Cost, prompt_tokens: int, amount: int) -> float:
    """How many the amount pays for, beside the prompt."""
    if (rest := amount - cost_of(cost, prompt_tokens, 0)) < 0:
        return 0
    return rest // math.ceil(_UNITS_A_TOKEN * cost.output) if cost.output else math.inf


class Balance(msgspec.Struct, frozen=True, array_like=True):
    # It is 0 while spending is suspended.
    budget: int = 0
    # In the last day, with the worst case of every request whose process has fallen silent.
    spent: int = 0
    # The worst case of the other open requests.
    held: int = 0
    # At 1, recent spending is as fast as the day's pace allows.
    pressure: float = 1.0
    # That of the ledger.
    revision: int = 0
    # By tenant: what it must leave to the others, for what it has spent and for what it holds.
    kept_from: dict[str, tuple[int, int]] = {}

    def for_tenant(self, tenant: str) -> "Balance":
        spent, held = self.kept_from.get(tenant, (0, 0))
        return replace(self, spent=self.spent + spent, held=self.held + held)

    @property
    def unspent(self) -> int:
        return self.budget - self.spent

    @property
    def free(self) -> int:
        return self.budget - self.spent - self.held
