from unittest.mock import Mock

from support.lone_dealer import dealing, runners

from keelhaul.config.schema import Model
from keelhaul.leader import dealer
from keelhaul.leader.protocol import Status


def test_a_burst_of_failures_in_a_large_pool_is_dealt_with_once_and_soon(monkeypatch):
    def working_slots():
        return sum(count for url, count in unlucky.slots.items() if url not in urls[:100])

    model = Model("m", tuple(f"http://s{n}" for n in range(1000)), slots=16)
    executors = dealing([model], runners(8))
    monkeypatch.setattr(dealer, "assign", assign := Mock(wraps=dealer.assign))
    urls = list((unlucky := executors.dealer.holders[0]).slots)
    for count in range(1, 101):
        executors.hear(unlucky, Status(unlucky.version, urls[:count], reaches_servers=True))
        executors.review(0.0)
    assert working_slots() == 25 * 16 and not assign.called
    executors.tick(0.25)
    executors.review(0.25)
    assert working_slots() == 900 * 16 // 8 and assign.call_count == 1
