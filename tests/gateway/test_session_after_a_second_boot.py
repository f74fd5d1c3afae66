"""An outage of every machine counts toward a session's age, though one machine boots twice."""

import time
import uuid

import pytest
from support.job_calls import accept
from support.machines import Cluster, machines_in
from support.preload import compiled
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
STEPS, NAMES = [{"output": "An answer."}], [f"s{n}" for n in range(18)]


def call(m, name):
    headers = {"Keelhaul-Session": name, "Keelhaul-Deadline": "600"}
    return accept(m, STEPS, headers=headers)["deadline_s"]


def story(folder, twice, *, boots_again):
    library = str(compiled("power_trace", folder))

    def boot(node):
        (folder / f"boot-{node}").write_text(f"{uuid.uuid4()}\n")

    def start(node):
        m.start(node, env={"LD_PRELOAD": library, "POWER_BOOT": str(folder / f"boot-{node}")})

    with machines_in(folder, 3, cluster=Cluster(workers=1, partitions=3)) as m:
        for name in NAMES:
            call(m, name)
        began_at = time.monotonic()
        m.kill(*m.founders)
        time.sleep(20)
        early, late = (node for node in m.founders if node != twice)
        for node in m.founders:
            boot(node)
        start(early)
        start(twice)
        assert within(30, lambda: m.call(twice, "/healthz")[0] == 200)
        time.sleep(8)
        m.kill(twice)
        if boots_again:
            boot(twice)
        start(twice)
        start(late)
        m.wait_ready(*m.founders)
        errors = [round(call(m, name) - 600 + time.monotonic() - began_at) for name in NAMES]
        assert max(map(abs, errors)) <= 3, errors


@pytest.mark.parametrize("node", ["n1", "n2", "n3"])
def test_one_machine_boots_twice_before_the_last_is_up(tmp_path, node):
    story(tmp_path, node, boots_again=True)


@pytest.mark.parametrize("node", ["n1", "n2", "n3"])
@pytest.mark.control
def test_control_only_its_node_restarts(tmp_path, node):
    story(tmp_path, node, boots_again=False)
