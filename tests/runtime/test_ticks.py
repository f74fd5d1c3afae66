import time

import pytest

from keelhaul.eventloop import ticks


@pytest.mark.parametrize("error_s", [-0.0015, 0.0, 0.004])
def test_a_timer_that_fires_early_or_late_is_next_due_at_the_following_multiple(
    monkeypatch, error_s
):
    monkeypatch.setattr(ticks, "_WALL_OFFSET_S", 0.02)
    monkeypatch.setattr(time, "monotonic", lambda: 7.08 + error_s)
    for wall_s in 0.0, 1.033:
        monkeypatch.setattr(time, "time", lambda wall_s=wall_s: wall_s)
        assert ticks.until_tick_s(0.05) == pytest.approx(0.05 - error_s)
        assert ticks.until_tick_s(0.05, ahead_s=0.01) == pytest.approx(0.04 - error_s)
