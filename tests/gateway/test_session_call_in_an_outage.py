"""A session is not idle while its call waits out an outage. Takes over 5 minutes."""

import time
import uuid

import pytest
from support.job_calls import accept, ended
from support.machines import machines_in
from support.preload import compiled

pytestmark = [pytest.mark.heavy, pytest.mark.idle, pytest.mark.timeout(500)]
STEPS, HEADERS = (
    [{"instruction": "Answer."}],
    {"Keelhaul-Session": "s", "Keelhaul-Deadline": "1000"},
)


def story(folder, count, *, boots):
    (boot := folder / "boot").write_text(f"{uuid.uuid4()}\n")
    env = {"LD_PRELOAD": str(compiled("power_trace", folder)), "POWER_BOOT": str(boot)}
    with machines_in(folder, count) as m:
        job = accept(m, STEPS, "Take 5 s.", headers=HEADERS)
        began_at = time.monotonic()
        other = HEADERS | {"Keelhaul-Session": "idle"}
        assert ended(m, accept(m, STEPS, headers=other)["id"])["status"] == "completed"
        m.kill(*m.founders)
        time.sleep(305)
        m.start(*m.founders, env=env if boots else None)
        m.wait_ready(*m.founders)
        job = ended(m, job["id"])
        assert job["status"] == "completed"
        left_s = accept(m, STEPS, headers=HEADERS)["deadline_s"]
        assert left_s == pytest.approx(1000 - (time.monotonic() - began_at), abs=5)
        assert accept(m, STEPS, headers=other)["deadline_s"] == 1000


@pytest.mark.parametrize("count", [1, 3])
def test_the_machines_were_off(tmp_path, count):
    story(tmp_path, count, boots=True)


@pytest.mark.control
def test_control_only_the_nodes_were_down(tmp_path):
    story(tmp_path, 3, boots=False)
