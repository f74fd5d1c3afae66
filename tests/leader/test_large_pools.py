from unittest.mock import Mock

from keelhaul.config.schema import Model
from keelhaul.leader import dealer as module
from keelhaul.leader.executors import Executors
from keelhaul.leader.protocol import Attach, Profile, Status


def test_a_burst_of_failures_in_a_large_pool_is_dealt_with_once_and_soon(monkeypatch):
    executors = Executors(0, 1, lambda _: None)
    executors.configure([Model("m", tuple(f"http://s{n}" for n in range(1000)), slots=16)])
    executors.lead(0.0, 1)
    for n in range(-8, 0):
        executors.connected(n)
        profile, status = Profile(str(n), 0, is_runner=True), Status(reaches_servers=True)
        executors.attach(0.0, n, Attach(1, profile, status, {}, [], False))
    executors.review(0.0)
    monkeypatch.setattr(module, "assign", assign := Mock(wraps=module.assign))
    urls = list((unlucky := executors.placer.holders[0]).slots)
    for count in range(1, 101):
        executors.hear(unlucky, Status(unlucky.version, urls[:count], reaches_servers=True))
        executors.review(0.0)
    assert unlucky.working_slots == 25 * 16 and not assign.called
    executors.tick(0.25)
    executors.review(0.25)
    assert unlucky.working_slots == 900 * 16 // 8 and assign.call_count == 1
