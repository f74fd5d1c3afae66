"""Only a queue that lasts through a calm is priced."""

from keelhaul.routing.queueing.standing_queue import DEPTH, StandingQueue

DEADLINE_S = 60


def price_after(queue, depths, demand):
    """Each depth lasts a second, which is also a step's time."""
    for depth in depths:
        queue.update(1.0, depth * DEPTH, demand, 1.0, DEADLINE_S)
    return queue.price


def test_a_queue_that_stands_is_priced_until_it_has_gone():
    queue = StandingQueue()
    assert price_after(queue, [3] * 20, demand=0.8) == 0
    assert price_after(queue, [3] * 60, demand=0.8) > 0.02
    assert price_after(queue, [0] * 200, demand=0.8) == 0


def test_a_surges_queue_is_not_priced_while_it_grows_or_while_it_drains():
    queue = StandingQueue()
    assert price_after(queue, [n / 10 for n in range(100)], demand=2.5) == 0
    assert not any(price_after(queue, [10 - n / 20], demand=0.8) for n in range(200))
