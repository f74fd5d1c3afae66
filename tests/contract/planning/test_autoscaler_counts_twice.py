"""docs/sizing-a-pool.md: `keelhaul_model_servers_wanted` "sizes the pool so that first attempts
fill 55% of the slots", and "equals the present number until the need is a fifth above".

Twenty servers get steady traffic that fills 55% of them. Then a second model adds one more server.
"""

import time

import pytest
from support.machines import machines_in
from support.monitoring import steady_job, traffic, wanted

from keelhaul.config.schema import Model

pytestmark = [pytest.mark.heavy, pytest.mark.idle, pytest.mark.timeout(600)]

FIELDS = {"slots": 4, "side_requests": False}


def check(folder, *, as_a_new_model):
    with machines_in(folder, 1, pool={"small": (20, FIELDS)}) as m:
        extra, (small,) = m.add_server().url, m.models
        with traffic(m, 11, steady_job):
            time.sleep(68)
            assert wanted(m, "small") == 20
            if as_a_new_model:
                m.models = small, Model("large", (extra,), **FIELDS)
            else:
                m.models = (Model("small", (*small.servers, extra), **FIELDS),)
            done = m.run("apply", "--config", m.file(m.founders), "--url", m.url("n1"))
            assert done.returncode == 0, done.stderr
            seen = []
            for _ in range(13):
                time.sleep(5)
                seen.append(wanted(m, "small") + (wanted(m, "large") or 0))
        assert max(seen) <= 21 * 1.2, (
            "20 servers were enough, and the traffic has not changed, "
            f"but the servers wanted, every 5 s, were {seen}"
        )


def test_adding_a_model_asks_for_no_more_servers(tmp_path):
    check(tmp_path, as_a_new_model=True)


def test_control_with_the_server_added_to_the_same_model(tmp_path):
    check(tmp_path, as_a_new_model=False)
