"""docs/kubernetes.md: to remove a node, "lower `nodes.replicas` by one, and run `reconfigure`".
`reconfigure` serves throughout.
"""

import pytest
from support.chart import installed
from support.kubernetes import PROGRAMS

pytestmark = [
    pytest.mark.heavy,
    pytest.mark.idle,
    pytest.mark.skipif(PROGRAMS is None, reason="needs KEELHAUL_KUBERNETES"),
]


def remove_one(folder, replicas):
    with installed(folder, replicas) as kh:
        assert kh.submit("kh-0")[0] == 202
        assert not kh.upgrade(nodes={"replicas": replicas - 1}).returncode
        kh.until(15, lambda: len(kh.running) < replicas)
        kh.update_files()
        done, (code, reply) = kh.reconfigure(), kh.submit("kh-0")
        assert "Done" in done.stdout and code == 202, (
            f"expected Done and a serving cluster, but a job got {code} {reply.get('detail')}, "
            f"and reconfigure said {done.stderr[-200:]}"
        )


def test_two_nodes_become_one(tmp_path):
    remove_one(tmp_path, 2)


def test_control_three_nodes_become_two(tmp_path):
    remove_one(tmp_path, 3)
