"""The time for which every machine was off counts toward a session's age (docs/sessions.md)."""

import time
import uuid

import pytest
from support.job_calls import accept
from support.machines import Machines
from support.preload import compiled

from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
STEPS, HEADERS = [{"output": "An answer."}], {"Keelhaul-Session": "s", "Keelhaul-Deadline": "100"}


def story(folder, restarts):
    def start():
        m.start("n1", command=KEELHAUL, env=env)
        m.wait_ready("n1")

    (boot := folder / "boot").write_text(f"{uuid.uuid4()}\n")
    env = {"LD_PRELOAD": str(compiled("power_trace", folder)), "POWER_BOOT": str(boot)}
    with Machines(folder) as m:
        m.file(["n1"])
        start()
        accept(m, STEPS, headers=HEADERS)
        began_at = time.monotonic()
        m.stop("n1")
        time.sleep(20)
        boot.write_text(f"{uuid.uuid4()}\n")
        start()
        for _ in range(restarts):
            time.sleep(3)
            m.stop("n1")
            start()
        left_s = accept(m, STEPS, headers=HEADERS)["deadline_s"]
        assert left_s == pytest.approx(100 - (time.monotonic() - began_at), abs=5)


def test_the_node_is_restarted_after_its_boot(tmp_path):
    story(tmp_path, 1)


def test_control_it_is_not(tmp_path):
    story(tmp_path, 0)
