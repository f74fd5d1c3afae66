from itertools import permutations

import numpy as np

from keelhaul.routing.statistics.effects import Effect
from keelhaul.routing.statistics.regression import Regression
from keelhaul.routing.statistics.weight_table import LENGTH_PRIOR, OVERALL, WORDS, Table


def test_twelve_cells_that_pool_their_evidence_settle_on_the_truth():
    """Jobs of two topics differ little, so each says much about all its words at once."""
    rng, routers = np.random.default_rng(1), [Regression(LENGTH_PRIOR, Table()) for _ in range(12)]
    topics = [(WORDS.start + np.arange(40), 0.5), (WORDS.start + np.arange(40, 80), -0.5)]
    for _second in range(30):
        for router in routers:
            for words, truth in topics * 20:
                effect, spread = Effect(router.job_mean(words), 0.04, 0.01), 0.1
                residual = truth + rng.normal(0, spread**0.5) - effect.mean
                router.observe([OVERALL.start], 0.0, spread)
                effect.observe(0, residual / spread, 1 / spread)
                router.conclude(words, effect)
        news = [router.share() for router in routers]
        for teller, listener in permutations(range(12), 2):
            routers[listener].absorb(news[teller])
    for router in routers:
        assert abs(router.job_mean(topics[0][0]) - router.job_mean(topics[1][0]) - 1) < 0.5
