"""How many background requests a model can run without normal jobs noticing.

Free slots are not the limit, because every request in a batch slows the others down. Background
requests therefore fill whole servers, and the quota is what is left when normal requests are moved
closer together on the rest by as much as they can bear.
"""

import math
from collections import defaultdict, deque
from collections.abc import Mapping

from keelhaul.routing.pool.model import ModelState

# How much slower normal requests may become on average, and on any one model. A full model gets no
# background requests, which leaves more of the first to the others.
MEAN_SLOWDOWN, MOST_SLOWDOWN = 0.015, 0.04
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
RECENT_FILLS, MEAN_RATE = 50, 0.05
LEAST_SLOPE = 0.01


class Quota:
    def __init__(self) -> None:
        self.requests = 0
        # When no more than that were last running.
        self.kept_at = -math.inf
        # Until when no request starts, because normal steps have had to wait for the model.
        self.paused_until = -math.inf
        # Whether no normal job has used the model lately.
        self.is_idle = True
        self.batching = Batching()
        self.normal = 0.0
        self.used_at = -math.inf

    def observe(self, now: float, elapsed_s: float, model: ModelState) -> None:
        if demand := model.running + len(model.waiting):
            rate = 1.0 if now - self.used_at > IDLE_S else min(elapsed_s / AVERAGE_OVER_S, 1.0)
            self.normal += rate * (demand - self.normal)
            self.used_at = now
        self.is_idle = now - self.used_at > IDLE_S
        if self.is_idle:
            self.normal = 0.0


def review(now: float, elapsed_s: float, quotas: Mapping[ModelState, Quota]) -> None:
    for model, quota in quotas.items():
        quota.observe(now, elapsed_s, model)
    slowed = sum([q.normal for model, q in quotas.items() if _room(q.normal, model.slots) > 1])
    normal = sum([quota.normal for quota in quotas.values()])
    slowdown = min(MEAN_SLOWDOWN * normal / (slowed or 1), MOST_SLOWDOWN)
    for model, quota in quotas.items():
        quota.requests = model.slots
        if model.slots and not quota.is_idle:
            servers = sum([server.counted_slots > 0 for server in model.servers])
            fuller = slowdown / quota.batching.slope
            quota.requests = spare_slots(quota.normal, model.slots, servers, fuller)


def spare_slots(normal: float, slots: int, servers: int, fuller: float) -> int:
    """The quota, if the servers of these normal requests may have a share `fuller` more slots busy.

    It is at least 1, so that work goes on.
    """
    size = slots / servers
    batch = max(normal / servers, 1.0)
    bearable = min(batch + fuller * size, size)
    # An arriving request finds the usual number there, and adds itself.
    kept = min(math.ceil((normal + 1) / bearable), servers)
    spare = slots - kept * size + kept * bearable - max(normal + 1, kept)
    return max(math.floor(min(spare, _room(normal, slots))), 1)


def _room(normal: float, slots: int) -> float:
    return slots - normal - HEADROOM * math.sqrt(normal)


class Batching:
    """A linear regression of the logarithm of a token's time on how full the server is.

    A server may have been fuller or emptier for most of a request than at its end. That noise would
    flatten the slope, so each request counts at the mean fill of its priority. A short output seems
    quicker, since its first chunk is not timed, so each is compared with others of its length.
    """

    def __init__(self) -> None:
        self._count = 0
        self._fills = defaultdict[bool, deque[float]](lambda: deque(maxlen=RECENT_FILLS))
        self._means_by_length: dict[int, tuple[float, float]] = {}
        self._variance = self._covariance = 0.0

    def observe(self, fill: float, tokens: int, decode_s: float, *, is_background: bool) -> None:
        (fills := self._fills[is_background]).append(fill)
        fill = sum(fills) / len(fills)
        log_s, length = math.log(decode_s / tokens), int(2 * math.log2(tokens))
        mean_fill, mean_log_s = self._means_by_length.get(length, (fill, log_s))
        fill_gap, log_gap = fill - mean_fill, log_s - mean_log_s
        means = mean_fill + MEAN_RATE * fill_gap, mean_log_s + MEAN_RATE * log_gap
        self._means_by_length[length] = means
        self._count += self._count < REMEMBERED_REQUESTS
        self._variance += (fill_gap * fill_gap - self._variance) / self._count
        self._covariance += (fill_gap * log_gap - self._covariance) / self._count

    @property
    def slope(self) -> float:
        """Filling 1% more of a server's slots makes each token this many percent slower."""
        evidence = self._count * self._covariance + USUAL_WEIGHT * USUAL_SLOPE
        return max(evidence / (self._count * self._variance + USUAL_WEIGHT), LEAST_SLOPE)
