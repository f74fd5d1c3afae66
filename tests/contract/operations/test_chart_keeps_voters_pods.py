"""No change of the chart takes away the pod of a node that may still vote."""

import subprocess

import pytest
from support.chart import CHART, Release
from support.kubernetes import PROGRAMS, control_plane

pytestmark = [
    pytest.mark.heavy,
    pytest.mark.idle,
    pytest.mark.skipif(PROGRAMS is None, reason="needs KEELHAUL_KUBERNETES"),
]


def chart_of_0_6_0(folder):
    words = "git", "-C", CHART.parents[1], "archive", "f6b6b4c1", "deploy/chart"
    subprocess.run(["tar", "-xC", folder], input=subprocess.check_output(words), check=True)
    return folder / "deploy" / "chart"


@pytest.mark.parametrize("server_side", ["true", "false"])
def test_pods_go_only_when_they_are_named_after_their_nodes_left_the_file(tmp_path, server_side):
    def spec():
        return plane.get("statefulset", "kh")["spec"]

    def pods_after(**nodes):
        ended = kh.upgrade(nodes=nodes)
        return ended.stderr if ended.returncode else spec()["replicas"]

    def roll_back(revision):
        return plane.run("helm", "rollback", "kh", revision, check=False).stderr

    with control_plane(tmp_path) as plane:
        kh = Release(tmp_path, plane, None, "http://127.0.0.1:1/v1", 3)
        values = "--set=image=i,secretName=s,plaintext=true,settings=x"
        old = chart_of_0_6_0(tmp_path)
        plane.run("helm", "install", "kh", old, values, f"--server-side={server_side}")
        assert "reconfigure" in pods_after(replicas=2, pods=2)
        if server_side == "true":
            # Such an apply cannot remove a field that Kubernetes filled in, as the changelog says.
            strategy = '{"spec": {"updateStrategy": {"type": "OnDelete", "rollingUpdate": null}}}'
            plane.run("kubectl", "patch", "statefulset", "kh", "-p", strategy)
        assert pods_after(replicas=3) == 3
        assert spec()["updateStrategy"] == {"type": "OnDelete"}
        assert pods_after(replicas=5) == 5
        assert "remove-nodes-before-going-back-to-3" in roll_back(2)
        assert spec()["replicas"] == 5
        assert "Error" not in roll_back(3)
        assert "reconfigure" in pods_after(replicas=3, pods=3)
        assert [pods_after(replicas=3), pods_after(replicas=3)] == [5, 5]
        assert pods_after(replicas=3, pods=3) == 3
        assert "Error" not in roll_back(2) + roll_back(2)
        assert "Take nodes.pods out" in pods_after(replicas=4, pods=3)
        assert pods_after(replicas=4) == 4
