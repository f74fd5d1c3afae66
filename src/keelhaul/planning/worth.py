"""What one more slot of each model would save, from the router's prices in a replay.

A price is that very figure, as the router believes it. A strong model's is the price of the weaker
slots that it frees, plus a premium for being right more often. Only the premium rests on the
router's beliefs, so that is scaled by the part of them that comes true.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from statistics import fmean

from keelhaul.jobs.result import Option
from keelhaul.routing.interface import ModelLoad

_MOST_SURPRISE = 2.0


@dataclass(slots=True)
class _Market:
    prices: list[float] = field(default_factory=list)
    busy_shares: list[float] = field(default_factory=list)
    steps: int = 0
    # Summed over the steps that may use it: their time on it, and on the next weaker model.
    seconds: float = 0.0
    weaker_s: dict[str, float] = field(default_factory=lambda: defaultdict(float))
    # And how much likelier they are to be right on it than on that one.
    believed_gain: float = 0.0
    true_gain: float = 0.0


class Worth:
    def __init__(self) -> None:
        self._markets = defaultdict[str, _Market](_Market)

    def note_prices(self, loads: Sequence[ModelLoad]) -> None:
        for load in loads:
            market, busy_share = self._markets[load.name], load.running / max(load.slots, 1)
            # An idle slot earns nothing.
            market.prices.append(load.price * busy_share)
            market.busy_shares.append(busy_share)

    def note_step(self, options: Sequence[Option], chances: Mapping[str, float]) -> None:
        """A step with no weaker model to turn to gains all of its chance."""
        for weaker, option in zip([None, *options], options, strict=False):
            market = self._markets[option.model]
            market.steps += 1
            market.seconds += option.predicted_s
            market.believed_gain += option.confidence
            market.true_gain += chances[option.model]
            if weaker is not None:
                market.weaker_s[weaker.model] += weaker.predicted_s
                market.believed_gain -= weaker.confidence
                market.true_gain -= chances[weaker.model]

    def pace(self, model: str) -> float:
        """The steps a second that one of its slots runs."""
        market = self._markets[model]
        return fmean(market.busy_shares or [0.0]) * market.steps / (market.seconds or math.inf)

    def of_next_slots(self, servers: Mapping[str, float]) -> dict[str, float]:
        """Jobs a second, for each slot of one more server. `servers` is weakest first."""
        prices = {name: fmean(self._markets[name].prices or [0.0]) for name in servers}
        worths, averaged = dict[str, float](), {}
        for name, count in servers.items():
            market = self._markets[name]
            freed = {m: s / (market.seconds or 1.0) for m, s in market.weaker_s.items()}
            premium = prices[name] - sum(prices[m] * slots for m, slots in freed.items())
            base = sum(worths[m] * slots for m, slots in freed.items())
            if not freed or premium < 0:
                base, premium = max(base + premium, 0.0), 0.0
            elif market.believed_gain > 0:
                premium *= min(max(market.true_gain / market.believed_gain, 0.0), _MOST_SURPRISE)
            worths[name] = base + premium
            averaged[name] = base * _fading(sum(servers.values())) + premium * _fading(count)
        return averaged


def _fading(servers: float) -> float:
    """A price falls about in proportion as servers are added. This is its mean over the next."""
    return servers * math.log1p(1 / servers) if servers else 1.0
