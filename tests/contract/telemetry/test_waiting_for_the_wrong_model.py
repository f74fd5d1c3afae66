"""`/v1/status` gives "each model's load" (docs/api.md), and `keelhaul_model_waiting` shows "how
full the pool is" (docs/operations.md). A step must not count for a model that it may not use.
"""

import time

from support.machines import machines_in
from support.monitoring import metric, status
from support.waiting import within

POOL = {name: (1, {"slots": 4}) for name in ("small", "medium", "large")}


def check(folder, *, large_is_dead):
    with machines_in(folder, 3, pool=POOL) as m:
        assert within(20, lambda: all(s["state"] == "up" for s in status(m, "n1")["servers"]))
        if large_is_dead:
            m.kill_server(m.servers["large"])
            assert within(20, lambda: status(m, "n1")["servers"][2]["state"] == "down")
        for _ in range(30):
            body = {"input": "Take 20 s.", "steps": [{"models": ["large"]}], "deadline_s": 600}
            assert m.call("n1", "/v1/jobs", body)[0] == 202
        time.sleep(4)
        shown = {load["name"]: load["waiting"] for load in status(m, "n1")["models"]}
        scraped = {n: metric(m, m.founders, "keelhaul_model_waiting", n, sum) for n in POOL}
        for found in shown, scraped:
            assert found["small"] == found["medium"] == 0 and found["large"] >= 26, (
                f"every waiting step may use only large, but the status has {shown} "
                f"and the metrics {scraped}"
            )


def test_steps_wait_for_the_dead_model_that_they_need(tmp_path):
    check(tmp_path, large_is_dead=True)


def test_control_with_the_server_alive(tmp_path):
    check(tmp_path, large_is_dead=False)
