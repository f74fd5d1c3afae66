"""How a weak score favours each tenant's outputs on each model, right or wrong.

Such a score follows a job's topic more than its truth. No chance of being right could explain one
tenant's always scoring high, so the weights that it taught would grow without end.
"""

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.quality_signals.calibration import trust
from keelhaul.routing.statistics.forecast import Forecast

# A mean rank starts as if from this many ranks of 0, and follows about this many.
DOUBT, MEMORY = 3, 100
MOST_PAIRS = 10_000


class Favour:
    def __init__(self) -> None:
        # By a tenant's position and a model's: the mean rank of its scores, and their number.
        self._ranks: dict[tuple[str, int], tuple[float, int]] = {}

    def note(self, tenant: str, model: ModelState, rank: float) -> None:
        mean, count = self._ranks.pop((tenant, model.position), (0.0, DOUBT))
        count += count < MEMORY
        if len(self._ranks) >= MOST_PAIRS:
            del self._ranks[next(iter(self._ranks))]
        self._ranks[tenant, model.position] = mean + (rank - mean) / count, count

    def bias(self, forecast: Forecast, model: ModelState) -> float:
        """In standard deviations of a score's noise."""
        mean = self._ranks.get((forecast.tenant, model.position), (0.0, 0))[0]
        return (
            mean
            if model.config.quality == "logprobs"
            else mean * (1 - trust(model.scale_of(forecast.tenant).separation))
        )
