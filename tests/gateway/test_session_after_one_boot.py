"""A session's age goes by wall clocks only if every machine was off (docs/sessions.md)."""

import time
import uuid
from pathlib import Path

import pytest
from support.job_calls import accept
from support.machines import machines_in
from support.preload import compiled

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
STEPS, HEADERS = [{"output": "An answer."}], {"Keelhaul-Session": "s", "Keelhaul-Deadline": "600"}


def story(folder, offset, *, boots=True, restarts_others=False):
    if (library := next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)) is None:
        pytest.skip("needs libfaketime")
    env = {
        "LD_PRELOAD": str(library),
        "FAKETIME": offset,
        "NO_FAKE_STAT": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    if boots:
        (boot := folder / "boot").write_text(f"{uuid.uuid4()}\n")
        env["LD_PRELOAD"] += f" {compiled('power_trace', folder)}"
        env["POWER_BOOT"] = str(boot)
    with machines_in(folder, 3) as m:
        accept(m, STEPS, headers=HEADERS)
        began_at = time.monotonic()
        m.stop("n1")
        for other in ("n2", "n3") * restarts_others:
            m.kill(other)
            m.start(other)
        m.start("n1", env=env)
        m.wait_ready("n1")
        for _ in range(8):
            time.sleep(2)
            if (leader := m.leader()) == "n1":
                break
            m.stop(leader)
            m.start(leader)
            m.wait_ready(leader)
        assert m.leader() == "n1"
        left_s = accept(m, STEPS, headers=HEADERS)["deadline_s"]
        assert left_s == pytest.approx(600 - (time.monotonic() - began_at), abs=3)


@pytest.mark.parametrize("restarts_others", [False, True])
def test_one_machine_boots_with_a_fast_clock(tmp_path, restarts_others):
    story(tmp_path, "+120", restarts_others=restarts_others)


@pytest.mark.control
def test_control_its_clock_is_right(tmp_path):
    story(tmp_path, "+0")


@pytest.mark.control
def test_control_only_its_node_restarts(tmp_path):
    story(tmp_path, "+120", boots=False)
