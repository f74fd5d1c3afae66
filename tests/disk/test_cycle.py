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


def lengths_under_ms(nodes, partitions, rates):
    """One for each second, in which a partition gets that many entries and has CPU to spare."""
    cycle, entries, lengths = Cycle(0.0, 0.0), 1_000_000, []
    for now, rate in enumerate([0, *rates]):
        entries += rate
        cycle.count(now, entries, nodes * partitions)
        cycle.observe(now, nodes, 0.0, 0.0)
        lengths.append(1000 * cycle.length_s)
    return lengths


@pytest.mark.parametrize(
    ("nodes", "partitions", "rate", "length_ms"),
    [
        (3, 1, 1800, 3.125),
        (3, 1, 4000, 12.5),
        (12, 1, 500, 12.5),
        (12, 1, 2500, 25),
        (12, 1, 4000, 50),
        (12, 16, 250, 50),
    ],
)
def test_it_follows_the_size_and_load_of_the_cluster(nodes, partitions, rate, length_ms):
    assert set(lengths_under_ms(nodes, partitions, [rate] * 10)[5:]) == {length_ms}


def test_a_burst_doubles_it_only_once_and_a_lull_shortens_it_at_once():
    assert lengths_under_ms(3, 1, [100_000, 0]) == [3.125, 6.25, 3.125]
    assert lengths_under_ms(12, 1, [4000] * 6 + [10])[-2:] == [50, 12.5]


def test_a_load_near_a_threshold_does_not_make_it_flap():
    assert set(lengths_under_ms(12, 1, [4000, 3200] * 10)[8:]) == {50}
