"""docs/sizing-a-pool.md: `keelhaul_model_servers_wanted` "sizes the pool so that first attempts
fill 55% of the slots", and "a model grows alone only for steps that can use no other".

Small has steady traffic of its own. Then a batch of 200 steps comes that may use only large.
"""

import time

import pytest
from support.machines import machines_in
from support.monitoring import steady_job, traffic, wanted

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

FIELDS = {"slots": 2, "side_requests": False}


def check(folder, jobs_for_large):
    with machines_in(folder, 1, pool={"small": (10, FIELDS), "large": (1, FIELDS)}) as m:
        with traffic(m, 2.75, lambda: steady_job(models=["small"])):
            time.sleep(68)
            assert wanted(m, "small") == 10
            body = steady_job(models=["large"])
            body |= {"steps": body["steps"] * 8, "deadline_s": 900}
            for _ in range(jobs_for_large):
                assert m.call("n1", "/v1/jobs", body)[0] == 202
            time.sleep(5)
            found = {name: wanted(m, name) for name in ("small", "large")}
        assert found["small"] == 10, (
            f"small's traffic has not changed, so it should still want 10 servers, but got {found}"
        )


def test_steps_that_wait_for_large_ask_for_no_small_servers(tmp_path):
    check(tmp_path, jobs_for_large=25)


def test_control_with_no_steps_for_large(tmp_path):
    check(tmp_path, jobs_for_large=0)
