import pytest

from keelhaul.disk.cycle import Cycle


def lengths_ms(nodes, shares, cost_a_cycle_s=0.0005):
    """One for each second, in which jobs take that share of the core."""
    cycle, cpu_s, lengths = Cycle(0.0, 0.0), 0.0, []
    cycle.observe(0.0, nodes, 0.0, 0.0)
    for now, share in enumerate(shares, 1):
        cpu_s += min(share + cost_a_cycle_s / cycle.length_s, 1.0)
        cycle.observe(now, nodes, cpu_s, 0.0)
        lengths.append(1000 * cycle.length_s)
    return lengths


@pytest.mark.parametrize(
    ("nodes", "share", "length_ms"),
    [(3, 0.1, 3.125), (3, 0.3, 6.25), (3, 0.6, 12.5), (12, 0.7, 12.5), (12, 0.8, 25), (3, 1, 25)],
)
def test_a_cycle_settles_at_what_the_cpu_affords(nodes, share, length_ms):
    assert set(lengths_ms(nodes, [share] * 20)[4:]) == {length_ms}


def test_it_shortens_again_when_the_load_has_passed():
    assert lengths_ms(3, [1.0] * 5 + [0.0] * 4)[-1] == 3.125


@pytest.mark.parametrize(("is_refusing", "length_ms"), [(False, 9.375), (True, 37.5)])
def test_a_late_small_cluster_keeps_a_short_cycle_until_it_refuses_jobs(is_refusing, length_ms):
    cycle = Cycle(0.0, 0.0)
    cycle.observe(0.0, 3, 0.0, 0.03, is_refusing=is_refusing)
    assert 1000 * cycle.length_s == pytest.approx(length_ms)
