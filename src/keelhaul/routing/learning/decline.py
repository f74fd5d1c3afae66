"""Notices a model or a server whose outputs have become worse than predicted.

Each has a CUSUM: the log-likelihood ratio, since it was last 0, of "its odds of being right have
fallen" against "they have not". One bad server raises its own sum faster than its model's, and a
bad model does the reverse, so the greater sum names the suspect. A suspect model is measured anew,
and counts as degraded only if it has lost ground to the others. So harder jobs blame no model.
"""

import math
from collections.abc import Sequence

from keelhaul.routing.estimates.regression import Regression
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.standing import Standing
from keelhaul.routing.pool.tier import Tier

# The fall in odds that is looked for, and the same as a margin.
FALL = 4.0
MARGIN_FALL = 0.7
# That a model has just got worse, before any evidence.
PRIOR_ODDS = 0.015
MODEL_THRESHOLD = 6.0
SERVER_THRESHOLD = 10.0
# A job's scores share noise, so each counts for less than an independent one would.
SCORE_WEIGHT = 0.65
# Before its weight has this precision, a model is still being measured and cannot have got worse.
MEASURED = 25.0
# A suspect's weight gets this precision. With less, it overshoots.
REOPENED = 80.0
# And if no other model is in doubt, it loses this much margin at once.
MARKDOWN = 0.25
# A model is degraded once it has lost this much margin to the others, and until it lacks only this.
DEGRADED = 0.45
RECOVERED = 0.25
SUSPICION_S = 120.0
# Nothing is learned of a model that gets no work, so a degraded one slowly regains its margin.
FORGIVENESS = 0.001
IDLE_TICKS = 20
SERVER_OUT_S = 300.0


class Declines:
    def __init__(self, tiers: Sequence[Tier], regression: Regression) -> None:
        self._tiers = tiers
        self._regression = regression

    def note_score(self, server: Server, predicted: float, judged: float) -> None:
        """An output's chances of being right, before its score was seen and after."""
        ratio = (FALL - (FALL - 1) * judged) / (FALL - (FALL - 1) * predicted)
        self.note(server, SCORE_WEIGHT * math.log(ratio))

    def note(self, server: Server, ratio: float) -> None:
        """`ratio` is the log-likelihood ratio of one output."""
        standing = server.tier.standing
        standing.decline = total if (total := standing.decline + ratio) > 0 else 0.0
        server.decline = total if (total := server.decline + ratio) > 0 else 0.0
        standing.idle_ticks = 0

    def tick(self, now: float) -> None:
        for tier in self._tiers:
            self._watch_servers(now, tier)
            standing, lead = tier.standing, self._lead(tier)
            if standing.former_lead is not None:
                self._follow(now, tier, standing.former_lead - lead)
            odds = PRIOR_ODDS * math.exp(min(standing.decline, MODEL_THRESHOLD))
            standing.doubt = MARGIN_FALL * odds / (1 + odds)
            if standing.decline == 0:
                standing.calm_lead = lead
            elif standing.decline >= max([MODEL_THRESHOLD, *[s.decline for s in tier.servers]]):
                self._suspect(now, tier)

    def forget(self) -> None:
        for tier in self._tiers:
            tier.standing = Standing()
            for server in tier.servers:
                server.decline = 0.0
                server.degrade(None)

    def _watch_servers(self, now: float, tier: Tier) -> None:
        for server in tier.servers:
            # Poor answers are better than none.
            if server.degraded_until and (now > server.degraded_until or not tier.slots):
                server.degrade(None)
            elif server.decline > max(SERVER_THRESHOLD, tier.standing.decline):
                if tier.slots > server.counted_slots:
                    server.degrade(now + SERVER_OUT_S)
                server.decline = tier.standing.decline = 0.0

    def _suspect(self, now: float, tier: Tier) -> None:
        standing = tier.standing
        if standing.former_lead is None and self._regression.precisions[tier.position] >= MEASURED:
            standing.former_lead = standing.calm_lead
        if not standing.is_degraded:
            self._regression.reopen(tier.position, REOPENED)
            if all(other.standing.decline < standing.decline / 2 for other in self._others(tier)):
                self._regression.weights[tier.position] -= MARKDOWN
        standing.suspected_at, standing.decline = now, 0.0
        for server in tier.servers:
            server.decline = 0.0

    def _follow(self, now: float, tier: Tier, lost: float) -> None:
        standing = tier.standing
        standing.is_degraded = lost > (RECOVERED if standing.is_degraded else DEGRADED)
        standing.idle_ticks += 1
        if standing.is_degraded and standing.idle_ticks > IDLE_TICKS:
            self._regression.weights[tier.position] += FORGIVENESS
        if not standing.is_degraded and now - standing.suspected_at > SUSPICION_S:
            standing.former_lead = None

    def _others(self, tier: Tier) -> list[Tier]:
        return [other for other in self._tiers if other is not tier]

    def _lead(self, tier: Tier) -> float:
        """Its learned margin over the best of the others, which harder jobs would lower too."""
        weights = self._regression.weights
        others = [weights[other.position] for other in self._others(tier)]
        return float(weights[tier.position] - max(others, default=0.0))
