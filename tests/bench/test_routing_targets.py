import numpy as np
import pytest

from keelhaul_bench.routing.results import Results, geometric_mean
from keelhaul_bench.routing.rows import BLIND_RULES
from keelhaul_bench.routing.summary import Summary
from keelhaul_bench.routing.targets import verdicts


def met(row, misses):
    usual = dict.fromkeys(Summary.__struct_fields__, 1.0)
    runs = {name: [Summary(**usual | {"miss": m}) for m in each] for name, each in misses.items()}
    return [verdict.is_met for verdict in verdicts(Results(row, [0, 1], runs), "ours")]


def test_one_bad_world_is_not_hidden_by_a_good_mean():
    assert met("scored", {"ours": (0.1, 0.21), "0.3.0": (0.2, 0.2)}) == [True, True, False]
    assert met("scored", {"ours": (0.2, 0.2), "0.3.0": (0.2, 0.2)}) == [False, True, True]


def test_without_scores_each_world_has_its_own_best_rule():
    rivals = dict.fromkeys((*BLIND_RULES, "0.5.0"), (0.5, 0.5)) | {"slack-40": (0.6, 0.4)}
    assert met("no-scores", rivals | {"ours": (0.45, 0.42)}) == [False, True]
    assert met("no-scores", rivals | {"ours": (0.505, 0.405)}) == [True, True]


def test_a_ratio_has_the_standard_error_of_its_logarithms():
    assert geometric_mean(np.exp([0.1, -0.1])) == pytest.approx((1.0, 0.1))
