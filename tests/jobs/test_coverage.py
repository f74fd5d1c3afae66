from random import Random

import pytest

from keelhaul.jobs.coverage import Coverage


@pytest.mark.parametrize("seed", range(50))
def test_it_behaves_like_a_set_of_indexes(seed):
    random, coverage, held = Random(seed), Coverage(), set()
    for _ in range(12):
        after = random.randrange(60)
        through = after + random.choice([0, 1, 5, 15])
        coverage = coverage.plus(after, through)
        held |= set(range(after + 1, through + 1))
        assert set(filter(coverage.holds, range(1, 80))) == held
        assert {n for low, high in coverage.ranges() for n in range(low + 1, high + 1)} == held
        ends = [next(n for n in range(start, 80) if n + 1 not in held) for start in range(80)]
        assert list(map(coverage.end_of_run, range(80))) == ends
        assert coverage.whole_through == ends[0]
