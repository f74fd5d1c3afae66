"""The fault model assumes only that monotonic clocks run at one rate (docs/guarantees.md)."""

import pytest
from support.job_calls import accept
from support.machines import Machines
from support.waiting import within
from support.wall_clocks import start_with_clocks

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
NODES, STEPS = ["n1", "n2", "n3"], [{"instruction": "Answer."}]
HEADERS = {"Keelhaul-Session": "s", "Keelhaul-Deadline": "100"}


def story(folder, offset):
    with Machines(folder) as m:
        start_with_clocks(m, NODES)
        leader = m.leader()
        door = next(node for node in NODES if node != leader)
        (new := folder / "clock").write_text(offset)
        new.replace(folder / f"clock-{leader}")
        within(2, lambda: False)
        accept(m, STEPS, node=door, headers=HEADERS)
        m.kill(leader)
        left_s = accept(m, STEPS, node=door, headers=HEADERS)["deadline_s"]
        assert 80 < left_s < 100, f"a few seconds of 100 have gone, and the call got {left_s} s"


def test_a_leader_whose_wall_clock_is_two_minutes_slow_dies(tmp_path):
    story(tmp_path, "-120")


@pytest.mark.control
def test_control_its_clock_is_right(tmp_path):
    story(tmp_path, "+0")
