"""What preemption may cost on a paid model, where a stopped request counts as its worst case.

Background requests start only while losing them all would be affordable. So they still give way to
every normal step, and fewer run at once after each time that they have had to.
"""

from keelhaul.money.amounts import cost_of
from keelhaul.money.funds import Funds
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Run

# The allowance, as a part of the budget. Once used, it comes back evenly over a day.
ALLOWED, DAY_S = 0.15, 86_400.0
# The open requests may put this part of what is left at risk, so that no one burst uses it all.
AT_RISK = 0.5


class Waste:
    """That of one router on one model."""

    def __init__(self) -> None:
        # All amounts are parts of the budget that this router's share of the slots stands for.
        self._wasted = self._wasted_at = 0.0
        self._open: dict[Run, float] = {}

    def note_start(self, run: Run, funds: Funds) -> None:
        model = run.choice.model
        config = model.config
        assert config.cost is not None
        prompt_tokens = funds.most_prompt_tokens(run.inputs, config)
        worst = cost_of(config.cost, prompt_tokens, run.max_tokens)
        self._open[run] = worst / max(funds.of(config).budget * _share(model), 1.0)

    def note_preemption(self, now: float, run: Run) -> None:
        # Even a request that cost most of the budget holds the others up for at most a day.
        self._wasted = min(self._left_over(now) + self._open.pop(run, 0.0), 2 * ALLOWED)
        self._wasted_at = now

    def has_room(self, now: float) -> bool:
        self._open = {run: worst for run, worst in self._open.items() if run.live}
        return sum(self._open.values()) < AT_RISK * (ALLOWED - self._left_over(now))

    def _left_over(self, now: float) -> float:
        return max(self._wasted - ALLOWED * (now - self._wasted_at) / DAY_S, 0.0)


def _share(model: ModelState) -> float:
    held = sum([server.slots for server in model.servers])
    return max(held, 1) / max(model.config.slots * len(model.config.servers), 1)
