"""An outage counts toward a session's age, though nodes were restarted with no majority."""

import time
import uuid

import pytest
from support.job_calls import accept
from support.machines import machines_in
from support.preload import compiled
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
STEPS, HEADERS = [{"output": "An answer."}], {"Keelhaul-Session": "s", "Keelhaul-Deadline": "600"}


def story(folder, *, restarts):
    (boot := folder / "boot").write_text(f"{uuid.uuid4()}\n")
    env = {"LD_PRELOAD": str(compiled("power_trace", folder)), "POWER_BOOT": str(boot)}
    with machines_in(folder, 3) as m:
        accept(m, STEPS, headers=HEADERS)
        began_at = time.monotonic()
        m.kill(*m.founders)
        time.sleep(20)
        for node in m.founders * restarts:
            m.start(node, env=env)
            assert within(30, lambda node=node: m.call(node, "/healthz")[0] == 200)
            time.sleep(3)
            m.kill(node)
        m.start(*m.founders, env=env)
        m.wait_ready(*m.founders)
        left_s = accept(m, STEPS, headers=HEADERS)["deadline_s"]
        assert left_s == pytest.approx(600 - (time.monotonic() - began_at), abs=5)


def test_each_node_is_restarted_before_any_leads(tmp_path):
    story(tmp_path, restarts=True)


@pytest.mark.control
def test_control_none_is(tmp_path):
    story(tmp_path, restarts=False)
