from types import SimpleNamespace

import pytest

from keelhaul.gateway.leading import creation_clock
from keelhaul.gateway.leading.creation_clock import CreationClock
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.records import Accepted, Entry


@pytest.fixture
def machine(monkeypatch):
    machine = SimpleNamespace(now=0.0, offset=1.8e9)
    clocks = SimpleNamespace(
        time=lambda: machine.now + machine.offset, monotonic=lambda: machine.now
    )
    monkeypatch.setattr(creation_clock, "time", clocks)
    return machine


def test_it_goes_on_when_the_wall_clock_is_set_back_and_meets_it_again(machine):
    clocks, times = (CreationClock(), CreationClock()), []
    for second in range(200):
        machine.now, machine.offset = second, 1.8e9 - 60 * (second > 10)
        idle, busy = clocks[:: (-1) ** second]
        idle.read()
        times.append(busy.read())
    assert times == sorted(set(times))
    assert times[-1] == machine.now + machine.offset


def test_it_follows_an_earlier_leader_unless_that_was_days_ahead(machine):
    assert CreationClock().read(after=1.8e9 + 3600) > 1.8e9 + 3600
    assert CreationClock().read(after=1.9e9) == pytest.approx(1.8e9, abs=1)


def test_a_new_leader_starts_after_every_job_whatever_the_order_of_their_commits():
    ledger, latest = Ledger(), []
    for index, created_at in enumerate([1e9 + 2, 1e9 + 1, 2e9, 1e9 + 3], 1):
        accepted = Accepted(bytes([index]), f"job_{index}", "a", created_at, b"")
        ledger.apply(index, Entry(1, 0.0, accepted))
        latest.append(ledger.last_created_at)
    # The third time is years ahead, so its clock was wrong.
    assert latest == [1e9 + 2, 1e9 + 2, 2e9, 1e9 + 3]
