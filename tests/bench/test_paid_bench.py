"""`keelhaul bench paid`."""

import pytest

from keelhaul_bench.routing import paid


@pytest.mark.parametrize("rule", [paid.FIRST_COME, paid.OURS])
def test_each_rule_spends_and_keeps_within_the_budget(rule, monkeypatch):
    monkeypatch.setattr(paid, "_JOBS_AT_CAPACITY", 300)
    assert 0.1 < paid.play(paid.Day(0, 0.1, rule)).spent <= 1
