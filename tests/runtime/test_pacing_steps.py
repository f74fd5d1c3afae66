"""Steps that come faster than a worker can take them."""

import asyncio
from types import SimpleNamespace

import pytest

from keelhaul.eventloop import starts

MS = 1 / 1024


@pytest.mark.parametrize(("other_work_ms", "in_a_turn"), [(0, 16), (2, 14), (20, 6), (80, 6)])
async def test_steps_fill_a_short_turn_and_add_little_to_a_long_one(
    monkeypatch, other_work_ms, in_a_turn
):
    cpu = SimpleNamespace(used_s=0.0, started=0)
    monkeypatch.setattr(starts, "time", SimpleNamespace(thread_time=lambda: cpu.used_s))

    def start_next():
        cpu.used_s += MS
        cpu.started += 1
        return cpu.started < 200

    pumped = []
    pacer = starts.Starts(start_next, lambda: (pumped.append(cpu.started), pacer.wake()))
    pacer.wake()
    for _ in range(3):
        cpu.used_s += other_work_ms * MS
        await asyncio.sleep(0)
    assert pumped == [in_a_turn, 2 * in_a_turn, 3 * in_a_turn]
