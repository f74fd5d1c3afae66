"""Notices a model or a server whose outputs have become worse than predicted.

Each has a CUSUM: the log-likelihood ratio, since it was last 0, of "its odds of being right have
fallen" against "they have not". One bad server raises its own sum faster than its model's, and a
bad model does the reverse, so the greater sum names the suspect. A suspect model is measured anew,
and counts as degraded only if it has lost ground to the others. So harder jobs blame no model.
"""

import heapq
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
# A model cannot have got worse before its weight has this precision, nor in its first seconds.
MEASURED = 25.0
SETTLING_S = 45.0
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
# A server must do worse than the running mean of its peers by this much for each comparison.
PEER_SLACK = 0.12
PEER_RATE = 0.02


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

    def note_among_peers(self, server: Server, ratio: float) -> None:
        """As `note`, for evidence that compares a model's servers and says nothing of the model."""
        standing = server.tier.standing
        standing.peer_ratio += PEER_RATE * (ratio - standing.peer_ratio)
        server.decline = max(server.decline + ratio - standing.peer_ratio - PEER_SLACK, 0.0)

    def tick(self, now: float) -> None:
        weights = {tier.position: self._regression.weights[tier.position] for tier in self._tiers}
        for tier in self._tiers:
            for server in tier.servers:
                # Poor answers are better than none.
                if server.degraded_until and (now > server.degraded_until or not tier.slots):
                    server.degrade(None)
            standing = tier.standing
            if standing.decline and now < standing.judged_since:
                standing.judged_since = now
            if standing.former_weights is not None:
                self._follow(now, tier, self._lost(tier, standing.former_weights))
            odds = PRIOR_ODDS * math.exp(min(standing.decline, MODEL_THRESHOLD))
            standing.doubt = MARGIN_FALL * odds / (1 + odds)
            if standing.decline == 0:
                standing.calm_weights = weights
            if (outlier := _outlier(tier)) is None:
                if standing.decline > MODEL_THRESHOLD:
                    self._suspect(now, tier)
            elif outlier.decline > SERVER_THRESHOLD:
                outlier.degrade(now + SERVER_OUT_S)
                _start_afresh(tier)

    def forget(self) -> None:
        for tier in self._tiers:
            tier.standing = Standing()
            for server in tier.servers:
                server.decline = 0.0
                server.degrade(None)

    def _suspect(self, now: float, tier: Tier) -> None:
        standing = tier.standing
        is_measured = self._regression.precisions[tier.position] >= MEASURED
        if (
            standing.former_weights is None
            and is_measured
            and now > standing.judged_since + SETTLING_S
        ):
            standing.former_weights = standing.calm_weights
        if not standing.is_degraded:
            self._regression.reopen(tier.position, REOPENED)
            if all(other.standing.decline < standing.decline / 2 for other in self._others(tier)):
                self._regression.weights[tier.position] -= MARKDOWN
        standing.suspected_at = now
        _start_afresh(tier)

    def _follow(self, now: float, tier: Tier, lost: float) -> None:
        standing = tier.standing
        standing.is_degraded = lost > (RECOVERED if standing.is_degraded else DEGRADED)
        standing.idle_ticks += 1
        if standing.is_degraded and standing.idle_ticks > IDLE_TICKS:
            self._regression.weights[tier.position] += FORGIVENESS
        if not standing.is_degraded and now - standing.suspected_at > SUSPICION_S:
            standing.former_weights = None

    def _others(self, tier: Tier) -> list[Tier]:
        return [other for other in self._tiers if other is not tier]

    def _lost(self, tier: Tier, former: dict[int, float]) -> float:
        """The least margin that it has lost to any other model. Harder jobs lower them all."""
        weights = self._regression.weights
        falls = [
            former.get(other.position, 0.0) - weights[other.position]
            for other in self._others(tier)
        ]
        return float(
            former.get(tier.position, 0.0) - weights[tier.position] - max(falls, default=0.0)
        )


def _outlier(tier: Tier) -> Server | None:
    """The server, if any, whose decline explains the evidence better than its model's does."""
    servers = [server for server in tier.servers if server.counted_slots]
    if len(servers) < 2:
        return None
    worst, runner_up = heapq.nlargest(2, servers, key=lambda server: server.decline)
    return worst if worst.decline > max(tier.standing.decline, 2 * runner_up.decline) else None


def _start_afresh(tier: Tier) -> None:
    tier.standing.decline = 0.0
    for server in tier.servers:
        server.decline = 0.0
