"""A session's age goes by wall clocks only if every machine was off (docs/sessions.md)."""

import time
import uuid
from pathlib import Path

import pytest
from support.job_calls import accept
from support.machines import machines_in
from support.preload import compiled
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
STEPS, HEADERS = [{"output": "An answer."}], {"Keelhaul-Session": "s", "Keelhaul-Deadline": "600"}


def booted(folder, name, offset):
    if (library := next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)) is None:
        pytest.skip("needs libfaketime")
    (boot := folder / f"boot-{name}").write_text(f"{uuid.uuid4()}\n")
    return {
        "LD_PRELOAD": f"{library} {compiled('power_trace', folder)}",
        "POWER_BOOT": str(boot),
        "FAKETIME": offset,
        "NO_FAKE_STAT": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


def check_once_n1_leads(m, began_at, envs):
    for _ in range(10):
        time.sleep(2)
        if (leader := m.leader()) == "n1":
            break
        m.stop(leader)
        m.start(leader, env=envs.get(leader))
        m.wait_ready(leader)
    assert m.leader() == "n1"
    left_s = accept(m, STEPS, headers=HEADERS)["deadline_s"]
    assert left_s == pytest.approx(600 - (time.monotonic() - began_at), abs=3)


def restart_story(folder, offset, *, is_cut_off):
    """n2 and n3 run all through n1's absence. n1's first process never reaches them."""
    env = booted(folder, "n1", offset)
    with machines_in(folder, 3, relays=True) as m:
        accept(m, STEPS, headers=HEADERS)
        began_at = time.monotonic()
        m.stop("n1")
        if is_cut_off:
            m.isolate("n1")
        m.start("n1", env=env)
        assert within(30, lambda: m.call("n1", "/healthz")[0] == 200)
        time.sleep(3)
        m.stop("n1")
        m.mend()
        m.start("n1", env=env)
        m.wait_ready("n1")
        check_once_n1_leads(m, began_at, {})


def test_its_node_is_restarted_before_the_network_is_up(tmp_path):
    restart_story(tmp_path, "+120", is_cut_off=True)


@pytest.mark.control
def test_control_the_network_is_up(tmp_path):
    restart_story(tmp_path, "+120", is_cut_off=False)


@pytest.mark.control
def test_control_the_clock_is_right(tmp_path):
    restart_story(tmp_path, "+0", is_cut_off=True)


def two_story(folder, offset):
    """n1 and n2 are off for 10 s, and n3 runs all through."""
    envs = {"n1": booted(folder, "n1", offset), "n2": booted(folder, "n2", "+0")}
    with machines_in(folder, 3) as m:
        accept(m, STEPS, headers=HEADERS)
        began_at = time.monotonic()
        m.kill("n1", "n2")
        time.sleep(10)
        for node, env in envs.items():
            m.start(node, env=env)
        m.wait_ready(*m.founders)
        check_once_n1_leads(m, began_at, envs)


def test_two_machines_boot_and_the_third_runs_on(tmp_path):
    two_story(tmp_path, "+120")


@pytest.mark.control
def test_control_two_boot_with_right_clocks(tmp_path):
    two_story(tmp_path, "+0")
