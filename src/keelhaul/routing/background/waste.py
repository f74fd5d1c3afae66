"""What preemption may cost on a paid model, where a stopped request counts as its worst case.

Background requests start side by side only while losing them all would be affordable, so fewer run
at once after each preemption. When not even one is affordable, a lone request goes on. It too gives
way to every normal step, so it waits for a lull and has an allowance of its own.
"""

import math

from keelhaul.money.amounts import cost_of
from keelhaul.money.funds import Funds
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Run

# An allowance, as a part of the budget. Once used, it comes back evenly over a day.
ALLOWED, DAY_S = 0.15, 86_400.0
# The open requests may put this part of what is left at risk, so that no one burst uses it all.
AT_RISK = 0.5
# The lull that a lone request waits for. It doubles with each one in a row that is preempted.
LULL_S, LONGEST_LULL_S = 10.0, 1800.0


class _Allowance:
    def __init__(self) -> None:
        self._used = self._used_at = 0.0

    def left(self, now: float) -> float:
        return min(ALLOWED - self._used + ALLOWED * (now - self._used_at) / DAY_S, ALLOWED)

    def use(self, now: float, amount: float) -> None:
        # Even a request that cost most of the budget holds the others up for at most a day.
        self._used, self._used_at = min(ALLOWED - self.left(now) + amount, 2 * ALLOWED), now


class Waste:
    """That of one router on one model."""

    def __init__(self) -> None:
        # All amounts are parts of the budget that this router's share of the slots stands for.
        self._allowance, self._lone_allowance = _Allowance(), _Allowance()
        self._open: dict[Run, float] = {}
        self._lone: Run | None = None
        self._lull_s, self._preempted_at = LULL_S, -math.inf

    def note_start(self, now: float, run: Run, funds: Funds) -> None:
        model = run.choice.model
        config = model.config
        assert config.cost is not None
        self._forget_ended()
        if self._lone is None and self._allowance.left(now) <= 0:
            self._lone = run
        prompt_tokens = funds.most_prompt_tokens(run.inputs, config)
        worst = cost_of(config.cost, prompt_tokens, run.max_tokens)
        self._open[run] = worst / max(funds.of(config).budget * _share(model), 1.0)

    def note_preemption(self, now: float, run: Run) -> None:
        worst, self._preempted_at = self._open.pop(run, 0.0), now
        if run is self._lone:
            self._lone_allowance.use(now, worst)
            self._lull_s = min(2 * self._lull_s, LONGEST_LULL_S)
            self._lone = None
        else:
            self._allowance.use(now, worst)

    def has_room(self, now: float, normal_at: float) -> bool:
        """`normal_at` is when a normal step last used the model."""
        self._forget_ended()
        if (left := self._allowance.left(now)) > 0:
            return sum(self._open.values()) < AT_RISK * left
        if self._open or self._lone_allowance.left(now) <= 0:
            return False
        return now - max(normal_at, self._preempted_at) >= self._lull_s

    def is_used_up(self, now: float) -> bool:
        return self._allowance.left(now) <= 0

    def _forget_ended(self) -> None:
        self._open = {run: worst for run, worst in self._open.items() if run.live}
        if self._lone is not None and not self._lone.live:
            self._lone = None
            self._lull_s = LULL_S


def _share(model: ModelState) -> float:
    held = sum([server.slots for server in model.servers])
    return max(held, 1) / max(model.config.slots * len(model.config.servers), 1)
