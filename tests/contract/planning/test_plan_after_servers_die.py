"""`keelhaul plan` "replays your recent traffic on another pool ... and says how many jobs would be
missed". `planned` is "the forecast, once the change has lasted for some minutes", and `warnings`
has "signs of an outage". (docs/sizing-a-pool.md)

Traffic needs 20 slots, and eight servers have 32. Six of them die, which leaves 8 slots.
"""

import json
import time

import pytest
from msgspec.structs import replace
from support.machines import job, machines_in
from support.monitoring import status, traffic
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle, pytest.mark.timeout(600)]

POOL = {"only": (8, {"slots": 4, "side_requests": False})}


def check(folder, *, by_dying, restart=False):
    with machines_in(folder, 1, pool=POOL) as m:
        with traffic(m, 10, lambda: job("Take 2 s.", deadline_s=20)):
            time.sleep(66)
        time.sleep(3)
        if by_dying:
            for server in m.pool["only"][2:]:
                m.kill_server(server)
        else:
            m.models = (replace(m.models[0], servers=m.models[0].servers[:2]),)
            done = m.run("apply", "--config", m.file(m.founders), "--url", m.url("n1"))
            assert done.returncode == 0, done.stderr
        if restart:
            assert m.stop("n1") == [0]
            m.start("n1")
            m.wait_ready("n1")
        assert within(20, lambda: sum(s["state"] == "up" for s in status(m, "n1")["servers"]) == 2)
        done = m.run("plan", "--servers", "only=2", "--json", "--url", m.url("n1"), timeout_s=150)
        assert done.returncode == 0, done.stderr
        plan = json.loads(done.stdout)
        lost = plan["planned"]["refused_share"] + plan["planned"]["late_share"]
        assert lost > 0.4 or plan["warnings"], (
            "two servers can run only 40% of this traffic, but the plan has no warning, "
            f"and says that {lost:.0%} would be late or refused: {plan}"
        )


def test_a_plan_knows_that_the_servers_left_are_too_few(tmp_path):
    check(tmp_path, by_dying=True)


def test_a_plan_knows_that_after_a_resize_and_a_restart(tmp_path):
    check(tmp_path, by_dying=False, restart=True)


def test_control_with_the_servers_removed_from_the_settings(tmp_path):
    check(tmp_path, by_dying=False)
