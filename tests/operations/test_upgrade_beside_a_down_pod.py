""" "The Helm chart ... upgrades or evicts one node at a time." (docs/kubernetes.md)

A machine is drained, so kh-0 is evicted and waits for another machine. Then `image` is changed.
"""

import pytest
from support.chart import installed
from support.kubernetes import PROGRAMS
from support.open_bugs import open_bug

pytestmark = [
    pytest.mark.heavy,
    pytest.mark.idle,
    pytest.mark.skipif(PROGRAMS is None, reason="needs KEELHAUL_KUBERNETES"),
]


def submit_during_an_upgrade(folder, *, evicted):
    with installed(folder) as kh:
        if evicted:
            kh.held.add("kh-0")
            assert kh.until(30, lambda: kh.evict("kh-0"))
            assert kh.until(30, lambda: "kh-0" not in kh.running)
            assert kh.until(20, lambda: kh.submit("kh-1")[0] == 202)
        # The new image takes a while to pull.
        kh.held.add("kh-2")
        assert not kh.upgrade(image="keelhaul:2").returncode
        kh.until(15, lambda: False)
        return sorted(kh.running), kh.submit("kh-1")


@open_bug("C109", "expected two of three nodes to go on serving, but only")
def test_an_upgrade_stops_no_second_node(tmp_path):
    running, (code, reply) = submit_during_an_upgrade(tmp_path, evicted=True)
    assert len(running) >= 2 and code == 202, (
        f"expected two of three nodes to go on serving, but only {running} runs: {code} {reply}"
    )


def test_control_with_every_pod_up(tmp_path):
    running, (code, reply) = submit_during_an_upgrade(tmp_path, evicted=False)
    assert len(running) >= 2 and code == 202, (running, code, reply)
