"""docs/agent-jobs.md: "A finished step never changes". docs/guarantees.md says the same."""

from support.machines import machines_in
from support.open_bugs import open_bug
from support.waiting import within

from keelhaul.config.schema import Cluster, Key

SETTINGS = {
    "cluster": Cluster(workers=1, secret="sixteen-or-more-characters"),
    "keys": (Key(token="operator"), Key(token="tenant", tenant="acme")),
    "models": {"small": {}, "large": {}},
}
STEPS = [
    {"instruction": "Take 4 s.", "models": ["large"]},
    {"instruction": "Be quick.", "models": ["small"], "needs": []},
]


def check(tmp_path, token):
    with machines_in(tmp_path, 1, **SETTINGS) as m:
        m.token = token
        path = "/v1/jobs/" + m.call("n1", "/v1/jobs", {"input": "Review.", "steps": STEPS})[1]["id"]
        assert within(3, lambda: m.call("n1", path)[1]["steps"][1]["status"] == "completed")
        early, late = (m.call("n1", path + query)[1]["steps"] for query in ("", "?wait=10"))
    assert (early[0]["status"], late[0]["status"]) == ("pending", "completed")
    servers = [steps[1]["routing"][0]["server"] for steps in (early, late)]
    assert early[1] == late[1], f"Expected the finished step to stay, but it ran on {servers}."


@open_bug("B127", "Expected the finished step to stay, but it ran on")
def test_a_tenant_sees_a_finished_step_stay_as_it_was(tmp_path):
    check(tmp_path, "tenant")


def test_control_an_operator_does(tmp_path):
    check(tmp_path, "operator")
