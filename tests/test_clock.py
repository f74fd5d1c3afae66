import math

from keelhaul.clock import PauseAwareClock


def test_a_busy_spell_is_cut_short_but_is_no_pause():
    clock = PauseAwareClock(0.25)
    assert [clock.tick(now) for now in (100, 100.125, 101)] == [0, 0.125, 0.25]
    assert (clock.waking_s, clock.woke_at, clock.has_just_woken) == (0.375, -math.inf, False)


def test_a_pause_counts_for_one_step_and_its_end_is_remembered():
    clock = PauseAwareClock(0.25)
    clock.tick(100)
    clock.tick(160)
    assert (clock.waking_s, clock.gap_s, clock.has_just_woken) == (0.25, 60, True)
    clock.tick(160.125)
    assert (clock.woke_at, clock.has_just_woken) == (160, False)
