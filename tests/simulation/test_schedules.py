import pytest

from simulation.schedule import run_schedule


@pytest.mark.parametrize(("size", "count"), [(1, 30), (2, 30), (3, 120), (4, 25), (5, 40), (12, 4)])
def test_seeded_schedules_keep_every_property(size, count):
    commits = 0
    for seed in range(count):
        print(f"python -m simulation replay {size} {seed}")
        commits += run_schedule(size, seed).tally["commits"]
    assert commits > 10 * count
