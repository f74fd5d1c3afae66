""" "A disruption budget lets a drain of machines evict one node at a time." A change of the nodes
serves throughout. (docs/kubernetes.md, runbook 06)

An operator lowers `nodes.replicas`, and runs `reconfigure` with the pod's own file. A kubelet takes
about a minute to update that, so the command reads the old list of nodes.
"""

import pytest
from support.chart import installed
from support.kubernetes import PROGRAMS

pytestmark = [
    pytest.mark.heavy,
    pytest.mark.idle,
    pytest.mark.skipif(PROGRAMS is None, reason="needs KEELHAUL_KUBERNETES"),
]


def remove_a_node_then_drain_a_machine(folder, *, kubelet_is_prompt):
    with installed(folder) as kh:
        assert not kh.upgrade(nodes={"replicas": 4}).returncode
        assert kh.until(30, lambda: len(kh.running) == 4)
        kh.update_files()
        assert "Done" in kh.reconfigure().stdout
        assert kh.until(30, lambda: len(kh.ready_pods()) == 4)

        assert not kh.upgrade(nodes={"replicas": 3}).returncode
        kh.until(15, lambda: len(kh.running) == 3)
        if kubelet_is_prompt:
            kh.update_files()
        said = kh.reconfigure().stdout
        kh.update_files()
        if "Done" not in said:
            said = kh.reconfigure().stdout
            assert "Done" in said

        kh.held.add("kh-2")
        if kh.until(15, lambda: kh.evict("kh-2")):
            assert kh.until(30, lambda: "kh-2" not in kh.running)
        kh.until(11, lambda: False)
        code, reply = kh.submit("kh-0")
        assert code == 202, (
            f"reconfigure said {said!r}, and the budget allowed an eviction. "
            f"Expected the cluster to serve, but got {code} {reply}"
        )


def test_the_cluster_serves_after_the_manuals_steps_and_one_eviction(tmp_path):
    remove_a_node_then_drain_a_machine(tmp_path, kubelet_is_prompt=False)


@pytest.mark.control
def test_control_with_the_file_updated_at_once(tmp_path):
    remove_a_node_then_drain_a_machine(tmp_path, kubelet_is_prompt=True)
