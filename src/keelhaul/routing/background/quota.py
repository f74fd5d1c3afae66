"""How many background requests a model can run without normal jobs noticing.

Free slots are not the limit, because every request in a batch slows the others down. Background
requests therefore fill whole servers, and the quota is what is left when normal requests are moved
closer together on the rest by as much as they can bear.
"""

import math

from keelhaul.routing.pool.model import ModelState

# How much slower a normal request may become.
SLOWDOWN = 0.04
# Normal requests are averaged over this long, and forgotten after a pause of the second length.
AVERAGE_OVER_S = 3.0
IDLE_S = 5.0
# Slots are kept free for this many standard deviations of the number of normal requests.
HEADROOM = 1.5
# A guess at `Batching.slope`, for which a full server is 1.65 times as slow as an empty one.
USUAL_SLOPE = 0.5
# The guess counts for as much as about ten requests at different batch sizes.
USUAL_WEIGHT = 0.5
REMEMBERED_REQUESTS = 2000
LEAST_SLOPE = 0.01


class Quota:
    def __init__(self) -> None:
        self.requests = 0
        # Whether no normal job has used the model lately.
        self.is_idle = True
        self.batching = Batching()
        self._normal = 0.0
        self._used_at = -math.inf

    def update(self, now: float, elapsed_s: float, model: ModelState) -> None:
        """`model` is the model as the router of normal jobs sees it."""
        if demand := model.running + len(model.waiting):
            rate = 1.0 if now - self._used_at > IDLE_S else min(elapsed_s / AVERAGE_OVER_S, 1.0)
            self._normal += rate * (demand - self._normal)
            self._used_at = now
        self.is_idle = now - self._used_at > IDLE_S
        if self.is_idle or not model.slots:
            self.requests = model.slots
            return
        servers = sum([server.counted_slots > 0 for server in model.servers])
        self.requests = spare_slots(self._normal, model.slots, servers, self.batching.slope)


def spare_slots(normal: float, slots: int, servers: int, slope: float) -> int:
    """The quota beside this many normal requests. It is at least 1, so that work goes on."""
    size = slots / servers
    batch = max(normal / servers, 1.0)
    bearable = min(batch + SLOWDOWN * size / slope, size)
    # An arriving request finds the usual number there, and adds itself.
    kept = min(math.ceil((normal + 1) / bearable), servers)
    spare = slots - kept * size + kept * bearable - max(normal + 1, kept)
    return max(math.floor(min(spare, slots - normal - HEADROOM * math.sqrt(normal))), 1)


class Batching:
    """A linear regression of the logarithm of a token's time on how full the server is."""

    def __init__(self) -> None:
        self._count = 0
        self._fill = self._log_s = self._variance = self._covariance = 0.0

    def observe(self, fill: float, token_s: float) -> None:
        self._count += self._count < REMEMBERED_REQUESTS
        rate, fill_gap, log_s = 1 / self._count, fill - self._fill, math.log(token_s)
        self._fill += rate * fill_gap
        self._log_s += rate * (log_s - self._log_s)
        self._variance += rate * (fill_gap * (fill - self._fill) - self._variance)
        self._covariance += rate * (fill_gap * (log_s - self._log_s) - self._covariance)

    @property
    def slope(self) -> float:
        """Filling 1% more of a server's slots makes each token this many percent slower."""
        evidence = self._count * self._covariance + USUAL_WEIGHT * USUAL_SLOPE
        return max(evidence / (self._count * self._variance + USUAL_WEIGHT), LEAST_SLOPE)
