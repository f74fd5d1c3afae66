"""A tenant's `models` are "the only models that may see its text" (docs/configuration.md)."""

import time

from support.job_calls import accept, ended
from support.machines import Machines
from support.model_servers import chats

from keelhaul.config.schema import Tenant

NODES = ["n1", "n2", "n3"]


def check(folder, *, rolls_back):
    with Machines(folder, models={"private": {}, "hosted": {}}) as m:
        for node in NODES:
            m.start(node, file=m.file(NODES, node))
        m.wait_ready(*NODES)
        limit = {"tenants": (Tenant("acme", models=("private",)),)}
        m.apply_file(m.file(NODES, "new", **limit))
        for node in NODES:
            m.file(NODES, node, **limit)
        m.reload(*NODES)
        time.sleep(3)
        m.stop("n3")
        if rolls_back:
            m.file(NODES, "n3")
        m.start("n3")
        m.wait_ready(*NODES)
        time.sleep(5)
        for _ in range(10):
            job = accept(m, [{"instruction": "Answer."}], "SECRET", tenant="acme")
            assert ended(m, job["id"])["status"] == "completed"
        leaked = len(chats(m.servers["hosted"], "SECRET"))
        assert leaked == 0, f"the forbidden model should get no request, and got {leaked}"


def test_one_nodes_older_file_does_not_lift_a_tenants_limit(tmp_path):
    check(tmp_path, rolls_back=True)


def test_control_a_restart_with_the_present_file(tmp_path):
    check(tmp_path, rolls_back=False)
