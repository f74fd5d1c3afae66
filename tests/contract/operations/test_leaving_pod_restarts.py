"""C172: a pod that is to go is evicted after `nodes.replicas` is lowered, while it still votes."""

import pytest
from support.chart import installed
from support.kubernetes import PROGRAMS

pytestmark = [
    pytest.mark.heavy,
    pytest.mark.idle,
    pytest.mark.skipif(PROGRAMS is None, reason="needs KEELHAUL_KUBERNETES"),
]


@pytest.mark.parametrize("replicas", [1, pytest.param(2, marks=pytest.mark.control)])
def test_a_pod_that_still_votes_can_restart(tmp_path, replicas):
    with installed(tmp_path, replicas=2) as kh:
        assert not kh.upgrade(nodes={"replicas": replicas}).returncode
        before = kh.running["kh-1"]
        assert kh.until(30, lambda: kh.evict("kh-1"))
        assert kh.until(60, lambda: kh.running.get("kh-1", before) is not before)
        log = tmp_path / "kh-1.log"
        assert kh.until(30, lambda: kh.submit("kh-0")[0] == 202), log.read_text()[-150:]
