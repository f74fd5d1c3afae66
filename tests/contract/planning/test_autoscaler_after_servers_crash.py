"""docs/sizing-a-pool.md: `keelhaul_model_servers_wanted` follows "a fall over five [minutes]", and
keeps the number of a model "with no working server".

docs/kubernetes.md has autoscaled models discovered through a headless Service, which lists only
ready pods. `servers_file` stands in for it here. Every server crashes, and so leaves the list.
"""

import time

import pytest
from support.machines import Machines
from support.monitoring import steady_job, traffic, wanted

from keelhaul.config.schema import Model

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def check(folder, *, leave_the_list):
    with Machines(folder) as m:
        servers, m.founders = [m.add_server() for _ in range(10)], ["n1"]
        (listed := folder / "servers.txt").write_text("\n".join(each.url for each in servers))
        m.models = (Model("only", servers_file=str(listed), slots=2, side_requests=False),)
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        with traffic(m, 2.75, steady_job):
            time.sleep(68)
            assert wanted(m, "only") == 10
            for server in servers:
                m.kill_server(server)
            if leave_the_list:
                listed.write_text("")
            time.sleep(10)
            found = wanted(m, "only")
        assert found >= 10, f"the traffic still needs 10 servers, but the metric asks for {found}"


def test_a_model_whose_servers_crash_is_not_scaled_down(tmp_path):
    check(tmp_path, leave_the_list=True)


def test_control_with_the_dead_servers_still_listed(tmp_path):
    check(tmp_path, leave_the_list=False)
