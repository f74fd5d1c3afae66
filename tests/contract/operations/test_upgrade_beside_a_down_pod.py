""" "The Helm chart ... upgrades or evicts one node at a time." (docs/kubernetes.md)

A machine is drained, so kh-0 is evicted and waits for another machine. Then `image` is changed.
"""

import re

import pytest
from support.chart import CHART, installed
from support.kubernetes import PROGRAMS

pytestmark = [
    pytest.mark.heavy,
    pytest.mark.idle,
    pytest.mark.skipif(PROGRAMS is None, reason="needs KEELHAUL_KUBERNETES"),
]


def manuals_loop():
    manual = (CHART.parents[1] / "docs" / "kubernetes.md").read_text()
    return re.search(r"^set -- .*?^done", manual, re.S | re.M)[0]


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


def test_an_upgrade_stops_no_second_node(tmp_path):
    running, (code, reply) = submit_during_an_upgrade(tmp_path, evicted=True)
    assert len(running) >= 2 and code == 202, (
        f"expected two of three nodes to go on serving, but only {running} runs: {code} {reply}"
    )


def test_the_manuals_loop_waits_for_a_down_pod_and_then_upgrades_every_node(tmp_path):
    with installed(tmp_path) as kh:

        def upgraded():
            assert len(kh.ready_pods()) >= 2
            images = [kh.running[pod]["spec"]["containers"][0]["image"] for pod in kh.ready_pods()]
            return images == ["keelhaul:2"] * 3

        kh.held.add("kh-1")
        assert kh.until(30, lambda: kh.evict("kh-1"))
        assert kh.until(30, lambda: "kh-1" not in kh.running and len(kh.ready_pods()) == 2)
        assert not kh.upgrade(image="keelhaul:2").returncode
        with kh.plane.shell(manuals_loop()) as loop:
            try:
                assert not kh.until(8, upgraded)
                kh.held.clear()
                assert kh.until(120, lambda: upgraded() and loop.poll() == 0)
            finally:
                loop.kill()
        assert kh.submit("kh-1")[0] == 202


@pytest.mark.parametrize("stuck", ["kh-1", pytest.param("kh-0", marks=pytest.mark.control)])
def test_the_manuals_loop_brings_back_a_pod_that_a_bad_change_left_down(tmp_path, stuck):
    """C171."""
    with installed(tmp_path) as kh:

        def images():
            pods = kh.plane.get("pods")["items"]
            return {p["metadata"]["name"]: p["spec"]["containers"][0]["image"] for p in pods}

        def is_mended():
            # The kubelet cannot pull the bad image.
            if images().get(stuck) == "keelhaul:1":
                kh.held.clear()
            return len(kh.ready_pods()) == 3 and set(images().values()) == {"keelhaul:1"}

        assert not kh.upgrade(image="keelhaul:typo").returncode
        kh.held.add(stuck)
        assert kh.until(30, lambda: kh.evict(stuck))
        assert kh.until(60, lambda: images().get(stuck) == "keelhaul:typo")
        kh.plane.run("helm", "rollback", "kh", 1)
        with kh.plane.shell(manuals_loop()) as loop:
            try:
                assert kh.until(60, is_mended), (images(), kh.ready_pods(), loop.poll())
            finally:
                loop.kill()


@pytest.mark.parametrize("replicas", [3, 5])
def test_the_manuals_loop_mends_two_pods_whose_nodes_exit(tmp_path, replicas):
    """C191. With five, those are the added pods. With three, one is evicted and one is lost."""
    with installed(tmp_path) as kh:

        def secrets():
            volumes = [v for p in kh.plane.get("pods")["items"] for v in p["spec"]["volumes"]]
            return [v["secret"]["secretName"] for v in volumes if v["name"] == "secrets"]

        words = "--from-literal=cluster-secret=short", "--from-literal=operator-token=operator"
        kh.plane.run("kubectl", "create", "secret", "generic", "wrong", *words)
        assert not kh.upgrade(secretName="wrong", nodes={"replicas": replicas}).returncode
        if replicas == 3:
            assert kh.until(30, lambda: kh.evict("kh-0"))
            kh.plane.run("kubectl", "delete", "pod", "kh-1", "--wait=false")
        assert kh.until(90, lambda: secrets().count("wrong") == 2)
        kh.until(8, lambda: False)
        assert not kh.upgrade(secretName="keys").returncode
        with kh.plane.shell(manuals_loop()) as loop:
            try:
                assert kh.until(75, lambda: {*secrets()} == {"keys"} and len(kh.ready_pods()) >= 3)
            finally:
                loop.kill()


@pytest.mark.control
def test_control_with_every_pod_up(tmp_path):
    running, (code, reply) = submit_during_an_upgrade(tmp_path, evicted=False)
    assert len(running) >= 2 and code == 202, (running, code, reply)
