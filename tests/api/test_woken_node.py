"""A node sheds requests for its own lack of CPU, and never for the time that it was paused."""

import asyncio
import http.client
import json
import sys
import time
from collections import Counter
from contextlib import ExitStack, closing
from types import SimpleNamespace

import pytest
from support.machines import job, machines_in
from support.scripted_api import JOB, assert_problem, scripted_api, until

from keelhaul.eventloop import pauses, room


@pytest.mark.skipif(sys.platform != "linux", reason="Only Linux tells how long bytes lay unread.")
def test_a_crowd_that_waited_through_a_pause_is_served(tmp_path):
    with machines_in(tmp_path, 1) as m, ExitStack() as stack:
        links = [http.client.HTTPConnection(m.api("n1"), timeout=30) for _ in range(200)]
        for link in links:
            stack.enter_context(closing(link)).request("GET", "/healthz")
            link.getresponse().read()
        m.pause("n1")
        for link in links:
            link.request("POST", "/v1/jobs", json.dumps(job(steps=0)))
        time.sleep(4)
        m.resume("n1")
        codes = Counter(json.load(link.getresponse())["code"] for link in links)
    assert codes == {"invalid_request": 200}


@pytest.fixture
def skipped(monkeypatch):
    """Add to its `wall_s` and `cpu_s` to move the detector's clocks on."""
    skipped = SimpleNamespace(wall_s=0.0, cpu_s=0.0)
    clocks = SimpleNamespace(monotonic=lambda: skipped.wall_s, process_time=lambda: skipped.cpu_s)
    monkeypatch.setattr(pauses, "time", clocks)
    return skipped


@pytest.mark.parametrize(
    ("gap_s", "cpu_s", "is_pause"),
    [(5, 0.1, True), (5, 5, False), (5, 0.6, False), (0.5, 0, False)],
    ids=["paused", "busy", "starved", "brief"],
)
def test_only_a_long_gap_without_cpu_is_a_pause(skipped, gap_s, cpu_s, is_pause):
    detector = pauses.PauseDetector()
    detector.tick()
    skipped.wall_s, skipped.cpu_s = gap_s, cpu_s
    assert detector.awake_s() == (0 if is_pause else float("inf"))


@pytest.mark.parametrize("is_paused", [True, False])
async def test_a_pause_begins_the_wait_of_a_queued_job_again(monkeypatch, skipped, is_paused):
    monkeypatch.setattr(room, "_MOST_WAIT_S", 0.1)
    async with scripted_api() as api:
        cpu = api.service.cpu
        cpu.pauses.tick()
        cpu._begun_s = 1
        # The clock moves as soon as the job is queued, however slow the test's machine is.
        take_turn = cpu.take_turn

        def pause_in_the_queue(*arguments):
            skipped.wall_s = 5 * is_paused
            return take_turn(*arguments)

        monkeypatch.setattr(cpu, "take_turn", pause_in_the_queue)
        asking = asyncio.create_task(api.ask("POST", "/v1/jobs", json=JOB))
        await until(lambda: cpu._lines)
        await asyncio.sleep(0.2)
        cpu._next_turn()
        if is_paused:
            assert (await asking).status == 202
        else:
            assert_problem(await asking, 503, "busy")
