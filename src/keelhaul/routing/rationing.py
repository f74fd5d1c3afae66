"""Shares a pool that is offered more than it can do.

Each tenant gets an equal part, or all that it asks if that is less. Within its part go the jobs
with the best chance of success for their work. A tenant that bursts also counts for less in
routing, so that it does not take the strong models from the others.
"""

import math
from collections import Counter, defaultdict, deque
from typing import NamedTuple

MAX_OFFERS = 400
FEW_OFFERS = 20
# As parts of the usual deadline: how far back offers count, and the queueing to settle at.
WINDOW = 0.25
TARGET_WAIT = 0.25
# A wait that is off target by a whole deadline changes the intake by this power of e.
RESPONSE = 6.0
USUAL_SHARE_S = 180.0
BURST_TOLERANCE = 1.3
BURST_POWER = 1.5
LEAST_WEIGHT = 0.1
# A weight comes back by a factor of e in this part of the usual deadline.
FORGIVENESS = 0.25


class Offer(NamedTuple):
    # Chance of success for each token of work.
    merit: float
    tokens: float
    tenant: str
    at: float


class Rationing:
    def __init__(self) -> None:
        self._offers: deque[Offer] = deque(maxlen=MAX_OFFERS)
        self._log_deadline = 0.0
        self._offers_seen = 0
        self._least_merits: dict[str, float] = {}
        self._usual_shares: dict[str, float] = {}
        self._observed_s = 0.0
        self.weights: dict[str, float] = {}

    @property
    def deadline_s(self) -> float:
        """The usual deadline of the jobs offered."""
        return math.exp(self._log_deadline)

    def accepts(self, offer: Offer, deadline_s: float) -> bool:
        self._offers.append(offer)
        self._offers_seen += 1
        rate = 1 / min(self._offers_seen, MAX_OFFERS)
        self._log_deadline += rate * (math.log(deadline_s) - self._log_deadline)
        return offer.merit >= self._least_merits.get(offer.tenant, 0.0)

    def update(self, now: float, elapsed_s: float, wait_s: float, tokens_per_s: float) -> None:
        offers, deadline_s = self._offers, self.deadline_s
        window_s = WINDOW * deadline_s
        # A small pool sees few offers, so it looks further back.
        while offers and offers[0].at < now - window_s * (1 if len(offers) > FEW_OFFERS else 10):
            offers.popleft()
        self._least_merits = {}
        # A burst's jobs are in flight for a while after it, so a weight comes back slowly.
        recovery = math.exp(min(elapsed_s / (FORGIVENESS * deadline_s), 3.0))
        self.weights = {t: w * recovery for t, w in self.weights.items() if w * recovery < 1}
        if not offers:
            return
        self._weigh_tenants(elapsed_s)
        window_s = max(window_s, now - offers[0].at)
        if len(offers) == MAX_OFFERS:
            window_s = max(now - offers[0].at, window_s / 10)
        if wait_s > 0:
            intake = math.exp(max(RESPONSE * (TARGET_WAIT - wait_s / deadline_s), -2.0))
            self._ration(intake * tokens_per_s * window_s, tokens_per_s * window_s)

    def _ration(self, tokens: float, capacity: float) -> None:
        by_tenant: defaultdict[str, list[Offer]] = defaultdict(list)
        asked: defaultdict[str, float] = defaultdict(float)
        for offer in self._offers:
            by_tenant[offer.tenant].append(offer)
            asked[offer.tenant] += offer.tokens
        for served, tenant in enumerate(sorted(asked, key=asked.__getitem__)):
            part = tokens / (len(asked) - served)
            if len(asked) > 1 and asked[tenant] < capacity / len(asked):
                # Working off a queue falls on those who made it.
                part = asked[tenant]
            tokens -= min(asked[tenant], part)
            if asked[tenant] > part:
                for offer in sorted(by_tenant[tenant], reverse=True):
                    self._least_merits[tenant] = offer.merit
                    part -= offer.tokens
                    if part < 0:
                        break

    def _weigh_tenants(self, elapsed_s: float) -> None:
        counts, total = Counter([offer.tenant for offer in self._offers]), len(self._offers)
        self._observed_s += elapsed_s
        rate = elapsed_s / min(self._observed_s, USUAL_SHARE_S)
        usual = {t: share * (1 - rate) for t, share in self._usual_shares.items() if share > 0.01}
        for tenant, count in counts.items():
            usual[tenant] = usual.get(tenant, 0.0) + rate * count / total
            # Chance alone moves a count by about its root.
            excess = count - 2 * math.sqrt(count)
            if excess > 0 and count < total:
                due = max(usual[tenant], 1 / len(counts))
                allowed = BURST_TOLERANCE * (total - count + 1) * due / max(1 - due, 1e-6)
                if excess > allowed:
                    self.weights[tenant] = min(
                        self.weights.get(tenant, 1.0),
                        max((allowed / excess) ** BURST_POWER, LEAST_WEIGHT),
                    )
        self._usual_shares = usual
