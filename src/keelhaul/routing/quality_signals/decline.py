"""Notices a model or a server whose outputs have become worse than predicted.

Each has a CUSUM: the log-likelihood ratio, since it was last 0, of "its odds of being right have
fallen" against "they have not". One bad server raises its own sum faster than its model's, and a
bad model does the reverse, so the greater sum names the suspect. A suspect model is measured anew,
and counts as degraded only if it has lost ground to the others. So harder jobs blame no model.
"""

import heapq
import math
from collections.abc import Sequence

from keelhaul.routing.pool.degradation import Degradation
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.server import Server
from keelhaul.routing.statistics.regression import Regression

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
    def __init__(self, models: Sequence[ModelState], regression: Regression) -> None:
        self._models = models
        self._regression = regression

    def note_score(self, server: Server, predicted: float, judged: float) -> None:
        """An output's chances of being right, before its score was seen and after."""
        ratio = (FALL - (FALL - 1) * judged) / (FALL - (FALL - 1) * predicted)
        self.note(server, SCORE_WEIGHT * math.log(ratio))

    def note(self, server: Server, ratio: float) -> None:
        """`ratio` is the log-likelihood ratio of one output."""
        degradation = server.model.degradation
        degradation.decline = total if (total := degradation.decline + ratio) > 0 else 0.0
        server.decline = total if (total := server.decline + ratio) > 0 else 0.0
        degradation.idle_ticks = 0

    def note_among_peers(self, server: Server, ratio: float) -> None:
        """As `note`, for evidence that compares a model's servers and says nothing of the model."""
        degradation = server.model.degradation
        degradation.peer_ratio += PEER_RATE * (ratio - degradation.peer_ratio)
        server.decline = max(server.decline + ratio - degradation.peer_ratio - PEER_SLACK, 0.0)

    def tick(self, now: float) -> None:
        weights = {
            model.position: self._regression.weights[model.position] for model in self._models
        }
        for model in self._models:
            for server in model.servers:
                # Poor answers are better than none.
                if server.degraded_until and (now > server.degraded_until or not model.slots):
                    server.degrade(None)
            degradation = model.degradation
            if degradation.decline and now < degradation.judged_since:
                degradation.judged_since = now
            if degradation.former_weights is not None:
                self._follow(now, model, self._lost(model, degradation.former_weights))
            odds = PRIOR_ODDS * math.exp(min(degradation.decline, MODEL_THRESHOLD))
            degradation.doubt = MARGIN_FALL * odds / (1 + odds)
            if degradation.decline == 0:
                degradation.calm_weights = weights
            if (outlier := _outlier(model)) is None:
                if degradation.decline > MODEL_THRESHOLD:
                    self._suspect(now, model)
            elif outlier.decline > SERVER_THRESHOLD:
                outlier.degrade(now + SERVER_OUT_S)
                _start_afresh(model)

    def forget(self) -> None:
        for model in self._models:
            model.degradation = Degradation()
            for server in model.servers:
                server.decline = 0.0
                server.degrade(None)

    def _suspect(self, now: float, model: ModelState) -> None:
        degradation = model.degradation
        is_measured = self._regression.precisions[model.position] >= MEASURED
        if (
            degradation.former_weights is None
            and is_measured
            and now > degradation.judged_since + SETTLING_S
        ):
            degradation.former_weights = degradation.calm_weights
        if not degradation.is_degraded:
            self._regression.reopen(model.position, REOPENED)
            if all(
                other.degradation.decline < degradation.decline / 2 for other in self._others(model)
            ):
                self._regression.weights[model.position] -= MARKDOWN
        degradation.suspected_at = now
        _start_afresh(model)

    def _follow(self, now: float, model: ModelState, lost: float) -> None:
        degradation = model.degradation
        degradation.is_degraded = lost > (RECOVERED if degradation.is_degraded else DEGRADED)
        degradation.idle_ticks += 1
        if degradation.is_degraded and degradation.idle_ticks > IDLE_TICKS:
            self._regression.weights[model.position] += FORGIVENESS
        if not degradation.is_degraded and now - degradation.suspected_at > SUSPICION_S:
            degradation.former_weights = None

    def _others(self, model: ModelState) -> list[ModelState]:
        return [other for other in self._models if other is not model]

    def _lost(self, model: ModelState, former: dict[int, float]) -> float:
        """The least margin that it has lost to any other model. Harder jobs lower them all."""
        weights = self._regression.weights
        falls = [
            former.get(other.position, 0.0) - weights[other.position]
            for other in self._others(model)
        ]
        return float(
            former.get(model.position, 0.0) - weights[model.position] - max(falls, default=0.0)
        )


def _outlier(model: ModelState) -> Server | None:
    """The server, if any, whose decline explains the evidence better than its model's does."""
    servers = [server for server in model.servers if server.counted_slots]
    if len(servers) < 2:
        return None
    worst, runner_up = heapq.nlargest(2, servers, key=lambda server: server.decline)
    return worst if worst.decline > max(model.degradation.decline, 2 * runner_up.decline) else None


def _start_afresh(model: ModelState) -> None:
    model.degradation.decline = 0.0
    for server in model.servers:
        server.decline = 0.0
