"""During an upgrade, a session keeps its first deadline through a node of either release."""

import pytest
from support.job_calls import accept
from support.machines import Machines
from support.releases import release

pytestmark = pytest.mark.heavy
NODES, STEPS = ["n1", "n2", "n3"], [{"instruction": "Answer."}]


def story(folder, door):
    def call(deadline=None):
        headers = {"Keelhaul-Session": "s"} | ({"Keelhaul-Deadline": deadline} if deadline else {})
        return accept(m, STEPS, node=door, headers=headers)["deadline_s"]

    with Machines(folder) as m:
        m.start(*NODES, file=m.file(NODES), command=release("0.6.0"))
        m.wait_ready(*NODES)
        # The last restart makes sure that an upgraded node leads.
        for node, how in ("n1", {}), ("n2", {}), ("n3", {"command": release("0.6.0")}):
            m.stop(node)
            m.start(node, **how)
            m.wait_ready(*NODES)
        assert m.leader() != "n3"
        given = [call("600"), call(), call("9000")]
        assert all(each and 550 < each <= 600 for each in given), given


def test_calls_through_a_node_of_0_6_0(tmp_path):
    story(tmp_path, "n3")


@pytest.mark.control
def test_control_calls_through_an_upgraded_node(tmp_path):
    story(tmp_path, "n1")
