"""docs/sizing-a-pool.md: `keelhaul_model_servers_wanted` "equals the present number until the need
is a fifth above that, or a quarter below. It follows ... a fall over five [minutes]."

Twenty servers of four slots get steady traffic that fills 55% of them. One node restarts.
"""

import time

import pytest
from support.machines import machines_in
from support.monitoring import steady_job, traffic, wanted

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

POOL = {"only": (20, {"slots": 4, "side_requests": False})}


def check(folder, restarted):
    with machines_in(folder, 3, pool=POOL) as m, traffic(m, 11, steady_job):
        time.sleep(68)
        assert (before := wanted(m, "only")) == 20
        name = m.leader() if restarted == "leader" else m.follower()
        assert m.stop(name) == [0]
        m.start(name)
        seen = []
        for _ in range(8):
            seen.append(wanted(m, "only"))
            time.sleep(2)
        assert set(seen) == {before}, (
            f"the traffic has not changed, so {before} servers should still be wanted, "
            f"but the metric, every 2 s, was {seen}"
        )


def test_a_planned_restart_of_the_leader_asks_for_no_fewer_servers(tmp_path):
    check(tmp_path, "leader")


def test_control_with_a_follower_restarted(tmp_path):
    check(tmp_path, "follower")
