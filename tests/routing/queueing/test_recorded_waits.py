import pytest
from support.scripted_pool import ScriptedPool, models


def test_the_record_says_how_long_a_step_waited_for_a_slot():
    pool = ScriptedPool(models(1, 1, names=("only",)))
    pool.run(1)
    tasks = [pool.submit(), pool.submit()]
    pool.run(30)
    first, second = sorted((task.results[0].routing[0] for task in tasks), key=lambda d: d.ended_s)
    assert (first.queued_s, first.held_s, second.held_s) == (0, 0, 0)
    assert second.queued_s == pytest.approx(first.ended_s - first.started_s, abs=0.01)
    assert second.queued_s > 0.1


@pytest.mark.parametrize(("slots", "batch_size"), [(1, 1.0), (3, 3.0)])
def test_the_record_says_how_many_requests_shared_the_server(slots, batch_size):
    pool = ScriptedPool(models(1, slots, names=("only",)))
    pool.run(1)
    tasks = [pool.submit() for _ in range(3)]
    pool.run(30)
    first = min((task.results[0].routing[0] for task in tasks), key=lambda d: d.ended_s)
    assert first.batch_size == batch_size
